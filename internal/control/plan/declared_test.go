package plan_test

import (
	"maps"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/plan"
	"larkspur/lab/long"
)

func only(deadlineMS, size int) *catalog.Workload {
	class := catalog.Class{Share: 1, Deadline: milli * time.Duration(deadlineMS), Sizes: []catalog.Size{{Products: size, Weight: 1}}}
	return &catalog.Workload{GapCV: 1, Classes: []catalog.Class{class}}
}

func TestAPoolHoldsTheDeclaredWorkloadToo(t *testing.T) {
	long.Test(t)
	t.Parallel()
	declared := request(t, "peak", 0.01)
	for name, measured := range map[string]*catalog.Workload{"lighter": only(60, 10), "laxer and heavier": only(250, 260), "urgent": only(15, 40)} {
		r := declared
		r.Workload, r.Declared = measured, declared.Workload
		if p := solve(t, r); p.Short || plan.Rating(declared, p.Pool) < r.DemandQPS {
			t.Errorf("%s: %+v", name, p)
		}
	}
}

func TestAWorkloadThatNoPoolServesLeavesTheDeclaredPool(t *testing.T) {
	t.Parallel()
	r := request(t, "peak", 0.01)
	want := solve(t, r).Pool
	r.Workload, r.Declared = only(5, 100), r.Workload
	if p := solve(t, r); !maps.Equal(p.Pool, want) || !p.Short {
		t.Errorf("got %+v, not %v", p, want)
	}
}

func TestUndeclaredTrafficCostsAtMostTheMarkup(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := request(t, "peak", 0.01)
	r.Budget, r.DemandQPS = 100*catalog.Dollar, 500
	r.Workload = only(60, 100)
	declared := solve(t, r)
	r.Declared, r.Workload, r.MaxMarkup = r.Workload, only(60, 100), 1.5
	r.Workload.Classes[0].Share = 0.99
	r.Workload.Classes = append(r.Workload.Classes, only(12, 1000).Classes[0])
	r.Workload.Classes[1].Share = 0.01 // a tenth more products
	if p := solve(t, r); !p.Short || p.Price.USD() > 1.5*1.15*declared.Price.USD() || p.Price < declared.Price {
		t.Errorf("got %+v, against %+v", p, declared)
	}
}
