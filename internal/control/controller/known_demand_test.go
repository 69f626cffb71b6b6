package controller

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/ledger"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/rollout"
	"larkspur/internal/control/store"
	"larkspur/lab/cloud"
	"larkspur/lab/known"
	"larkspur/lab/long"
)

func TestAProvisionalRatingHoldsAFixedDemandInARollout(t *testing.T) {
	t.Parallel()
	r := ready(t, quick(36, 3000))
	began := r.Now()
	r.slowness, r.delay = time.Second, everywhere(time.Millisecond, 6*time.Millisecond)
	r.change(canaryOf("ranker/2", 0, 0))
	r.awaitPhase(rollout.Done, 5*time.Minute)
	r.expect(r.lowestRating(began) >= 3000, "the rating fell to %.0f", r.lowestRating(began))
}

func TestNoMachineGoesForAShortageThatOnlyRefusalsShow(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := newRigOn(t, 1, quick(42, 3000), &cloud.Habits{})
	r.await("the first pool", 10*time.Second, r.steady)
	_, err := r.cloud.Reclaim(cloudShortage("dear"))
	r.must(err)
	r.addModel("ads", 20000, r.initial.Catalog.Types[0])
	r.RunFor(ledger.RefusalCooldown)
	r.await("the demand, after the first refusal", time.Minute, func() bool { return r.modelRating("ranker") >= 3000 })
	began, released := r.Now(), r.count(cloud.Released)
	r.RunFor(2 * ledger.RefusalMemory)
	r.expect(r.lowestRating(began) >= 3000, "%d machines were released for a type that is sold out, and the rating fell to %.0f", r.count(cloud.Released)-released, r.lowestRating(began))
}

func TestAFloodTakesNoMachineFromAnotherAutomaticDemand(t *testing.T) {
	t.Parallel()
	r := ready(t, quick(30, 1000))
	r.addModel("ads", 1000)
	offer := func(model string, each uint64) config.Offered {
		return config.Offered{Model: model, Deadline: r.deadline, Queries: each, Products: each * uint64(r.size)}
	}
	r.odd = []config.Offered{offer("ranker", 50), offer("ads", 50)}
	r.change(edits.Edit{Auto: true})
	r.change(edits.Edit{Model: "ads", Auto: true})
	r.RunFor(time.Minute)
	needs := r.leader().Config().Settings.TrafficOf(r.model("ads")).DemandQPS
	r.expect(r.modelRating("ads") >= needs && r.latest().Spend < 30*catalog.Dollar, "the budget is short before the flood")
	r.odd[0] = offer("ranker", 5000)
	r.RunFor(time.Minute)
	r.expect(r.modelRating("ads") >= needs, "it needs %.0f, and is rated for %.0f", needs, r.modelRating("ads"))
}

func TestKnownIssueParkedMachinesLeaveAFixedDemandMet(t *testing.T) {
	known.Issue(t, "the rating falls for parked machines, and nothing is rented or moved to make up for them")
	t.Parallel()
	r := ready(t, settings(100, 3000))
	r.speeds, r.parked = map[string]float64{"cheap": 1}, map[string]int{"cheap": 1}
	r.RunFor(2 * time.Minute)
	r.expect(r.latest().RatedQPS >= 3000, "the rating is %.0f", r.latest().RatedQPS)
}

func TestANewCatalogOnAFullBudgetLeavesAFixedDemandMet(t *testing.T) {
	long.Test(t)
	t.Parallel()
	types := quick(0, 0).Catalog.Types
	for name, swap := range map[string][2]int{"for a dearer type": {1, 0}, "for a cheaper one": {0, 1}} {
		s := quick(100, 3000)
		r, old, next := ready(t, s), s.Catalog, s.Catalog
		old.Types, next.Types = types[swap[0]:][:1], types[swap[1]:][:1]
		replaced := func() bool { return len(r.leader().Config().Settings.Retiring) == 0 && r.steady() }
		r.change(edits.Edit{Catalog: &old})
		r.await("the first type", time.Minute, replaced)
		r.change(edits.Edit{Budget: new(r.latest().Spend)})
		began := r.Now()
		r.change(edits.Edit{Catalog: &next})
		r.RunFor(time.Minute)
		r.change(edits.Edit{Budget: &s.Budget})
		r.await("the swap, once there is room", time.Minute, replaced)
		r.expect(r.lowestRating(began) >= 3000, "%s: the rating fell to %.0f", name, r.lowestRating(began))
	}
}

func TestARolloutInLightTrafficKeepsTheMachinesOfTheDeclaredWorkload(t *testing.T) {
	long.Test(t)
	t.Parallel()
	s := quick(36, 3000)
	r := loaded(t, s, 2000)
	r.size /= 4
	r.await("a rating for the lighter traffic", 3*time.Minute, func() bool { return r.latest().RatedQPS > 6000 })
	r.change(canaryOf("ranker/2", 0, 0))
	r.await("the rollout", 10*time.Minute, func() bool {
		serving := plan.Pool{}
		for _, m := range r.leader().Config().Machines() {
			serving[store.PlainType(m.Type)] += sets.OneIf(m.Stage == store.Serving)
		}
		if limit := plan.Limit(&s.Catalog, &s.Workload, serving); limit < 3000 {
			t.Fatalf("the machines that serve have a limit of %.0f for the declared workload", limit)
		}
		return r.model("").Rollout.Phase == rollout.Done && r.steady()
	})
}
