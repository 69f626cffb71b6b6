package pack

import (
	"time"

	"larkspur/internal/match"
	"larkspur/internal/node"
)

const (
	// A call is a rescue if its first query has less than rescueTime of the shortest deadline, and of a full call's time.
	rescueTime = 0.6
	// In each deadline a cell may make a rescue for rescueShare of its slots, and spareRescues more.
	rescueShare, spareRescues = 0.05, 32
)

// rescues limits the short calls that save stale queries. They cost a machine with a small fixed cost next to nothing,
// but each costs its host and the dispatcher's as much as a full one. After a stall a whole queue is stale, and cutting it
// into ten calls a query would cause the next stall.
type rescues struct {
	left     float64
	within   time.Duration // the time left that makes a call a rescue
	shortest time.Duration // of the deadlines since the last refill
}

// Traveller is implemented by a query's Owner that knows how long its quickest way from the client takes.
type Traveller interface{ Way() time.Duration }

// allowed returns the time that a query has on arrival if nothing holds it up. A far client's are short, but not stale.
func allowed(q *match.Query) time.Duration {
	if t, ok := q.Owner.(Traveller); ok {
		return q.Deadline - q.Arrived - t.Way()
	}
	return q.Deadline - q.Arrived
}

func (r *rescues) see(deadline time.Duration) {
	if deadline < r.shortest {
		r.shortest, r.within = deadline, min(r.within, match.Scale(deadline, rescueTime))
	}
}

func (r *rescues) note(now time.Duration, q *match.Query) {
	if q.Deadline-now < r.within {
		r.left--
	}
}

// cutoff returns the earliest deadline that is still worth a call.
func (r *rescues) cutoff(now time.Duration) time.Duration {
	if r.left > 0 {
		return now
	}
	return now + r.within
}

func (p *Policy) refillRescues(since, usable time.Duration) {
	r, most, fullCall := &p.rescues, float64(spareRescues), node.Never/2
	for _, g := range p.groups {
		most += rescueShare * g.slots()
		fullCall = min(fullCall, g.machineType.Curve.Time(g.want))
	}
	r.left = min(most, max(0, r.left)+most*since.Seconds()/max(usable, time.Millisecond).Seconds())
	if r.shortest != node.Never && !p.options.NoThrift {
		r.within, r.shortest = match.Scale(min(r.shortest, fullCall+p.transit()), rescueTime), node.Never
	}
}
