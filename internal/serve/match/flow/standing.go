package flow

import (
	"time"

	"larkspur/internal/serve/match"
)

// Some queries must not be in the way of others: those that borrow another tenant's time (see match.Standing), and
// patient ones, which have over twice the time of any listed class.
const (
	// A large query that borrows leaves a share of the cell's work in a deadline spare, from minSpare to maxSpare. That share rises by
	// spareGain for each second of work that favored queries lose, and falls back while they lose under lossTarget.
	minSpare, maxSpare, spareGain, lossTarget = 0.2, 0.6, 15, 0.004
	// A small cell takes borrowed work while it owes under borrowedShare of a deadline.
	borrowedShare = 0.5
	// Up to asideQueries of a tenant's queries may also wait in their Slack, if they take under asideShare of it.
	asideQueries, asideShare = 10, 0.1
	// A small cell keeps lendingMargin for lendingMemory after a query has borrowed.
	lendingMargin, lendingMemory = 0.2, time.Second
	// A plan that is tight must hold for up to tightShare of a deadline's work more.
	tightShare = 0.1
	// Where one query can take every slot, patient products make a batch no longer than yieldShare of a listed query's time.
	yieldShare = 0.4
)

// noteFavored adjusts the spare share to the fate of a favored query.
func (p *Policy) noteFavored(q *match.Query, lost bool) {
	if q.Standing != match.Favored {
		return
	}
	step := -lossTarget
	if lost {
		step = 1
	}
	p.spare = max(minSpare, min(maxSpare, p.spare+spareGain*step*float64(q.Size)/max(1, p.capacity)))
}

// leastMargin is a share of the usable time. A flood would have a small cell pack its batches right up to their deadlines,
// where any stall loses the other tenants' queries too. Its rating leaves it the time for lendingMargin.
func (p *Policy) leastMargin() float64 {
	if p.slots <= fewSlots && p.pressure.since < p.lendsUntil {
		return lendingMargin
	}
	return minMargin
}

// aside returns how many products a borrowing query may wait behind, out of the way of those with less time.
func (p *Policy) aside(e *entry) float64 {
	return min(asideQueries*float64(e.work), asideShare*p.capacity*e.Query.Slack.Seconds())
}

// lends reports whether a large cell's queue is short enough for borrowed work.
func (p *Policy) lends(now time.Duration, e *entry, leeway float64) bool {
	limit := p.lendingLimit(e) + leeway
	return float64(p.queue.products) <= limit || float64(p.queue.products-p.idleProducts(now)) <= limit
}

// lendingLimit returns how many products may wait in a large cell that takes a borrowing query in full.
func (p *Policy) lendingLimit(e *entry) float64 {
	return min(p.room(p.mix.usual-p.transit()), owedShare*p.capacity*p.mix.usual.Seconds()) + p.aside(e)
}

// padded returns the entry that a plan must hold for a query to be admitted. A plan that only just holds is lost to any
// late timer, and leaves nothing for the next query. That risk is worth taking only for one that can't be spared.
func (p *Policy) padded(e entry) entry {
	work, count := p.capacity*e.allowed.Seconds(), float64(e.work)
	switch borrows := e.Query.Standing == match.Borrowing; {
	case borrows && p.large(&e):
		e.work += int(p.spare * min(work, count/minSpare))
	case borrows || (e.Query.Standing == match.Ordinary && p.refusesSteadily()):
		e.work, e.deadline = e.work+int(min(count, tightShare*work)), e.deadline-turnSlack(&p.link)
	}
	return e
}

// refusesSteadily reports whether a pool of more than a few slots refuses more than one burst would explain.
func (p *Policy) refusesSteadily() bool { return p.slots > fewSlots && p.plan.refused > standingShare }

// guard takes twice the least spare share of their time, or more, from the plan's favored entries, if another tenant's goes ahead of them.
// A run of urgent ones would otherwise push each right up to its deadline.
func (p *Policy) guard(e *entry, behind []entry) {
	if e.Query.Standing == match.Favored {
		return
	}
	for i := range behind {
		if b := &behind[i]; b.Query.Standing == match.Favored && b.allowed > e.allowed+e.allowed/2 {
			b.deadline -= match.Scale(b.allowed, p.spare+minSpare)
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
