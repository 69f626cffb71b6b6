package plan

import (
	"math"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
)

func sharedModels(count int, zipf, gigabytes float64) Sharing {
	models := make([]SharedModel, count)
	for i := range models {
		models[i] = SharedModel{Load: math.Pow(float64(i+1), -zipf), MemoryGB: gigabytes}
	}
	return SharingOf(models)
}

// sharedRequest has one type, whose batches take a fixed time and 12 µs for each product.
func sharedRequest(fixed time.Duration, s Sharing) Request {
	curve := catalog.Curve{{Products: 1, Time: fixed}, {Products: 4001, Time: fixed + 48*time.Millisecond}}
	class := catalog.Class{Name: "only", Share: 1, Deadline: 60 * time.Millisecond, Sizes: []catalog.Size{{Products: 200, Weight: 1}}}
	return Request{
		Catalog:  &catalog.Catalog{Types: []catalog.Type{{Name: "box", Price: catalog.Dollar, Slots: 1, MemoryGB: 16, Curve: curve}}},
		Workload: &catalog.Workload{Classes: []catalog.Class{class}, GapCV: 1}, Budget: 100 * catalog.Dollar, DemandQPS: 10, Sharing: s,
	}
}

func TestSharingCostsMostWhereQuietModelsMeetASteepCurve(t *testing.T) {
	kept := func(fixed time.Duration, zipf float64) float64 {
		return new(sharedRequest(fixed, sharedModels(100, zipf, 1))).sharingShare(counts{30})
	}
	flat, steepAndBusy, steepAndQuiet := kept(50*time.Microsecond, 0), kept(6*time.Millisecond, 3), kept(6*time.Millisecond, 0)
	if flat < 0.96 || steepAndBusy < 0.85 || steepAndBusy > 0.95 || steepAndQuiet > 0.7 {
		t.Errorf("they keep %.2f, %.2f and %.2f of their capacity", flat, steepAndBusy, steepAndQuiet)
	}
}

func TestAnIdleSharedPoolIsRentedForItsMemory(t *testing.T) {
	r := sharedRequest(time.Millisecond, sharedModels(20, 1, 4))
	p, err := Solve(r)
	if n := p.Pool.Machines(); err != nil || n < 11 || n > 13 || LackOfMemory(r, p.Pool) > 0 || LackOfMemory(r, Pool{"box": 10}) == 0 {
		t.Errorf("168 GB of copies got %d machines of 16 GB: %v", n, err)
	}
	r.Budget = 6 * catalog.Dollar
	if p, err := Solve(r); err != nil || p.Pool.Machines() != 6 {
		t.Errorf("a budget for half of them got %v: %v", p.Pool, err)
	}
}

func TestAShortBudgetGoesOnMemoryBeforeSpeedThatIsNotNeeded(t *testing.T) {
	r := sharedRequest(time.Millisecond, sharedModels(20, 1, 4))
	fast := r.Catalog.Types[0]
	fast.Name, fast.Price, fast.Slots = "fast", 4*catalog.Dollar, 8
	r.Catalog.Types, r.Budget = append(r.Catalog.Types, fast), 9*catalog.Dollar
	for demand, machines := range map[float64]int{10: 9, 1e6: 6} {
		r.DemandQPS = demand
		if p, err := Solve(r); err != nil || p.Pool.Machines() != machines {
			t.Errorf("a demand of %v got %v: %v", demand, p.Pool, err)
		}
	}
}
