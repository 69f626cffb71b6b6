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
