package plan_test

import (
	"errors"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/plan"
	"larkspur/lab/long"
)

func TestDelayTakesItsTimeOutOfTheDeadline(t *testing.T) {
	long.Test(t)
	t.Parallel()
	near, far := request(t, "peak", 0.1), request(t, "peak", 0.1)
	far.Workload.Delay.Path = 26 * milli
	quiet, delayed := solve(t, near), solve(t, far)
	if rated := plan.Rating(far, quiet.Pool); rated > 0.98*quiet.RatedQPS || rated < plan.MinShare*quiet.LimitQPS {
		t.Errorf("the quiet pool, rated at %.0f, is rated at %.0f with the delay", quiet.RatedQPS, rated)
	}
	if delayed.Short || delayed.Price <= quiet.Price || perBillion(delayed.Price, far.DemandQPS) > 530 {
		t.Errorf("with the delay, the plan is %+v", delayed)
	}
}

func TestADelayThatLeavesNoTimeHasNoPool(t *testing.T) {
	r := request(t, "peak", 0.01)
	r.Workload.Delay = catalog.Delay{Path: 57 * milli}
	if _, err := plan.Solve(r); !errors.Is(err, plan.ErrNoPool) {
		t.Errorf("got %v", err)
	}
}

func TestJitterAndTheReserveLowerARatingWithNoFloor(t *testing.T) {
	t.Parallel()
	r := request(t, "peak", 0.02)
	first := solve(t, r)
	for _, jitter := range []time.Duration{0, 25 * milli, time.Second} {
		r.Workload.Delay.Jitter = jitter
		last := first.LimitQPS
		for _, r.Reserve = range []float64{plan.StartingReserve, 0.05, 0.15, plan.MaxReserve} {
			rated := plan.Rating(r, first.Pool)
			// The whole reserve is left out, even where that takes the rating under 80% of the limit.
			most := 1.001 * first.RatedQPS * (1 + plan.StartingReserve) / (1 + r.Reserve)
			least := 0.7 * first.LimitQPS
			if rated > min(last, most) || rated < least || (rated < first.RatedQPS) != (jitter > 0 || r.Reserve > plan.StartingReserve) {
				t.Errorf("with %v of jitter and a reserve of %v, %+v is rated at %.0f", jitter, r.Reserve, first, rated)
			}
			last = rated
		}
	}
}
