package flow

import (
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/serve/match"
)

// A query takes many slots at once if fewer than unevenQueries like it fill a deadline. For the next two, they free unevenly.
const unevenQueries = 8

// Admit implements match.Policy. It goes by what it observes: the work that waits ahead of the query, and the slots
// that are free. A query's own size plays no part, or large ones would bear all the refusals, unless it would be late.
func (p *Policy) Admit(now time.Duration, q *match.Query) bool {
	if p.reviewAt == -node.Never {
		p.review(now)
	}
	e := newEntry(match.Part{Query: q, Count: q.Size}, now)
	p.mix.note(&e)
	p.sampling.queries++
	p.rivalry.borrows = q.Standing == match.Borrowing && p.hasRivals()
	index, ahead := p.queue.place(q.Deadline)
	p.plan.noteGap(p, q.Arrived)
	fits := p.fitted == fitted{q, now, q.Size, p.queue.products} || p.hasRoom(now, &e, index, ahead)
	admitted := fits || (index == 0 && p.express(now, &e) != nil) || p.fitsOnRebound(now, &e)
	if p.isExpress(now, &e) && e.allowed-p.transit() >= p.quickest {
		p.expressUntil = now + expressMemory
	}
	p.plan.noteQuery(q, p.work(q.Listed()), admitted)
	p.refusals.Note(q, admitted)
	if admitted {
		if q.MayBeCut() {
			e.trimmable = true
			p.mayGive[q.Tenant] = true
		}
		p.queue.insert(index, e)
		p.pressure.largest = max(p.pressure.largest, p.work(q.Size))
		if float64(p.work(q.Size))*unevenQueries > p.capacity*e.allowed.Seconds() {
			p.unevenUntil = now + 2*min(e.allowed, p.mix.usual)
		}
	}
	return admitted
}

// hasRoom reports whether an entry may join the queue at that index.
func (p *Policy) hasRoom(now time.Duration, e *entry, index, ahead int) bool {
	e.work = p.work(e.Count)
	usable := e.deadline - now - p.transit()
	wait, patience := p.maxWait(usable), p.pressure.patience
	if e.Query.Standing == match.Favored || e.Query.Shortens {
		wait, patience = match.Scale(usable, p.waitShare), 1
	}
	switch room := p.capacity * wait.Seconds(); {
	case len(p.groups) == 0:
		return ahead == 0 // machines may yet come
	case usable < p.quickest:
		return e.Query.Standing != match.Borrowing // the deadline is at fault and not the load, so it will end as past its deadline
	case p.hasRivals() && !p.rivalsLeaveRoom(now, e, ahead):
		return false
	case p.whole:
		return float64(p.beyondIdle(now, ahead)) <= room
	case p.sheds(patience) && p.wasHeldUp(now, e, usable):
		// In an overload, a query that a stall has held up would take the place of a fresh one. A wary cell prefers that,
		// since only a fresh one can still be refused at once.
		return false
	case patience < 1 && len(p.mix.tiers) > 0 && float64(p.beyondIdle(now, p.queue.products)) > p.room(p.mix.usual-p.transit()):
		return false // in an overload all classes have one limit, or each could shut the others out
	case e.Query.Standing == match.Borrowing && !e.Query.Shortens && !p.hasRivals() && p.slots > fewSlots && !p.lends(now):
		return false
	case p.slots <= fewSlots || float64(e.work) > room:
		return p.plan.holds(p, now, e, index, ahead, wait) || p.worthTrying(e, usable)
	case float64(usable-p.quickest)*float64(p.slots) <= fewSlots/2*float64(p.held()):
		// Long batches hold most of the slots, so few will free in time for this query.
		return p.plan.holds(p, now, e, index, ahead, usable)
	default:
		// Among many slots one is always about to free, so they drain the queue at an even rate.
		even := !p.large(e) && now >= p.unevenUntil
		return (float64(ahead) <= room || float64(p.beyondIdle(now, ahead)) <= room) &&
			(even || p.plan.holds(p, now, e, index, ahead, usable) || p.worthTrying(e, usable))
	}
}

// sheds reports whether a cell that isn't wary has a queue, and little patience left.
func (p *Policy) sheds(patience float64) bool {
	return p.hosts.Wariness <= p.hosts.Load && patience < 0.5 && p.queue.products > 0
}

func (p *Policy) wasHeldUp(now time.Duration, e *entry, usable time.Duration) bool {
	age := e.allowed - (e.deadline - now)
	return age > max(p.margin(usable), usable/4)/2
}

// held returns how long a slot may be held by the other queries' batches. A flood of urgent ones makes the usual
// deadline short, but not those batches.
func (p *Policy) held() time.Duration { return max(p.mix.usual, min(p.mix.longest, 2*p.slowest)) }

// large reports whether a query is so much of what the cell scores in its deadline that it matters when each slot frees.
func (p *Policy) large(e *entry) bool {
	return float64(p.work(e.Query.Size))*fewSlots > p.capacity*e.allowed.Seconds()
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
	return float64(e.work) <= rate*usable.Seconds()
}

// fitsOnRebound reports whether the capacity that stalls may have hidden would soon score the whole queue, and that entry too.
func (p *Policy) fitsOnRebound(now time.Duration, e *entry) bool {
	doubt := match.Doubt(e.allowed)
	return doubt > 0 && float64(p.queue.products+p.work(e.Count)) <= p.reboundWithin(now, doubt)*doubt.Seconds()
}

// reboundWithin returns the products a second that the machines would gain, if what has slowed them in that time was only stalls.
func (p *Policy) reboundWithin(now, doubt time.Duration) (rate float64) {
	if doubt == 0 {
		return 0
	}
	for _, g := range p.groups {
		for m := range g.all {
			rate += m.Rebound(now-doubt) * m.strength / g.strength * g.rate
		}
	}
	return rate
}

// beyondIdle returns how many of those products would be left by the machines that are ready now, at the next Match. Without
// them, the queries that come together after a stall would look like a backlog.
func (p *Policy) beyondIdle(now time.Duration, products int) int {
	if products > 0 && (p.idle < 0 || (p.idle < products && !p.idleIsAll)) {
		p.idle, p.idleIsAll = p.countIdle(now, 2*products)
	}
	return max(0, products-max(p.idle, 0))
}

// countIdle adds up what the machines that are ready will take, until it has enough. A large cell can have hundreds of them.
func (p *Policy) countIdle(now time.Duration, enough int) (products int, all bool) {
	for _, g := range p.groups {
		for m := range g.readyBy(now) {
			if products >= enough {
				return products, false
			}
			if !m.overdue(now) {
				products += g.full.size * max(1, m.FreeBy(m.FreeAt(now)))
			}
		}
	}
	return products, true
}
