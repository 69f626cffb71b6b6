package controller

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/rollout"
	"larkspur/internal/control/store"
)

// reportConfigs has every machine report the digest in the file for each copy that it holds.
func (r *rig) reportConfigs(file *string) {
	r.edit = func(s *config.Summary) {
		for i := range s.Holdings {
			h := &s.Holdings[i]
			h.ConfigScope, h.Configs = "cpu numbered", map[string]string{}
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
			if w.String() == id && (string(w.Config) != digest || !w.ConfigSaved) {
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
				m.Config = wire.SoleConfig{Scope: m.Model.Version + " cpu", Digest: files[m.Name]}
			}
		}
	}
	told := func() map[string]wire.Digests {
		return r.leader().Config().ConfigSnapshot().Models[0].Versions[0].Configs
	}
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
	r.expect(maps.Equal(told(), map[string]wire.Digests{"1 cpu": "first", "2 cpu": "changed"}), "the dispatchers are told %v", told())
}

// A digest's first part is of the settings, and its second of what executes the model.
const (
	firstFile, changedFile         = "1111111111111111-aaaaaaaa", "2222222222222222-aaaaaaaa"
	otherBackend, changedOnAnother = "1111111111111111-bbbbbbbb", "2222222222222222-bbbbbbbb"
)

func (r *rig) savedConfigs() map[string]wire.Digests {
	return r.leader().Config().ConfigSnapshot().Models[0].Versions[0].Configs
}

// reportLaterType has a type's first machine report a digest, once another type's has been saved. It returns once the leader has
// answered that.
func reportLaterType(t *testing.T, shared bool, digest string) (*rig, catalog.ModelID) {
	scope, reported, id := "cpu", firstFile, catalog.ParseModelID("m0/1")
	var r *rig
	if shared {
		r = sharing(t, 2, 500)
	} else {
		r, id = ready(t, quick(100, 5)), catalog.ParseModelID("ranker/1")
		r.change(edits.Edit{Budget: new(catalog.Money(0))})
		r.startOwnRunning("w1", "ranker/1", true)
	}
	r.edit = func(s *config.Summary) {
		for i := range s.Holdings {
			s.Holdings[i].ConfigScope, s.Holdings[i].Configs = scope, map[string]string{"m0/1": reported}
		}
		for i := range s.Machines {
			if s.Machines[i].Own {
				s.Machines[i].Config = wire.SoleConfig{Scope: wire.ConfigKey("1", scope), Digest: reported}
			}
		}
	}
	r.await("the first type's digest", time.Minute, func() bool { return r.savedConfigs()["1 cpu"] != "" })
	scope, reported = "gpu", digest
	if !shared {
		r.startOwnRunning("w2", "ranker/1", true)
	}
	r.await("the later type's digest", time.Minute, func() bool { return r.savedConfigs()["1 gpu"] != "" })
	return r, id
}

func TestATypeWithAnotherBackendTakesNoChangedFile(t *testing.T) {
	t.Parallel()
	for _, shared := range []bool{false, true} {
		for digest, admitted := range map[string]bool{firstFile: true, otherBackend: true, changedFile: false, changedOnAnother: false} {
			r, id := reportLaterType(t, shared, digest)
			waiting := r.leader().OtherConfigs()
			r.expect(r.savedConfigs()["1 gpu"].Has(digest) == admitted && (len(waiting) == 0) == admitted,
				"shared: %v; for %s the leader has saved %v, and asks about %v", shared, digest, r.savedConfigs(), waiting)
			if !admitted {
				r.change(edits.Edit{AcceptConfig: &edits.AcceptConfig{ModelID: id, Digest: waiting[0].Digest}})
				r.expect(r.savedConfigs()["1 gpu"].Has(digest) && r.savedConfigs()["1 cpu"].Has(firstFile) && len(r.leader().OtherConfigs()) == 0,
					"after the operator's word, the leader has saved %v", r.savedConfigs())
			}
		}
	}
}

func TestAWordOnAConfigurationMustNameAListedVersionAndADigest(t *testing.T) {
	t.Parallel()
	r := sharing(t, 2, 500)
	for word, cause := range map[[2]string]string{{"m0/9", firstFile}: "no version", {"m0", firstFile}: "no version", {"m0/1", "a b"}: "not the digest"} {
		_, err := r.try(edits.Edit{AcceptConfig: &edits.AcceptConfig{ModelID: catalog.ParseModelID(word[0]), Digest: word[1]}}, false)
		r.expect(err != nil && strings.Contains(err.Error(), cause), "%v gave %v", word, err)
	}
}

// The backup is from before the version's first load. Most servers have read a changed file since.
func TestARestoreGivesNoVersionAChangedConfiguration(t *testing.T) {
	t.Parallel()
	for _, who := range []informant{ownFolder, anotherFolder, aDispatcher, noInformant} {
		r := ready(t, quick(100, 5))
		r.change(edits.Edit{Budget: new(catalog.Money(0))})
		backup := r.leader().Snapshot()
		r.edit = func(s *config.Summary) {
			for i := range s.Machines {
				if m := &s.Machines[i]; m.Own {
					m.Config = wire.SoleConfig{Scope: "1 cpu", Digest: map[bool]string{true: firstFile, false: changedFile}[m.Name == "w1"]}
				}
			}
		}
		for _, name := range []string{"w1", "w2", "w3"} {
			r.startOwnRunning(name, "ranker/1", true)
			r.RunFor(10 * time.Second)
		}
		r.restoreWith(who, backup)
		for range 300 {
			r.RunFor(100 * time.Millisecond)
			r.expect(r.leading() < 0 || !r.savedConfigs()["1 cpu"].Has(changedFile), "with %s, the changed file is taken for the version's", who)
		}
		if who == noInformant {
			r.expect(len(r.leader().OtherConfigs()) == 2, "the operator is asked about %v", r.leader().OtherConfigs())
			r.change(edits.Edit{AcceptConfig: &edits.AcceptConfig{ModelID: catalog.ParseModelID("ranker/1"), Digest: firstFile}})
		}
		r.expect(r.savedConfigs()["1 cpu"] == firstFile, "with %s, the dispatchers are told %v", who, r.savedConfigs())
	}
}

// With every controller and dispatcher lost, the registrars' keepsake is all that knows the digest.
func TestAKeepsakeTellsARestoreOfAConfiguration(t *testing.T) {
	t.Parallel()
	r := sharing(t, 2, 500)
	backup, file := r.leader().Snapshot(), firstFile
	r.reportConfigs(&file)
	r.await("its digest", 5*time.Second, func() bool { return len(r.savedConfigs()) > 0 })
	want, keepsake := r.savedConfigs(), r.leader().state.Keepsake()

	start, err := store.Restore(backup, backup, time.UnixMilli(1<<40))
	r.must(err)
	restored, err := store.Open(start.Snapshot)
	r.must(err)
	got := r.configsAfterHearing(restored, keepsake, "m0/1")
	r.expect(maps.Equal(got, want), "the restore has %v, and the version had %v", got, want)
}

// configsAfterHearing returns the digests that a restored state would save for a version, once a registrar has shown it a keepsake.
func (*rig) configsAfterHearing(restored *store.State, keepsake []byte, id string) map[string]wire.Digests {
	d := store.NewDraft(&restored.Config)
	restored.HearInformant(d, restored.ReadKeepsake(keepsake))
	saved, _ := d.Settings().ConfigsOf(catalog.ParseModelID(id))
	return saved
}

// Triton has one file for a model's versions, so servers that go back to an old version give it the new one's configuration.
func TestAnOpenModelsVersionKeepsItsConfigurationWhileItIsAwayAndThroughTheFirstRollout(t *testing.T) {
	t.Parallel()
	r := ready(t, quick(100, 5))
	r.change(edits.Edit{Budget: new(catalog.Money(0))})
	r.edit = func(s *config.Summary) {
		for i := range s.Machines {
			if m := &s.Machines[i]; m.Own {
				m.Config = wire.SoleConfig{Scope: m.Model.Version + " cpu", Digest: map[bool]string{true: firstFile, false: changedFile}[m.Name == "w1"]}
			}
		}
	}
	told := func() map[string]wire.Digests {
		return r.leader().Config().ConfigSnapshot().Models[0].Versions[0].Configs
	}
	for i, id := range []string{"ranker/1", "ranker/2", "ranker/1"} {
		delete(r.running, fmt.Sprint("w", i))
		r.RunFor(time.Minute)
		r.startOwnRunning(fmt.Sprint("w", i+1), id, true)
		r.RunFor(15 * time.Second)
	}
	r.expect(told()["1 cpu"] == firstFile, "once it is back, the dispatchers are told %v", told())
	r.change(edits.Edit{Rollout: &edits.RolloutEdit{ModelID: catalog.ParseModelID("ranker/3")}})
	r.RunFor(5 * time.Second)
	r.expect(maps.Equal(told(), map[string]wire.Digests{"1 cpu": firstFile}), "after a rollout, the dispatchers are told %v", told())
}
