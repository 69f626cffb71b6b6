package controller

import (
	"encoding/json"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/store"
	"larkspur/internal/serve/uplink"
)

func TestARestoreKeepsALaterDrain(t *testing.T) {
	t.Parallel()
	r := ready(t, quick(100, 5))
	r.startOwnRunning("w0", "ranker/1", false)
	r.RunFor(10 * time.Second)
	backup := r.leader().Snapshot()
	r.change(edits.Edit{Drain: "w0"})
	r.await("its drain", time.Minute, func() bool { return r.leader().Config().Machine("w0").Leaving() })
	r.RunFor(time.Second)
	r.restoreWith(aDispatcher, backup)
	r.RunFor(10 * time.Second)
	r.expect(r.leader().Config().Machine("w0").Leaving(), "the worker is back in service")
	r.change(edits.Edit{Undrain: "w0"})
	r.RunFor(10 * time.Second)
	r.expect(!r.leader().Config().Machine("w0").Leaving(), "the worker can't be taken back")
}

func TestARestoreRepeatsARollbackOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	r, backup := takenBackSinceBackup(t, rollBack)
	keepsake := r.knowledge().registrar
	keepsake.Limits.Running = nil // as that release left it
	for _, told := range []*uplink.Used{r.knowledge().dispatcher, keepsake} {
		var origins map[string]json.RawMessage
		r.must(json.Unmarshal(told.Limits.Origins, &origins))
		delete(origins, "aims")
		told.Limits.Origins = store.Encode(origins)
		aims := r.restoredState(backup, nil, told).Settings.Model("search").Aims()
		r.expect(aims["v2"] == 0, "it aims for %v", aims)
	}
}

func TestABackupFromBeforeTheFirstRolloutTakesALaterVersionsFeatures(t *testing.T) {
	t.Parallel()
	r := ready(t, quick(100, 300))
	r.change(edits.Edit{Budget: new(catalog.Money(0))})
	r.RunFor(10 * time.Second)
	narrow, wide := r.initial.Catalog, r.initial.Catalog
	narrow.Features, wide.Features = 4, 8
	r.change(edits.Edit{Catalog: &narrow, Budget: &r.initial.Budget})
	r.RunFor(20 * time.Second)
	backup, later := r.leader().Snapshot(), canaryOf("ranker/2", 0, 0)
	later.Rollout.Catalog = &wide
	r.change(later)
	r.RunFor(time.Minute)
	features := r.restoredState(backup, nil, r.knowledge().dispatcher).ConfigSnapshot().Models[0].Features
	r.expect(features == 0 || features == 8, "only version 2 has machines, and queries must have %d features", features)
}

// afterRollCall restores a backup whose first roll call hears those informants in turn.
func (r *rig) afterRollCall(backup []byte, heard []*uplink.Used) *store.State {
	s := r.restoredState(backup, nil)
	d := store.NewDraft(&s.Config)
	for _, used := range heard {
		s.HearInformant(d, used)
	}
	r.must(s.SaveDraft(d))
	return s
}

// undrainedSinceBackup returns what informants knew while w0 was drained, and once it had been taken back.
func undrainedSinceBackup(t *testing.T) (r *rig, backup []byte, drained, undrained knowledge) {
	r = ready(t, quick(100, 5))
	r.startOwnRunning("w0", "ranker/1", false)
	r.RunFor(10 * time.Second)
	backup = r.leader().Snapshot()
	r.change(edits.Edit{Drain: "w0"})
	r.await("its drain", time.Minute, func() bool { return r.leader().Config().Machine("w0").Leaving() })
	drained = r.knowledge()
	r.change(edits.Edit{Undrain: "w0"})
	r.RunFor(time.Second)
	return r, backup, drained, r.knowledge()
}

func TestARestoreDrainsNoWorkerThatWasUndrained(t *testing.T) {
	t.Parallel()
	r, backup, drained, undrained := undrainedSinceBackup(t)
	for _, heard := range [][]*uplink.Used{
		{drained.registrar, undrained.registrar}, {undrained.registrar, drained.registrar},
		{drained.dispatcher, undrained.registrar}, {drained.registrar, undrained.dispatcher},
	} {
		vacating := r.afterRollCall(backup, heard).Settings.Vacating
		r.expect(len(vacating) == 0, "after versions %d and %d, it drains %v", heard[0].Version, heard[1].Version, vacating)
	}
}

func TestALateInformantEndsTheDrainThatAStaleOneToldOf(t *testing.T) {
	t.Parallel()
	r, backup, drained, undrained := undrainedSinceBackup(t)
	r.restoreWith("nobody", backup)
	for _, told := range []*uplink.Used{drained.dispatcher, undrained.dispatcher} {
		r.RunFor(10 * time.Second)
		c := r.leader()
		c.vet("late", told)
		r.RunFor(10 * time.Second)
		isDrained := r.leader().Config().Machine("w0").Leaving()
		r.expect(isDrained == (told == drained.dispatcher), "after version %d, drained is %v", told.Version, isDrained)
	}
}

func TestAStaleInformantDrainsNothingAfterALateOneThatKnewBetter(t *testing.T) {
	t.Parallel()
	r, backup, drained, undrained := undrainedSinceBackup(t)
	r.restoreWith("nobody", backup)
	for _, told := range []*uplink.Used{undrained.dispatcher, drained.dispatcher} {
		r.RunFor(10 * time.Second)
		r.leader().vet("late", told)
	}
	r.RunFor(10 * time.Second)
	r.expect(!r.leader().Config().Machine("w0").Leaving(), "the worker is drained again")
}

func TestARollCallHearsTheLatestInformantFirst(t *testing.T) {
	t.Parallel()
	r, backup := takenBackSinceBackup(t, rollBack)
	rolledBack := r.knowledge().dispatcher
	r.change(canaryOf("search/v2", 0, 0))
	r.RunFor(30 * time.Second)
	again := r.knowledge().dispatcher
	for _, hashes := range [][2]string{{"a", "b"}, {"b", "a"}} {
		call := rollCall{informants: map[string]*uplink.Used{hashes[0]: rolledBack, hashes[1]: again}}
		aims := r.afterRollCall(backup, call.latestFirst()).Settings.Model("search").Aims()
		r.expect(aims["v2"] > 0, "the backup and the last version want v2, and it aims for %v", aims)
	}
}

func TestARestoreMakesAClusterNeedRegistrarsOnlyIfTheyHaveRun(t *testing.T) {
	t.Parallel()
	s := quick(100, 5)
	s.Registrars = []string{"r0"}
	r := ready(t, s)
	backup := r.leader().Snapshot()
	r.change(edits.Edit{Budget: new(r.initial.Budget / 2)})
	without := r.knowledge().dispatcher
	r.expect(!r.restoredState(backup, nil, without).HasRegistrars(), "it waits for registrars that have never run")

	later, err := store.Open(r.leader().Snapshot())
	r.must(err)
	later.Witnessed = later.Version.Number
	restored := r.restoredState(backup, nil, new(uplink.UsedOf(later.Published())))
	r.expect(restored.HasRegistrars(), "it does without the registrars that have run since the backup")
	r.expect(r.restoredState(restored.Snapshot(), nil).HasRegistrars(), "a second restore forgets them")
}
