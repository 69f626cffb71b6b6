package shadow_test

import (
	"errors"
	"math"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/rollout"
	"larkspur/internal/serve/oip"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/internal/serve/worker"
)

const shadowed = "{name: search, versions: [{name: '2', shadow: 1}]}"

// warmUp is how long a sender takes to reach its full pace.
const warmUp = 3 * time.Second

// expectOnlyCallersCounted fails unless the cluster's counts are those of so many answers by version 1.
func (c *cluster) expectOnlyCallersCounted(answers int) {
	c.t.Helper()
	first, second := c.counted("search/1"), c.counted("search/2")
	c.mu.Lock()
	defer c.mu.Unlock()
	want := [wire.Outcomes]uint64{wire.Predicted: uint64(answers)}
	if c.outcomes != want || c.offered != uint64(answers) || first.InTime != uint64(answers) || second.Queries+second.Diverted+second.Scanned > 0 {
		c.t.Errorf("for %d answers, %d were offered with the outcomes %v. Version 1 has %+v, and version 2 %+v", answers, c.offered, c.outcomes, first, second)
	}
}

func TestAShadowVersionIsComparedWithTheCallersAnswers(t *testing.T) {
	for name, test := range map[string]struct {
		next model
		is   func(u *config.ShadowUsage, agreement, sameBest float64) bool
	}{
		"twice the scores": {model{inputs: []string{"price"}, factor: 2}, func(u *config.ShadowUsage, agreement, sameBest float64) bool {
			return agreement == 1 && sameBest == 1 && math.Abs(u.Score/u.CallersScore-2) < 1e-9 && math.Abs(u.Difference/u.CallersScore-1) < 1e-9
		}},
		"the other way round": {model{inputs: []string{"price"}, factor: -1}, func(_ *config.ShadowUsage, agreement, sameBest float64) bool {
			return agreement == 0 && sameBest == 0
		}},
		"with an input that only it takes": {model{inputs: []string{"price", "stock"}}, func(_ *config.ShadowUsage, agreement, _ float64) bool {
			return agreement > 0.7 && agreement < 0.8 // 3/4 of the pairs keep their order, if noise of their own spread is added
		}},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, "{name: search}", func(c *cluster) {
				c.run(&model{version: "1", inputs: []string{"price"}}, 2)
				c.apply(shadowed)
				test.next.version = "2"
				c.run(&test.next, 1)
				seen := c.loadFor(5*time.Second, "price", "stock")
				c.expectAnswers(seen, "search/1")
				c.expectOnlyCallersCounted(seen.answered["search/1"])
				u := c.counted("search/2").Shadow
				if n := uint64(seen.answered["search/1"]); u.Answered != n || u.Copies() != n || u.Ranked != n || !test.is(&u, u.Agreement/float64(n), u.SameBest/float64(n)) {
					c.t.Errorf("for %d queries, the shadow has %+v", n, u)
				}
			})
		})
	}
}

func TestAShadowGetsItsShareUntilAFileLeavesItOut(t *testing.T) {
	play(t, "{name: search, versions: [{name: '2', shadow: 0.25}]}", func(c *cluster) {
		c.run(&model{version: "1", inputs: []string{"price"}}, 2)
		c.run(&model{version: "2", inputs: []string{"stock"}}, 1)
		seen := c.loadFor(10*time.Second, "price", "stock")
		u := c.counted("search/2").Shadow
		if share := float64(u.Answered) / float64(seen.answered["search/1"]); share < 0.2 || share > 0.3 || u.Copies() != u.Answered {
			c.t.Errorf("of %+v, the shadow has %+v", seen, u)
		}
		c.apply("{name: search}")
		time.Sleep(time.Second)
		c.expectAnswers(c.loadFor(2*time.Second, "price", "stock"), "search/1")
		if after := c.counted("search/2").Shadow; after.Copies() != u.Copies() {
			c.t.Errorf("it went on from %+v to %+v", u, after)
		}
	})
}

// The callers repeat their queries' contents, so they would meet any that the cluster held against a crash.
func TestABadShadowVersionHarmsNoCaller(t *testing.T) {
	for name, test := range map[string]struct {
		next    model
		counted func(*config.ShadowUsage) uint64
	}{
		"it crashes":    {model{fault: worker.Fail(wire.Crashed, errors.New("it has exited"))}, func(u *config.ShadowUsage) uint64 { return u.Failed }},
		"it hangs":      {model{fault: errHang}, func(u *config.ShadowUsage) uint64 { return u.Failed }},
		"it errs":       {model{fault: worker.Fail(wire.Erred, errors.New("the device is lost"))}, func(u *config.ShadowUsage) uint64 { return u.Failed }},
		"it rejects":    {model{fault: worker.Fail(wire.Rejected, errors.New("out of range"))}, func(u *config.ShadowUsage) uint64 { return u.Rejected }},
		"it gives NaN":  {model{factor: float32(math.NaN())}, func(u *config.ShadowUsage) uint64 { return u.NotFinite }},
		"it needs more": {model{inputs: []string{"stock"}}, func(u *config.ShadowUsage) uint64 { return u.Rejected }},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, shadowed, func(c *cluster) {
				c.run(&model{version: "1", inputs: []string{"price"}}, 2)
				test.next.version, test.next.inputs = "2", append(test.next.inputs, "price")
				c.run(&test.next, 6)
				seen := c.loadFor(8*time.Second, "price")
				c.expectAnswers(seen, "search/1")
				c.expectOnlyCallersCounted(seen.answered["search/1"])
				if u := c.counted("search/2").Shadow; test.counted(&u) == 0 || u.Copies() != uint64(seen.answered["search/1"]) {
					c.t.Errorf("of %+v, the shadow has %+v", seen, u)
				}
			})
		})
	}
}

func TestAShadowVersionStandsInForNoOther(t *testing.T) {
	play(t, shadowed, func(c *cluster) {
		old := c.run(&model{version: "1", inputs: []string{"price"}}, 2)
		c.run(&model{version: "2", inputs: []string{"price"}}, 2)
		stop := c.load("search", c.callers, "price")
		time.Sleep(time.Second)
		kill(old[0])
		kill(old[1])
		time.Sleep(5 * time.Second)
		on(c.leaderNode, func() {
			if qps := c.leader.Config().Rating.QPS; qps != 0 {
				c.t.Errorf("with only the shadow's machines, the rating is %v", qps)
			}
		})
		ready, err := c.service.ModelReady(c.t.Context(), &pb.ModelReadyRequest{Name: "search"})
		if err != nil || ready.GetReady() {
			c.t.Errorf("with only the shadow's machines, the model's readiness is %v, %v", ready, err)
		}
		if seen := stop(); seen.answered["search/2"] > 0 || seen.failed == 0 {
			c.t.Errorf("the callers had %+v", seen)
		}
	})
}

// One machine of version 2 scores about 900 queries a second.
func TestCallersWhoNameAShadowVersionGoBeforeItsCopies(t *testing.T) {
	play(t, shadowed, func(c *cluster) {
		c.run(&model{version: "1", inputs: []string{"price"}}, 4)
		c.run(&model{version: "2", inputs: []string{"price"}}, 1)
		naming := func(r oip.Request) ([]float32, string, error) {
			r.Version = "2"
			return c.callers[0](r)
		}
		stops := []func() traffic{c.load("search", []caller{naming}, "price")}
		for range 30 {
			time.Sleep(time.Millisecond)
			stops = append(stops, c.load("search", c.callers[:1], "price"))
		}
		time.Sleep(warmUp)
		c.expectAnswers(stops[0](), "search/2")
		for _, stop := range stops[1:] {
			c.expectAnswers(stop(), "search/1")
		}
		if u := c.counted("search/2").Shadow; u.Answered < 500 || u.Skipped < u.Answered/2 {
			c.t.Errorf("the shadow has %+v", u)
		}
	})
}

func TestAPipelinesStageIsShadowedWithTheRowsThatItScored(t *testing.T) {
	const models = "{name: light}\n  - {name: search, versions: [{name: '2', shadow: 1}]}\npipelines: [{name: both, per_row: [age, price, cost], stages: [{model: light}, {model: search, best: 8}]}]"
	play(t, models, func(c *cluster) {
		c.run(&model{name: "light", version: "1", inputs: []string{"age"}}, 2)
		c.run(&model{version: "1", inputs: []string{"price"}}, 2)
		c.run(&model{version: "2", inputs: []string{"cost"}}, 1)
		for i := range uint64(30) {
			r := c.draw("both", i, "age", "price", "price")
			r.Inputs[2].Name = "cost"
			if by, err := c.ask(c.callers[i%3], r); by != "search/1" {
				c.t.Fatalf("got %q, %v", by, err)
			}
			time.Sleep(50 * time.Millisecond)
		}
		if u := c.counted("search/2").Shadow; u.Ranked != 30 || u.Agreement != 30 || u.Difference != 0 {
			c.t.Errorf("the shadow has %+v", u)
		}
	})
}

func TestAShadowThatCouldNotBeAStageIsComparedWithNothing(t *testing.T) {
	const models = "{name: light}\n  - {name: search, versions: [{name: '2', shadow: 1}]}\npipelines: [{name: both, per_row: [age, price], stages: [{model: light}, {model: search, best: 8}]}]"
	play(t, models, func(c *cluster) {
		c.run(&model{name: "light", version: "1", inputs: []string{"age"}}, 2)
		c.run(&model{version: "1", inputs: []string{"price"}}, 2)
		c.run(&model{version: "2"}, 1) // which declares no inputs, and may read them by place
		stop := c.load("both", c.callers, "age", "price")
		time.Sleep(time.Second)
		c.expectAnswers(stop(), "search/1")
		if u := c.counted("search/2").Shadow; u.Answered > 0 || u.Rejected == 0 || !strings.Contains(u.Error, "declares no inputs") {
			c.t.Errorf("the shadow has %+v", u)
		}
	})
}

func TestACanaryThatDoesNotFitItsPipelineIsRolledBackUnseenByCallers(t *testing.T) {
	const pipelines = "\npipelines: [{name: best, per_row: price, top_k: 3, stages: [{model: search}]}]"
	play(t, "{name: search}"+pipelines, func(c *cluster) {
		c.run(&model{version: "1", inputs: []string{"price"}}, 2)
		stop := c.load("best", c.callers, "price")
		c.apply("{name: search, version: '2', canary: 0.5, bake: 3s}" + pipelines)
		c.run(&model{version: "2", inputs: []string{"price", "stock"}}, 2)
		if r := c.awaitEnd(); !strings.Contains(r.Cause, "doesn't fit a pipeline that another version fits") {
			c.t.Errorf("the rollout is %+v", r)
		}
		c.expectAnswers(stop(), "search/1")
	})
}

func TestACanaryGetsNoShopperUntilItAgreesWithTheOthers(t *testing.T) {
	for name, test := range map[string]struct {
		next model
		says string // if it is rolled back
	}{
		"it agrees":         {model{inputs: []string{"price"}, factor: 2}, ""},
		"it ranks too far":  {model{inputs: []string{"price", "stock"}}, "and least_agreement is 0.9"},
		"it lacks an input": {model{inputs: []string{"age"}}, `input "age" is missing`},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, "{name: search}", func(c *cluster) {
				c.run(&model{version: "1", inputs: []string{"price"}}, 2)
				c.apply("{name: search, version: '2', canary: 0.5, bake: 2s, least_agreement: 0.9}")
				test.next.version = "2"
				c.run(&test.next, 2)
				if m, detail := c.search(); m.Version("2").Weight > 0 || !strings.Contains(detail, "compared in 100 copies") {
					c.t.Errorf("with no traffic it has %+v: %s", m.Versions, detail)
				}
				stop := c.load("search", c.callers, "price", "stock")
				r := c.awaitEnd()
				if (r.Phase == rollout.Done) != (test.says == "") || !strings.Contains(r.Cause, test.says) {
					c.t.Errorf("the rollout is %+v", r)
				}
				if test.says == "" {
					c.expectAnswers(stop(), "search/1", "search/2")
				} else {
					c.expectAnswers(stop(), "search/1")
				}
			})
		})
	}
}
