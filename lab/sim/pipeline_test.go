package sim_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"larkspur/lab/check"
	"larkspur/lab/long"
	"larkspur/lab/play"
	"larkspur/lab/report"
	"larkspur/lab/scenario"
	"larkspur/lab/sim"
)

// withPipeline sends a random scenario's load through a random pipeline. It draws from a stream of its own, so the faults are the
// ones that the seed has without it.
func withPipeline(text string, seed uint64) string {
	s := &schedule{Rand: rand.New(rand.NewPCG(seed, 5))}
	later := oneOf(s, "{model: heavy, best: 100}", "{model: heavy, best: 200, least: 50}")
	fallback := oneOf(s, "", ", fallback: light", ", fallback: light", ", fallback: spare")
	models := "{name: heavy}, {name: light, catalog: two-stage-light}"
	if strings.Contains(fallback, "spare") {
		models += ", {name: spare, catalog: two-stage-light, demand_qps: 300}"
	}
	return text + fmt.Sprintf("\nmodels: [%s]\npipelines: [{name: search, stages: [{model: light}, %s]%s%s}]\n%s\n",
		models, later, fallback, oneOf(s, "", ", top_k: 40"), oneOf(s, "", "", "top_k: 10"))
}

// One seed in three is a storm.
func TestAPipelineKeepsThePromisesThroughRandomFaults(t *testing.T) {
	long.Test(t)
	eachSeed(t, func(t *testing.T, seed uint64) {
		storm := seed%3 == 0
		text, end := randomScenario(seed, storm, false)
		r, _ := playText(t, withPipeline(text, seed), 1)
		if storm {
			checkSafe(t, r)
			checkRecovered(t, r, end-check.Window)
			return
		}
		keptEveryPromise(t, r)
	})
}

func keptEveryPromise(t *testing.T, r *report.Result) {
	t.Helper()
	for _, v := range r.Violations {
		t.Error(v)
	}
}

const twoStages = `name: two-stages
catalog: two-stage-heavy
budget_usd_per_hour: 12
demand_qps: 1500
dispatchers: 3
classes: [{name: ranking, share: 1, deadline: 60ms, sizes: [[1000, 1]]}]
models: [{name: heavy}, {name: light, catalog: two-stage-light}]
pipelines: [{name: search, stages: [{model: light}, {model: heavy, best: 100}], fallback: light}]
`

func steadily(rated float64, end time.Duration) string {
	return fmt.Sprintf("load: [{at: 0s, rated: %v}, {at: %v, rated: %[1]v}]\n", rated, end)
}

// roomyFirstStage lets the light model take twice the load.
func roomyFirstStage(text string) string {
	return strings.Replace(text, "two-stage-light}", "two-stage-light, demand_qps: 1600, deadline: 30ms}", 1)
}

func TestAtTwiceTheHeavyModelsRatingEveryQueryIsAnsweredOrRefusedAtOnce(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for name, c := range map[string]struct {
		from, to string
		answers  bool
	}{
		"by the first stage": {"search", "search", true},
		"with a smaller K":   {"100}], fallback: light", "100, least: 20}]", true},
		"with neither":       {", fallback: light", "", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, _ := playText(t, strings.Replace(roomyFirstStage(twoStages), c.from, c.to, 1)+steadily(2, 12*time.Second), 1)
			keptEveryPromise(t, r)
			if c.answers && r.LowestAnsweredShare < 0.99 {
				t.Errorf("%.2f%% were answered in time", 100*r.LowestAnsweredShare)
			}
		})
	}
}

// A GPU ends some 20 queries at once, and so sends them to the next stage together.
func TestTheBuiltInPipelineKeepsEveryPromiseAtATenthOfItsScale(t *testing.T) {
	long.Test(t)
	t.Parallel()
	s, err := scenario.ReadScaled("two-stage", 0.1)
	if err != nil {
		t.Fatal(err)
	}
	s.Load = play.EndAt(s.Load, 4*time.Second)
	first, err := s.Plan("pack")
	if err != nil {
		t.Fatal(err)
	}
	played := play.Options{Scenario: s, Policy: "pack", Dispatchers: first.Dispatchers}
	result, err := sim.Run(t.Context(), sim.Options{MaxKeys: fewKeys, Options: played, ScoreEvery: 50, Threads: 1})
	if err != nil {
		t.Fatal(err)
	}
	r := report.New(result.Run, result.Tally, result.Facts)
	keptEveryPromise(t, r)
	s.Pipelines, s.FirstModels, s.OwnModels, s.DemandQPS, s.Budget = nil, nil, nil, s.Demand().QPS, 10*s.Budget
	alone, err := s.Plan("pack")
	if share := r.USDPerHour / alone.Price.USD(); err != nil || alone.Short || share > 0.25 {
		t.Errorf("it costs %.3f of what the heavy model would alone: %v", share, err)
	}
}

func TestAnAutomaticDemandRentsForEveryStageInOneBoot(t *testing.T) {
	long.Test(t)
	t.Parallel()
	own := strings.NewReplacer("demand_qps: 1500", "demand_qps: auto", "[[1000", "[[200", "best: 100", "best: 50").Replace(twoStages)
	shared := strings.NewReplacer("name: heavy", "name: heavy, memory_gb: 2", "catalog: two-stage-light", "memory_gb: 1", "two-stage-heavy",
		"{name: c, types: [{name: small, usd_per_hour: 0.057, boot: 30s, memory_gb: 8, curve: [[10, 2.96], [100, 9.48], [1000, 83.58]]}]}").Replace(own)
	for name, text := range map[string]string{"own machines": own, "shared machines": shared} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, _ := playText(t, text+"load: [{at: 0s, qps: 600}, {at: 20s, qps: 600}, {at: 20s, qps: 1500}, {at: 85s, qps: 1500}]\n", 1)
			keptEveryPromise(t, r)
			if last := r.Series[len(r.Series)-2]; last.RatedQPS < 1500 || last.InTimeQPS < 0.99*last.OfferedQPS {
				t.Errorf("a minute after the step: %+v", last)
			}
		})
	}
}

func TestAPipelineIsCheckedByEveryProtocol(t *testing.T) {
	long.Test(t)
	t.Parallel()
	plain, _, _ := strings.Cut(strings.Replace(twoStages, "[[1000", "[[100", 1), "models:")
	for _, protocol := range []string{"native", "grpc", "grpc-stream", "rest", "rest-binary"} {
		for name, text := range map[string]string{"two stages": twoStages, "top K": plain + "top_k: 5\n"} {
			t.Run(name+" by "+protocol, func(t *testing.T) {
				t.Parallel()
				r, _ := playText(t, withProtocol(strings.Replace(text, "1500", "500", 1), protocol)+steadily(0.8, 2*time.Second), 1)
				keptEveryPromise(t, r)
			})
		}
	}
}

func TestAPipelineHoldsItsRatingOnHostsThatStall(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const stalls = "events: [{at: 0s, noise: {delay: 0ms, stalls: [{every: 1s, for: 10ms}, {every: 10s, for: 25ms}]}}]\n"
	r, _ := playText(t, strings.Replace(twoStages, "1500", "3000", 1)+steadily(0.98, 40*time.Second)+stalls, 1)
	keptEveryPromise(t, r)
}

func TestAStageIsRolledOutUnderLoad(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const catalog = "{name: c, types: [{name: small, usd_per_hour: 0.057, boot: 3s, curve: [[10, 2.96], [100, 9.48], [1000, 83.58]]}]}"
	heavy := strings.NewReplacer("two-stage-heavy", catalog, ", catalog: two-stage-light", "", "1500", "500", "[[1000", "[[100", "best: 100", "best: 30").Replace(twoStages)
	light := strings.Replace(heavy, "{name: heavy}, {name: light}", "{name: light}, {name: heavy}", 1)
	for model, text := range map[string]string{"heavy": heavy, "light": light} {
		t.Run(model, func(t *testing.T) {
			t.Parallel()
			r, _ := playText(t, text+steadily(0.9, 20*time.Second)+`events: [{at: 1s, rollout: {version: "2", canary: 0.3, bake: 3s}}]`, 1)
			keptEveryPromise(t, r)
			if r.ScoredBy[model+"/2"] < r.ScoredBy[model+"/1"]/2 {
				t.Errorf("the answers rest on %v", r.ScoredBy)
			}
		})
	}
}

func TestAFallbacksAnswersAreCheckedByEveryProtocol(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const noHeavyMachines = "events: [{at: 200ms, kill: {role: worker, type: heavy, share: 1}}]\n"
	text := `name: fallback
catalog: {name: c, types: [{name: heavy, usd_per_hour: 0.05, curve: [[10, 2], [1000, 50]]}, {name: light, usd_per_hour: 0.5, curve: [[10, 2], [1000, 50]]}]}
budget_usd_per_hour: 2
demand_qps: 100
dispatchers: 2
classes: [{name: ranking, share: 1, deadline: 200ms, sizes: [[100, 1]]}]
models: [{name: heavy}, {name: light, catalog: {name: l, types: [{name: light, usd_per_hour: 0.5, curve: [[10, 2], [1000, 10]]}]}}]
pipelines: [{name: search, stages: [{model: light}, {model: heavy, best: 20}], fallback: light}]
load: [{at: 0s, qps: 100}, {at: 1s, qps: 100}]
`
	for _, protocol := range []string{"native", "grpc", "grpc-stream", "rest", "rest-binary"} {
		t.Run(protocol, func(t *testing.T) {
			t.Parallel()
			r, _ := playText(t, withProtocol(text, protocol)+noHeavyMachines, 1)
			keptEveryPromise(t, r)
			if r.InTimeShare > 0.5 || r.LowestAnsweredShare < 0.99 {
				t.Errorf("%.2f were answered in time, and %.2f in full", r.LowestAnsweredShare, r.InTimeShare)
			}
		})
	}
}
