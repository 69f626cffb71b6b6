package mixed

import (
	"slices"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/members"
)

func without(list []string, name string) []string {
	return slices.DeleteFunc(slices.Clone(list), func(other string) bool { return other == name })
}

// awaitWhole waits until no member counts as one that has lost data.
func (c *cluster) awaitWhole() {
	c.await("every member's recovery", time.Minute, func() bool {
		return !slices.ContainsFunc(c.members, func(name string) bool { return c.host(name).Status().Recovering != "" })
	})
}

func (c *cluster) changeMembers(e members.Edit) {
	c.note("%v", e)
	isOver := func() bool { s := c.saved(); return !s.Members.Changing() && !s.Members.Succession.Untold }
	c.await("the end of an earlier change", 3*time.Minute, isOver)
	c.RunFor(time.Second)
	c.expect(c.send(edits.Edit{Members: &e}), "the change was refused")
	if e.Role == node.Controller && e.Add != "" {
		c.members = append(slices.Clip(c.members), e.Add)
	}
	c.await("the end of the change", 3*time.Minute, isOver)
	c.members = without(c.members, e.Remove)
}

// newcomer starts a controller that is to be added.
func (c *cluster) newcomer() string {
	h := c.newHost()
	h.peers = append(slices.Clip(c.members), h.name)
	c.startController(h)
	return h.name
}

// resize adds or removes controllers. Nobody's flags are changed, and one that was removed may go on running.
func (c *cluster) resize() {
	for size := 1 + c.draw.IntN(maxControllers); len(c.members) != size; {
		c.awaitWhole()
		if len(c.members) < size {
			c.changeMembers(members.Edit{Role: node.Controller, Add: c.newcomer()})
			continue
		}
		leaver := pick(c.draw, c.members...)
		c.changeMembers(members.Edit{Role: node.Controller, Remove: leaver})
		if c.draw.IntN(3) > 0 {
			c.lose(leaver)
		}
	}
	if len(c.members) == 1 { // as docs/members.md requires
		c.host(c.members[0]).peers = c.members
	}
}

// loseHost ends a controller for good. It is moved if a majority is left, and otherwise the cluster is restored without it.
func (c *cluster) loseHost() {
	c.awaitWhole()
	h := c.host(pick(c.draw, c.members...))
	c.note("%s is lost for good", h.name)
	c.lose(h.name)
	h.Controller, h.copies = nil, nil
	if len(c.members) < 3 {
		c.members = without(c.members, h.name)
		c.restore()
		return
	}
	c.RunFor(5 * time.Second)
	c.changeMembers(members.Edit{Role: node.Controller, Remove: h.name, Add: c.newcomer()})
}

func (c *cluster) moveRegistrar() {
	e := members.Edit{Role: node.Registrar, Remove: pick(c.draw, c.registrars...), Add: c.newRegistrar()}
	c.changeMembers(e)
	c.registrars = c.saved().Registrars
	if c.draw.IntN(2) == 0 {
		c.kill(e.Remove)
	}
}

// revert restarts controllers on old or empty disks, with the flags that they had.
func (c *cluster) revert(names []string) {
	for _, name := range names {
		h := c.host(name)
		age := c.draw.IntN(len(h.copies))
		c.note("%s starts on copy %d of its %d, with the flags %v, and founding: %v", name, age, len(h.copies), h.peers, h.newCluster)
		h.disk = h.copies[age].Copy()
		c.startController(h)
	}
}

func (c *cluster) loseSomeDisks() {
	c.awaitWhole()
	c.revert(some(c.draw, (len(c.members)-1)/2, c.members))
}

// loseMostDisks may halt the controllers or leave them waiting, and then needs a restore.
func (c *cluster) loseMostDisks() {
	c.awaitWhole()
	c.RunFor(2 * time.Second) // a loss that nothing has witnessed goes unnoticed
	c.revert(some(c.draw, len(c.members)/2+1+c.draw.IntN((len(c.members)+1)/2), c.members))
	c.RunFor(20 * time.Second)
	if c.leading() == nil {
		c.restore()
	}
}

func (c *cluster) restartControllers() {
	c.awaitWhole()
	c.note("%v restart", c.members)
	for _, name := range c.members {
		c.startController(c.host(name))
	}
}

// wakeFormerMembers starts those that were removed, or that a restore left out.
func (c *cluster) wakeFormerMembers() {
	for _, h := range c.hosts {
		if len(h.copies) > 0 && !slices.Contains(c.members, h.name) {
			c.revert([]string{h.name})
		}
	}
	c.RunFor(10 * time.Second)
}
