package controller

import (
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/sets"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/provider"
	"larkspur/internal/control/store"
	"larkspur/lab/cloud"
)

// informant names all that knows the versions which a restore gives up.
type informant string

const (
	ownFolder     informant = "its folder"
	anotherFolder informant = "another folder"
	aDispatcher   informant = "a dispatcher"
	noInformant   informant = "no informant"
)

func withEach(t *testing.T, informants []informant, test func(*testing.T, informant)) {
	t.Parallel()
	for _, who := range informants {
		t.Run(string(who), func(t *testing.T) {
			t.Parallel()
			test(t, who)
		})
	}
}

// restoreWith restores a backup once everything but the informant has lost its memory. It returns as the controllers start.
func (r *rig) restoreWith(who informant, backup []byte) {
	r.killControllers()
	for i, folder := range []informant{ownFolder, "", anotherFolder} {
		if folder != who {
			r.disks[i] = consensus.MemoryDisk{}
		}
	}
	r.restartDispatchers(r.dispatchers[sets.OneIf(who == aDispatcher):])
	r.restore(0, backup, time.UnixMilli(1<<40).Add(r.Now()))
	r.startControllers()
}

func (r *rig) rollOut(ids ...string) {
	for _, id := range ids {
		r.change(canaryOf(id, 0, 0))
		r.RunFor(15 * time.Second)
	}
}

func (r *rig) startOwnRunning(name, id string, realModel bool) {
	r.startOwn(name, r.initial.Catalog.Types[1], realModel)
	m := r.running[name]
	m.Runs = &provider.Runs{ModelID: catalog.ParseModelID(id)}
	r.running[name] = m
}

func TestARestoreFromBeforeTheFirstRolloutGivesARolledBackVersionNoQueries(t *testing.T) {
	r := ready(t, quick(100, 5))
	r.change(edits.Edit{Budget: new(catalog.Money(0))})
	r.startOwnRunning("w1", "ranker/1", true)
	r.RunFor(15 * time.Second)
	backup := r.leader().Snapshot()
	r.change(canaryOf("ranker/2", 0, 0))
	r.startOwnRunning("w2", "ranker/2", true)
	r.RunFor(15 * time.Second)
	r.change(edits.Edit{Rollback: &edits.RollbackEdit{}})
	r.RunFor(15 * time.Second)
	r.restoreWith(ownFolder, backup)
	r.RunFor(15 * time.Second)
	drained := func(name string) bool { return r.leader().Config().Machine(name).Leaving() }
	r.expect(drained("w2") && !drained("w1") && r.latest().RatedQPS > 0, "version 1 doesn't serve alone")
	r.change(edits.Edit{Undrain: "w2"})
	r.RunFor(5 * time.Second)
	r.expect(!drained("w2"), "the operator is overruled")
}

func TestARestoreKeepsAVersionThatItsBackupLacksWhileTheCloudIsDown(t *testing.T) {
	r := onEC2(t, quick(100, 1500))
	r.change(canaryOf("ranker/2", 0, 0))
	r.RunFor(time.Minute)
	backup := r.leader().Snapshot()
	r.change(canaryOf("ranker/3", 0, 0))
	r.RunFor(time.Minute)
	r.list = func() error { return errServer } // the trigger
	r.restoreAll(backup)
	r.expect(r.model("ranker").Version("3") != nil, "the only version that has machines isn't listed")
	r.expect(r.weight("3") == whole, "it has a weight of %d", r.weight("3"))
	r.expect(r.latest().RatedQPS >= 1500, "its machines are rated for %.0f", r.latest().RatedQPS)
}

// The backup's ranker/1 has no tag, and the machines' has one.
func TestARestoreKnowsTheFirstVersionOnceItHasBeenRolledOutAgain(t *testing.T) {
	withEach(t, []informant{ownFolder, noInformant}, func(t *testing.T, who informant) {
		r := ready(t, quick(100, 300))
		r.addModel("ads", 100)
		backup := r.leader().Snapshot()
		r.rollOut("ranker/2", "ranker/3", "ranker/1")
		ran := sets.Sorted(r.live)
		r.restoreWith(who, backup)
		r.RunFor(30 * time.Second)
		r.expect(r.stillRented(ran) == len(ran) && r.modelRating("ranker") >= 300, "%d of %d machines are left", r.stillRented(ran), len(ran))
		r.change(edits.Edit{Budget: new(2 * catalog.Dollar)})
	})
}

// Release 6f59a2f6 could save such a state.
func TestAVersionThatWasSavedWithoutTypesStopsNoLeader(t *testing.T) {
	for _, besideAds := range []bool{true, false} {
		r := ready(t, quick(100, 300))
		if besideAds {
			r.addModel("ads", 100)
		}
		r.change(edits.Edit{Budget: new(catalog.Money(0))})
		r.RunFor(10 * time.Second)
		s, err := store.Open(r.leader().Snapshot())
		r.must(err)
		s.Settings.SetTypes("", nil)
		r.killControllers()
		for i := range r.disks {
			r.must(r.disks[i].Save(consensus.Found(3, 1000, s.Snapshot())))
		}
		r.startControllers()
		r.change(edits.Edit{Budget: new(catalog.Money(0))})
		r.RunFor(time.Second)
		r.change(edits.Edit{Budget: new(100 * catalog.Dollar)})
		r.await("the model's machines", time.Minute, func() bool { return r.modelRating("") >= 300 })
	}
}

func TestARestoreFromBeforeARolloutKeepsEveryModelRated(t *testing.T) {
	withEach(t, []informant{anotherFolder, aDispatcher, noInformant}, func(t *testing.T, who informant) {
		const models = 30
		r := foundedFrom(t, manyModelsFile(models, "v1", ""))
		backup := r.leader().Snapshot()
		r.change(r.applying(manyModelsFile(models, "v2", "")))
		runAll := func(version string) func() bool {
			return func() bool {
				return r.steady() && !slices.ContainsFunc(sets.Sorted(r.running), func(name string) bool { return runs(r.running[name]).Version != version })
			}
		}
		r.await("the rollouts", 5*time.Minute, runAll("v2"))
		r.restoreWith(who, backup)
		r.RunFor(4 * time.Second)
		r.await("the backup's versions", 2*time.Minute, func() bool {
			for _, m := range r.saved().Models {
				if v := m.Version("v2"); who == noInformant { // for all that anybody knows, it is a shadow
					r.expect(v == nil || m.IsApart(v), "%s/v2 may answer", m.Name)
				} else {
					r.expect(r.modelRating(m.Name) > 0, "%s is rated at 0", m.Name)
				}
			}
			return runAll("v1")()
		})
	})
}

func TestARestoreFromBeforeARolloutKeepsTheOperatorsWorkers(t *testing.T) {
	withEach(t, []informant{ownFolder, aDispatcher, noInformant}, func(t *testing.T, who informant) {
		r := ready(t, quick(100, 50))
		r.rollOut("ranker/2")
		r.change(edits.Edit{Budget: new(catalog.Money(0))})
		backup := r.leader().Snapshot()
		r.startOwnRunning("w0", "ranker/3", false)
		r.rollOut("ranker/3")
		r.restoreWith(who, backup)
		r.RunFor(20 * time.Second)
		if who == noInformant { // nobody knows that its version has had all the shoppers
			r.expect(r.model("ranker").Version("3") != nil && r.modelRating("ranker") == 0, "its version isn't listed, or stands in")
			r.rollOut("ranker/3")
		}
		r.expect(r.modelRating("ranker") > 0, "the worker doesn't serve")
		r.startOwnRunning("w1", "ranker/4", false)
		r.RunFor(5 * time.Second)
		r.expect(r.model("ranker").Version("4") == nil, "a version that came later needed no rollout")
	})
}

func TestARestoreTakesNoWorkerThatWasRefusedBeforeIt(t *testing.T) {
	withEach(t, informants, func(t *testing.T, who informant) {
		for _, changedSince := range []bool{false, true} {
			r := ready(t, withoutReserve(quick(100, 50)))
			r.rollOut("ranker/2")
			r.startOwnRunning("w0", "ranker/3", false)
			r.RunFor(5 * time.Second)
			backup := r.leader().Snapshot()
			for range 2 * sets.OneIf(changedSince || who != aDispatcher) { // a folder learns of a commit only with the next
				r.change(edits.Edit{Budget: &r.initial.Budget})
			}
			r.restoreWith(who, backup)
			r.RunFor(20 * time.Second)
			r.expect(r.model("ranker").Version("3") == nil, "its version needed no rollout")
		}
	})
}

func TestARestoreUnloadsNoVersionBeforeTheBackupsHasLoaded(t *testing.T) {
	withEach(t, []informant{ownFolder, aDispatcher, noInformant}, func(t *testing.T, who informant) {
		r := sharing(t, 2, 300)
		backup := r.leader().Snapshot()
		r.rollOut("m0/2")
		r.unloadable = "1"
		r.restoreWith(who, backup)
		held := func(version string) (copies int) {
			for name := range r.running {
				copies += sets.OneIf(slices.ContainsFunc(r.holdings[name].Held, func(m wire.Model) bool { return m.Name == "m0" && m.Version == version }))
			}
			return copies
		}
		r.RunFor(20 * time.Second)
		r.expect(held("2") > 0 && r.ratedForAll(), "%d copies serve while the backup's version loads", held("2"))
		r.unloadable = ""
		r.finishLoads()
		r.await("the backup's version", time.Minute, func() bool { return held("2") == 0 && r.weight("1") == whole && r.ratedForAll() })
	})
}

func TestARestoreWithNoInformantKeepsTheMachinesOfATypeThatItsBackupLacks(t *testing.T) {
	t.Parallel()
	r := onEC2(t, quick(100, 500))
	r.change(r.edited(withoutCheap))
	r.RunFor(30 * time.Second)
	backup := r.leader().Snapshot()
	r.change(r.edited(func(c *catalog.Catalog) { c.Types = r.initial.Catalog.Types[1:] }))
	r.RunFor(30 * time.Second)
	ran := sets.Sorted(r.live)
	r.restoreWith(noInformant, backup)
	r.RunFor(30 * time.Second)
	r.expect(r.stillRented(ran) == len(ran) && r.latest().RatedQPS > 0, "%d of %d machines are left", r.stillRented(ran), len(ran))
	r.await("the backup's type", 2*time.Minute, func() bool { return r.steady() && r.stillRented(ran) == 0 })
}

func TestARestoreRevivesNoModelThatItsBackupRetires(t *testing.T) {
	r := ready(t, quick(100, 300))
	r.addModel("ads", 100)
	r.change(edits.Edit{Retire: "ads"})
	backup := r.leader().Snapshot()
	add := canaryOf("ads/2", 0, 0)
	add.DemandQPS = new(100.0)
	for _, restores := range []bool{false, true} {
		if restores {
			r.restoreAll(backup)
		}
		r.await("the retirement", 10*time.Second, func() bool { return r.model("ads") == nil })
		r.change(add)
		r.await("the model's machines", 10*time.Second, func() bool { return r.modelRating("ads") >= 100 })
	}
}

func TestARestoreReplacesDeadMachinesAsSoonAsARestartDoes(t *testing.T) {
	r := ready(t, quick(100, 300))
	r.RunFor(10 * time.Second)
	backup := r.leader().Snapshot()
	clear(r.running)
	r.restoreWith(noInformant, backup)
	r.RunFor(5 * time.Second)
	r.await("the replacements", 15*time.Second+r.initial.Catalog.Types[1].Boot, func() bool { return r.latest().RatedQPS >= 300 && len(r.running) > 0 })
}

func TestARestoreSpendsNoMoneyThatAForgottenMinimumBillTakes(t *testing.T) {
	r := readyOn(t, quick(10, 0), cloud.Habits{MinimumBill: 150 * time.Second})
	r.reclaim(0.8, 0, 0)
	r.RunFor(70 * time.Second) // so the listings have dropped them
	r.restoreWith(noInformant, r.leader().Snapshot())
	r.RunFor(10 * time.Second)
	r.await("the replacements", 3*time.Minute, func() bool { return r.billed == r.initial.Budget }) // the rig fails at a rent over the budget
}
