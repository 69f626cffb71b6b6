// Package share divides a cell's machine time among accounts by weight, in front of the matching policy.
// An account is a tenant, or one sender where no tenants are declared. Nothing here does I/O or reads a clock.
//
// The policy has one queue for all, so work that is let in can't be held back later. A Pool therefore plays an ideal fair
// server beside the real one (generalized processor sharing). Admitted work joins its account's backlog there, and the
// backlogs drain in proportion to their weights, at a rate that the machines can keep up with in time. An account within
// its share drains as fast as it sends. One that sends more gets what the others leave. No work waits here: a backlog is
// only a number.
//
// The pool is short while the policy's real queue is full, or more work is offered than the rate, by more than chance
// explains. An account that is over its share then borrows. Only such an account is ever refused, and it is admitted as
// fast as its backlog drains. Chance hides a mild flood for a while, so the pool also tells the policy whom to favor if it
// must refuse: all but the account that is furthest ahead. journal/tenants.md compares this with other rules.
package share

import "time"

const (
	// tick is how often backlogs drain. It is short beside a deadline, and long beside the time between queries.
	tick = time.Millisecond
	// depthShare is how much of a deadline's work, at its own share of the rate, an account may borrow at once. More lets the
	// start of a flood fill the real queue. An account with a share under minShare may borrow as much as one with that.
	depthShare, minShare = 0.6, 0.125
	// A deadline counts for at most maxSpan. The depth is at least minDepth queries, or chance gaps would idle the machines.
	maxSpan, minDepth = 250 * time.Millisecond, 10
	// A backlog beyond the depth is remembered up to maxLent times the Supply's Variance, which chance seldom reaches.
	maxLent = 320
	// For senders, the rate and the depth fall to minHeadroom as the second half of the real queue fills.
	minHeadroom = 0.5
	// The real queue is nearly full from that pressure on.
	nearlyFull = 0.7
	// A query has been held up if it took over heldShare of a deadline to arrive.
	heldShare = 0.1
	// An account that sends farShares times its share lives on what the others leave, much as one of weight 0 does.
	farShares = 10
	// spareWeight stands for weight 0. It is so far under any real weight that it gets only what those leave.
	spareWeight = 1e-12
)

// Account is one party's standing with a Pool. Its zero value has weight 0.
type Account struct {
	Weight float64
	// Share is the part of the rate that it can count on, from 0 to 1.
	Share   float64
	backlog float64
	// lent is the part of the backlog that came before it was seen to borrow, or while its depth was greater.
	// To take that back at once would refuse all
	// its queries for a while, and idle the machines.
	lent, depth float64
	excess      excess // over its share
	farExcess   excess // over farShares times that
	lull        lull
}

// FarOver reports whether the account sends many times its share, whether or not there is room for that.
func (a *Account) FarOver() bool { return a.farExcess.over() }

// Supply is what a cell has to share. Work is in any one unit.
type Supply struct {
	Rate     float64       // work a second
	Deadline time.Duration // the workload's shortest
	// Variance is that of the work which arrives in some time, over its mean.
	Variance float64
	// New says that the machines have just come from another cell, so the pool has yet to see a flood that is under way.
	New bool
	// Senders says that the accounts are senders. Their rate is all that the machines can do, and the policy can't tell them apart.
	Senders bool
}

func (s *Supply) span() time.Duration { return min(s.Deadline, maxSpan) }

func (s *Supply) heldUp(age time.Duration) bool { return age.Seconds() > heldShare*s.span().Seconds() }

// depth returns how much work an account with that share may borrow at once, while its queries are unusually large by lump.
func (s *Supply) depth(share, lump float64) float64 {
	return max(s.Rate*s.span().Seconds()*depthShare*max(share, minShare), minDepth*(s.Variance+lump))
}

// Pool is the ideal server. Its zero value is ready, once it has a Supply.
type Pool struct {
	Supply
	drained  time.Duration
	excess   excess
	short    bool
	crowded  bool // the real queue is nearly full
	headroom float64
	// heldBackUntil is one span after an account was last refused in a flood.
	heldBackUntil time.Duration
	leader        *Account   // is furthest ahead of its share
	behind        []*Account // those with a backlog
}

// Due reports whether Drain must be called before the next Admits.
func (p *Pool) Due(now time.Duration) bool { return now-p.drained >= tick || p.headroom == 0 }

// Drain serves the backlogs for the time since the last call. Pressure runs from 0, while the policy's queue is empty,
// to 1, when the policy refuses queries.
func (p *Pool) Drain(now time.Duration, pressure float64) {
	if p.leader != nil {
		p.advance(p.leader, now)
		if !p.Senders {
			p.excess.lump = p.leader.excess.lump // or the others' queries would wipe it out
		}
	}
	p.excess.advance(now, &p.Supply, 1)
	p.crowded = pressure >= nearlyFull && !p.Senders
	p.short, p.headroom = p.excess.over() || pressure >= 1, 1
	if p.short && p.Senders {
		p.headroom = min(1, max(minHeadroom, 2*(1-pressure)))
	}
	work := p.Rate * p.headroom * (now - p.drained).Seconds()
	p.drained = now
	// Each pass offers the work by weight. What an account doesn't need is offered to the others in the next.
	for work > 0 && len(p.behind) > 0 {
		weights := 0.0
		for _, a := range p.behind {
			weights += max(a.Weight, spareWeight)
		}
		each, still := work/weights, p.behind[:0]
		work = 0
		for _, a := range p.behind {
			a.backlog -= each * max(a.Weight, spareWeight)
			if a.backlog > 0 {
				still = append(still, a)
			} else {
				work, a.backlog = work-a.backlog, 0
			}
		}
		p.behind = still
	}
}

func (p *Pool) advance(a *Account, now time.Duration) {
	a.lull.advance(now-a.excess.at, p.Rate*a.Share, a.depth)
	a.excess.advance(now, &p.Supply, a.Share)
	a.farExcess.advance(now, &p.Supply, farShares*a.Share)
	if p.leader == nil || a.excess.lead > p.leader.excess.lead {
		p.leader = a
	}
}

// Admits reports whether the account may have another query. Its work counts only as far as it is unusually large, so
// that it can't shut out the account's next ones. Age is how long the query has been on its way: those that a stall held up come together.
func (p *Pool) Admits(a *Account, work float64, age time.Duration) bool {
	if a.excess.at != p.drained || p.leader == nil {
		p.advance(a, p.drained)
	}
	heldUp := p.heldUp(age)
	p.excess.add(work, &p.Supply, heldUp)
	a.excess.add(work, &p.Supply, heldUp)
	a.farExcess.add(work, &p.Supply, heldUp)
	if !p.Senders { // which are held back only while the whole pool is flooded
		a.lull.add(work)
	}
	lump, unusual := a.excess.lump, max(0, work-p.Variance)
	if p.Senders { // the policy wouldn't keep so much out of the others' way
		lump = 0
	} else {
		unusual = min(unusual, lump)
	}
	depth := p.depth(a.Share, lump)
	if !p.Borrows(a) {
		a.backlog = min(a.backlog, depth+maxLent*p.Variance)
		a.lent, a.depth = max(0, a.backlog-depth/2), depth
		return true
	}
	a.lent, a.depth = max(0, min(a.lent+a.depth-depth, a.backlog)), depth
	fits := a.backlog+unusual <= a.lent+a.lull.work+p.headroom*depth+p.Rate*a.Share*min(age, p.span()).Seconds()
	if !fits && p.Flooded() {
		p.heldBackUntil = p.drained + p.span()
	}
	return fits
}

// Borrows reports whether the account is over its share while the pool is short. It and Favors follow Admits.
// Where the real queue is nearly full, someone will be refused, and less evidence will do.
func (p *Pool) Borrows(a *Account) bool {
	if a.excess.over() && (p.short || p.New) {
		return true
	}
	return p.crowded && a == p.leader && a.excess.lead >= overLead/2.0
}

// Favors reports whether the account seems to be within its share, and another is further ahead of its own.
func (p *Pool) Favors(a *Account) bool {
	return a.Share > 0 && !a.excess.over() && a.excess.lead < p.leader.excess.lead
}

// Flooded reports whether much more work is being offered than the rate.
func (p *Pool) Flooded() bool { return p.excess.sudden }

// Charge adds an admitted query's work, which must be above 0, to its account.
func (p *Pool) Charge(a *Account, work float64) {
	if a.backlog == 0 {
		p.behind = append(p.behind, a)
	}
	a.backlog += work
}
