package shadow_test

import (
	"testing"
	"time"

	"larkspur/internal/control/edits"
	"larkspur/internal/control/rollout"
)

// expectNoStandIn fails if a version answers for one that has lost its machines.
func (c *cluster) expectNoStandIn() {
	c.t.Helper()
	time.Sleep(time.Second)
	if seen := c.loadFor(time.Second, "price"); len(seen.answered) > 0 {
		c.t.Errorf("the callers had %+v", seen)
	}
}

// The canary then has the copies.
func TestAShadowStandsInForNoOtherWhileACanaryIsHeldBack(t *testing.T) {
	play(t, "{name: search, versions: [{name: '2', shadow: 1}]}", func(c *cluster) {
		old := c.run(&model{version: "1", inputs: []string{"price"}}, 1)
		c.run(&model{version: "2", inputs: []string{"price"}, factor: -1}, 1)
		c.apply("{name: search, version: '3', least_agreement: 0.9, versions: [{name: '2', shadow: 1}]}")
		time.Sleep(time.Second)
		kill(old[0])
		c.expectNoStandIn()
	})
}

func TestACanaryThatHasNotAgreedStandsInForNoOther(t *testing.T) {
	play(t, "{name: search}", func(c *cluster) {
		old := c.run(&model{version: "1", inputs: []string{"price"}}, 1)
		c.apply("{name: search, version: '2', least_agreement: 0.9}")
		time.Sleep(time.Second)
		c.run(&model{version: "2", inputs: []string{"price"}, factor: -1}, 1)
		stop := c.load("search", c.callers, "price")
		if r := c.awaitEnd(); r.Phase != rollout.RolledBack {
			c.t.Fatalf("the rollout is %+v", r)
		}
		c.expectAnswers(stop(), "search/1")
		kill(old[0])
		c.expectNoStandIn()
	})
}

func TestAShadowThatHasEndedStandsInForNoOther(t *testing.T) {
	play(t, "{name: search, versions: [{name: '2', shadow: 1}]}", func(c *cluster) {
		old := c.run(&model{version: "1", inputs: []string{"price"}}, 1)
		c.run(&model{version: "2", inputs: []string{"price"}, factor: -1}, 1)
		c.apply("{name: search}")
		time.Sleep(time.Second)
		kill(old[0])
		c.expectNoStandIn()
	})
}

func TestARollbackToAShadowEndsIt(t *testing.T) {
	play(t, "{name: search}", func(c *cluster) {
		c.run(&model{version: "1", inputs: []string{"price"}}, 1)
		c.apply("{name: search, version: '2', canary: 0, versions: [{name: '1', shadow: 1}]}")
		stop := c.load("search", c.callers, "price")
		c.run(&model{version: "2", inputs: []string{"price"}, factor: 2}, 1)
		c.awaitEnd()
		time.Sleep(2 * time.Second)
		c.change(edits.Edit{Rollback: &edits.RollbackEdit{}})
		c.awaitEnd()
		time.Sleep(time.Second)
		c.expectAnswers(stop(), "search/1", "search/2")
		c.expectAnswers(c.loadFor(time.Second, "price"), "search/1")
		m, _ := c.search()
		c.t.Logf("%+v %v", m.Rollout, m.Version("1").Shadow)
	})
}

// Version 2 has no machine when the stage's inputs are chosen, and would have been given one more.
func TestNoVersionThatJoinsScoresTheInputsThatAStageChoseForAnother(t *testing.T) {
	models := "{name: search, demand_qps: 0, version: {'1': 0.5, '2': 0.5}}\npipelines: [{name: both, stages: [{model: search}]}]"
	play(t, models, func(c *cluster) {
		old := c.run(&model{version: "1", inputs: []string{"price"}, fault: errHang}, 1)
		next := &model{version: "2", inputs: []string{"price"}, optional: []string{"stock"}}
		done := make(chan struct{})
		go func() {
			defer close(done)
			r := c.draw("both", 1, "price", "stock")
			r.Timeout = 20 * time.Second
			scores, by, err := c.callers[1](r)
			want, _ := next.call(r.Inputs)
			c.t.Log(by, err)
			if err == nil && scores[0] != want[0] {
				c.t.Errorf("%s gave %v, and a direct call %v", by, scores, want)
			}
		}()
		time.Sleep(time.Second)
		c.run(next, 2)
		kill(old[0])
		<-done
	})
}

func TestAQueryForAVersionThatIsLostIsNotInvalidByAStandInsWord(t *testing.T) {
	play(t, "{name: search, version: {'1': 0.5, '2': 0.5}}", func(c *cluster) {
		c.run(&model{version: "1", inputs: []string{"price"}}, 2)
		lost := c.run(&model{version: "2", inputs: []string{"price", "stock"}, fault: errHang}, 1)
		done := make(chan struct{})
		for i := range uint64(8) {
			go func() {
				r := c.draw("search", i, "price", "stock")
				r.Timeout = 5 * time.Second
				_, by, err := c.callers[1+i%2](r)
				c.t.Log(by, err)
				done <- struct{}{}
			}()
		}
		time.Sleep(100 * time.Millisecond)
		kill(lost[0])
		for range 8 {
			<-done
		}
	})
}
