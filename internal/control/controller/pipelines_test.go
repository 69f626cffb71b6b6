package controller

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/store"
	"larkspur/lab/long"
)

const (
	stagesFile  = plainFile + "models:\n  - {name: light}\n  - {name: heavy, demand_qps: 100}\n"
	twoStages   = "pipelines: [{name: search, stages: [{model: light}, {model: heavy, best: 20}], fallback: light}]\n"
	pipelineRig = stagesFile + twoStages
)

func onSharedMachines(f settingsFile) settingsFile {
	return f.with("name: light", "name: light, memory_gb: 1", "name: heavy", "name: heavy, memory_gb: 2")
}

func (r *rig) demandOf(model string) float64 {
	s := &r.leader().Config().Settings
	return s.TrafficOf(s.Model(model)).DemandQPS
}

func (r *rig) pipelineRating() float64 {
	c := r.leader().Config()
	return c.PipelineRating(c.Settings.Pipeline("search"))
}

func TestModelsAreRentedForWhatAPipelineSendsThem(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, pipelineRig)
	c := r.leader().Config()
	p, heavy := c.ConfigSnapshot().Pipelines[0], c.Settings.TrafficOf(c.Settings.Model("heavy")).DeclaredWorkload()
	r.expect(r.demandOf("light") == 500 && r.demandOf("heavy") == 600, "the demands are %v and %v", r.demandOf("light"), r.demandOf("heavy"))
	r.expect(p.Time(0, p.Deadline)+p.Time(1, p.Deadline) == 100*time.Millisecond, "the time is divided as %+v", p)
	r.expect(heavy.ShortestDeadline() == p.Time(1, p.Deadline) && math.Abs(heavy.MeanSize()-(500*20+100*100)/600.0) < 1e-9, "heavy is rented for %+v", heavy)
	r.expect(c.Settings.WholeDemand() == 600, "callers are to send %v IDs a second", c.Settings.WholeDemand())
	least := min(c.ModelRating(c.Settings.Model("light")), c.ModelRating(c.Settings.Model("heavy"))*5/6)
	r.expect(least >= 500 && math.Abs(r.pipelineRating()-least) < 1e-6, "the pipeline is rated for %v, and its models hold %v", r.pipelineRating(), least)

	r.change(edits.Edit{DemandQPS: new(900.0)})
	r.change(edits.Edit{Model: "heavy", DemandQPS: new(50.0)})
	r.expect(r.demandOf("light") == 900 && r.demandOf("heavy") == 950, "the demands are %v and %v", r.demandOf("light"), r.demandOf("heavy"))
	r.await("the new rating", time.Minute, func() bool { return r.pipelineRating() >= 900 })
	r.expectFaithfulExport()

	restored, err := store.Restore(r.leader().Snapshot(), r.leader().Snapshot(), time.Unix(1e9, 0))
	r.must(err)
	s, err := store.Open(restored.Snapshot)
	r.must(err)
	r.expect(reflect.DeepEqual(s.Settings.Pipelines, c.Settings.Pipelines) && reflect.DeepEqual(s.Settings.Describe(), r.described()), "a restore has %+v", s.Settings)
}

func TestAPipelineIsAddedToARunningClusterAndTakenOut(t *testing.T) {
	t.Parallel()
	for _, shape := range []func(settingsFile) settingsFile{func(f settingsFile) settingsFile { return f }, onSharedMachines} {
		r := foundedFrom(t, shape(stagesFile))
		before := r.export()
		r.apply(shape(pipelineRig))
		r.await("the pipeline's rating", 2*time.Minute, func() bool { return r.steady() && r.pipelineRating() >= 500 })
		r.apply(shape(stagesFile))
		s := &r.leader().Config().Settings
		r.expect(r.export() == before && s.Direct == nil && s.DeclaredWorkload().MeanSize() == 100 && r.demandOf("heavy") == 100, "it left %+v", s)
	}
}

func TestNoCommandBreaksAPipeline(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, pipelineRig.with("100}\n", "100}\n  - {name: spare, demand_qps: 10}\n", "fallback: light", "fallback: spare"))
	before, added := r.export(), rolloutOf("search/1")
	added.DemandQPS = new(10.0)
	for words, e := range map[string]edits.Edit{
		"it uses heavy, which can't be retired": {Retire: "heavy"},
		"it uses spare, which can't be retired": {Retire: "spare"},
		"only a file can remove":                {Retire: "search"},
		"roll out a version of one of its":      added,
		"a rate above 0":                        {Model: "search", DemandQPS: new(0.0)},
		"has pipelines' calls in it":            {Model: "heavy", Workload: &edits.Declaration{AcceptMix: true}},
		"no type can meet a deadline":           {Model: "heavy", Workload: &edits.Declaration{Path: new(90 * time.Millisecond)}},
	} {
		_, err := r.try(e, false)
		r.expect(errors.Is(err, edits.ErrInvalid) && strings.Contains(err.Error(), words) && r.export() == before, "want %q, got %v", words, err)
	}
}

func randomPipelines(draw *rand.Rand, shared bool) settingsFile {
	pick := func(choices ...string) string { return choices[draw.IntN(len(choices))] }
	const auto = "auto, first_demand_qps: 30"
	f, stages := plainFile.with("[[100", pick("[[100", "[[70"))+"pipelines:\n", ""
	for _, name := range []string{"home", "cart"}[:draw.IntN(3)] {
		first, second := pick("search", "ads"), pick("search", "ads")
		stages += first + second
		f += settingsFile(fmt.Sprintf("  - {name: %s, demand_qps: %s%s, stages: [{model: %s}, {model: %s, best: %s}]}\n",
			name, pick("40", "0.1", auto, auto+", floors: [{name: sale, qps: 90, from: 1980-01-01T00:00:00Z, for: 1h}]"),
			pick("", ", deadline: 200ms", ", fallback: news", ", top_k: 5"), first, second, pick("10", "30, least: 3")))
	}
	if stages == "" {
		f = f.with("pipelines:\n", "")
	}
	f += "models:\n"
	sharers := 0
	for _, name := range []string{"search", "ads", "news"} {
		demand := pick("demand_qps: 60", "share: 2")
		if strings.Contains(stages, name) {
			demand = pick("demand_qps: 0", "demand_qps: 7.3")
		}
		if shared {
			demand += ", memory_gb: 1"
		} else if draw.IntN(5) == 0 {
			demand = "demand_qps: " + auto
		}
		sharers += strings.Count(demand, "share")
		f += settingsFile(fmt.Sprintf("  - {name: %s, version: %s, %s}\n", name, pick("v1", "v1", "v2"), demand))
	}
	if sharers == 0 {
		return f.with("demand_qps: 500\n", "")
	}
	return f.with("demand_qps: 500\n", pick("demand_qps: 500\n", "demand_qps: auto\nfirst_demand_qps: 300\n"))
}

func TestAnyMixOfPipelinesAndCommandsExportsFaithfully(t *testing.T) {
	long.Test(t)
	t.Parallel()
	command := func(draw *rand.Rand, c *catalog.Catalog) edits.Edit {
		if own := []edits.Edit{{Model: "home", DemandQPS: new(55.0)}, {Model: "cart", Auto: true}, {Model: "ads", Auto: true}}; draw.IntN(3) == 0 {
			return own[draw.IntN(len(own))]
		}
		return randomCommand(draw, c)
	}
	for _, first := range []settingsFile{modelsFile, sharedFile.with("memory_gb: 2", "memory_gb: 1")} {
		mixFilesAndCommands(t, first, 100, func(draw *rand.Rand) settingsFile { return randomPipelines(draw, first != modelsFile) }, command)
	}
}

func TestAFileThatPassesTheCommonDemandToOtherModelsKeepsItsSize(t *testing.T) {
	t.Parallel()
	const own = "demand_qps: 10}"
	f := plainFile + "models:\n  - {name: a, share: 1}\n  - {name: b, share: 2}\n  - {name: c, " + own + "\n"
	r := foundedFrom(t, f)
	r.apply(f.with(own, "share: 5}", "share: 1}", own, "share: 2}", own))
	r.expect(math.Abs(r.demandOf("c")-500) < 1e-6, "the one model that shares a demand of 500 has %v", r.demandOf("c"))
}
