package controller

import (
	"encoding/json"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/provider"
	"larkspur/internal/control/store"
	"larkspur/lab/cloud"
	"larkspur/lab/known"
)

func TestKnownIssueARestoreKeepsALaterDrain(t *testing.T) {
	known.Issue(t, "no informant tells of a drain")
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
}

func TestKnownIssueARestoreRepeatsARollbackOfAnEarlierRelease(t *testing.T) {
	known.Issue(t, "an earlier release's informant doesn't tell of its aims")
	t.Parallel()
	r, backup := takenBackSinceBackup(t, rollBack)
	told := r.knowledge().dispatcher
	var origins map[string]json.RawMessage
	r.must(json.Unmarshal(told.Limits.Origins, &origins))
	delete(origins, "aims")
	told.Limits.Origins = store.Encode(origins)
	aims := r.restoredState(backup, nil, told).Settings.Model("search").Aims()
	r.expect(aims["v2"] == 0, "it aims for %v", aims)
}

func TestKnownIssueABackupFromBeforeTheFirstRolloutTakesALaterVersionsFeatures(t *testing.T) {
	known.Issue(t, "an open model has one number of features, which is the backup's")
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

// The rig fails at a rent over the budget.
func TestKnownIssueAFlagThatWasLeftInPlaceIsFoundOutThoughEveryFolderIsLost(t *testing.T) {
	known.Issue(t, "with every folder lost and nothing listed, a second founding is just like a first")
	t.Parallel()
	r := newRigOn(t, 1, quick(10, 0), &cloud.Habits{ListLag: time.Minute}, func(r *rig) { r.givenTag, r.saysFirst = true, true })
	r.await("the first rent", 10*time.Second, func() bool { return r.billed > 0 })
	r.foundAnew()
	r.RunFor(30 * time.Second)
}

// The rig fails at a rent over the budget.
func TestKnownIssueALaunchThatLandsAfterEveryTimerStillHasItsMoney(t *testing.T) {
	known.Issue(t, "a timer frees the money of a launch whose outcome is unknown")
	t.Parallel()
	r := onEC2(t, quick(7, 100))
	backup := r.leader().Snapshot()
	held := r.holdUpALaunch()
	r.restoreWith(aDispatcher, backup)
	r.change(edits.Edit{DemandQPS: new(0.0)})
	r.RunFor(2 * testDoubt)
	r.stranger().Launch(held, node.Never, func(provider.Outcome, error) {})
	r.RunFor(time.Second)
}
