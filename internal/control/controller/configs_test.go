package controller

import (
	"maps"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/rollout"
)

// reportConfigs has every machine report the digest in the file for each copy that it holds.
func (r *rig) reportConfigs(file *string) {
	r.edit = func(s *config.Summary) {
		for i := range s.Holdings {
			h := &s.Holdings[i]
			h.ConfigScope, h.Configs = wire.ModelScope, map[string]string{}
			for _, held := range h.Held {
				h.Configs[held.String()] = *file
			}
		}
	}
}

// ordersName reports whether some order lists a version, and all that do name a digest as its own.
func (r *rig) ordersName(id, digest string) (listed bool) {
	for _, h := range r.holdings {
		for _, w := range h.Order.Versions {
			if w.String() == id && (w.Config != digest || !w.ConfigSaved) {
				return false
			}
			listed = listed || w.String() == id
		}
	}
	return listed
}

func TestAVersionKeepsItsFirstConfigurationThroughANewLeaderAndARollback(t *testing.T) {
	t.Parallel()
	r, file := sharing(t, 2, 500), "first"
	r.reportConfigs(&file)
	r.await("orders that name it", 5*time.Second, func() bool { return r.ordersName("m0/1", "first") })
	r.change(rolloutOf("m0/2"))
	r.await("the old version's end", 30*time.Second, func() bool { return r.model("m0").Rollout.Phase == rollout.Done && r.copiesOf("m0/1") == 0 })
	r.RunFor(5 * time.Second)

	file = "changed"
	old := r.leading()
	r.nodes[old].Kill()
	r.await("a new leader", 5*time.Second, func() bool { return r.leading() >= 0 && r.leading() != old })
	r.change(edits.Edit{Rollback: &edits.RollbackEdit{}})
	r.await("the old version's copies", 10*time.Second, func() bool { return r.copiesOf("m0/1") > 0 })
	r.expect(r.ordersName("m0/1", "first"), "the orders are %+v", r.holdings)
}

func TestAVersionOnMachinesOfItsOwnKeepsTheConfigurationThatMostHadFirst(t *testing.T) {
	t.Parallel()
	r := ready(t, quick(100, 5))
	r.change(edits.Edit{Budget: new(catalog.Money(0))})
	files := map[string]string{"w1": "changed", "w2": "first", "w3": "first"}
	r.edit = func(s *config.Summary) {
		for i := range s.Machines {
			if m := &s.Machines[i]; m.Own {
				m.Config = wire.SoleConfig{Scope: m.Model.Version + " cpu rest", Digest: files[m.Name]}
			}
		}
	}
	told := func() map[string]string { return r.leader().Config().ConfigSnapshot().Models[0].Versions[0].Configs }
	start := func(id string, names ...string) {
		for _, name := range names {
			r.startOwnRunning(name, id, true)
		}
		r.RunFor(15 * time.Second)
	}
	start("ranker/1", "w1", "w2", "w3")
	files["w4"], files["w5"], files["w6"] = "changed", "changed", "changed"
	start("ranker/1", "w4", "w5")
	start("ranker/2", "w6")
	r.expect(maps.Equal(told(), map[string]string{"1 cpu rest": "first", "2 cpu rest": "changed"}), "the dispatchers are told %v", told())
}
