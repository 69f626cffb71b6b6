package controller

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/manifest"
	"larkspur/internal/control/rollout"
	"larkspur/internal/control/store"
	"larkspur/lab/long"
)

func randomFile(draw *rand.Rand, shared bool) settingsFile {
	seldom := func(usual string, others ...string) string {
		if draw.IntN(4) > 0 {
			return usual
		}
		return others[draw.IntN(len(others))]
	}
	f := plainFile.with(
		"100\n", seldom("100\n", "40\n", "70\n"), "qps: 500", seldom("qps: 500", "qps: 700", "qps: auto\nfirst_demand_qps: 300"),
		"hour: 1,", seldom("hour: 1,", "hour: 2,", "hour: 1, max_count: 50,"), "101]", seldom("101]", "90]"), "[[100", seldom("[[100", "[[70"),
		", {name: bulk}", seldom(", {name: bulk}", "", ", {name: default, revoked: true}", ", {name: bulk, weight: 2}"),
	) + "models:\n"
	for _, name := range []string{"search", "ads", "news"}[:1+draw.IntN(3)] {
		own := seldom("", ", catalog: {name: x, types: [{name: cheap, usd_per_hour: 1, curve: [[1, 2], [1000, 150]]}]}")
		if shared {
			own = ", memory_gb: " + seldom("2", "1")
		}
		f += settingsFile(fmt.Sprintf("  - {name: %s, version: %s, %s%s%s}\n", name, seldom("v1", "v2", "v3", "{v1: 0.7, v2: 0.3}"),
			seldom("share: 3", "share: 1", "demand_qps: 60"), seldom("", ", gap_cv: 2", ", versions: [{name: v1, demand_qps: 9}]"), own))
	}
	if !strings.Contains(string(f[strings.Index(string(f), "models:"):]), "share") {
		return settingsFile(regexp.MustCompile(`(?m)^\w*demand_qps.*`).ReplaceAllString(string(f), ""))
	}
	return f
}

func randomCommand(draw *rand.Rand, c *catalog.Catalog) edits.Edit {
	model, version := []string{"search", "ads", "news"}[draw.IntN(3)], fmt.Sprint("/v", 1+draw.IntN(3))
	commands := []edits.Edit{
		{Budget: new(catalog.Money(10+30*draw.IntN(4)) * catalog.Dollar)}, {DemandQPS: new(700.0)}, {Auto: true}, {Model: model, DemandQPS: new(60.0)},
		{Model: model + version, DemandQPS: new(9.0)}, rolloutOf(model + version), {Rollback: &edits.RollbackEdit{Model: model}}, {Retire: model},
		{Retire: model + version}, {Catalog: c}, {Prices: map[string]catalog.Money{"cheap": 2 * catalog.Dollar}},
		{Workload: &edits.Declaration{Jitter: new(time.Millisecond)}}, {Tenant: &edits.TenantEdit{Name: "bulk", Revoke: true}},
		{Tenant: &edits.TenantEdit{Name: config.DefaultTenant, Revoke: true}}, {Tenant: &edits.TenantEdit{Name: "bulk", Add: true}},
	}
	return commands[draw.IntN(len(commands))]
}

// endRollouts does what the leader would in time, and rolls some canaries back.
func endRollouts(draw *rand.Rand, d *store.Draft) {
	for _, listed := range d.Base.Settings.Models {
		if !listed.Rollout.Active() {
			continue
		}
		m := d.EditModel(listed.Name)
		if m.Rollout.Phase == rollout.Canary && draw.IntN(2) == 0 && m.RollBack(false, nil) == nil {
			m.Rollout.Cause = "it was late"
		}
		aims, weights := m.Aims(), make([]int, len(m.Versions))
		for i, v := range m.Versions {
			m.Versions[i].Goal, weights[i] = aims[v.Version], aims[v.Version]
		}
		m.SetWeights(weights)
		m.Rollout.Phase = map[bool]rollout.Phase{true: rollout.RolledBack, false: rollout.Done}[m.Rollout.Phase == rollout.RollingBack]
		d.Note("%s is %s", m.Name, m.Rollout.Phase)
	}
}

func TestAnyMixOfFilesAndCommandsKeepsCutsAndExportsFaithfully(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, first := range []settingsFile{modelsFile, sharedFile} {
		mixFilesAndCommands(t, first, 200, func(draw *rand.Rand) settingsFile { return randomFile(draw, first == sharedFile) }, randomCommand)
	}
}

func mixFilesAndCommands(t *testing.T, first settingsFile, seeds uint64, file func(*rand.Rand) settingsFile, command func(*rand.Rand, *catalog.Catalog) edits.Edit) {
	t.Helper()
	r, changes := foundedFrom(t, first), 0
	for seed := range seeds {
		draw, files, story := rand.New(rand.NewPCG(seed, 0)), []settingsFile{first}, ""
		s, err := store.Open(r.leader().Snapshot())
		r.must(err)
		ed := edits.NewEditor(s, host{r.leader().leader.copy(false)})
		draft := func(e edits.Edit) (*store.Draft, error) {
			d := store.NewDraft(&s.Config)
			return d, ed.Write(d, e)
		}
		expect := func(ok bool, format string, args ...any) {
			if !ok {
				t.Fatalf("seed %d: %s, after\n%s", seed, fmt.Sprintf(format, args...), story)
			}
		}
		for range 20 {
			f, before, kind := file(draw), s.Settings.Describe(), draw.IntN(6)
			isOld, isCommand, isLeaders := kind == 0, kind == 1, kind == 2
			if isOld {
				f = files[draw.IntN(len(files))]
			}
			e := r.applying(f)
			if isCommand {
				e = command(draw, &e.Apply.File.Catalog)
			}
			d, err := draft(e)
			if isLeaders {
				d, e, err = store.NewDraft(&s.Config), edits.Edit{}, nil
				endRollouts(draw, d)
			}
			if err != nil {
				expect(!strings.Contains(err.Error(), "in a running cluster"), "%v, from\n%s", err, f)
				continue
			}
			r.must(s.SaveDraft(d))
			story += s.Version.Reason + "\n"
			after := s.Settings.Describe()
			expect(len(s.Settings.PipelineFaults()) == 0 && !store.NewDraft(&s.Config).FeedModels(), "the models don't fit the pipelines")
			isNew := func(x manifest.Tenant) bool {
				return !slices.ContainsFunc(before.Tenants, func(y manifest.Tenant) bool { return x.Name == y.Name })
			}
			expect(!isOld || (after.Budget <= before.Budget && !slices.ContainsFunc(after.Tenants, isNew)), "an old file undid a cut")
			if e.Apply != nil {
				files, changes = append(files, f), changes+len(d.Report.Changed)
				again, err := draft(e)
				expect(errors.Is(err, edits.ErrApplied), "a repeat gave %v, from\n%s", err, f)
				expect(len(d.Report.Kept) > 0 || len(again.Report.Kept) == 0, "the apply left %+v, from\n%s", again.Report.Kept, f)
			}
			export, err := after.YAML()
			r.must(err)
			files = append(files, settingsFile(export))
			d, _ = draft(r.applying(settingsFile(export)))
			expect(len(d.Report.Changed)+len(d.Report.Kept)+len(d.Report.Refused) == 0, "an export differs in %+v", d.Report)
		}
	}
	r.expect(changes > 10*int(seeds), "the files changed only %d fields", changes)
}
