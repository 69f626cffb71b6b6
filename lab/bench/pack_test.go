package bench

import (
	"testing"

	"larkspur/internal/base/node"
	"larkspur/internal/control/plan"
	"larkspur/lab/play"
	"larkspur/lab/scenario"
)

func TestOnlyACrowdOfMachinesWithSeveralModelsIsPackedUnasked(t *testing.T) {
	with := func(e scenario.Event) func(*Options) {
		return func(o *Options) { o.Play.Scenario.Events = append(o.Play.Scenario.Events, e) }
	}
	workers := scenario.Victims{Role: node.Worker}
	for name, c := range map[string]struct {
		scenario string
		change   func(*Options)
		want     int
	}{
		"several models, and a silent zone": {"market", func(*Options) {}, packMachines},
		"machines are killed":               {"market", with(scenario.Event{Kill: &scenario.Kill{Victims: workers}}), packMachines},
		"one model":                         {"peak", func(*Options) {}, 0},
		"few machines":                      {"market", func(o *Options) { o.Plan.Pool["small"] = 128 }, 0},
		"told not to":                       {"market", func(o *Options) { o.Pack = 1 }, 1},
		"a flood":                           {"overload", func(o *Options) { o.Plan.RatedQPS = 30_000 }, packMachines},
		"one model at its rating":           {"peak", func(o *Options) { o.Plan.RatedQPS = 30_000 }, 0},
		"other hosts":                       {"market", func(o *Options) { o.Listen = "127.0.0.1:0" }, 0},
		"left running":                      {"market", func(o *Options) { o.Play.Idle = true }, 0},
		"someone else's faults":             {"market", func(o *Options) { o.Outside = "faults.json" }, 0},
		"machines are restarted":            {"market", with(scenario.Event{Restart: &scenario.Restart{Role: node.Worker}}), 0},
		"noise":                             {"market", with(scenario.Event{Noise: &scenario.Noise{}}), 0},
	} {
		s, err := scenario.ReadScaled(c.scenario, 0.1)
		if err != nil {
			t.Fatal(err)
		}
		o := Options{Play: play.Options{Scenario: s}, Plan: plan.Plan{Pool: plan.Pool{"small": 129}}}
		c.change(&o)
		o.choosePacks(32)
		if o.Pack != c.want {
			t.Errorf("%s: packs of %d, want %d", name, o.Pack, c.want)
		}
	}
}
