package controller

import (
	"errors"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/store"
	"larkspur/lab/cloud"
	"larkspur/lab/cut"
)

// withOldDisks saves a budget cut, and kills every controller. They are left with their disks from before the cut.
func withOldDisks(t *testing.T, seed uint64) *rig {
	r := newRig(t, seed, settings(100, 3000))
	r.await("the first pool", 10*time.Second, r.steady)
	var old [3]consensus.MemoryDisk
	for i := range old {
		old[i] = *r.disks[i].Copy()
	}
	r.change(edits.Edit{Budget: new(10 * catalog.Dollar)})
	r.RunFor(20 * time.Second)
	r.killControllers()
	r.disks = old
	return r
}

func (r *rig) killControllers() {
	for _, n := range r.nodes {
		n.Kill()
	}
}

func (r *rig) startControllers() {
	for i := range r.nodes {
		r.start(i)
	}
}

func (r *rig) halted() bool {
	for _, c := range r.controllers {
		if !strings.Contains(c.Status().Recovering, "saved versions were lost") {
			return false
		}
	}
	return true
}

func TestControllersThatLostUsedVersionsHaltUntilRestored(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		r := withOldDisks(t, seed)
		if seed%2 == 1 { // and --new-cluster was left on
			r.disks = [3]consensus.MemoryDisk{}
		}
		used, entries, backup := r.latest(), len(r.store.Entries), r.controllers[0].Snapshot()
		r.startControllers()
		r.await("the halt", 3*time.Second, r.halted)

		// The halt outlasts the controllers, and the dispatchers that knew.
		r.killControllers()
		for _, d := range r.dispatchers {
			r.expect(d.snapshot.Hash == used.Hash, "%s uses version %d", d.name, d.snapshot.Version)
			d.node.Kill()
			d.boot()
		}
		r.startControllers()
		r.RunFor(time.Minute)
		for _, c := range r.controllers {
			c.Change(edits.Edit{DemandQPS: new(1.0)}, false, func(_ edits.Outcome, err error) {
				r.expect(errors.Is(err, consensus.ErrNotLeader), "an edit gave %v", err)
			})
		}
		r.RunFor(time.Second)
		r.expect(r.halted() && r.latest() == used && len(r.store.Entries) == entries && r.dispatchers[0].snapshot == nil, "the controllers went on")

		const epoch = 1 << 40
		r.killControllers()
		restored, err := renumber(backup, epoch)
		r.must(err)
		r.must(r.disks[0].Save(consensus.Found(3, epoch, restored)))
		r.startControllers()
		r.await("the restored cluster", 10*time.Second, func() bool { return r.steady() && r.dispatchers[0].snapshot != nil })
		r.expect(r.dispatchers[0].snapshot.Version >= epoch, "the version is %d", r.dispatchers[0].snapshot.Version)
	}
}

func TestNoNumberIsReusedWhileTheDispatchersAreCutOff(t *testing.T) {
	r := withOldDisks(t, 1)
	used := r.latest()
	for _, d := range r.dispatchers {
		d.node.Cut(cut.Rule{Roles: []node.Role{node.Controller}})
	}
	r.cloudNode.Kill() // the rig would take the old budget's rentals for a violation
	r.startControllers()
	r.await("a version", 2*rollCallFor, func() bool { return r.latest() != used })
	r.expect(r.latest().Number > store.SkippedVersions, "the next version is %+v", r.latest())
	r.dispatchers[0].node.Heal(0)
	r.await("the halt", 5*time.Second, r.halted)
	r.expect(r.dispatchers[0].snapshot.Hash == used.Hash, "the dispatcher took version %d", r.dispatchers[0].snapshot.Version)
}

func TestAFullRestartThatLosesNothingGoesOn(t *testing.T) {
	for dead := range 2 {
		r := ready(t, settings(100, 3000))
		before := r.latest().Number
		r.killControllers()
		for _, d := range r.dispatchers[:dead] {
			d.node.Kill()
		}
		r.startControllers()
		saved := r.change(edits.Edit{DemandQPS: new(2000.0)}).Version.Number
		r.expect(saved > before+store.SkippedVersions, "with %d dead dispatchers, version %d followed %d", dead, saved, before)
		r.await("its use", 5*time.Second, func() bool { return r.dispatchers[2].snapshot.Version >= saved })
	}
}

func TestACutThatNoDispatcherHeardOfIsNotLostUnnoticed(t *testing.T) {
	r := ready(t, settings(100, 3000))
	var old [3]consensus.MemoryDisk
	for i := range old {
		old[i] = *r.disks[i].Copy()
	}
	for _, d := range r.dispatchers {
		d.node.Cut(fromControllers)
	}
	r.change(edits.Edit{Budget: new(10 * catalog.Dollar)})
	r.RunFor(10 * time.Second)
	r.killControllers()
	r.disks = old
	for _, d := range r.dispatchers {
		d.node.Heal(0)
	}
	r.startControllers()
	r.await("the halt", 10*time.Second, r.halted) // the rig fails at a second content
}

func TestOldDisksRentNothingUntilTheListingsHaveCaughtUp(t *testing.T) {
	for _, cutOff := range []bool{false, true} {
		rentOnOldDisks(t, cutOff)
	}
}

// rentOnOldDisks has the dispatchers miss the lost versions, by being cut off or else by restarting.
func rentOnOldDisks(t *testing.T, cutOff bool) {
	r := newRigOn(t, 1, settings(40, 1000), &cloud.Habits{ListLag: time.Minute})
	r.await("the first pool", 10*time.Second, r.steady)
	r.RunFor(2 * time.Minute)
	var old [3]consensus.MemoryDisk
	for i := range old {
		old[i] = *r.disks[i].Copy()
	}
	for _, d := range r.dispatchers[:len(r.dispatchers)*sets.OneIf(cutOff)] {
		d.node.Cut(fromControllers)
	}
	r.RunFor(2 * time.Second)
	r.launchFor(0, time.Second)
	r.killControllers()
	r.disks = old
	for _, d := range r.dispatchers {
		d.node.Heal(0)
	}
	r.restartDispatchers(r.dispatchers[len(r.dispatchers)*sets.OneIf(cutOff):])
	r.startControllers()
	r.expect(r.RunUntil(20*time.Second, func() bool { return r.leading() >= 0 }), "nobody leads")
	r.leader().Change(edits.Edit{DemandQPS: new(0.0)}, false, func(edits.Outcome, error) {}) // the halt may come first
	r.await("the halt", 2*time.Minute, r.halted)                                             // the rig fails at a rent over the budget
}

func TestAFullRestartRentsOnceItHasCountedTheCloudAndSaysHowLongThatTakes(t *testing.T) {
	const lag = time.Minute
	r := newRigOn(t, 1, settings(40, 1000), &cloud.Habits{ListLag: lag})
	r.await("the first pool", 10*time.Second, r.steady)
	r.killControllers()
	r.RunFor(10 * time.Second)
	r.startControllers()
	r.change(edits.Edit{DemandQPS: new(0.0)})
	billed := r.billed
	r.RunFor(lag - 10*time.Second)
	left := r.leader().Status().CountsIn
	r.expect(r.billed == billed && left != nil && *left > 9*time.Second && *left <= 10*time.Second, "it waits for %v", left)
	r.await("the machines", 15*time.Second, func() bool { return r.billed == r.initial.Budget })
	r.expect(r.leader().Status().CountsIn == nil, "it still says that it waits")
}

func TestStatusVouchesForNoBillDuringARollCall(t *testing.T) {
	r := ready(t, settings(100, 3000))
	r.killControllers()
	r.startControllers()
	var caller *Controller
	r.await("a roll call", time.Minute, func() bool {
		for _, c := range r.controllers {
			if c.rollCall != nil {
				caller = c
			}
		}
		return caller != nil
	})
	r.expect(caller.Status().CountsIn != nil, "the operator isn't told that the cloud has yet to be counted")
}
