package plan_test

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/plan"
	"larkspur/lab/long"
)

const milli = time.Millisecond

// A trial of 30 long deadlines affords only a few of these machines, which are too few for the short class.
func TestAPoolIsNotRatedForHowFarItWasCutDown(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := plan.Request{
		Catalog: &catalog.Catalog{Types: []catalog.Type{
			{Name: "gpu", Slots: 2, Curve: catalog.Curve{{Products: 1, Time: 8 * milli}, {Products: 8192, Time: 105 * milli}}},
		}},
		Workload: &catalog.Workload{GapCV: 2, Classes: []catalog.Class{
			{Share: 0.3, Deadline: 4 * time.Second, Sizes: []catalog.Size{{Products: 1000, Weight: 0.7}, {Products: 10000, Weight: 0.3}}},
			{Share: 0.7, Deadline: 28 * milli, Sizes: []catalog.Size{{Products: 80, Weight: 1}}},
		}},
	}
	pool := plan.Pool{"gpu": 300}
	if share := plan.Rating(r, pool) / plan.Limit(r.Catalog, r.Workload, pool); share < 0.85 {
		t.Errorf("rated at %.2f of the limit", share)
	}
}

func TestOtherTypesMayReplaceAPoolOfOneType(t *testing.T) {
	long.Test(t)
	t.Parallel()
	// The model favours the noisy type, which loses in rehearsal.
	r := plan.Request{
		Catalog: &catalog.Catalog{Types: []catalog.Type{
			{Name: "spot", Price: catalog.FromUSD(0.1), Preemptible: true, Slots: 1, Curve: catalog.Curve{{Products: 1, Time: milli / 4}, {Products: 200, Time: 10 * milli}}},
			{Name: "noisy", Price: catalog.FromUSD(0.43), Slots: 1, NoiseCV: 0.1, Curve: catalog.Curve{{Products: 1, Time: 8 * milli}, {Products: 4000, Time: 40 * milli}}},
		}},
		Workload: &catalog.Workload{GapCV: 1, Classes: []catalog.Class{{Share: 1, Deadline: 50 * milli, Sizes: []catalog.Size{{Products: 200, Weight: 1}}}}},
		Budget:   catalog.FromUSD(40), DemandQPS: 8000,
	}
	if p := solve(t, r); p.Pool["noisy"] > 0 || !p.Insurance.Covered || p.Insurance.Cost > 0 {
		t.Errorf("unspent budget should insure a pool of spot machines: %+v", p)
	}
}

func TestMixesAreTriedAgainWhenOneTypeBeatsTheModel(t *testing.T) {
	long.Test(t)
	t.Parallel()
	if p := solve(t, request(t, "../../../scenarios/extra/bursty-classes.yaml", 1)); len(p.Pool) < 2 {
		t.Errorf("a mix is cheaper than %+v", p)
	}
}
