package flow

import (
	"time"

	"larkspur/internal/base/node"
)

// These set how much work an overload should leave waiting: enough to keep every slot fed, and little enough to leave the next
// query its time. Shares are of the work that the machines score in a deadline.
const (
	// On shared machines it is a crowding of fullCrowd.
	fullCrowd = 0.2
	// A small cell's load is 1 once it owes fullOwed, running batches included. It rises by 1 more for each smallQueue that waits.
	fullOwed, smallQueue = 0.3, 0.5
	// In a large cell it is a queue of largeQueue, or of queueBursts (see mix.burst) up to half of fullOwed.
	largeQueue, queueBursts = 0.03, 3
)

// Load implements match.Gauge. Patient queries don't count, since all others pass them.
func (p *Policy) Load(now time.Duration) float64 {
	if p.reviewAt == -node.Never {
		p.review(now)
	}
	if p.hasRivals() {
		return p.crowding(node.Never) / fullCrowd
	}
	work := max(1, (p.capacity+p.rebound)*(p.mix.usual-p.transit()).Seconds())
	_, queued := p.queue.place(p.mix.patientAfter(now))
	waiting := float64(p.beyondIdle(now, queued))
	if p.slots <= fewSlots {
		return min(1, (p.plan.listSlots(p, now)+float64(queued))/(fullOwed*work)) + waiting/(smallQueue*work)
	}
	return waiting / max(p.pressure.kept*p.capacity, largeQueue*work, min(queueBursts*p.mix.burst, fullOwed/2*work))
}
