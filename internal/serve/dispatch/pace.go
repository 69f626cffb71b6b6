package dispatch

import (
	"time"

	"larkspur/internal/base/node/turns"
	"larkspur/internal/serve/match"
)

const (
	// A busy dispatcher spaces the turns of its event loop 1/turnDivisor of the shortest recent deadline apart, and at
	// most maxTurnGap. That costs a query 2% of its time, and saves 7% of the CPU (journal/dispatch-cost.md).
	turnDivisor, maxTurnGap = 50, 2 * time.Millisecond
	// A dispatcher is busy if such a turn would bring fullTurn queries, or would at the cell's capacity, since a load can
	// come between two reviews. A smaller cell has CPU to spare, and needs the time.
	fullTurn = 12
)

// turnGap returns how far apart the dispatcher's turns should be, or 0 for the Env's own choice. Each turn costs a sleep,
// and finds the caches cold, however little it brings. Where hosts are short of CPU the gap is up to twice as long, so
// that each write to a client or registrar carries more.
//
// The gap is what the policy plans for. The loop waits that long only while it measures a load, so an idle cell doesn't wait.
func turnGap(qps float64, deadline time.Duration, hostLoad float64) time.Duration {
	gap := min(maxTurnGap, deadline/turnDivisor)
	if qps*gap.Seconds() < fullTurn {
		return 0
	}
	return match.Scale(gap, 1+hostLoad)
}

// queryWeight returns how many light queries the mean one counts as towards a full turn.
func (d *Dispatcher) queryWeight() float64 {
	return turns.Weight(d.snapshot.Catalog.QueryBytes(d.snapshot.Workload.MeanSize()))
}

// pacingLoad is the hosts' load, as far as it should lengthen the turn gap. A refusal is due at once, and waits for two turns: one to
// be read, and one for its ID. So a cell that is refusing keeps the shorter gap, unless trips queue for want of CPU.
func (d *Dispatcher) pacingLoad() float64 {
	if c := &d.congestion; max(d.readiness.excess, c.carry.refusedShare()) <= refusingShare || c.queued || c.Engaged() {
		return c.hosts.Load
	}
	return 0
}
