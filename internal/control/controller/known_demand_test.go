package controller

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/lab/cloud"
	"larkspur/lab/known"
)

func TestKnownIssueAProvisionalRatingHoldsAFixedDemandInARollout(t *testing.T) {
	known.Issue(t, "a version that shrinks just after the delay has risen, while the planner is slow, is rated too low until it is rehearsed")
	r := ready(t, quick(36, 3000))
	began := r.Now()
	r.slowness, r.delay = time.Second, everywhere(time.Millisecond, 6*time.Millisecond)
	r.change(canaryOf("ranker/2", 0, 0))
	r.awaitPhase(Done, 5*time.Minute)
	r.expect(r.lowestRating(began) >= 3000, "the rating fell to %.0f", r.lowestRating(began))
}

func TestNoMachineGoesForAShortageThatOnlyRefusalsShow(t *testing.T) {
	r := newRigOn(t, 1, quick(42, 3000), &cloud.Habits{})
	r.await("the first pool", 10*time.Second, r.steady)
	_, err := r.cloud.Reclaim(cloudShortage("dear"))
	r.must(err)
	r.addModel("ads", 20000, r.initial.Catalog.Types[0])
	r.RunFor(refusalCooldown)
	r.await("the demand, after the first refusal", time.Minute, func() bool { return r.modelRating("ranker") >= 3000 })
	began, released := r.Now(), r.count(cloud.Released)
	r.RunFor(2 * refusalMemory)
	r.expect(r.lowestRating(began) >= 3000, "%d machines were released for a type that is sold out, and the rating fell to %.0f", r.count(cloud.Released)-released, r.lowestRating(began))
}

func TestKnownIssueAFloodTakesNoMachineFromAnotherAutomaticDemand(t *testing.T) {
	known.Issue(t, "automatic demands share a short budget in proportion, whichever of them rose")
	r := ready(t, quick(30, 1000))
	r.addModel("ads", 1000)
	offer := func(model string, each uint64) config.Offered {
		return config.Offered{Model: model, Deadline: r.deadline, Queries: each, Products: each * uint64(r.size)}
	}
	r.odd = []config.Offered{offer("ranker", 50), offer("ads", 50)}
	r.change(Edit{Auto: true})
	r.change(Edit{Model: "ads", Auto: true})
	r.RunFor(time.Minute)
	needs := r.leader().Config().Settings.TrafficOf(r.model("ads")).DemandQPS
	r.expect(r.modelRating("ads") >= needs && r.latest().Spend < 30*catalog.Dollar, "the budget is short before the flood")
	r.odd[0] = offer("ranker", 5000)
	r.RunFor(time.Minute)
	r.expect(r.modelRating("ads") >= needs, "it needs %.0f, and is rated for %.0f", needs, r.modelRating("ads"))
}

func TestKnownIssueParkedMachinesLeaveAFixedDemandMet(t *testing.T) {
	known.Issue(t, "the rating falls for parked machines, and nothing is rented or moved to make up for them")
	r := ready(t, settings(100, 3000))
	r.speeds, r.parked = map[string]float64{"cheap": 1}, map[string]int{"cheap": 1}
	r.RunFor(2 * time.Minute)
	r.expect(r.latest().RatedQPS >= 3000, "the rating is %.0f", r.latest().RatedQPS)
}

func TestKnownIssueANewCatalogOnAFullBudgetLeavesAFixedDemandMet(t *testing.T) {
	known.Issue(t, "the leader lowers the rating to free the money for the first wave")
	r := ready(t, quick(100, 3000))
	r.change(Edit{Budget: new(r.latest().Spend)})
	next := quick(0, 0).Catalog
	next.Types[1].Name = "newer"
	began := r.Now()
	if _, err := r.try(Edit{Catalog: &next}, false); err == nil { // a refusal keeps the promise too
		r.RunFor(time.Minute)
	}
	r.expect(r.lowestRating(began) >= 3000, "the rating fell to %.0f", r.lowestRating(began))
}
