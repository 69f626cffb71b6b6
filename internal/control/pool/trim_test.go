package pool

import (
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
)

// heldWork is a node whose background work runs only when a test says so.
type heldWork struct {
	node.Env
	jobs []func()
}

type idleTimer struct{ node.Timer }

func (idleTimer) Set(time.Duration)          {}
func (*heldWork) NewTimer(func()) node.Timer { return idleTimer{} }
func (*heldWork) Now() time.Duration         { return 0 }

func (e *heldWork) Go(work, done func()) {
	e.jobs = append(e.jobs, func() {
		work()
		done()
	})
}

func TestAVersionThatHasLostWeightShrinksWhileThePlannerIsLate(t *testing.T) {
	env, r := new(heldWork), new(Reconciler)
	p := NewPlanner(env, func() {})
	round := func(stock []Stock, inTime bool) Choice {
		choice := r.Choose(p, &Situation{Settings: settings(100, 1500), Dispatchers: 2, Stock: stock, Free: 50 * catalog.Dollar, Shifting: true}, false)
		earlier := len(env.jobs)
		p.Await(func() {})
		if !inTime {
			p.stopWaiting()
			return choice()
		}
		for _, job := range env.jobs[earlier:] {
			job()
		}
		return choice()
	}
	serving := func(dear, cheap int) []Stock {
		return []Stock{{Serving: dear, HeldPrice: 8 * money(dear) * catalog.Dollar}, {Serving: cheap, HeldPrice: money(cheap) * catalog.Dollar}}
	}
	round(serving(1, 30), false)
	m := round(serving(1, 30), true).Moves
	if left := m.ratingLeft(); left < 1500 || left > 1900 {
		t.Fatalf("it releases %v, which leaves a rating of %.0f for a demand of 1500", m.DropServing, left)
	}

	env.jobs[0]()
	if r.Latest() != nil {
		t.Error("the search from before the trim was kept")
	}
	if last := round(serving(1-m.DropServing[0], 30-m.DropServing[1]), true); last.Target.Short || slices.Max(last.Moves.Rent) > 0 {
		t.Errorf("its target is then %+v, and it rents %v", last.Target, last.Moves.Rent)
	}
}
