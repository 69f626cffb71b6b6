package mixed

import (
	"slices"
	"time"

	"larkspur/internal/control/consensus"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/store"
	"larkspur/lab/cut"
)

// witnesses are what still knows the latest version at a restore.
type witnesses struct{ folders, registrars, dispatcher, isLate bool }

// restore restores any backup on any number of controllers, of which some are new. The others never return, unless they are woken.
func (c *cluster) restore() {
	c.RunFor(time.Second) // for the witnesses to hear of the latest version
	size, from := 1+c.draw.IntN(maxControllers), c.draw.IntN(len(c.backups))
	survivors := some(c.draw, min(size, c.draw.IntN(len(c.members)+1)), c.members)
	w := witnesses{registrars: c.draw.IntN(2) == 0}
	if len(survivors) > 0 {
		w.folders, w.dispatcher = c.draw.IntN(2) == 0, c.draw.IntN(3) > 0
		w.isLate = w.dispatcher && c.draw.IntN(2) == 0
	}
	foldersKnow := w.folders && c.leading() != nil
	for _, h := range c.hosts {
		c.lose(h.name)
	}
	for c.members = survivors; len(c.members) < size; {
		c.members = append(c.members, c.newHost().name)
	}
	c.note("backup %d is restored on %v, with %+v", from, c.members, w)
	asked := len(c.askedUnder)
	c.keepOnly(w)
	c.restoreFolder(c.host(pick(c.draw, c.members...)), c.backups[from])
	for _, name := range c.members {
		h := c.host(name)
		h.peers, h.registrars = slices.Clone(c.members), c.registrars
		c.startController(h)
	}
	c.acknowledged = nil
	if leader := c.leader(); c.draw.IntN(3) == 0 {
		c.RunFor(time.Duration(c.draw.IntN(1000)) * time.Millisecond)
		leader.Member().Yield()
	}
	if w.isLate {
		c.RunFor(pick(c.draw, time.Second, 20*time.Second))
		c.nodes[dispatchers[0]].Heal(0)
		c.RunFor(10 * time.Second)
	}
	if w.registrars {
		c.await("the registrars to confirm the restore", 10*time.Second, func() bool { return c.leader().Status().Unconfirmed == "" })
		return
	}
	c.expectToWaitForTheOperator(asked)
	if !foldersKnow && !w.dispatcher {
		c.word = noWord
	}
	c.await("the operator's word", time.Minute, func() bool { return c.send(edits.Edit{ConfirmRestore: true}) })
}

// expectToWaitForTheOperator checks that blank registrars confirm nothing. That many machines had been asked for before the restore.
func (c *cluster) expectToWaitForTheOperator(asked int) {
	c.RunFor(8 * time.Second)
	c.expect(c.leader().Status().Unconfirmed != "", "blank registrars have confirmed the restore")
	c.expect(len(c.askedUnder) == asked, "machines were asked for, though nobody has confirmed the restore")
}

// keepOnly has the other witnesses forget what they know.
func (c *cluster) keepOnly(w witnesses) {
	for _, name := range c.members {
		if !w.folders {
			c.host(name).disk = new(consensus.MemoryDisk)
		}
	}
	for _, name := range c.registrars {
		if !w.registrars {
			c.startRegistrar(name)
		}
	}
	c.startDispatchers(dispatchers[1:]...)
	if !w.dispatcher {
		c.startDispatchers(dispatchers[0])
	} else if w.isLate {
		c.nodes[dispatchers[0]].Cut(cut.Rule{})
	}
}

func (c *cluster) restoreFolder(h *host, backup []byte) {
	log, err := h.disk.Load()
	c.must(err)
	start, err := store.Restore(backup, store.Witness(&log).Snapshot(), c.clock())
	c.must(err)
	c.must(h.disk.Save(consensus.Refound(len(c.members), max(start.Version.Number, log.Term+1), start.Snapshot)))
}
