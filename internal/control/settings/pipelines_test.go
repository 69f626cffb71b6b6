package settings

import (
	"slices"
	"strings"
	"testing"

	"larkspur/internal/control/plan"
	"larkspur/internal/control/pool"
)

const pipelineFile = `name: shop
budget_usd_per_hour: 100
demand_qps: 500
classes: [{name: only, share: 1, deadline: 100ms, sizes: [[40, 1], [400, 1]]}]
catalog: {name: test, types: [{name: box, usd_per_hour: 1, curve: [[1, 10], [1000, 101]]}]}
models:
  - {name: light}
  - {name: heavy}
  - {name: spare, demand_qps: 20}
pipelines:
  - name: search
    stages:
      - {model: light, score: logit}
      - {model: heavy, best: 100, least: 20, score_input: prior}
    fallback: spare
    top_k: 10
    per_row: [price, age]
    per_query: history
`

func TestAPipelineIsWrittenAsItWasRead(t *testing.T) {
	const auto = "demand_qps: auto\nfirst_demand_qps: 500\nfloors: [{name: sale, qps: 900, from: 2030-11-29T09:00:00Z, for: 2h}]"
	for _, file := range []string{pipelineFile, strings.Replace(pipelineFile, "demand_qps: 500", auto, 1)} {
		c, err := manifestOf(file)
		if err != nil {
			t.Fatal(err)
		}
		p := expectRoundTrip(t, c).Pipelines[0]
		stage := p.Stages[1]
		whole := p.Stages[0].Score == "logit" && stage.Best == 100 && stage.Least == 20 && stage.ScoreInput == "prior" && p.Fallback == "spare" && p.TopK == 10
		whole = whole && slices.Equal(p.PerRow, []string{"age", "price"}) && slices.Equal(p.PerQuery, []string{"history"})
		if !whole || p.Demand.QPS != 500 || p.Demand.Auto != (file != pipelineFile) || (len(p.Floors) == 1) != p.Demand.Auto {
			t.Errorf("it was read as %+v", p)
		}
	}
}

func TestTheFloorsOfTheFileAndOfADefaultModelWithItsOwnDemandStayApart(t *testing.T) {
	const floors = "floors: [{name: %, qps: 900, from: 2030-11-29T09:00:00Z, for: 2h}]"
	head, _, _ := strings.Cut(pipelineFile, "models:")
	head = strings.Replace(head, "demand_qps: 500", "demand_qps: auto\nfirst_demand_qps: 500\n"+strings.Replace(floors, "%", "common", 1), 1)
	for own, want := range map[string]int{"demand_qps: 50": 0, "demand_qps: auto, first_demand_qps: 50, " + strings.Replace(floors, "%", "own", 1): 1} {
		c, err := manifestOf(head + "models: [{name: first, " + own + "}, {name: second}]")
		if err != nil {
			t.Fatal(err)
		}
		c = expectRoundTrip(t, c)
		if len(c.Floors) != 1 || c.Floors[0].Name != "common" || len(c.Models[0].Floors) != want {
			t.Errorf("with %s, the file has the floors %v, and its first model %v", own, c.Floors, c.Models[0].Floors)
		}
	}
}

func TestABadPipelineIsRefusedWithItsLine(t *testing.T) {
	const wide = ", catalog: {name: x, features: %, types: [{name: box, usd_per_hour: 1, curve: [[1, 1], [1000, 101]]}]}}"
	for _, c := range []struct{ from, to, want string }{
		{"model: heavy", "model: search", `:14: pipelines[0].stages[1].model: search is a pipeline, and only a model can score`},
		{"fallback: spare", "fallback: search", `:15: pipelines[0].fallback: search is a pipeline`},
		{"model: heavy", "model: haevy", `:14: pipelines[0].stages[1].model: there is no model "haevy"`},
		{"fallback: spare", "fallback: none", `:15: pipelines[0].fallback: there is no model "none"`},
		{"fallback: spare", "fallback: ranker", `:15: pipelines[0].fallback: ranker is another name of the default model`},
		{"name: search", "name: spare", `:11: pipelines[0].name: spare is also a name of a model`},
		{"name: search", "name: ranker", `:11: pipelines[0].name: ranker is also a name of a model`},
		{"name: search", "name: a/b", `:11: pipelines[0].name: is used like a model's`},
		{"history", "history\n  - {name: search, stages: [{model: light}]}", `:19: pipelines[1].name: search is listed twice`},
		{"history", "history\n  - {name: other, stages: [{model: light}]}", `:19: pipelines[1]: needs demand_qps`},
		{"top_k: 10", "top_k: 0", `:16: pipelines[0].top_k: must be from 1 to 10000`},
		{"top_k: 10", "deadline: 20ms", `:13: pipelines[0].stages[0].model: 20ms is too short to divide among its stages`},
		{"score: logit", "score_input: prior", `:13: pipelines[0].stages[0].score_input: nothing gives that input`},
		{"[price, age]", "'*'", `:11: pipelines[0]: can't have * in per_row`},
		{"[price, age]", "history", `:11: pipelines[0]: per_query names "history", so per_row mustn't`},
		{"[price, age]", "prior", `:14: pipelines[0].stages[1].score_input: gets the scores of the stage before`},
		{"    per_row: [price, age]\n", "", `:17: pipelines[0].per_query: needs per_row`},
		{"    per_row: [price, age]\n    per_query: history\n", "", `:13: pipelines[0].stages[0]: score and score_input need the pipeline's per_row`},
		{"score: logit", "best: 5", `:13: pipelines[0].stages[0]: the first stage scores the whole list`},
		{"best: 100, ", "", `:14: pipelines[0].stages[1].best: missing`},
		{"least: 20", "least: 200", `:14: pipelines[0].stages[1].least: must be from 1 to 100`},
		{"prior}", "prior}\n      - {model: spare, best: 101}", `:15: pipelines[0].stages[2].best: is 101, and the stage before scores only 100`},
		{"{name: heavy}", "{name: heavy, share: 2}", `:8: models[1].share: heavy is a pipeline's stage`},
		{"{name: spare, demand_qps: 20}", "{name: spare}", `:7: models[0]: is a pipeline's stage, and so has no share`},
		{"demand_qps: 20", "demand_qps: 0", `:9: models[2].demand_qps: must be from`},
		{"demand_qps: 500\n", "\n", `:11: pipelines[0]: needs demand_qps`},
		{
			"light}\n  - {name: heavy}", "light" + strings.Replace(wide, "%", "4", 1) + "\n  - {name: heavy" + strings.Replace(wide, "%", "9", 1),
			`:14: pipelines[0].stages[1].model: nothing gives heavy its 9 features`,
		},
	} {
		if _, err := manifestOf(strings.Replace(pipelineFile, c.from, c.to, 1)); err == nil || !strings.Contains(err.Error(), "shop.yaml"+c.want) {
			t.Errorf("with %s: got %v, want %s", c.to, err, c.want)
		}
	}
}

func FuzzAPipelineThatIsReadCanBeExported(f *testing.F) {
	head, tail, _ := strings.Cut(pipelineFile, "models:")
	f.Add(tail)
	f.Add(" [{name: a, demand_qps: 0}, {name: b}]\npipelines: [{name: p, demand_qps: auto, first_demand_qps: 3, deadline: 1s, stages: [{model: a}, {model: a, best: 1}]}]")
	f.Fuzz(func(t *testing.T, tail string) {
		if c, err := manifestOf(head + "models:" + tail); err == nil {
			expectRoundTrip(t, c)
		}
	})
}

// Lists of 1,000 take a dispatcher over 50 µs through two stages, where the two calls alone would take 22.
func TestAFirstStageHasCellsEnoughForItsPipelinesWork(t *testing.T) {
	const file = `name: shop
budget_usd_per_hour: 1000
demand_qps: 60000
classes: [{name: only, share: 1, deadline: 200ms, sizes: [[1000, 1]]}]
catalog: {name: test, types: [{name: box, usd_per_hour: 1, curve: [[1, 1], [16000, 11]]}]}
models: [{name: light}, {name: heavy}]
pipelines: [{name: search, stages: [{model: light}, {model: heavy, best: 100}]}]
`
	first := mustRead(t, file).FirstVersion("", nil)
	m := first.Model("light")
	r := (&pool.Situation{Settings: first.PlanningSettings(m, m.Heaviest().Tag)}).Request()
	machines := plan.Pool{r.Catalog.Types[0].Name: 50}
	busy := plan.Limit(r.Catalog, r.Workload, machines) * 42e-6
	if cells := plan.Arrange(r, machines).Cells; float64(cells) < busy/0.6 {
		t.Errorf("it has %d cells for work that fills %.1f dispatchers", cells, busy)
	}
	if later := first.Staging(first.Model("heavy")); later != 0 {
		t.Errorf("the later stage's cells are planned for %v of the pipeline's work", later)
	}
}

// The heavy model needs a hundred times the money of the light one, whose part of the budget would buy no machine.
func TestAPipelineIsPlannedInEitherOrderOfItsModels(t *testing.T) {
	const light = "{name: light, catalog: {name: test, types: [{name: box, usd_per_hour: 0.1, curve: [[1, 1], [400, 1.4]]}]}}"
	for _, models := range []string{light + ", {name: heavy}", "{name: heavy}, " + light} {
		pools, err := mustRead(t, `name: shop
budget_usd_per_hour: 1
demand_qps: 20
classes: [{name: only, share: 1, deadline: 200ms, sizes: [[20, 1]]}]
catalog: {name: test, types: [{name: box, usd_per_hour: 0.1, curve: [[1, 10], [20, 25]]}]}
pipelines: [{name: search, stages: [{model: light}, {model: heavy, best: 10}]}]
models: [`+models+"]").PlanPools("")
		if err != nil || pools.Whole().Short {
			t.Errorf("with the models %s, the plan is short, or: %v", models, err)
		}
	}
}

// The first stage could end 1,000 calls together, but only about 10 come in its time.
func TestALaterStageIsNotPlannedForClumpsThatTheDemandCannotMake(t *testing.T) {
	first := mustRead(t, `name: shop
budget_usd_per_hour: 3
demand_qps: 200
classes: [{name: only, share: 1, deadline: 200ms, sizes: [[20, 1]]}]
catalog: {name: test, types: [{name: box, usd_per_hour: 0.1, curve: [[1, 5], [100, 25]]}]}
pipelines: [{name: search, stages: [{model: light}, {model: heavy, best: 10}]}]
models: [{name: heavy}, {name: light, catalog: {name: test, types: [{name: box, usd_per_hour: 0.1, curve: [[1, 1], [20000, 24]]}]}}]
`).FirstVersion("", nil)
	if gaps := first.TrafficOf(first.Model("heavy")).Workload.GapCV; gaps > 6 {
		t.Errorf("it is planned for a gap_cv of %.1f", gaps)
	}
}
