package controller

import (
	"strings"
	"testing"
	"time"

	"larkspur/internal/control/edits"
)

func TestAnOldFileBringsBackNoVersionThatWasTakenBack(t *testing.T) {
	for _, byCommand := range []bool{true, false} {
		r, second := foundedFrom(t, modelsFile), modelsFile.with("v1", "v2")
		settle := func() {
			r.await("the weights", 5*time.Minute, func() bool { return !r.model("search").Rollout.Active() && r.steady() })
		}
		r.apply(second)
		settle()
		if byCommand {
			r.change(edits.Edit{Rollback: &edits.RollbackEdit{}})
		}
		r.apply(modelsFile)
		settle()
		r.refuses(second, edits.ErrConflict, "it has been rolled back")
		r.apply(modelsFile.with("v1", "v3"))
		settle()
		r.refuses(second, edits.ErrConflict, "it has been rolled back")
		r.apply(second + "revision: 1")
	}
}

func TestAnOldFileWithOtherWeightsBringsBackNoVersion(t *testing.T) {
	t.Parallel()
	for name, canary := range map[string]string{"in its canary": "canary: 0.05, bake: 1h", "once it has its share": "canary: 0"} {
		t.Run(name, func(t *testing.T) {
			first := modelsFile.with("canary: 0", canary)
			r, arm := foundedFrom(t, first), first.with("v1", "{v1: 0.9, v2: 0.1}")
			r.apply(arm)
			r.RunFor(30 * time.Second)
			if r.model("search").Rollout.Active() {
				r.apply(first.with("v1", "v2"))
			}
			r.apply(first)
			r.RunFor(30 * time.Second)
			for _, old := range []settingsFile{arm, first.with("v1", "v2")} {
				r.refuses(old, edits.ErrConflict, "it has been rolled back")
			}
			r.apply(arm + "revision: 1")
		})
	}
}

func TestAnEndedArmStaysEndedAfterAWayBackWasRolledBack(t *testing.T) {
	t.Parallel()
	for _, byCommand := range []bool{true, false} {
		r, second, arm := foundedFrom(t, modelsFile), modelsFile.with("v1", "v2"), modelsFile.with("v1", "{v2: 0.9, v3: 0.1}")
		settle := func() {
			r.await("the weights", 5*time.Minute, func() bool { return !r.model("search").Rollout.Active() && r.steady() })
		}
		r.apply(second)
		settle()
		r.change(rolloutOf("search/v1"))
		r.change(edits.Edit{Rollback: &edits.RollbackEdit{}})
		settle()
		r.apply(arm)
		settle()
		if end := rolloutOf("search/v3"); byCommand {
			end.Rollout.Weight = 0
			r.change(end)
		}
		r.apply(second)
		settle()
		r.refuses(arm, edits.ErrConflict, "it has been rolled back")
	}
}

func TestARetiredModelKeepsItsRollbacks(t *testing.T) {
	t.Parallel()
	for name, file := range map[string]settingsFile{"pools": modelsFile, "shared machines": sharedFile} {
		t.Run(name, func(t *testing.T) {
			first := file.with("{name: ads", "{name: ads, version: good, canary: 0")
			bad, without := first.with("good", "bad"), first[:strings.Index(string(first), "  - {name: ads")]
			r := foundedFrom(t, without)
			backup := r.leader().Snapshot()
			for _, f := range []settingsFile{first, bad, first, without} {
				r.apply(f)
				r.RunFor(time.Minute)
			}
			r.expect(r.leader().state.Settings.Model("ads") == nil, "ads is still listed")
			r.refuses(bad, edits.ErrConflict, "it has been rolled back")

			r.restoreAll(backup)
			r.refuses(bad, edits.ErrConflict, "it has been rolled back")
			r.apply(first)
			r.refuses(bad, edits.ErrConflict, "it has been rolled back")
			r.apply(bad + "revision: 1")
		})
	}
}

func TestRollingOutADarkVersionTakesNoLaterOneBack(t *testing.T) {
	t.Parallel()
	dark := modelsFile.with("canary: 0", "canary: 0, versions: [{name: v2, demand_qps: 20}]")
	for _, first := range []settingsFile{modelsFile, dark} {
		r := foundedFrom(t, first)
		for _, f := range []settingsFile{dark, dark.with("v1", "v3"), modelsFile.with("v1", "v2")} {
			r.apply(f)
			r.await("the rollout", time.Minute, func() bool { return !r.model("search").Rollout.Active() })
		}
		r.apply(modelsFile.with("v1", "v3", "canary: 0", "bake: 1h"))
		r.await("the way back", time.Minute, func() bool { return r.model("search").Version("v3").Weight == whole })
	}
}
