package flow

import (
	"time"

	"larkspur/internal/serve/match"
)

// A rare query with time for little more than its own batch can't wait for its turn. It goes at once, by itself, to the
// idle machine that has most time for it, even one that rests for its credit. It is rare and urgent if the mean product
// has expressRatio times its time, and it has time for under expressBatches of the quickest batches.
const expressRatio, expressBatches = 4, 3

// For expressMemory after such a query, a large cell keeps expressIdle machines from long batches. The workload needn't list
// its class, and one that it does list has a tier.
const expressMemory, expressIdle = 10 * time.Second, 2

func (p *Policy) isExpress(now time.Duration, e *entry) bool {
	return e.allowed*expressRatio <= p.mix.usual && e.deadline-now-p.transit() <= expressBatches*p.quickest &&
		e.Query.Standing != match.Borrowing && p.hostLoad == 0 && !p.hasRivals()
}

// keepsIdle reports whether an idle machine must stay so, for the next such query. None does in an overload.
func (p *Policy) keepsIdle(now time.Duration, m *member, e *entry) bool {
	if now >= p.expressUntil || m.InFlight() > 0 {
		return false
	}
	noneToSpare := p.slots <= fewSlots || p.Pressure() > 0.5
	if noneToSpare || p.isExpress(now, e) {
		return false
	}
	idle := 0
	for _, other := range m.group.cold {
		if other.member != m && other.InFlight() < m.Type.Slots && other.CanSpare(now, m.group.table.quickest) {
			idle++
			if idle == expressIdle {
				return false
			}
		}
	}
	return m.group.machines() > expressIdle && m.group.table.quickest == p.quickest
}

// express returns the machine that such an entry should go to, or nil.
func (p *Policy) express(now time.Duration, e *entry) (best *member) {
	if !p.isExpress(now, e) {
		return nil
	}
	var most time.Duration
	for _, g := range p.groups {
		for m := range g.all {
			if m.InFlight() >= g.Slots || e.Count > g.Curve.Max() || !m.CanSpare(now, m.takes(e.work)) {
				continue
			}
			s := m.slotAt(now, m.FreeAt(now))
			if left := s.left(e.deadline) - g.Time(e.Count, 1); left > most && !m.overdue(now) {
				best, most = m, left
			}
		}
	}
	return best
}

// sendExpress sends such entries from the front of the queue.
func (p *Policy) sendExpress(now time.Duration, out match.Sink) {
	for len(p.queue.entries) > 0 && !p.queue.entries[0].Query.Ended {
		e := &p.queue.entries[0]
		m := p.express(now, e)
		if m == nil {
			return
		}
		p.send(now, m, 0, e.work, out)
	}
}
