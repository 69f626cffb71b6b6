package share

import "time"

// A borrowing account's queries are cut short, where their callers allow it, before any is refused. The portion of each list
// that is scored falls evenly from 1, when the backlog fills cutFrom of the account's depth, to 0 at cutAllAt. The rest of the
// depth holds the queries that can give no more.
const cutFrom, cutAllAt = 0.5, 0.9

func portionAt(filled float64) float64 {
	return max(0, min(1, (cutAllAt-filled)/(cutAllAt-cutFrom)))
}

// Portion returns how much of its list, from 0 to 1, the account has room for, after Admits has taken a query.
func (p *Pool) Portion(a *Account) float64 {
	switch {
	case p.Senders && p.drained < p.heldBackUntil:
		return 0 // all senders are one tenant, so none gets a full answer while another is refused
	case p.Senders && !p.Flooded(), !p.Borrows(a):
		return 1
	}
	return portionAt((a.backlog - a.lent) / (p.headroom * a.depth))
}

// Rating tells how much of a cell's load is within its rating. It is a Pool with one account, which refuses nothing: an ideal
// server drains the scored work at the rated rate. Its zero value is ready, once it has a Supply.
type Rating struct {
	Supply
	// Sticks keeps it exceeded while the load stays clearly above the rating. A version with 20 queries a second would otherwise seem
	// within its rating after each gap between them, and take twice its share of machines that others need.
	Sticks bool

	exceeded bool
	excess   excess
	backlog  float64
	offered  float64 // work a second, over the last loadMemory
}

// An Excess over clearExcess is clear. The load counts as at most maxOffered times the rating, so that a flood is soon forgotten.
const clearExcess, maxOffered = 0.15, 3

// SetRate takes the cell's capacity, and the part of it that is rated. That is 0 if the cell has no rating.
func (r *Rating) SetRate(capacity, ratedPart float64) { r.Rate = overRating * ratedPart * capacity }

// Offer counts a query that has been on its way for that long. It reports whether the load is above the rating by more than
// chance explains, and returns the portion of the query, from 0 to 1, that keeps the scored work at the rating.
func (r *Rating) Offer(now time.Duration, work float64, age time.Duration) (portion float64, exceeded bool) {
	if r.Rate <= 0 {
		return 0, true
	}
	if passed := now - r.excess.at; passed >= tick {
		r.backlog = max(0, r.backlog-r.Rate*passed.Seconds())
		r.excess.advance(now, &r.Supply, 1)
		r.offered /= 1 + passed.Seconds()/r.loadMemory()
	}
	r.offered = min(maxOffered*r.Rate, r.offered+work/r.loadMemory())
	r.excess.add(work, &r.Supply, r.heldUp(age))
	depth := r.depth(1, r.excess.lump)
	clearlyAbove := r.excess.lead > overLead/2.0 || r.Excess() > clearExcess
	stillExceeded := r.Sticks && r.exceeded && clearlyAbove
	r.exceeded = r.excess.over() || stillExceeded
	if !r.exceeded {
		r.backlog = min(r.backlog, cutFrom*depth)
		return 1, false
	}
	r.backlog = min(r.backlog, depth)
	return portionAt(r.backlog / depth), true
}

// Charge adds the work of a query that has been admitted.
func (r *Rating) Charge(work float64) { r.backlog += work }

// loadMemory is the seconds over which the load is averaged. A light load needs longer, to have enough queries in it.
func (r *Rating) loadMemory() float64 {
	const bursts = 20
	return max(excessSpan.Seconds(), bursts*r.Variance/r.Rate)
}

// Excess returns the part of the latest load, from 0 to 1, that lies above the rating.
func (r *Rating) Excess() float64 {
	if r.Rate <= 0 {
		return 1
	}
	return 1 - r.Rate/max(r.Rate, r.offered)
}
