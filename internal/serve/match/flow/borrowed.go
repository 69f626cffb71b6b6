package flow

import (
	"time"

	"larkspur/internal/serve/match"
)

// Some queries must not be in the way of others: those that borrow another tenant's time (see match.Standing), and
// patient ones, which have over twice the time of any listed class.
const (
	// A large query that borrows leaves spareShare of the cell's work in a deadline free, or spareQueries times its own work if that is less.
	spareShare, spareQueries = 0.4, 2
	// A small cell takes borrowed work while it owes under borrowedShare of a deadline, and a large one while owedShare of one waits at most.
	borrowedShare = 0.5
	// A plan that is tight must hold for up to tightShare of a deadline's work more.
	tightShare = 0.1
	// Where one query can take every slot, patient products make a batch no longer than yieldShare of a listed query's time.
	yieldShare = 0.4
)

// lends reports whether a large cell's queue is short enough for borrowed work.
func (p *Policy) lends(now time.Duration) bool {
	limit := min(p.room(p.mix.usual-p.transit()), owedShare*p.capacity*p.mix.usual.Seconds())
	return float64(p.queue.products) <= limit || float64(p.beyondIdle(now, p.queue.products)) <= limit
}

// padded returns the entry that a plan must hold for a query to be admitted. A plan that only just holds is lost to any
// late timer, and leaves nothing for the next query. That risk is worth taking only for one that can't be spared.
func (p *Policy) padded(e entry) entry {
	work, count := p.capacity*e.allowed.Seconds(), float64(e.work)
	switch borrows := e.Query.Standing == match.Borrowing; {
	case borrows && p.large(&e):
		e.work += int(min(spareShare*work, spareQueries*count))
	case borrows || (e.Query.Standing == match.Ordinary && p.refusesSteadily()):
		e.work, e.deadline = e.work+int(min(count, tightShare*work)), e.deadline-turnSlack(&p.link)
	}
	return e
}

// refusesSteadily reports whether a pool of more than a few slots refuses more than one burst would explain.
func (p *Policy) refusesSteadily() bool { return p.slots > fewSlots && p.plan.refused > standingShare }

// guard takes spareShare of their time from the plan's favored entries, if another tenant's goes ahead of them. A run of urgent ones
// would otherwise push each right up to its deadline.
func guard(e *entry, behind []entry) {
	if e.Query.Standing == match.Favored {
		return
	}
	for i := range behind {
		if b := &behind[i]; b.Query.Standing == match.Favored && b.allowed > e.allowed+e.allowed/2 {
			b.deadline -= match.Scale(b.allowed, spareShare)
		}
	}
}

// yield returns a smaller size for a batch that patient products would make long, while listed queries keep coming.
func (p *Policy) yield(now time.Duration, s *slot, index, size int) int {
	entries, patient := p.queue.entries, p.mix.patientAfter(now)
	last := &entries[len(entries)-1]
	if size == 0 || last.deadline <= patient || now > p.mix.listedAt+max(time.Second, p.mix.longest) {
		return size
	}
	usable := p.mix.longest - p.transit()
	length := p.length(s.group, usable, 0)
	if p.slots <= fewSlots || p.large(&entry{Part: last.Part, allowed: usable}) {
		length = min(length, match.Scale(usable, yieldShare))
	}
	pressing := 0
	for i := index; pressing < size && entries[i].deadline <= patient; i++ {
		pressing += entries[i].work
	}
	return min(size, max(1, pressing, s.group.fit(match.Scale(length, 1/s.caution), s.left(last.deadline), p.tie).size))
}
