package flow

import (
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/serve/match"
)

// Admit implements match.Policy. It goes by what it observes: the work that waits ahead of the query, and the slots
// that are free. A query's own size plays no part, or large ones would bear all the refusals, unless it would be late.
func (p *Policy) Admit(now time.Duration, q *match.Query) bool {
	if p.reviewAt == -node.Never {
		p.review(now)
	}
	e := newEntry(match.Part{Query: q, Count: q.Size}, now)
	p.mix.note(&e)
	index, ahead := p.queue.place(q.Deadline)
	p.plan.noteGap(p, q.Arrived)
	admitted := p.hasRoom(now, &e, index, ahead)
	if p.plan.noteQuery(q.Size, admitted); admitted {
		p.queue.insert(index, e)
	}
	return admitted
}

func (p *Policy) hasRoom(now time.Duration, e *entry, index, ahead int) bool {
	usable := e.deadline - now - p.transit()
	switch room := p.room(usable); {
	case len(p.groups) == 0:
		return ahead == 0 // machines may yet come
	case usable < p.quickest:
		return true // the deadline is at fault and not the load, so it will end as past its deadline
	case p.pressure.patience < 0.5 && p.queue.products > 0 && e.allowed-(e.deadline-now) > max(p.margin(usable), usable/4)/2:
		return false // in an overload, a query that a stall has held up would take the place of a fresh one
	case p.pressure.patience < 1 && len(p.mix.tiers) > 0 && float64(p.queue.products-p.idleProducts(now)) > p.room(p.mix.usual-p.transit()):
		return false // in an overload all classes have one limit, or each could shut the others out
	case p.slots <= fewSlots || float64(e.Count) > room:
		return p.plan.holds(p, now, e, index, ahead, p.maxWait(usable)) || p.worthTrying(e, usable)
	case len(p.mix.tiers) > 0 && match.Scale(usable, float64(p.slots)) <= fewSlots*p.mix.usual/2:
		// Long batches hold most of the slots, so few will free in time for this query.
		return p.plan.holds(p, now, e, index, ahead, usable)
	default:
		// Among many slots one is always about to free, so they drain the queue at an even rate.
		return (float64(ahead) <= room || float64(ahead-p.idleProducts(now)) <= room) &&
			(!p.large(e) || p.plan.holds(p, now, e, index, ahead, usable) || p.worthTrying(e, usable))
	}
}

// large reports whether a query is so much of what the cell scores in its deadline that it matters when each slot frees.
func (p *Policy) large(e *entry) bool {
	return float64(e.Query.Size)*fewSlots > p.capacity*e.allowed.Seconds()
}

// worthTrying reports whether a cell with nothing waiting, and most of its time free, could score a query if its machines
// ran as their profiles say. A slowdown that was learned on small batches may not hold for large ones.
func (p *Policy) worthTrying(e *entry, usable time.Duration) bool {
	if p.queue.products > 0 || p.pressure.use > 0.5 {
		return false
	}
	rate := 0.0
	for _, g := range p.groups {
		if g.slowness > 1+g.SpeedSpread+marginLoss {
			rate += float64(g.machines()*g.Slots) * g.table.within(usable, 0).rate
		}
	}
	return float64(e.Count) <= rate*usable.Seconds()
}

// idleProducts returns how many products the machines that are ready now will take at the next Match. Without them, the
// queries that come together after a stall would look like a backlog.
func (p *Policy) idleProducts(now time.Duration) int {
	if p.idle < 0 {
		p.idle = 0
		for _, g := range p.groups {
			for m := range g.readyBy(now) {
				if !m.overdue(now) {
					p.idle += g.full.size * max(1, m.FreeBy(m.FreeAt(now)))
				}
			}
		}
	}
	return p.idle
}
