package controller

import (
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/rollout"
	"larkspur/internal/control/store"
	"larkspur/lab/cloud"
	"larkspur/lab/long"
)

func TestARolloutHoldsTheRatingThatItHasReachedSinceItBegan(t *testing.T) {
	t.Parallel()
	r := ready(t, quick(100, 300))
	r.change(edits.Edit{DemandQPS: new(2000.0)})
	step := rolloutOf("ranker/2")
	step.Rollout.Canary, step.Rollout.Weight = 0, whole/10
	r.change(step)
	r.RunFor(30 * time.Second)
	r.expect(r.latest().RatedQPS >= 2000, "the demand isn't met")
	began := r.Now()
	step.Rollout.Weight = whole
	r.change(step)
	r.awaitPhase(rollout.Done, 2*time.Minute)
	r.expect(r.lowestRating(began) >= 2000, "the rating fell to %.0f", r.lowestRating(began))
}

// twoSizes has a cheap type, and one that does four times the work for three and a half times the price.
func twoSizes(cents catalog.Money, demand float64) store.Settings {
	s, curve := quick(0, demand), catalog.Curve{{Products: 1, Time: 4 * time.Millisecond}, {Products: 200, Time: 24 * time.Millisecond}}
	s.Budget, s.Catalog.Types = cents*cent, []catalog.Type{
		{Name: "cheap", Price: 10 * cent, Boot: time.Second, Slots: 1, MaxCount: 60, Curve: curve},
		{Name: "dear", Price: 35 * cent, Boot: time.Second, Slots: 4, MaxCount: 3, Curve: curve},
	}
	s.Workload.Classes[0].Deadline, s.Workload.Classes[0].Sizes[0].Products = 200*time.Millisecond, 50
	return s
}

const cent = catalog.Dollar / 100

func shareOf(id string, percent int) edits.Edit {
	return edits.Edit{Rollout: &edits.RolloutEdit{ModelID: catalog.ParseModelID(id), Weight: whole * percent / 100}}
}

func TestARolloutOnAShortBudgetKeepsTheMachineOfTheVersionThatItRaises(t *testing.T) {
	t.Parallel()
	r, ads := ready(t, twoSizes(120, 200)), shareOf("ads/1", 100)
	ads.DemandQPS = new(900.0)
	for _, e := range []edits.Edit{shareOf("ranker/2", 10), ads, shareOf("ads/2", 10), {Budget: new(90 * cent)}, {DemandQPS: new(600.0)}, shareOf("ranker/2", 50)} {
		r.change(e)
		r.RunFor(8 * time.Second)
	}
	r.expect(r.runningAs("ranker/2") > 0, "it has no machine")
}

func TestTwoShortModelsSpendTheWholeBudget(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r, ads := ready(t, twoSizes(90, 1400)), shareOf("ads/1", 100)
	ads.DemandQPS = new(1400.0)
	r.change(ads)
	for _, cents := range []catalog.Money{90, 120, 140, 150} {
		r.change(edits.Edit{Budget: new(cents * cent)})
		r.RunFor(time.Minute)
		r.expect(r.latest().Spend > (cents-10)*cent, "%d of %d cents are spent", r.latest().Spend/cent, cents)
	}
}

func TestAnImmediateRollbackIsPaidForByTheVersionThatGoes(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r, ads := ready(t, twoSizes(200, 1200)), shareOf("ads/1", 100)
	ads.DemandQPS = new(300.0)
	for _, e := range []edits.Edit{ads, shareOf("ads/2", 100)} {
		r.change(e)
		r.RunFor(10 * time.Second)
	}
	r.change(edits.Edit{Budget: new(r.latest().Spend)})
	others := r.runningAs("ranker/1")
	r.change(edits.Edit{Rollback: &edits.RollbackEdit{Model: "ads", Now: true}})
	r.await("the rollback", 15*time.Second, func() bool {
		r.expect(r.runningAs("ranker/1") == others && r.runningAs("ads/1")+r.runningAs("ads/2") > 0, "the wrong machines went")
		return r.model("ads").Version("1").Weight == whole
	})
}

func TestAShortBudgetRentsAndReleasesNothingInTurn(t *testing.T) {
	long.Test(t)
	t.Parallel()
	s := quick(0, 60)
	s.Budget, s.Catalog.Types = 100*cent, s.Catalog.Types[1:]
	s.Catalog.Types[0].Price, s.Catalog.Types[0].Preemptible, s.Catalog.Types[0].Boot = 17*cent, false, 15*time.Second
	r, ads := onEC2(t, s), rolloutOf("ads/1")
	ads.DemandQPS = new(60.0)
	r.change(ads)
	r.await("its machine", time.Minute, func() bool { return r.modelRating("ads") >= 60 })
	spot := catalog.Catalog{Name: "ads", Types: slices.Clone(r.initial.Catalog.Types)}
	spot.Types[0].Price, spot.Types[0].Preemptible = 7*cent, true
	r.must(r.cloud.SetPrice("cheap", 7*cent))
	r.change(edits.Edit{Model: "ads", Catalog: &spot})
	r.RunFor(2 * time.Second)
	r.change(edits.Edit{DemandQPS: new(1400.0)})
	for range 80 {
		r.RunFor(time.Second)
		r.expect(r.modelRating("ads") > 0, "it has no machine")
	}
	r.expect(r.count(cloud.Released) <= 3, "machines are rented and released in turn")
}
