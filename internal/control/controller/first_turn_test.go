package controller

import (
	"fmt"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/store"
)

// wide returns settings with many models, 48 types, and classes that each have their own deadline.
func wide(models, classes int) store.Settings {
	s := withoutReserve(settings(catalog.Money(20*models), 100*float64(models)))
	for i := range 46 {
		dearer := s.Catalog.Types[0]
		dearer.Name, dearer.Price = fmt.Sprint("dearer-", i), dearer.Price+catalog.Money(i+1)*catalog.Dollar
		s.Catalog.Types = append(s.Catalog.Types, dearer)
	}
	class := s.Workload.Classes[0]
	s.Workload.Classes, class.Share = nil, 1/float64(classes)
	for i := range classes {
		class.Name, class.Deadline = fmt.Sprint("c", i), class.Deadline+time.Millisecond
		s.Workload.Classes = append(s.Workload.Classes, class)
	}
	var shares []store.ModelShare
	for i := range models {
		shares = append(shares, store.ModelShare{ModelID: catalog.ModelID{Model: fmt.Sprint("m", i), Version: "1"}, Share: 1})
	}
	s.ListModels(shares)
	return s
}

// firstTurn does all the planning that a new leader does on Raft's goroutine, in a round that can't wait for the planner.
func firstTurn(c *Controller) {
	l := newLeader(c, c.term)
	l.planner.Hurry()
	d := store.NewDraft(&c.state.Config)
	d.EditSettings().Budget /= 2
	l.plan(d, true, func(plan.Plan) {})
	l.resign()
}

func BenchmarkANewLeadersFirstTurn(b *testing.B) {
	for _, size := range [][2]int{{60, 3}, {1000, 3}, {1000, 32}} {
		b.Run(fmt.Sprintf("%d models of %d classes", size[0], size[1]), func(b *testing.B) {
			c := ready(b, settings(100, 3000)).leader()
			c.state.Settings = wide(size[0], size[1])
			for b.Loop() {
				firstTurn(c)
			}
		})
	}
}

// The work is counted in allocations, since a time would depend on the host. A solver for each type of each model needs millions.
func TestANewLeadersFirstTurnRunsNoSolverForEachType(t *testing.T) {
	const models = 60
	c := ready(t, settings(100, 3000)).leader()
	c.state.Settings = wide(models, 3)
	if n := testing.AllocsPerRun(1, func() { firstTurn(c) }); n > 2000*models {
		t.Errorf("it made %.0f allocations for %d models", n, models)
	}
}
