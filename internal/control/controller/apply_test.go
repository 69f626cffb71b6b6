package controller

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/input"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/manifest"
	"larkspur/internal/control/rollout"
	"larkspur/internal/control/store"
	"larkspur/lab/long"
)

var (
	ReadManifest func(input.File) (*manifest.Cluster, error)
	ReadFirst    func(input.File) (store.Settings, error)
)

// settingsFile is a file's text.
type settingsFile string

const (
	plainFile settingsFile = `
name: shop
budget_usd_per_hour: 100
demand_qps: 500
classes: [{name: only, share: 1, deadline: 100ms, sizes: [[100, 1]]}]
catalog:
  name: test
  types:
    - {name: dear, usd_per_hour: 8, boot: 4s, memory_gb: 8, curve: [[1, 1], [1000, 21]]}
    - {name: cheap, usd_per_hour: 1, boot: 3s, memory_gb: 8, curve: [[1, 1], [1000, 101]]}
tenants: [{name: web, weight: 3}, {name: bulk}]
`
	modelsFile = plainFile + "models:\n  - {name: search, version: v1, share: 3, canary: 0}\n  - {name: ads}\n"
	sharedFile = plainFile + "models:\n  - {name: search, version: v1, memory_gb: 2, share: 3, canary: 0}\n  - {name: ads, memory_gb: 1}\n"
)

// with replaces each of some texts, which must be there, by the one after it.
func (f settingsFile) with(pairs ...string) settingsFile {
	for pair := range slices.Chunk(pairs, 2) {
		if !strings.Contains(string(f), pair[0]) {
			panic("the file has no " + pair[0])
		}
		f = settingsFile(strings.Replace(string(f), pair[0], pair[1], 1))
	}
	return f
}

func (f settingsFile) open() input.File { return input.Bytes("shop.yaml", []byte(f)) }

func foundedFrom(t tester, f settingsFile) *rig {
	t.Helper()
	s, err := ReadFirst(f.open())
	if err != nil {
		t.Fatalf("%v, in\n%s", err, f)
	}
	r := newRigOn(t, 1, withoutReserve(s), nil, func(r *rig) { r.sold = &s.Describe().Catalog })
	r.await("the first pool", time.Minute, r.steady)
	return r
}

func (r *rig) applying(f settingsFile, overwrite ...string) edits.Edit {
	r.t.Helper()
	c, err := ReadManifest(f.open())
	r.expect(err == nil, "%v, in\n%s", err, f)
	return edits.Edit{Apply: &edits.ApplyEdit{File: c, Overwrite: overwrite}}
}

func fieldNames(differences []manifest.Difference) string {
	var names []string
	for _, d := range differences {
		names = append(names, d.Field)
	}
	return strings.Join(names, " ")
}

// apply expects an apply to succeed, and to keep just those fields.
func (r *rig) apply(f settingsFile, kept ...string) *manifest.Report {
	r.t.Helper()
	edits := len(r.leader().state.Edits)
	report := r.change(r.applying(f)).Report
	r.expect(fieldNames(report.Kept) == strings.Join(kept, " "), "it kept %+v", report.Kept)
	r.expect(len(r.leader().state.Edits) == edits+sets.OneIf(!report.Repeat), "it wasn't one version")
	return report
}

// refuses expects an apply to fail with some words, and to save nothing.
func (r *rig) refuses(f settingsFile, kind error, words string) {
	r.t.Helper()
	before, applied := r.export(), r.leader().state.Applied.Version
	_, err := r.try(r.applying(f), false)
	r.expect(errors.Is(err, kind) && strings.Contains(err.Error(), words), "want %q, got %v", words, err)
	r.expect(r.export() == before && r.leader().state.Applied.Version == applied, "a refused apply changed something")
}

func (r *rig) described() *manifest.Cluster { return r.leader().Config().Settings.Describe() }

func (r *rig) export() settingsFile {
	text, err := r.described().YAML()
	r.must(err)
	return settingsFile(text)
}

// expectFaithfulExport checks that an export changes nothing, and founds an equal cluster.
func (r *rig) expectFaithfulExport() {
	r.t.Helper()
	x := r.export()
	r.expect(len(r.apply(x).Changed) == 0 && r.export() == x, "applying an export changed it:\n%s", x)
	other := foundedFrom(r.t, x)
	r.expect(manifest.Same(other.described(), r.described()), "this export:\n%s\nfounded:\n%s", x, other.export())
}

func TestEachChangeOfAFileIsMadeAndUndone(t *testing.T) {
	long.Test(t)
	const floor = "demand_qps: auto\nfirst_demand_qps: 400\nfloors: [{name: sale, qps: 900, from: 1970-01-02T00:00:00Z, for: 1h}]"
	const slower = "{name: ads, catalog: {name: x, features: 4, types: [{name: cheap, usd_per_hour: 2, curve: [[1, 2], [1000, 150]]}]}"
	everywhere := [][]string{
		{"100\n", "150\n"}, {"qps: 500", "qps: 700"}, {"demand_qps: 500", floor},
		{"name: shop", "name: shop\nprotocol: grpc\nin_time_target: 0.9995\ngap_cv: 2"},
		{"name: shop", "name: shop\nexpected_delay: {path: 9ms, jitter: 1ms}"},
		{"[[100, 1]]", "[[50, 1], [70, 5], [200, 1]]"},
		{"deadline: 100ms", "deadline: 2s", "[1, 1], [1000, 21]", "[1, 120], [1000, 130]", "[1, 1], [1000, 101]", "[1, 120], [1000, 160]"},
		{"usd_per_hour: 1,", "usd_per_hour: 1.5, max_count: 40,"}, {"[1000, 101]", "[1000, 90]"}, {"name: dear", "name: other"},
		{"weight: 3", "weight: 5"}, {"{name: bulk}", "{name: bulk}, {name: new, weight: 2}, {name: default, weight: 4}"},
	}
	withModels := [][]string{
		{"v1", "v2"}, {"v1", "{v1: 0.9, v2: 0.1}"}, {"v1", "v2", "[1000, 101]", "[1000, 90]"}, {"share: 3", "share: 7"}, {"share: 3", "demand_qps: 80"},
		{"{name: ads", "{name: ads, demand_qps: 50"}, {"{name: ads", "{name: ads, versions: [{name: 1, demand_qps: 20}]"}, {"name: ads", "name: news"},
		{"{name: ads", "{name: ads, classes: [{name: few, share: 1, deadline: 80ms, sizes: [[40, 1]]}]"},
		{"demand_qps: 500\n", "", "share: 3", "demand_qps: 80", "{name: ads", "{name: ads, demand_qps: 50"},
	}
	for name, c := range map[string]struct {
		first   settingsFile
		changes [][]string
	}{
		"one model": {plainFile, [][]string{{"demand_qps: 500", "pool: {cheap: 4}"}, {"qps: 500", "qps: max"}}},
		"models":    {modelsFile, append([][]string{{"name: ads}", "name: ads}\n  - " + strings.Replace(slower, "ads", "news", 1) + "}"}}, withModels...)},
		"shared":    {sharedFile, append([][]string{{"v1, memory_gb: 2", "v2, memory_gb: 3"}}, withModels...)},
	} {
		for _, change := range slices.Concat(everywhere, c.changes) {
			t.Run(fmt.Sprintf("%s %.50s", name, change[1]), func(t *testing.T) {
				t.Parallel()
				r := foundedFrom(t, c.first)
				r.expect(r.apply(c.first).Repeat, "the founding file wasn't taken for the last one")
				for _, f := range []settingsFile{c.first.with(change...), c.first} {
					r.expect(len(r.apply(f).Changed) > 0, "it changed nothing")
					r.RunFor(20 * time.Second)
					r.expect(manifest.Same(r.described(), r.applying(f).Apply.File), "this file:\n%s\nled to:\n%s", f, r.export())
					r.expect(r.apply(f).Repeat, "the same file was saved again")
					r.expect(r.apply(r.export()).Repeat, "the export differs from the file:\n%s", r.export())
				}
			})
		}
	}
}

func TestAnOldFileUndoesNoCommand(t *testing.T) {
	r := foundedFrom(t, plainFile)
	r.change(edits.Edit{Budget: new(40 * catalog.Dollar), Tenant: &edits.TenantEdit{Name: "bulk", Revoke: true}})
	r.apply(plainFile, "budget_usd_per_hour", "tenants.bulk")
	r.nodes[r.leading()].Kill()
	r.apply(plainFile.with("qps: 500", "qps: 600"), "budget_usd_per_hour", "tenants.bulk")
	s := &r.leader().Config().Settings
	r.expect(s.Budget == 40*catalog.Dollar && s.Tenants.Index("bulk") < 0 && s.DemandQPS == 600, "it has %s", r.export())

	raised := plainFile.with("100\n", "120\n", "weight: 3", "weight: 4")
	r.refuses(raised, edits.ErrConflict, "budget_usd_per_hour: the last file had 100, the cluster has 40, and this file has 120")
	r.refuses(plainFile.with("{name: bulk}", "{name: bulk, weight: 2}"), edits.ErrConflict, "--overwrite tenants.bulk")
	r.change(r.applying(raised, "budget_usd_per_hour"))
	r.expect(s.Budget == 120*catalog.Dollar && s.Tenants.Index("bulk") < 0, "it has %s", r.export())
}

func TestAnOlderFileUndoesNoCutOfANewerOne(t *testing.T) {
	for _, change := range [][]string{{"100\n", "40\n"}, {", {name: bulk}", ""}, {"{name: bulk}", "{name: bulk}, {name: default, revoked: true}"}} {
		r := foundedFrom(t, plainFile)
		r.apply(plainFile.with(change...))
		r.refuses(plainFile, edits.ErrConflict, "give it 'revision: 1'")
		r.refuses(plainFile.with("qps: 500", "qps: 600"), edits.ErrConflict, "may be from before that")
		r.apply(plainFile + "revision: 1")
		r.refuses(plainFile.with("qps: 500", "qps: 600"), edits.ErrConflict, "this file is older")
	}
}

func TestAnExportUndoesNoCutBackToTheLastFilesBudget(t *testing.T) {
	r := foundedFrom(t, plainFile)
	r.change(edits.Edit{Budget: new(200 * catalog.Dollar)})
	x := r.export()
	r.change(edits.Edit{Budget: new(100 * catalog.Dollar)})
	r.refuses(x+"revision: 1", edits.ErrConflict, "that budget may have been cut since")
}

func TestADelayedApplyFollowsNoLaterChange(t *testing.T) {
	r := foundedFrom(t, plainFile)
	delayed := func(f settingsFile, meanwhile ...edits.Edit) error {
		e := r.applying(f)
		e.Base = new(r.latest().Number)
		for _, other := range meanwhile {
			r.change(other)
		}
		_, err := r.try(e, false)
		return err
	}
	cut := plainFile.with("100\n", "40\n")
	err := delayed(plainFile.with("100\n", "90\n"), r.applying(cut))
	r.expect(errors.Is(err, edits.ErrConflict), "after a later file: %v", err)
	err = delayed(cut.with("qps: 500", "qps: 900"), edits.Edit{DemandQPS: new(700.0)}, edits.Edit{DemandQPS: new(500.0)})
	r.expect(errors.Is(err, edits.ErrConflict), "after a later command that set what the last file had: %v", err)
	r.must(delayed(cut.with("qps: 500", "qps: 600"), edits.Edit{Budget: new(30 * catalog.Dollar)}))
	r.must(delayed(cut, r.applying(cut)))
	r.expect(r.latest().Budget == 30*catalog.Dollar, "the cut was undone")
}

func TestAFileThatARestoreForgotUndoesNoCut(t *testing.T) {
	r := foundedFrom(t, plainFile)
	backup, generous := r.leader().Snapshot(), plainFile.with("100\n", "200\n", "{name: bulk}", "{name: bulk}, {name: guest}")
	r.apply(generous)
	r.apply(plainFile)
	r.RunFor(time.Second)
	r.restoreAll(backup)
	r.await("the restore", time.Minute, func() bool { return r.steady() && r.latest().Number > 1<<40 })
	r.refuses(generous, edits.ErrConflict, "that budget may have been cut since")
	r.refuses(generous, edits.ErrConflict, "it has been revoked since")
	r.apply(plainFile.with("qps: 500", "qps: 600"))
	r.refuses(generous, edits.ErrConflict, "may be from before that")
}

// A pipeline that runs its jobs again after a restore sends ever higher revisions, though every file is old.
func TestNumberedFilesThatARestoreForgotUndoNoCut(t *testing.T) {
	r := foundedFrom(t, plainFile)
	backup := r.leader().Snapshot()
	harmless := plainFile.with("qps: 500", "qps: 600") + "revision: 1"
	generous := harmless.with("100\n", "200\n", "{name: bulk}", "{name: bulk}, {name: guest}", "revision: 1", "revision: 2")
	r.apply(harmless)
	r.apply(generous)
	r.apply(plainFile + "revision: 3")
	r.RunFor(time.Second)
	r.restoreAll(backup)
	r.await("the restore", time.Minute, func() bool { return r.steady() && r.latest().Number > 1<<40 })
	r.apply(harmless)
	r.refuses(generous, edits.ErrConflict, "that budget may have been cut, and this file may be from before that (if it isn't, give it 'revision: 4')")
	r.refuses(generous, edits.ErrConflict, "it has been revoked")
	r.apply(generous.with("revision: 2", "revision: 4"))
}

// The cluster never had that file's budget, so only its revision shows that it is older than the cut.
func TestAFileThatWasOvertakenUndoesNoCutAfterARestore(t *testing.T) {
	r := foundedFrom(t, plainFile)
	backup := r.leader().Snapshot()
	overtaken := plainFile.with("100\n", "200\n") + "revision: 1"
	r.apply(plainFile.with("100\n", "150\n") + "revision: 2")
	r.apply(plainFile + "revision: 3")
	r.refuses(overtaken, edits.ErrConflict, "this file is older")
	r.RunFor(time.Second)
	r.restoreAll(backup)
	r.await("the restore", time.Minute, func() bool { return r.steady() && r.latest().Number > 1<<40 })
	r.refuses(overtaken, edits.ErrConflict, "that budget may have been cut")
	r.apply(overtaken.with("revision: 1", "revision: 4"))
}

func TestTheFirstFileOfAnUpgradedClusterChangesNothingUnasked(t *testing.T) {
	r := foundedFrom(t, plainFile)
	r.change(edits.Edit{Budget: new(40 * catalog.Dollar), Tenant: &edits.TenantEdit{Name: "bulk", Revoke: true}})
	r.RunFor(time.Second)
	for _, c := range r.controllers {
		c.state.Applied, c.state.Limits.Former = store.AppliedFile{}, nil
	}
	r.refuses(plainFile, edits.ErrConflict, "the cluster has 40, and this file has 100: no file has been applied yet")
	r.refuses(plainFile.with("100\n", "40\n"), edits.ErrConflict, "tenants.bulk")
	r.apply(r.export())
	r.expect(fieldNames(r.apply(r.export().with("qps: 500", "qps: 600")).Changed) == "demand_qps", "the next file didn't change the demand")
	r.refuses(r.export().with("hour: 40", "hour: 100"), edits.ErrConflict, "may have been cut")
}

func TestTheFirstFileOfAnUpgradedClusterBringsBackNoDroppedType(t *testing.T) {
	t.Parallel()
	r := ready(t, quick(100, 50))
	founding := r.export()
	r.change(r.edited(withoutCheap))
	r.RunFor(30 * time.Second)
	for _, c := range r.controllers {
		c.state.Applied = store.AppliedFile{}
	}
	r.refuses(founding, edits.ErrConflict, "catalog.types.cheap")
	r.change(r.applying(founding, "catalog.types.cheap"))
	r.expect(r.saved().Catalog.Type("cheap") != nil, "--overwrite didn't bring it back")
}

func TestAVersionThatTheLeaderRolledBackIsNeitherRestartedNorAConflict(t *testing.T) {
	r, bad := foundedFrom(t, sharedFile), sharedFile.with("v1, memory_gb: 2", "bad, memory_gb: 3")
	rolledBack := func() bool { return r.model("search").Rollout.Phase == rollout.RolledBack }
	r.apply(bad)
	r.await("the rollback", time.Minute, rolledBack)
	r.expect(slices.Equal(r.apply(bad).RolledBack, []string{"search/bad"}), "the rollback wasn't mentioned")
	r.apply(bad.with("qps: 500", "qps: 600"))
	r.expect(strings.Count(r.story(), "search/bad to be rolled out") == 1, "it was started again")
	again := r.change(r.applying(bad, "models.search")).Version.Reason
	r.expect(strings.Contains(again, "search/bad to be rolled out"), "it wasn't started again on request")
	r.await("the second rollback", time.Minute, rolledBack)
	r.apply(sharedFile.with("v1, memory_gb: 2", "v3, memory_gb: 2.5"))
	r.await("the next version", time.Minute, func() bool { return r.model("search").Version("v3").Weight == config.WholeWeight })
}

func TestAFileStartsACanaryAndTheOlderFileRollsItBack(t *testing.T) {
	r, next := foundedFrom(t, modelsFile), modelsFile.with("v1", "v2", "canary: 0", "canary: 0.1, bake: 1h")
	r.apply(next)
	r.await("the canary", time.Minute, func() bool { return r.model("search").Version("v2").Weight == config.WholeWeight/10 })
	r.expect(r.apply(next).Repeat, "a canary's weight was taken for a change")
	r.refuses(next.with("v2", "v3", "100\n", "90\n"), edits.ErrInvalid, "search/v2 is still being rolled out")
	r.apply(modelsFile)
	r.await("the rollback", time.Minute, func() bool { return r.model("search").Rollout.Phase == rollout.RolledBack })
	r.refuses(next, edits.ErrConflict, "it has been rolled back")
	r.apply(next + "revision: 1")
	r.change(edits.Edit{Rollback: &edits.RollbackEdit{}})
	r.apply(next+"revision: 2", "models.search.version")
}

func TestAFileNamesTheModelOfAClusterThatHadNone(t *testing.T) {
	r := foundedFrom(t, plainFile)
	r.refuses(modelsFile, edits.ErrInvalid, "default model is ranker")
	r.apply(modelsFile.with("search", "ranker"))
	r.expect(maps.Equal(r.model("ranker").Aims(), map[string]int{"v1": config.WholeWeight}) && r.model("ads").Share == 0.25, "it has %s", r.export())
}

func TestAFileThatCannotBeMadeSavesNothing(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, sharedFile.with("boot: 3s", "boot: 3s, instance_types: [c7i.large]"))
	r.refuses(sharedFile, edits.ErrInvalid, "catalog.types.cheap.instance_types can't be changed")
	r = foundedFrom(t, sharedFile)
	r.refuses(sharedFile.with("100\n", "50\n", "memory_gb: 1", "memory_gb: 4"), edits.ErrInvalid, "another size needs another version")
	r.refuses(sharedFile.with("v1", "{v1: 0.8, v2: 0.1, v3: 0.1}"), edits.ErrInvalid, "no one rollout")
	r.refuses(plainFile, edits.ErrInvalid, "the default model can't be retired")
	foundedFrom(t, modelsFile).refuses(sharedFile.with("hour: 100", "hour: 9"), edits.ErrInvalid, "needs a budget of about")
}

func TestAnExportHasWhatCommandsMadeAndNoToken(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, first := range []settingsFile{plainFile, modelsFile, sharedFile} {
		r, hash := foundedFrom(t, first), auth.Hash("tenant.secret")
		name := r.leader().Config().ConfigSnapshot().Models[0].Name
		added, arm := rolloutOf("news/007"), rolloutOf(name+"/1.10")
		added.DemandQPS, added.Rollout.Deadline, arm.Rollout.Weight = new(40.0), time.Second, config.WholeWeight/4
		if first == sharedFile {
			added.Rollout.MemoryGB, arm.Rollout.MemoryGB = 0.5, 3
		} else {
			arm.Rollout.Catalog = &r.applying(first.with("[1000, 101]", "[1000, 80]")).Apply.File.Catalog
		}
		for _, e := range []edits.Edit{
			added, arm, {Model: "news/007", DemandQPS: new(5.0)}, {Prices: map[string]catalog.Money{"cheap": 1_234_567}}, {Protocol: new(catalog.GRPC)},
			{Workload: &edits.Declaration{Jitter: new(time.Millisecond)}}, {Tenant: &edits.TenantEdit{Name: "web", TokenHash: hash}},
			{Tenant: &edits.TenantEdit{Name: config.DefaultTenant, Revoke: true}},
		} {
			r.change(e)
			r.expect(len(r.change(r.applying(first)).Report.Changed) == 0, "the founding file changed something")
		}
		r.expectFaithfulExport()
		r.expect(!strings.Contains(string(r.export()), hash[:8]) && r.leader().Config().Settings.Tenants[1].TokenHash == hash, "the token, in\n%s", r.export())
	}
}

func TestAFileGivesEveryModelTheCatalogThatACommandGaveOne(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r, faster := foundedFrom(t, modelsFile), modelsFile.with("[1000, 101]", "[1000, 80]")
	r.change(edits.Edit{Catalog: &r.applying(faster).Apply.File.Catalog})
	r.apply(modelsFile, "catalog.types.cheap.curve")
	r.expect(fieldNames(r.apply(faster).Changed) == "models.ads.catalog.types.cheap.curve", "it has %s", r.export())
}

func TestAFilesPriceHoldsForAModelThatACommandAdded(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r, added := foundedFrom(t, modelsFile), rolloutOf("news/1")
	added.DemandQPS, added.Rollout.Catalog = new(40.0), &r.applying(modelsFile.with("101]", "80]")).Apply.File.Catalog
	r.change(added)
	r.apply(modelsFile.with("hour: 1,", "hour: 2,"), "models.news")
	r.expect(r.leader().Config().Settings.Catalog.Find("news/1:cheap").Price == 2*catalog.Dollar, "it has %s", r.export())
}

func TestAFileGivesTheLastModelWithAShareItsOwnDemand(t *testing.T) {
	r := foundedFrom(t, modelsFile)
	r.change(edits.Edit{Model: "ads", DemandQPS: new(50.0)})
	r.change(r.applying(modelsFile.with("share: 3", "demand_qps: 80")))
	r.expect(r.leader().Config().Settings.DemandQPS == 80 && r.model("ads").Traffic.DemandQPS == 50, "it has %s", r.export())
}

func TestAFloorThatIsOverIsNoDifference(t *testing.T) {
	t.Parallel()
	first := plainFile.with("qps: 500", "qps: auto\nfirst_demand_qps: 400\nfloors: [{name: sale, qps: 900, from: 1970-01-01T00:00:00Z, for: 30s}]")
	r := foundedFrom(t, first)
	r.RunFor(time.Minute)
	r.expect(r.apply(first).Repeat, "it was saved again")
	r.expect(fieldNames(r.apply(first.with("1970", "1971")).Changed) == "floors.sale", "it has %s", r.export())
}

func manyModelsFile(n int, version, footprint string) settingsFile {
	f := plainFile.with("100\n", "9000\n") + "models:\n"
	for i := range n {
		f += settingsFile(fmt.Sprintf("  - {name: m%d, version: %s, canary: 0%s}\n", i, version, footprint))
	}
	return f
}

func TestOneApplyRenewsAndRepricesManyModels(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const models = 200
	r, next := foundedFrom(t, manyModelsFile(models, "v1", "")), manyModelsFile(models, "v2", "").with("101]", "90]", "hour: 1,", "hour: 2,")
	r.expect(len(r.apply(next).Changed) == models+2, "it changed something else")
	r.await("the rollouts", time.Minute, func() bool {
		return !slices.ContainsFunc(r.leader().Config().Settings.Models, func(m store.Model) bool { return m.Rollout.Active() })
	})
	r.expect(r.apply(next).Repeat, "it was saved again")
	d, err := r.leader().leader.copy(false).draftOf(&request{edit: new(r.applying(next.with("v2", "v3")))})
	r.expect(err == nil && string(store.Encode(d.Change.Applied)) == `{"models":{"m0":{"version":"v3"}}}`, "%v, and the log gets %.200s", err, store.Encode(d.Change.Applied))
}

// BenchmarkApply times the leader's draft of an apply, at the most models.
func BenchmarkApply(b *testing.B) {
	for _, footprint := range []string{"", ", memory_gb: 0.1"} {
		models := func(n int, version string) settingsFile { return manyModelsFile(n, version, footprint) }
		all := models(store.MaxModels, "v1")
		full, small := foundedFrom(b, all), foundedFrom(b, models(2, "v1"))
		for _, c := range []struct {
			name string
			r    *rig
			file settingsFile
		}{
			{"nothing", full, all}, {"one version", full, all.with("v1", "v2")}, {"a price", full, all.with("hour: 1,", "hour: 2,")},
			{"a curve", full, all.with("101]", "90]")}, {"every version", full, models(store.MaxModels, "v2")},
			{"add all", small, all}, {"retire all", full, models(2, "v1")},
		} {
			e := c.r.applying(c.file)
			b.Run(fmt.Sprintf("shared=%v/%s", footprint != "", c.name), func(b *testing.B) {
				for b.Loop() {
					if _, err := c.r.leader().leader.copy(false).draftOf(&request{edit: &e}); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}

func TestAFileThatARestoreGaveUpUndoesNoLaterCut(t *testing.T) {
	withEach(t, []informant{aDispatcher, noInformant}, func(t *testing.T, who informant) {
		r, sale := foundedFrom(t, plainFile), plainFile.with("100\n", "200\n")
		backup := r.leader().Snapshot()
		r.apply(sale)
		r.RunFor(time.Second)
		keepsake := r.leader().state.Keepsake()
		r.restoreWith(who, backup)
		r.RunFor(10 * time.Second)
		r.apply(plainFile.with("100\n", "50\n"))
		r.leader().leader.vetKeepsake("r0", keepsake) // a late witness
		r.RunFor(10 * time.Second)
		r.refuses(sale, edits.ErrConflict, "that budget may have been cut")
	})
}

func TestOverwritingAModelLeavesOneWhoseNameBeginsLikeIt(t *testing.T) {
	file := plainFile + "models:\n  - {name: search}\n  - {name: ads, demand_qps: 50}\n  - {name: ads.eu, demand_qps: 50}\n"
	r := foundedFrom(t, file)
	for _, name := range []string{"ads", "ads.eu"} {
		r.change(edits.Edit{Model: name, DemandQPS: new(60.0)})
	}
	for _, name := range []string{"models.ads", "models.ads.eu"} {
		changed := fieldNames(r.change(r.applying(file, name)).Report.Changed)
		r.expect(changed == name+".demand_qps", "--overwrite %s changed %s", name, changed)
	}
}
