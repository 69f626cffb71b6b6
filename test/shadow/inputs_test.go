package shadow_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/rollout"
	"larkspur/internal/serve/worker"
)

// Version 2 gains an input, and loses one.
func TestANewInputIsRolledOutAndBackWhileCallersSendThoseOfBothVersions(t *testing.T) {
	play(t, "{name: search}", func(c *cluster) {
		c.run(&model{version: "1", inputs: []string{"price", "age"}}, 2)
		for _, call := range c.callers {
			if _, err := c.ask(call, c.draw("search", 1, "price", "age", "stock")); err == nil || !strings.Contains(err.Error(), `no input "stock"`) {
				c.t.Errorf("a model that has only had one version gave %v", err)
			}
		}
		c.apply("{name: search, version: '2', canary: 0.5, bake: 3s}")
		time.Sleep(time.Second)
		stop := c.load("search", c.callers, "stock", "price", "age")
		c.run(&model{version: "2", inputs: []string{"price", "stock"}}, 2)
		if r := c.awaitEnd(); r.Phase != rollout.Done {
			c.t.Fatalf("the rollout is %+v", r)
		}
		for _, call := range c.callers {
			for _, version := range []string{"1", "2"} {
				r := c.draw("search", 1, "stock", "price", "age")
				r.Version = version
				if by, err := c.ask(call, r); by != "search/"+version {
					c.t.Errorf("a query for version %s got %q, %v", version, by, err)
				}
			}
			if _, err := c.ask(call, c.draw("search", 1, "stok", "price", "age")); err == nil || !strings.Contains(err.Error(), `"stock" is missing`) {
				c.t.Errorf("a misspelt input gave %v", err)
			}
		}
		c.change(edits.Edit{Rollback: &edits.RollbackEdit{}})
		c.awaitEnd()
		time.Sleep(time.Second)
		c.change(edits.Edit{Retire: "search/2"})
		time.Sleep(3 * time.Second)
		c.expectAnswers(stop(), "search/1", "search/2")
		if m, _ := c.search(); len(m.Versions) != 1 {
			c.t.Errorf("the versions are %+v", m.Versions)
		}
	})
}

// Each version would take the other's queries, and give other scores than it does with all that the caller sent.
func TestNoVersionScoresTheInputsThatWereChosenForAnother(t *testing.T) {
	play(t, "{name: search, version: '2'}", func(c *cluster) { // which has had all the shoppers, and so may stand in
		c.run(&model{version: "2", inputs: []string{"price"}, optional: []string{"stock"}}, 2)
		c.change(edits.Edit{Rollout: &edits.RolloutEdit{ModelID: catalog.ParseModelID("search/1"), Weight: config.WholeWeight / 2}})
		old := c.run(&model{version: "1", inputs: []string{"price"}}, 2)
		if _, ok := c.loadFor(3*time.Second, "price", "stock").answered["search/1"]; !ok {
			c.t.Fatal("version 1 has no shoppers")
		}
		var stops []func() traffic
		for range 5 {
			stops = append(stops, c.load("search", c.callers, "price", "stock"))
		}
		time.Sleep(time.Second)
		kill(old[0])
		kill(old[1])
		time.Sleep(time.Second)
		for _, stop := range stops {
			stop()
		}
		c.expectAnswers(c.loadFor(time.Second, "price", "stock"), "search/2")
	})
}

func TestARolloutWithNoCanaryIsDoneOnlyIfItsVersionTakesTheLiveQueries(t *testing.T) {
	rejection := worker.Fail(wire.Rejected, errors.New("the price is out of range"))
	for name, test := range map[string]struct {
		next      model
		callers   []int
		says      string
		callerErr bool
	}{
		"it takes them":                {next: model{inputs: []string{"price"}}, callers: []int{0, 1, 2}},
		"the Go client lacks an input": {next: model{inputs: []string{"price", "stock"}}, callers: []int{0}, says: "doesn't take their inputs"},
		"stock callers lack an input":  {next: model{inputs: []string{"price", "stock"}}, callers: []int{1, 2}, says: "doesn't take their inputs"},
		"its server rejects them":      {next: model{inputs: []string{"price"}, fault: rejection}, callers: []int{0, 1, 2}, says: "it rejected", callerErr: true},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, "{name: search}", func(c *cluster) {
				c.run(&model{version: "1", inputs: []string{"price"}}, 2)
				var callers []caller
				for _, i := range test.callers {
					callers = append(callers, c.callers[i])
				}
				stop := c.load("search", callers, "price")
				c.apply("{name: search, version: '2', canary: 0}")
				test.next.version = "2"
				c.run(&test.next, 2)
				r := c.awaitEnd()
				if (r.Phase == rollout.Done) != (test.says == "") || !strings.Contains(r.Cause, test.says) {
					c.t.Errorf("the rollout is %+v", r)
				}
				if seen := stop(); seen.failed > 0 && !test.callerErr {
					c.t.Errorf("the callers had %+v", seen)
				}
				time.Sleep(time.Second)
				c.expectAnswers(c.loadFor(time.Second, "price"), map[bool]string{true: "search/2", false: "search/1"}[test.says == ""])
			})
		})
	}
}

func TestARolloutWithNoTrafficIsDone(t *testing.T) {
	play(t, "{name: search}", func(c *cluster) {
		c.run(&model{version: "1", inputs: []string{"price"}}, 1)
		c.apply("{name: search, version: '2', canary: 0}")
		c.run(&model{version: "2", inputs: []string{"price"}}, 1)
		if m, _ := c.search(); c.awaitEnd().Phase != rollout.Done {
			c.t.Errorf("the rollout is %+v", m.Rollout)
		}
	})
}

// No dispatcher hears of the queries, since no version that serves can read them.
func TestARolloutInPlaceIsNotDoneUntilItsVersionHasAnswered(t *testing.T) {
	play(t, "{name: search}", func(c *cluster) {
		old := c.run(&model{version: "1", inputs: []string{"price"}}, 1)
		stop := c.load("search", c.callers[:1], "price")
		c.apply("{name: search, version: '2', canary: 0}")
		time.Sleep(2 * time.Second)
		kill(old[0])
		c.run(&model{version: "2", inputs: []string{"price", "stock"}}, 1)
		time.Sleep(20 * time.Second)
		if m, detail := c.search(); m.Rollout.Phase != rollout.Shifting || !strings.Contains(detail, "answer a query") {
			c.t.Fatalf("the rollout is %+v: %s", m.Rollout, detail)
		}
		stop()
		c.load("search", c.callers, "price", "stock")
		if r := c.awaitEnd(); r.Phase != rollout.Done {
			c.t.Errorf("the rollout is %+v", r)
		}
	})
}
