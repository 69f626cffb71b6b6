package controller

import (
	"testing"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/rollout"
)

// awaitSettings waits until some order lists a version, and all that do give it those settings.
func (r *rig) awaitSettings(id string, want wire.ModelSettings) {
	r.t.Helper()
	r.await(id+"'s settings in every order", time.Minute, func() (listed bool) {
		for _, h := range r.holdings {
			for _, w := range h.Order.Versions {
				if w.String() == id && w.Settings != want {
					return false
				}
				listed = listed || w.String() == id
			}
		}
		return listed
	})
}

func (r *rig) awaitRollout(model string) {
	r.t.Helper()
	r.await("the rollout's end", 2*time.Minute, func() bool { return r.model(model).Rollout.Phase == rollout.Done })
}

func TestAVersionKeepsItsOwnSettingsOnEveryMachine(t *testing.T) {
	t.Parallel()
	first := sharedFile.with("share: 3,", "share: 3, per_row: '*', per_query: history,")
	settings := wire.ModelSettings{PerRow: "*", PerQuery: "history"}
	r := foundedFrom(t, first)
	r.awaitSettings("search/v1", settings)
	r.awaitSettings("ads/1", wire.ModelSettings{})

	r.refuses(first.with("per_query: history", "per_query: age"), edits.ErrInvalid, "need a new version")
	r.refuses(first.with("{name: ads,", "{name: ads, per_row: x,"), edits.ErrInvalid, "need a new version")
	r.apply(first.with("share: 3,", "share: 3, sample_file: new.json,"))
	settings.SampleFile = "new.json"
	r.awaitSettings("search/v1", settings)

	r.apply(sharedFile.with("version: v1", "version: v2"))
	r.awaitSettings("search/v2", wire.ModelSettings{})
	r.awaitRollout("search")
	r.change(edits.Edit{Rollback: &edits.RollbackEdit{Model: "search"}})
	r.awaitSettings("search/v1", settings)
	r.RunFor(time.Minute)

	r.change(rolloutOf("search/v3"))
	r.awaitSettings("search/v3", settings)
	r.awaitRollout("search")
	r.expectFaithfulExport()
}

func TestVersionsThatShareTheShoppersMayDifferInTheirSettings(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, modelsFile)
	r.apply(sharedFile.with("{name: ads,", "{name: ads, per_row: x,"))
	r.await("the shared pool", 2*time.Minute, r.allShared)
	r.awaitSettings("ads/1", wire.ModelSettings{PerRow: "x"})
	r.apply(sharedFile.with("{name: ads,", "{name: ads, per_row: x,", "version: v1", "version: {v1: 0.3, v2: 0.7}, versions: [{name: v2, per_row: y}]"))
	r.awaitSettings("search/v2", wire.ModelSettings{PerRow: "y"})
	r.awaitSettings("search/v1", wire.ModelSettings{})
	r.awaitRollout("search")
	r.expectFaithfulExport()
}

func TestAVersionThatABackupLacksKeepsItsSettings(t *testing.T) {
	withEach(t, []informant{ownFolder, aDispatcher, noInformant}, func(t *testing.T, who informant) {
		r := foundedFrom(t, sharedFile.with("share: 3,", "share: 3, per_row: '*',"))
		backup := r.leader().Snapshot()
		r.apply(sharedFile.with("version: v1", "version: v2, per_query: history"))
		r.awaitRollout("search")
		r.RunFor(time.Minute)
		r.restoreWith(who, backup)
		r.await("the version", 30*time.Second, func() bool { return r.leading() >= 0 && r.model("search").Version("v2") != nil })
		got := r.model("search").Version("v2").Settings
		r.expect(got == wire.ModelSettings{PerQuery: "history"}, "its settings are %+v", got)
	})
}
