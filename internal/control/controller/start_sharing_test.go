package controller

import (
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/observe"
	"larkspur/internal/control/store"
)

func (r *rig) allShared() bool {
	for _, m := range r.running {
		if runs(m) != catalog.SharedModels {
			return false
		}
	}
	return r.ratedForAll()
}

func TestARunningClusterBeginsToShareWithNoModelLeftShort(t *testing.T) {
	t.Parallel()
	for name, files := range map[string][2]settingsFile{
		"two models":    {modelsFile, sharedFile},
		"an open model": {plainFile, plainFile + "models: [{name: ranker, memory_gb: 2}, {name: new, share: 0.01, memory_gb: 1}]\n"},
	} {
		t.Run(name, func(t *testing.T) {
			r := foundedFrom(t, files[0])
			r.change(r.applying(files[1]))
			r.await("the shared pool", 2*time.Minute, func() bool {
				c := r.leader().Config()
				for _, m := range c.Settings.Models {
					r.expect(m.Name == "new" || c.ModelRating(&m) > 0.9*m.Traffic.DemandQPS, "%s is rated for %v", m.Name, c.ModelRating(&m))
				}
				return r.allShared()
			})
			r.expect(len(r.leader().Config().Membership.Layouts) == 1, "old layouts are left")
			r.expect(len(r.undrained) == 0, "%v were released while they served", r.undrained)
		})
	}
}

func TestADrainedSharedMachineGoesOnlyOnceItsCopiesAreElsewhere(t *testing.T) {
	t.Parallel()
	r := sharing(t, 20, 300)
	name := sets.Sorted(r.running)[0]
	r.change(edits.Edit{Drain: name})
	r.await("its end", 2*time.Minute, func() bool {
		for _, m := range r.leader().Config().Settings.Models {
			r.expect(r.copiesOf(m.Name+"/1") >= 2, "%s lost a copy that it needs", m.Name)
		}
		_, runs := r.running[name]
		return !runs && len(r.leader().Config().Settings.Vacating) == 0
	})
}

func TestABudgetCutLeavesEveryModelACopy(t *testing.T) {
	r := sharing(t, 40, 2000)
	before := r.holdings
	held := map[string][]string{}
	for name, h := range before {
		for _, m := range h.Held {
			held[m.Name] = append(held[m.Name], name)
		}
	}
	r.change(edits.Edit{Budget: new(r.latest().Spend * 6 / 10)})
	saved := r.leader().Config()
	for model, names := range held {
		r.expect(slices.ContainsFunc(names, func(name string) bool { return saved.Machine(name).Stage == store.Serving }), "%s lost every copy", model)
	}
}

func TestLargeQueriesAreAFloodUnlessMostModelsGetThem(t *testing.T) {
	t.Parallel()
	c := sharing(t, 3, 300).leader().Config()
	flooded := func(times ...float64) map[string]bool {
		var samples []observe.Sample
		for i, m := range c.Settings.Models {
			qps := m.Traffic.DemandQPS
			samples = append(samples, observe.Sample{Queries: qps, Products: times[i] * qps * m.Traffic.Workload.MeanSize()})
		}
		return flooded(store.NewDraft(c), samples)
	}
	if one, all := flooded(1, 1, 12), flooded(12, 12, 12); len(one) != 1 || !one["m2"] || len(all) > 0 {
		t.Errorf("the floods are %v and %v", one, all)
	}
}
