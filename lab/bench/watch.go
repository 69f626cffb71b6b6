package bench

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/host"
)

// joinPatience is how long hosts may take to reach the cloud, and controllers each other.
const joinPatience = time.Minute

// watch gives up on a run that would otherwise wait for ever.
func (c *cluster) watch() {
	if c.roles != nil && !c.player.Begun() && c.env.Now()-c.laid > joinPatience {
		c.checkJoined()
	}
	for _, role := range []node.Role{node.Client, node.Cloud} {
		for _, m := range c.roles[role] {
			if m.host.Silence() > host.AbandonAfter {
				c.player.Fail(fmt.Errorf("host %s, which runs %s, has been silent for %v", m.host.Name, m.Node.Name, host.AbandonAfter))
			}
		}
	}
}

// checkJoined names the usual cause of a start that hangs: an address that other hosts can't reach.
func (c *cluster) checkJoined() {
	const advice = "check --advertise and --ports on each host"
	for _, r := range c.crew.Remotes {
		if c.carries[r] != nil && !c.carrying[r] {
			c.player.Fail(fmt.Errorf("host %s has not reached the cloud at %s in %v: %s", r.Name, c.shared.Cloud, joinPatience, advice))
		}
	}
	// A controller plans the first pool before it listens, which on a busy host takes long, and is no fault of an address.
	if slices.ContainsFunc(c.roles[node.Controller], func(m *member) bool { return m.onListen != nil }) {
		return
	}
	for _, m := range c.roles[node.Controller] {
		if m.onReady != nil {
			c.player.Fail(fmt.Errorf("%s has not reached all of %v in %v: %s", m.Node.Name, c.shared.Controllers, joinPatience, advice))
		}
	}
}

// describeLayout notes how the cluster differs from one host with a process for each machine.
func (c *cluster) describeLayout() {
	if c.opts.packCores > 0 {
		c.notes = append(c.notes, "packed: machines share worker processes, to spare this host; --pack 1 gives each its own")
	} else if c.opts.Pack > 1 {
		c.notes = append(c.notes, fmt.Sprintf("packed: up to %d machines in each worker process", c.opts.Pack))
	}
	if c.opts.Listen == "" {
		return
	}
	cores := 0
	for _, r := range c.crew.Remotes {
		var runs []string
		for _, a := range appetites {
			for _, m := range c.roles[a.role] {
				if m.host == r {
					runs = append(runs, m.Node.Name)
				}
			}
		}
		if carry := c.carries[r]; carry != nil {
			runs = append(runs, fmt.Sprintf("workers on %.1f cores", carry.Cores))
		}
		c.say("host %s: %s", r.Name, cmp.Or(strings.Join(runs, ", "), "nothing"))
		cores += r.Cores
	}
	c.notes = append(c.notes, fmt.Sprintf("%d hosts with %d cores in all", len(c.crew.Remotes), cores))
}
