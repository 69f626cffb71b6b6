package plan_test

import (
	"math"
	"testing"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/plan"
	"larkspur/lab/known"
	"larkspur/lab/long"
)

func TestQueriesThatGoWholeArePlannedAndRatedAsBatchesOfTheirOwn(t *testing.T) {
	long.Test(t)
	t.Parallel()
	c := &catalog.Catalog{Types: []catalog.Type{
		{Name: "cheap", Price: catalog.FromUSD(0.05), Slots: 1, NoiseCV: 0.05, Whole: true, Curve: catalog.Curve{{Products: 20, Time: 10 * milli}, {Products: 1000, Time: 200 * milli}}},
		{Name: "quick", Price: catalog.FromUSD(1), Slots: 1, NoiseCV: 0.05, Whole: true, Curve: catalog.Curve{{Products: 20, Time: 5 * milli}, {Products: 1000, Time: 20 * milli}}},
	}}
	workload := func(sizes ...catalog.Size) *catalog.Workload {
		return &catalog.Workload{GapCV: 1, Classes: []catalog.Class{{Share: 1, Deadline: 60 * milli, Sizes: sizes}}}
	}
	small := workload(catalog.Size{Products: 20, Weight: 1})
	for machines, least := range map[int]float64{1: 0.3, 4: 0.7, 40: 0.9} {
		pool := plan.Pool{"quick": machines}
		limit, rating := plan.Limit(c, small, pool), plan.Rating(plan.Request{Catalog: c, Workload: small}, pool)
		t.Log(machines, limit, rating)
		if math.Abs(limit-200*float64(machines)) > 1e-6 || rating > limit || rating < least*limit {
			t.Errorf("%d machines that take 5 ms a query have a limit of %.0f, and a rating of %.0f", machines, limit, rating)
		}
	}
	// Split, the large queries would suit the cheap type. Whole, it takes over three deadlines.
	mixed := workload(catalog.Size{Products: 20, Weight: 0.9}, catalog.Size{Products: 1000, Weight: 0.1})
	if rating := plan.Rating(plan.Request{Catalog: c, Workload: mixed}, plan.Pool{"cheap": 100}); rating != 0 {
		t.Errorf("machines that can't finish a tenth of the queries are rated for %.0f", rating)
	}
	p := solve(t, plan.Request{Catalog: c, Workload: mixed, Budget: catalog.FromUSD(100), DemandQPS: 5000})
	t.Logf("%+v", p)
	if p.RatedQPS < 5000 || p.Pool["quick"] < 10 || p.Pool["cheap"] == 0 || p.RatedQPS < 0.8*p.LimitQPS {
		t.Errorf("the plan is %+v", p)
	}
}

func TestKnownIssueWholeQueriesThatTakeMostOfTheirDeadlineAreRatedNearTheLimit(t *testing.T) {
	known.Issue(t, "three cells of 20 are rehearsed at far less than real ones hold")
	c := &catalog.Catalog{Types: []catalog.Type{
		{Name: "small", Price: catalog.FromUSD(0.05), Slots: 1, NoiseCV: 0.03, Whole: true, Curve: catalog.Curve{{Products: 20, Time: 10 * milli}, {Products: 1000, Time: 207 * milli}}},
	}}
	w := &catalog.Workload{GapCV: 1, Classes: []catalog.Class{{Share: 1, Deadline: 290 * milli, Sizes: []catalog.Size{{Products: 1000, Weight: 1}}}}}
	pool := plan.Pool{"small": 60}
	if limit, rating := plan.Limit(c, w, pool), plan.Rating(plan.Request{Catalog: c, Workload: w, Dispatchers: 3}, pool); rating < 0.8*limit {
		t.Errorf("the limit is %.0f, and the rating %.0f", limit, rating)
	}
}
