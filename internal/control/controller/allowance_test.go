package controller

import (
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/edits"
	"larkspur/lab/cloud"
)

func cloudShortage(machineType string) cloud.Reclaim {
	return cloud.Reclaim{Type: machineType, SoldOutFor: time.Hour}
}

// addModel adds a model on the types of a catalog, which may be nil, and lets the pools settle.
func (r *rig) addModel(name string, demand float64, types ...catalog.Type) {
	r.t.Helper()
	e := rolloutOf(name + "/1")
	e.DemandQPS = &demand
	if len(types) > 0 {
		e.Rollout.Catalog = &catalog.Catalog{Name: name, Types: types}
	}
	r.change(e)
	r.RunFor(15 * time.Second)
}

func (r *rig) modelRating(name string) float64 { return r.leader().Config().ModelRating(r.model(name)) }

func TestAShortBudgetLeavesEachSmallModelItsMachine(t *testing.T) {
	t.Parallel()
	r, small := ready(t, quick(40, 1000)), []string{"a", "b", "c"}
	for _, name := range small {
		r.addModel(name, 10)
	}
	spend := r.latest().Spend
	r.change(edits.Edit{Budget: &spend})
	for _, demand := range []float64{1200, 50000} {
		r.change(edits.Edit{DemandQPS: &demand})
		r.RunFor(20 * time.Second)
		r.expect(r.count(cloud.Released) == 0 && r.latest().Spend == spend, "a demand of %.0f had %d machines released", demand, r.count(cloud.Released))
	}
	r.change(edits.Edit{Budget: new(spend / 2)})
	r.RunFor(20 * time.Second)
	r.expect(!slices.ContainsFunc(append(small, "ranker"), func(name string) bool { return r.modelRating(name) == 0 }), "a cut left a model with no machine")
}

func TestNoMachineGoesForMoneyThatCannotBeSpent(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*rig) catalog.Type{
		"isn't sold": func(r *rig) catalog.Type {
			own := r.initial.Catalog.Types[0]
			own.Name = "own"
			return own
		},
		"is sold out": func(r *rig) catalog.Type {
			_, err := r.cloud.Reclaim(cloudShortage("dear"))
			r.must(err)
			r.RunFor(10 * time.Second)
			return r.initial.Catalog.Types[0]
		},
		"is at its quota": func(r *rig) catalog.Type { return r.initial.Catalog.Types[0] },
	} {
		s := quick(42, 3000)
		s.Catalog.Types[0].MaxCount = 1
		r := ready(t, s)
		began := r.Now()
		r.addModel("ads", 20000, prepare(r))
		r.RunFor(time.Minute)
		r.expect(r.lowestRating(began) >= 3000 && r.modelRating("ranker") >= 3000, "machines were released for a type that %s", name)
	}
}

func TestAFloodTakesNoMachineFromAFixedDemand(t *testing.T) {
	t.Parallel()
	r := ready(t, quick(30, 1000))
	r.addModel("ads", 1000)
	r.qps = func(time.Duration) float64 { return 20000 }
	r.change(edits.Edit{Auto: true})
	r.await("the spare money in use", time.Minute, func() bool { return r.latest().Spend == 30*catalog.Dollar })
	had := r.runningAs("ads/1")
	r.RunFor(20 * time.Second)
	r.expect(r.leader().Config().Settings.DemandQPS > 10000 && r.modelRating("ads") >= 1000, "it is rated for %.0f", r.modelRating("ads"))

	i := r.leading()
	r.nodes[i].Kill()
	r.start(i)
	for name, m := range r.running {
		if runs(m).Model == "ads" {
			delete(r.running, name)
			break
		}
	}
	r.RunFor(30 * time.Second)
	r.expect(r.runningAs("ads/1") == had, "after a new leader and a death, it has %d machines of %d", r.runningAs("ads/1"), had)
}
