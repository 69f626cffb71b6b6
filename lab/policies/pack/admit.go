package pack

import (
	"math"
	"time"

	"larkspur/internal/serve/match"
)

const (
	// admitShare of the time that the machines could let a query wait is used. The rest allows for uneven slots.
	admitShare        = 0.85
	bunchingTolerance = 2.5
	maxTolerance      = 0.3
)

// admission bounds the backlog. The longer a query waits, the shorter and so the less efficient its batch must be.
// Once that loss exceeds the spare capacity the backlog can only grow, so the bound is set where the two meet.
type admission struct {
	tolerance float64 // the share of its rate that a batch may lose
	room      float64 // for a typical query
	// A query with at least the nearlyUsual time has room behind plenty.
	nearlyUsual time.Duration
	plenty      float64
}

// room returns how many products may be ahead of a query that has that much time for waiting and running.
// By Little's law, each type holds its rate times the longest that its queries can wait.
func (p *Policy) room(usable time.Duration) (products float64) {
	for _, g := range p.groups {
		if f := g.sizes.within(min(g.longest, match.Scale(usable, 1/g.caution))); f.size > 0 {
			wait := usable - match.Scale(g.sizes.loosen(f, p.admission.tolerance), g.caution)
			products += admitShare*g.slots()*f.rate*wait.Seconds() + float64(f.size)/2
		}
	}
	return products
}

func (p *Policy) rebound(usable time.Duration, bunching float64) {
	spare := 1 - p.traffic.lasting/max(p.capacity, 1)
	// In a small cell chance empties the queue as often as it fills it, so a backlog there is worth more.
	tolerance := spare/2 + bunchingTolerance*bunching
	p.admission.tolerance = max(snugShare, min(maxTolerance, math.Round(tolerance*100)/100))
	p.admission.room = p.room(usable)
	p.admission.nearlyUsual = usable - usable/16
	p.admission.plenty = min(p.admission.room, p.room(p.admission.nearlyUsual)) / 2
}

// outOfReach reports whether the machines can't score that many products by a deadline, even if each slot is busy from
// the moment that it frees. In a small cell one query may need more than that.
func (p *Policy) outOfReach(now, deadline time.Duration, products int) bool {
	first, last := now+p.link.Hop, deadline-p.link.Hop-p.link.Back
	if len(p.groups) == 0 || last-first < p.shortest {
		return false // machines may yet come, or else the deadline is at fault and not the load
	}
	left := float64(products)
	for _, g := range p.groups {
		if !g.few() {
			left -= p.reach(g, last-first, g.caution) * float64(g.size()*g.machineType.Slots)
			continue
		}
		for s := range g.all {
			p.frees = s.AppendFrees(p.frees[:0], first)
			for _, at := range p.frees {
				left -= p.reach(g, last-at, s.Caution())
				if left <= 0 {
					return false
				}
			}
		}
	}
	return left > 0
}

// reach returns how many products one of a group's slots can score in that time. Below capacity it hopes for the best,
// since a refusal is a miss too. An overloaded cell has no credit or luck to count on, and allows for one more batch.
func (p *Policy) reach(g *group, d time.Duration, caution float64) float64 {
	if p.traffic.steady <= p.capacity {
		return g.sizes.within(match.Scale(d, 1/caution)).rate * d.Seconds() / min(1, caution)
	}
	rate := g.sizes.within(min(g.longest, match.Scale(d, 1/caution))).rate
	d = max(0, match.Scale(d, 1/caution)-g.sizes.quickest())
	return rate * d.Seconds() * admitShare * g.machineType.SustainedShare()
}

// Admit implements match.Policy. A query's own size plays no part, or large ones would bear all the refusals,
// unless it would make the query late.
func (p *Policy) Admit(now time.Duration, q *match.Query) bool {
	p.traffic.note(q.Size, q.Deadline-now)
	// Otherwise Match retunes, once all that has arrived is counted. After a stall the first query would show a lull.
	// A cell that refuses everything has no queue to make Match retune, so its estimates are renewed here once overdue.
	if now >= p.retuneAt+p.traffic.horizon || p.traffic.surging(now, p.retuneAt, p.capacity) {
		p.retune(now)
	}
	p.noteArrival(now, q.Size)
	deadline := allowed(q)
	p.rescues.see(deadline)
	p.traffic.urgency.see(now, deadline)
	index, ahead := p.queue.place(q.Deadline)
	need := ahead + q.Size
	if (p.queue.products > 0 && p.tooLong(now, q.Deadline-now-p.transit(), ahead)) ||
		(float64(need) > p.admission.plenty && p.outOfReach(now, q.Deadline, need)) {
		return false
	}
	p.queue.insert(index, now, match.Part{Query: q, Count: q.Size})
	return true
}

// Pressure implements match.Adaptive.
func (p *Policy) Pressure() float64 {
	return min(1, float64(p.queue.products)/max(p.admission.room, 1))
}
