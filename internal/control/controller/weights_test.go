package controller

import (
	"fmt"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/provider"
	"larkspur/internal/control/rollout"
	"larkspur/lab/long"
)

// startWorkers starts workers of the operator's for a version of ranker.
func (r *rig) startWorkers(version string, from, to int) {
	for i := from; i < to; i++ {
		name := fmt.Sprint(version, "-", i)
		r.startOwn(name, r.initial.Catalog.Types[1], false)
		m := r.running[name]
		m.Runs = &provider.Runs{ModelID: catalog.ModelID{Model: "ranker", Version: version}}
		r.running[name] = m
	}
}

// freezeVersion freezes all but some of a version's machines for a while.
func (r *rig) freezeVersion(id string, but int, span time.Duration) {
	for _, name := range sets.Sorted(r.running) {
		if runs(r.running[name]).String() == id {
			r.frozen[name], but = but <= 0, but-1
		}
	}
	r.RunFor(span)
	clear(r.frozen)
}

func ownWorkers(t *testing.T) *rig {
	t.Helper()
	r := newRig(t, 1, quick(0, 700))
	r.startWorkers("1", 0, 8)
	r.await("a rating", 10*time.Second, func() bool { return len(r.versions) > 0 && r.latest().RatedQPS >= 700 })
	return r
}

func TestAnOutageOfTheVersionThatLosesLeavesTheWeightsAsTheyWere(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, c := range []struct {
		back bool
		well int
		span time.Duration
	}{{false, 0, 6 * time.Second}, {false, 1, 6 * time.Second}, {false, 0, time.Minute}, {true, 0, 6 * time.Second}, {true, 0, time.Minute}} {
		r, loser, gainer := ownWorkers(t), "1", "2"
		r.change(canaryOf("ranker/2", 0, 0))
		r.startWorkers("2", 0, 2)
		if c.back {
			r.startWorkers("2", 2, 8)
			r.awaitWeight("2", whole)
			for i := 2; i < 8; i++ {
				delete(r.running, fmt.Sprint("1-", i))
			}
			r.RunFor(5 * time.Second)
			r.change(edits.Edit{Rollback: &edits.RollbackEdit{}})
			loser, gainer = gainer, loser
		}
		r.RunFor(5 * time.Second)
		weight, phase := r.weight(gainer), r.model("").Rollout.Phase
		r.freezeVersion("ranker/"+loser, c.well, c.span)
		r.expect(c.span > goneAfter || r.model("").Rollout.Phase == phase, "%+v: a short outage ended the rollout", c)
		r.RunFor(8 * time.Second)
		r.expect(weight > 0 && r.weight(gainer) == weight && r.model("").Rollout.Phase == phase && r.latest().RatedQPS >= 700,
			"%+v: the weight was %d, and now %+v", c, weight, r.model(""))
	}
}

func TestAShortOutageCostsTheOldVersionNoRentedMachine(t *testing.T) {
	t.Parallel()
	for well := range 2 {
		r := ready(t, quick(40, 3000))
		r.change(canaryOf("ranker/2", whole/20, time.Hour))
		r.awaitWeight("2", whole/20)
		_, err := r.cloud.Reclaim(cloudShortage("cheap"))
		r.must(err)
		_, err = r.cloud.Reclaim(cloudShortage("dear"))
		r.must(err)
		r.change(canaryOf("ranker/2", 0, 0))
		r.RunFor(10 * time.Second)
		weight, old := r.weight("2"), r.runningAs("ranker/1")
		r.freezeVersion("ranker/1", well, 6*time.Second)
		r.RunFor(8 * time.Second)
		r.expect(r.weight("2") == weight && r.runningAs("ranker/1") == old, "%d of %d are left, and the weight went from %d to %d", r.runningAs("ranker/1"), old, weight, r.weight("2"))
	}
}

func TestARolloutEndsOnceTheOldWorkersHaveStoppedForGood(t *testing.T) {
	t.Parallel()
	r := ownWorkers(t)
	r.change(canaryOf("ranker/2", 0, 0))
	r.startWorkers("2", 0, 4)
	for i := range 8 {
		delete(r.running, fmt.Sprint("1-", i))
	}
	r.await("its end", goneAfter+10*time.Second, func() bool { return r.model("").Rollout.Phase == rollout.Done })
	r.startWorkers("2", 4, 8)
	r.RunFor(5 * time.Second)
	r.startWorkers("1", 0, 8)
	r.freezeVersion("ranker/2", 2, 6*time.Second)
	r.expect(r.weight("2") == whole && r.model("").Rollout.Phase == rollout.Done, "a rollout that had earned its weight went back: %+v", r.model(""))
}

func TestAnImmediateRollbackKeepsServingUntilTheOldVersionIsUp(t *testing.T) {
	t.Parallel()
	for _, spare := range []catalog.Money{100 * catalog.Dollar, 0} {
		r := ready(t, quick(100, 3000))
		r.change(canaryOf("ranker/2", 0, 0))
		r.awaitPhase(rollout.Done, time.Minute)
		r.await("the old machines' end", 10*time.Second, func() bool { return r.runningAs("ranker/1") == 0 && r.steady() })
		r.change(edits.Edit{Budget: new(r.latest().Spend + spare)})
		began, had := r.Now(), r.runningAs("ranker/2")
		r.change(edits.Edit{Rollback: &edits.RollbackEdit{Now: true}})
		r.await("an old machine", 10*time.Second, func() bool { return r.runningAs("ranker/1") > 0 })
		r.expect(r.runningAs("ranker/2") >= had-sets.OneIf(spare == 0), "%d of %d machines answered meanwhile", r.runningAs("ranker/2"), had)
		r.await("the weight", 2*time.Second, func() bool { return r.weight("1") == whole })
		r.await("the demand", 20*time.Second, func() bool { return r.latest().RatedQPS >= 3000 && r.runningAs("ranker/2") == 0 })
		r.expect(r.lowestRating(began) > 0, "nothing served for a while")
	}
}

func TestARollbackOutlastsTheRetirementOfItsVersion(t *testing.T) {
	t.Parallel()
	r := ready(t, quick(100, 3000))
	r.change(canaryOf("ranker/2", 0, 0))
	r.awaitPhase(rollout.Done, time.Minute)
	r.await("the old machines' end", 10*time.Second, func() bool { return r.runningAs("ranker/1") == 0 })
	for _, e := range []edits.Edit{{Rollback: &edits.RollbackEdit{}}, rolloutOf("ranker/3"), {Rollback: &edits.RollbackEdit{}}, {Retire: "ranker/3"}} {
		r.change(e)
	}
	r.expect(r.weight("1") < whole, "the rollback was over too soon for this test")
	r.awaitPhase(rollout.RolledBack, 20*time.Second)
	r.expect(r.weight("1") == whole, "%+v", r.model(""))
}

func TestAGrowingVersionIsNeverRatedLowerForHavingMoreCells(t *testing.T) {
	long.Test(t)
	t.Parallel()
	s := quick(0, 12000)
	s.Catalog.Types[1].MaxCount, s.Workload.Classes[0].Deadline = 0, 25*time.Millisecond
	r := newRig(t, 1, s)
	r.startWorkers("1", 0, 180)
	r.await("a rating", 10*time.Second, func() bool { return len(r.versions) > 0 && r.latest().RatedQPS >= 12000 })
	r.change(canaryOf("ranker/2", 0, 0))
	r.startWorkers("2", 0, 56)
	rated := 0.0
	for i := 56; r.leader().Config().Membership.Layouts["ranker/2"].Cells < 2; i++ {
		r.expect(i < 140, "it never got a second cell")
		r.startWorkers("2", i, i+1)
		r.RunFor(time.Second)
		was, m := rated, r.model("")
		rated = r.leader().Config().VersionRating(m.Version("2")).QPS
		r.expect(rated >= was, "its rating fell from %.0f to %.0f with worker %d", was, rated, i+1)
	}
}
