package controller

import (
	"encoding/json"
	"errors"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/store"
	"larkspur/lab/cut"
)

func TestARaiseEndsTheCutThatARestoreLeftPending(t *testing.T) {
	t.Parallel()
	r := onEC2(t, quick(5, 0))
	backup := r.leader().Snapshot()
	r.change(edits.Edit{Budget: new(7 * catalog.Dollar)})
	r.RunFor(10 * time.Second)
	r.restoreAll(backup)
	r.change(edits.Edit{Budget: new(6 * catalog.Dollar)})
	r.expect(r.cutPending, "the cut is met before the count")
	r.change(edits.Edit{Budget: new(7 * catalog.Dollar)})
	r.expect(!r.cutPending, "a budget that pays for all that ran is a pending cut")
}

func TestLeadersThatEachLastAMomentStillCountTheCloud(t *testing.T) {
	r := onEC2(t, quick(5, 0))
	r.restoreWith(aDispatcher, r.leader().Snapshot())
	r.leader()
	for end := r.Now() + (ec2Like{}).Terms().Lag + 10*time.Second; r.Now() < end; r.newLeader() {
		r.RunFor(2 * time.Second)
	}
	r.expect(r.leader().Config().Counted(), "the cloud isn't counted")
}

func TestARestoredPoolStaysRatedWhileTheCloudIsDown(t *testing.T) {
	withEach(t, []informant{aDispatcher, noInformant}, func(t *testing.T, who informant) {
		r := ready(t, quick(100, 500))
		r.cloudNode.Kill()
		r.restoreWith(who, r.leader().Snapshot())
		since := r.Now()
		r.RunFor(2 * time.Minute)
		r.expect(r.lowestRating(since) >= 500, "the rating fell to %.0f", r.lowestRating(since))
	})
}

func TestNoOperatorIsAnsweredFromAnOldDiskDuringTheRollCall(t *testing.T) {
	t.Parallel()
	r := ready(t, quick(100, 500))
	r.killControllers()
	r.startControllers()
	var c *Controller
	r.await("a roll call", 10*time.Second, func() bool {
		for _, c = range r.controllers {
			if c.rollCall != nil {
				return true
			}
		}
		return false
	})
	answered := false
	c.afterRestore(func(json.RawMessage, func(json.RawMessage)) {
		answered = true
		r.expect(c.rollCall == nil, "it was answered before the witnesses had been heard")
	})(nil, nil)
	r.await("the answer", 10*time.Second, func() bool { return answered })
}

func TestARestoreUnderDemandMaxKeepsThePoolThatItFinds(t *testing.T) {
	t.Parallel()
	r := ready(t, quick(10, 0))
	rollOut := func(id string) {
		r.rollOut(id)
		r.change(edits.Edit{Budget: new(20 * catalog.Dollar)})
		r.RunFor(time.Minute)
		r.change(edits.Edit{Budget: &r.initial.Budget})
		r.RunFor(10 * time.Second)
	}
	rollOut("ranker/2")
	backup := r.leader().Snapshot()
	rollOut("ranker/3")
	r.slowness = 3 * time.Second // so the first rating is provisional
	r.restoreWith(aDispatcher, backup)
	for range 60 {
		r.RunFor(time.Second)
		r.expect(r.billed >= 5*catalog.Dollar, "only $%.0f of the pool is left", r.billed.USD())
	}
}

func TestAnyWitnessKeepsARaisedPriceUnlessTheOperatorHasSetItSince(t *testing.T) {
	t.Parallel()
	r := onEC2(t, quick(100, 100))
	backup := r.leader().Snapshot()
	r.change(edits.Edit{Prices: map[string]catalog.Money{"dear": 16 * catalog.Dollar}})
	keepsake := r.leader().state.Keepsake()
	for _, want := range []catalog.Money{16 * catalog.Dollar, 9 * catalog.Dollar} {
		r.restoreWith(noInformant, backup)
		r.RunFor(10 * time.Second)
		if want < 16*catalog.Dollar {
			r.change(edits.Edit{Prices: map[string]catalog.Money{"dear": want}})
		}
		r.leader().leader.vetKeepsake("r0", keepsake)
		r.RunFor(10 * time.Second)
		r.expect(r.saved().Catalog.Type("dear").Price == want, "the types are %+v", r.saved().Catalog.Types)
	}
}

func TestARaiseThatOnlyOneFolderHoldsUndoesNoCut(t *testing.T) { restoreAfterAnUnsavedRaise(t, false) }

func TestARestoreFromAFolderTakesNoUnsavedRaise(t *testing.T) { restoreAfterAnUnsavedRaise(t, true) }

func TestARestoreFromAFolderKeepsARaiseThatAnotherShowsWasSaved(t *testing.T) {
	r := ready(t, withoutReserve(quick(10, 50)))
	r.change(edits.Edit{Budget: new(5 * catalog.Dollar)})
	r.RunFor(10 * time.Second)
	before, _ := r.disks[0].Load()
	r.change(edits.Edit{Budget: &r.initial.Budget})
	r.RunFor(time.Second)
	r.killControllers()
	log, _ := r.disks[0].Load()
	log.Commit = before.Commit
	r.restore(0, store.Source(&log), time.UnixMilli(1<<40))
	r.startControllers()
	r.RunFor(20 * time.Second)
	r.expect(r.latest().Budget == r.initial.Budget, "the raise is undone")
}

func TestARestoreFromAFolderKeepsASavedRaiseThatIsTheLastVersion(t *testing.T) {
	r := ready(t, withoutReserve(quick(10, 5)))
	r.RunFor(30 * time.Second)
	before, _ := r.disks[0].Load()
	raise := r.change(edits.Edit{Budget: new(20 * catalog.Dollar)})
	r.RunFor(time.Second)
	r.expect(r.latest().Number == raise.Version.Number, "the raise isn't the last version")
	r.killControllers()
	log, _ := r.disks[0].Load()
	log.Commit, r.disks[0] = before.Commit, consensus.MemoryDisk{}
	r.restore(0, store.Source(&log), time.UnixMilli(1<<40))
	r.startControllers()
	r.RunFor(20 * time.Second)
	r.expect(r.latest().Budget == 20*catalog.Dollar, "the raise is undone")
}

func TestARestoreFromAFolderKeepsACutThatHasTheNumberOfItsUnsavedVersion(t *testing.T) {
	r := ready(t, withoutReserve(quick(10, 5)))
	r.RunFor(30 * time.Second)
	alone := r.leading()
	r.nodes[alone].Cut(cut.Rule{})
	_, err := r.try(edits.Edit{DemandQPS: new(6.0)}, false)
	r.expect(errors.Is(err, consensus.ErrInDoubt), "the change ended with %v", err)
	r.await("the next leader", time.Minute, func() bool { return r.leading() >= 0 && r.leading() != alone })
	r.change(edits.Edit{Budget: new(8 * catalog.Dollar)})
	last := r.latest().Number
	r.killControllers()
	log, _ := r.disks[alone].Load()
	_, unsaved, _ := store.Replay(&log)
	r.expect(unsaved.Number == last, "the histories end with versions %d and %d", unsaved.Number, last)
	r.restore(alone, store.Source(&log), time.UnixMilli(1<<40))
	r.startControllers()
	r.RunFor(20 * time.Second)
	r.expect(r.latest().Budget == 8*catalog.Dollar, "the cut is undone")
}

func restoreAfterAnUnsavedRaise(t *testing.T, fromThatFolder bool) {
	r := ready(t, quick(10, 50))
	backup := r.leader().Snapshot()
	r.change(edits.Edit{Budget: new(3 * catalog.Dollar)})
	r.RunFor(10 * time.Second)
	alone := r.leading()
	r.nodes[alone].Cut(cut.Rule{})
	_, err := r.try(edits.Edit{Budget: &r.initial.Budget}, false)
	r.expect(errors.Is(err, consensus.ErrInDoubt), "the raise ended with %v", err)
	r.killControllers()
	if fromThatFolder {
		log, _ := r.disks[alone].Load()
		backup = store.Source(&log)
	}
	r.restore((alone+1)%len(peers), backup, time.UnixMilli(1<<40))
	r.startControllers()
	r.RunFor(20 * time.Second)
	r.expect(r.latest().Budget == 3*catalog.Dollar, "the cut is undone")
}

// A command that began after the restore would otherwise take it for a later change.
func TestEveryControllerDatesARestoreFromBeforeItsStart(t *testing.T) {
	r := ready(t, quick(10, 0))
	r.restoreWith(ownFolder, r.leader().Snapshot())
	r.RunFor(10 * time.Second)
	for i, c := range r.controllers {
		for _, e := range c.EditAges() {
			r.expect(e.Age > 10*time.Second-10*time.Millisecond, "controller %d has %+v", i, e)
		}
	}
}

func TestARestoreThatIsRunTwiceStillHearsTheDispatchers(t *testing.T) {
	r := onEC2(t, quick(5, 0))
	backup := r.leader().Snapshot()
	r.change(edits.Edit{Budget: new(7 * catalog.Dollar), Prices: map[string]catalog.Money{"dear": 16 * catalog.Dollar}})
	r.RunFor(10 * time.Second)
	r.killControllers()
	r.disks, r.restoresCuts = [3]consensus.MemoryDisk{}, true
	r.restore(0, backup, time.UnixMilli(1<<40))
	r.restoreAll(backup)
	r.expect(r.saved().Catalog.Type("dear").Price == 16*catalog.Dollar && r.cutPending, "the price or the bill is forgotten")
}

func TestANewClusterLacksTheVersionsOfALostOnesBackup(t *testing.T) {
	r := ready(t, quick(100, 100))
	backup := r.leader().Snapshot()
	r.foundAnew()
	r.RunFor(10 * time.Second)
	r.expect(store.Lacks(r.leader().Snapshot(), backup), "its backup would replace that one")
}

func TestTheFoldersShowThatTheLastRaiseWasSaved(t *testing.T) {
	r := ready(t, withoutReserve(quick(10, 50)))
	backup := r.leader().Snapshot()
	r.change(edits.Edit{Budget: new(5 * catalog.Dollar)})
	r.RunFor(10 * time.Second)
	r.change(edits.Edit{Budget: &r.initial.Budget})
	r.RunFor(time.Second)
	r.restoreWith(anotherFolder, backup)
	r.RunFor(10 * time.Second)
	r.expect(r.latest().Budget == r.initial.Budget, "the raise is undone")
}

func TestALateWitnessRaisesThePriceOfWhatWasRentedMeanwhile(t *testing.T) {
	t.Parallel()
	s := quick(32, 0)
	s.Catalog.Types = s.Catalog.Types[:1]
	r := onEC2(t, s)
	backup := r.leader().Snapshot()
	r.change(edits.Edit{Prices: map[string]catalog.Money{"dear": 16 * catalog.Dollar}})
	keepsake := r.leader().state.Keepsake()
	r.change(edits.Edit{Budget: new(catalog.Money(0))})
	r.RunFor(10 * time.Second)
	r.restoreWith(noInformant, backup)
	r.await("the pool at the old price", 2*time.Minute, func() bool { return len(r.live) == 4 && r.steady() })
	r.leader().leader.vetKeepsake("r0", keepsake)
	r.await("what the budget buys at the new one", 10*time.Second, func() bool { return len(r.live) == 2 && r.latest().Spend == s.Budget })
}
