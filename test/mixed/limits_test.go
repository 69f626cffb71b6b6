package mixed

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/store"
	"larkspur/lab/cut"
	"larkspur/lab/long"
	"larkspur/lab/virtual"
)

var limitSchedules = flag.Uint64("limit-schedules", 24, "how many schedules of commands and disasters to play")

// The account fails the test at any rent over the operator's budget, and operator.watch at any token that has been ended.
func TestNoDisasterUndoesAConfirmedCutOrRevocation(t *testing.T) {
	long.Test(t)
	for seed := *firstSeed; seed < *firstSeed+*limitSchedules; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			const plainWithThree = 9 // seeds 21 apart found the same kind of cluster
			d := newDisasters(found(t, plainWithThree+21*seed))
			for range 6 {
				d.takeCopies()
				d.giveCommands()
				d.strike()
				d.deliverHeld()
				d.tryToSpend()
				d.recover()
				d.deliverHeld()
				d.tryToSpend()
			}
		})
	}
}

// disasters is what befalls an operator's cluster.
type disasters struct {
	operator
	copies []copies
	// away has the registrars that are down or cut off, and damaged says that some folder has been lost or put back in this disaster.
	away    []string
	damaged bool
}

// copies are those of one moment.
type copies struct {
	backup  []byte
	disks   map[string]*consensus.MemoryDisk
	folders map[string]virtual.Keepsakes
}

func newDisasters(c *cluster) *disasters {
	d := &disasters{operator: operator{cluster: c, ended: map[string][]*config.Snapshot{}}}
	c.kill("client")
	c.mayGoBack = true
	for _, name := range c.registrars {
		c.folders[name] = virtual.Keepsakes{}
		c.startRegistrar(name)
	}
	c.RunFor(3 * time.Second)
	first := command{budget: 18 * catalog.Dollar}
	first.Budget = &first.budget
	d.allow([]command{first})
	c.expect(d.deliver(first), "the first budget was refused")
	return d
}

func (d *disasters) takeCopies() {
	d.wait(2 * time.Second)
	taken := copies{d.leader().Snapshot(), map[string]*consensus.MemoryDisk{}, map[string]virtual.Keepsakes{}}
	for _, name := range d.members {
		taken.disks[name] = d.host(name).disk.Copy()
	}
	for name, folder := range d.folders {
		taken.folders[name] = maps.Clone(folder)
	}
	d.copies = append(d.copies, taken)
	d.note("copies %d", len(d.copies)-1)
}

func (d *disasters) anyCopies() copies {
	i := pick(d.draw, len(d.copies)-1, len(d.copies)-1, d.draw.IntN(len(d.copies)))
	d.note("it takes copies %d", i)
	return d.copies[i]
}

// giveCommands gives a few, while any registrars and dispatchers are out of reach.
func (d *disasters) giveCommands() {
	d.away = some(d.draw, pick(d.draw, 0, 0, 0, 1, 1, 2, 3), d.registrars)
	cutOff := some(d.draw, pick(d.draw, 0, 1, 2, 2), dispatchers)
	d.note("%v and %v are out of reach", d.away, cutOff)
	for _, name := range d.away {
		d.nodes[name].Cut(cut.Rule{})
	}
	for _, name := range cutOff {
		d.nodes[name].Cut(cut.Rule{Roles: []node.Role{node.Controller, node.Dispatcher}})
	}
	d.wait(5 * time.Second) // for their connections to end, which would deliver the changes late
	d.held = d.held[max(0, len(d.held)-2):]
	for i := range 3 + d.draw.IntN(3) {
		x := d.anyCommand()
		isHeld := i == 0 || d.draw.IntN(5) == 0 // the first has the most to undo
		if isHeld || !d.deliver(x) || d.draw.IntN(3) == 0 {
			d.held = append(d.held, x)
		}
	}
}

// strike stops the controllers, and starts them on their own disks, on old ones, or from a backup.
func (d *disasters) strike() {
	for _, name := range d.members {
		d.kill(name)
	}
	restarted := some(d.draw, pick(d.draw, 0, 1, 2, 2), dispatchers)
	d.note("the controllers stop, and %v restart", restarted)
	d.startDispatchers(restarted...)
	for _, name := range dispatchers {
		d.nodes[name].Heal(0)
	}
	d.strikeRegistrars()
	switch d.draw.IntN(6) {
	case 0:
		d.note("they keep their disks")
	case 1, 2, 3:
		d.note("they get old disks")
		for name, disk := range d.anyCopies().disks {
			d.host(name).disk = disk.Copy()
		}
	default:
		d.note("they are restored")
		for _, name := range d.members {
			d.host(name).disk = new(consensus.MemoryDisk)
		}
		d.restoreFolder(d.hosts[0], d.anyCopies().backup)
	}
	d.startControllers()
}

// strikeRegistrars may blank any folder. It puts one back to an old copy only if the other two have missed and lost nothing, since
// a majority that has forgotten a change is just like one after a power cut.
func (d *disasters) strikeRegistrars() {
	blank, old := some(d.draw, pick(d.draw, 0, 0, 0, 1, 2, 2, 3), d.registrars), ""
	if len(blank)+len(d.away) == 0 && d.draw.IntN(2) == 0 {
		old = pick(d.draw, d.registrars...)
		d.folders[old] = maps.Clone(d.anyCopies().folders[old])
	}
	d.away, d.damaged = some(d.draw, pick(d.draw, 0, 1, 2, 3, 3), d.registrars), len(blank) > 0 || old != ""
	d.note("registrars %v are blank, %q is old, and %v are late", blank, old, d.away)
	for _, name := range d.registrars {
		if slices.Contains(blank, name) {
			d.folders[name] = virtual.Keepsakes{}
		}
		d.kill(name)
		if !slices.Contains(d.away, name) {
			d.startRegistrar(name)
		}
	}
}

func (d *disasters) startControllers() {
	for _, name := range d.members {
		d.startController(d.host(name))
	}
	d.wait(12 * time.Second)
}

// tryToSpend asks for all that the budget buys, and then for little again, so that the next cut may leave no mark on the cloud.
func (d *disasters) tryToSpend() {
	if d.deliver(command{Edit: edits.Edit{DemandQPS: new(0.0)}}) {
		d.watch(15*time.Second, func() bool { return d.leading() == nil || d.leading().Config().Counted() })
		d.wait(2 * time.Second)
		d.deliver(command{Edit: edits.Edit{DemandQPS: new(100.0)}})
		d.wait(12 * time.Second)
	}
}

// recover starts the late registrars, and does what the controllers ask for. With sound folders, they may ask for the word only if the
// cloud shows a version that no registrar has heard of.
func (d *disasters) recover() {
	d.note("%v start", d.away)
	for _, name := range d.away {
		d.startRegistrar(name)
	}
	for range 5 {
		d.wait(10 * time.Second)
		switch h := d.leading(); {
		case h == nil:
			d.restoreAfterHalt()
		case h.Status().Unconfirmed != "":
			waits := h.Status().Unconfirmed
			d.expect(d.damaged || strings.Contains(waits, "the cloud shows"), "no folder has been lost, and yet %s", waits)
			d.giveWord()
			d.copies = nil // nothing may be left of the changes that followed them
		case h.Config().Counted():
			return
		}
	}
	d.expect(d.leading() != nil && d.leading().Status().Unconfirmed == "", "the controllers don't recover")
}

func (d *disasters) restoreAfterHalt() {
	h := d.hosts[0]
	d.note("they are restored from a folder, since %s", h.Status().Recovering)
	for _, name := range d.members {
		d.kill(name)
	}
	log, err := h.disk.Load()
	d.must(err)
	d.restoreFolder(h, store.Source(&log))
	d.startControllers()
}
