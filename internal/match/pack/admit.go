package pack

import (
	"time"

	"larkspur/internal/match"
)

const (
	// A backlog that stays long for standingAfter deadlines is overload rather than a burst.
	standingAfter = 4
	// admitShare of the time that the machines could let a query wait is used. The rest allows for uneven slots.
	admitShare = 0.9
)

// admission bounds the backlog. The longer a query waits, the shorter and so the less efficient its call must be.
// That is a fair price for riding out a burst, but under lasting overload it would only lower the output, so the
// bound then tightens to what keeps every call snug.
type admission struct {
	snug     float64       // products
	lastCalm time.Duration // when the backlog was last well within snug
	standing bool
}

// room returns how many products may be ahead of a query that has that much time for waiting and running.
// By Little's law, each type holds its rate times the longest that its queries can wait.
func (p *Policy) room(usable time.Duration, snug bool) (products float64, feasible bool) {
	for _, g := range p.groups {
		f := g.sizes.within(scale(usable, 1/g.caution))
		if f.size == 0 {
			continue
		}
		call := f.loose
		if snug {
			call = f.snug
		}
		products += admitShare*g.slots()*f.rate*(usable-scale(call, g.caution)).Seconds() + float64(f.size)/2
		feasible = true
	}
	return products, feasible
}

func (p *Policy) rebound(now, usable time.Duration) {
	a := &p.admission
	a.snug, _ = p.room(usable, true)
	if float64(p.queue.products) <= a.snug/2 || p.traffic.inflow < 0.9*p.capacity {
		a.lastCalm = now
	}
	a.standing = now-a.lastCalm > standingAfter*p.traffic.slack || p.traffic.inflow > 1.5*p.capacity
}

// Admit implements match.Policy. A query's own size plays no part, or large ones would bear all the refusals.
func (p *Policy) Admit(now time.Duration, q *match.Query) bool {
	p.traffic.note(q.Size, q.Deadline-now)
	if now >= p.retuneAt {
		p.retune(now)
	}
	index, ahead := p.queue.place(q.Deadline)
	if p.admission.standing && float64(p.queue.products) > p.admission.snug {
		return false
	}
	if room, _ := p.room(q.Deadline-now-p.transit(), false); float64(ahead) > room {
		return false
	}
	p.queue.insert(index, now, match.Part{Query: q, Count: q.Size})
	return true
}

// Pressure implements match.Gauge.
func (p *Policy) Pressure() float64 {
	return min(1, float64(p.queue.products)/max(p.admission.snug, 1))
}
