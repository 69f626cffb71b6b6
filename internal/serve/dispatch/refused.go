package dispatch

import "larkspur/internal/base/wire"

// CountRefused adds to the next summary some queries that were never admitted, such as those that the gateway beside
// this dispatcher ended by itself. With wire.Predicted, they are predictions that the gateway has refused after all.
func (d *Dispatcher) CountRefused(outcome wire.Outcome, queries uint64) {
	if outcome == wire.Predicted {
		d.tally.Withdraw(d.env.Now(), queries)
		return
	}
	if outcome == wire.Overloaded || outcome == wire.Unavailable {
		d.recent.shed += int(queries)
	}
	d.tally.Refuse(outcome, queries, d.snapshot != nil && !d.ingress.Reachable())
}
