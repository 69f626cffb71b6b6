package dispatch

import (
	"time"

	"larkspur/internal/base/wire"
)

// withdrawnFor is how long withdrawn predictions wait for others to be taken off.
const withdrawnFor = 10 * time.Second

// withdrawn counts predictions that were never given. A summary has most likely told of them, so they are taken off later ones.
type withdrawn struct {
	queries uint64
	until   time.Duration
}

func (w *withdrawn) add(now time.Duration, queries uint64) {
	if now >= w.until {
		w.queries = 0
	}
	w.queries, w.until = w.queries+queries, now+withdrawnFor
}

// take returns how many of that many predictions in time are to be left out.
func (w *withdrawn) take(now time.Duration, inTime uint64) uint64 {
	if now >= w.until {
		return 0
	}
	n := min(w.queries, inTime)
	w.queries -= n
	return n
}

// CountRefused adds to the next summary some queries that were never admitted, such as those that the gateway beside
// this dispatcher ended by itself. With wire.Predicted, they are predictions that the gateway has refused after all.
func (d *Dispatcher) CountRefused(outcome wire.Outcome, queries uint64) {
	if outcome == wire.Predicted {
		d.tally.withdrawn.add(d.env.Now(), queries)
		return
	}
	d.tally.outcomes[outcome] += queries
	switch {
	case outcome == wire.Unavailable && d.snapshot != nil && !d.ingress.Reachable():
		d.tally.misses[wire.MissID] += queries
	case outcome == wire.Overloaded || outcome == wire.Unavailable:
		d.tally.misses[wire.MissDispatcherFull] += queries
	case outcome == wire.DeadlineExceeded:
		d.tally.misses[wire.MissToDispatcher] += queries
	case outcome == wire.ModelError:
		d.tally.misses[wire.MissModelFailed] += queries
	default: // the caller's own fault
	}
}
