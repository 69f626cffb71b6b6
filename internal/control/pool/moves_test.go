package pool

import (
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/plan"
)

// settings describes a cheap type that can be reclaimed, and a dear one that does five times the work.
func settings(budget catalog.Money, demand float64) Settings {
	line := func(perHundred time.Duration) catalog.Curve {
		return catalog.Curve{{Products: 1, Time: time.Millisecond}, {Products: 1000, Time: time.Millisecond + 10*perHundred}}
	}
	return Settings{
		Budget: budget * catalog.Dollar, Policy: "pack",
		Catalog: catalog.Catalog{Name: "test", Types: []catalog.Type{
			{Name: "dear", Price: 8 * catalog.Dollar, Boot: 40 * time.Second, Slots: 1, Curve: line(2 * time.Millisecond)},
			{
				Name: "cheap", Price: catalog.Dollar, Boot: 30 * time.Second, Slots: 1, Curve: line(10 * time.Millisecond),
				Preemptible: true, MaxCount: 60,
			},
		}},
		Traffic: Traffic{DemandQPS: demand, Workload: catalog.Workload{GapCV: 1, Classes: []catalog.Class{
			{Name: "only", Share: 1, Deadline: 100 * time.Millisecond, Sizes: []catalog.Size{{Products: 100, Weight: 1}}},
		}}},
	}
}

func TestATargetStandsWhileThePoolMovesTowardsIt(t *testing.T) {
	before := &Situation{Settings: settings(100, 3000), Dispatchers: 2, Stock: make([]Stock, 2), Free: 100 * catalog.Dollar}
	previous := newMoves(before, plan.Plan{Pool: plan.Pool{"dear": 9}}) // not what the planner would say now
	after := *before
	after.Stock = []Stock{{Coming: 4, HeldPrice: 32 * catalog.Dollar}, {}}
	if got := choose(&after, previous).Rent; !slices.Equal(got, []int{5, 0}) {
		t.Fatalf("it rents %v", got)
	}
	after.Stock[0].SoldOut = true
	if got := choose(&after, previous).Rent; got[1] == 0 {
		t.Fatalf("with its type sold out, it rents %v", got)
	}
}
