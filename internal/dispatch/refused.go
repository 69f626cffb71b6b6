package dispatch

import "larkspur/internal/wire"

// CountRefused adds to the next summary some queries that the gateway beside this dispatcher ended by itself.
func (d *Dispatcher) CountRefused(outcome wire.Outcome, queries uint64) {
	d.tally.outcomes[outcome] += queries
}
