package controller

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/rollout"
	"larkspur/lab/known"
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

// A digest's first part says what runs the model.
const firstFile, changedFile, otherBackend = "onnx-first", "onnx-changed", "tensorrt-changed"

// laterTypeGets returns the digest that is saved for a type whose first machine comes after another type's, and reports this one.
func laterTypeGets(t *testing.T, shared bool, scope, digest string) string {
	reported := wire.SoleConfig{Scope: "cpu rest", Digest: firstFile}
	var r *rig
	if shared {
		r = sharing(t, 2, 500)
	} else {
		r, reported.Scope, scope = ready(t, quick(100, 5)), "1 cpu rest", "1 "+scope
		r.change(edits.Edit{Budget: new(catalog.Money(0))})
		r.startOwnRunning("w1", "ranker/1", true)
	}
	r.edit = func(s *config.Summary) {
		for i := range s.Holdings {
			s.Holdings[i].ConfigScope, s.Holdings[i].Configs = reported.Scope, map[string]string{"m0/1": reported.Digest}
		}
		for i := range s.Machines {
			if s.Machines[i].Own {
				s.Machines[i].Config = reported
			}
		}
	}
	saved := func() string {
		return r.leader().Config().ConfigSnapshot().Models[0].Versions[0].Configs[reported.Scope]
	}
	r.await("the first type's digest", time.Minute, func() bool { return saved() != "" })
	reported = wire.SoleConfig{Scope: scope, Digest: digest}
	if !shared {
		r.startOwnRunning("w2", "ranker/1", true)
	}
	r.await("the later type's digest", time.Minute, func() bool { return saved() != "" })
	return saved()
}

func TestALaterTypeMustHaveTheConfigurationOfOneThatRunsTheModelAlike(t *testing.T) {
	t.Parallel()
	for _, shared := range []bool{false, true} {
		for _, c := range []struct{ scope, digest, want string }{
			{"gpu rest", changedFile, firstFile},
			{"gpu rest" + wire.OwnScope, changedFile, changedFile},
			{"gpu rest", otherBackend, otherBackend},
		} {
			if got := laterTypeGets(t, shared, c.scope, c.digest); got != c.want {
				t.Errorf("shared: %v; %+v got %s", shared, c, got)
			}
		}
	}
}

// Triton has one file for a model's versions, so servers that go back to an old version give it the new one's configuration.
func TestAnOpenModelsVersionKeepsItsConfigurationWhileItIsAwayAndThroughTheFirstRollout(t *testing.T) {
	t.Parallel()
	r := ready(t, quick(100, 5))
	r.change(edits.Edit{Budget: new(catalog.Money(0))})
	r.edit = func(s *config.Summary) {
		for i := range s.Machines {
			if m := &s.Machines[i]; m.Own {
				m.Config = wire.SoleConfig{Scope: m.Model.Version + " cpu rest", Digest: map[bool]string{true: firstFile, false: changedFile}[m.Name == "w1"]}
			}
		}
	}
	told := func() map[string]string { return r.leader().Config().ConfigSnapshot().Models[0].Versions[0].Configs }
	for i, id := range []string{"ranker/1", "ranker/2", "ranker/1"} {
		delete(r.running, fmt.Sprint("w", i))
		r.RunFor(time.Minute)
		r.startOwnRunning(fmt.Sprint("w", i+1), id, true)
		r.RunFor(15 * time.Second)
	}
	r.expect(told()["1 cpu rest"] == firstFile, "once it is back, the dispatchers are told %v", told())
	r.change(edits.Edit{Rollout: &edits.RolloutEdit{ModelID: catalog.ParseModelID("ranker/3")}})
	r.RunFor(5 * time.Second)
	r.expect(maps.Equal(told(), map[string]string{"1 cpu rest": firstFile}), "after a rollout, the dispatchers are told %v", told())
}

func TestKnownIssueATypeWithAnotherBackendTakesNoChangedFile(t *testing.T) {
	known.Issue(t, "nothing tells a file that was changed from one that was written for another backend")
	if got := laterTypeGets(t, true, "gpu rest", otherBackend); got == otherBackend {
		t.Errorf("the type's first machine settled %s", got)
	}
}
