// Package share divides a cell's machine time among accounts by weight, in front of the matching policy.
// An account is a tenant, or one sender where no tenants are declared. Nothing here does I/O or reads a clock.
//
// The policy has one queue for all, so work that is let in can't be held back later. A Pool therefore plays an ideal fair
// server beside the real one (generalized processor sharing). Admitted work joins its account's backlog there, and the
// backlogs drain in proportion to their weights, at a rate that the machines can keep up with in time:
//
//	drain = rate × headroom
//	admit while backlog ≤ headroom × depth,   where depth = rate × deadline × depthShare × share
//
// An account within its share drains as fast as it sends. One that sends more gets what the others leave. No work waits
// here: a backlog is only a number.
//
// The pool is short while the policy's real queue is full, or more work is offered than the rate, by more than chance
// explains. Headroom then falls from 1 to minHeadroom as the second half of that queue fills. An account may also be ahead
// by a burst, so that chance refuses nothing at the rating, unless it is over its share while the pool is short.
// journal/tenants.md compares this with other rules.
package share

import "time"

const (
	// tick is how often backlogs drain. It is short beside a deadline, and long beside the time between queries.
	tick = time.Millisecond
	// depthShare is how much of a deadline's work, at its own share of the rate, an account may be ahead. More lets the
	// start of a flood fill the real queue. An account with a share under minShare may be as far ahead as one with that.
	depthShare, minShare = 0.6, 0.125
	// minHeadroom keeps a real queue that is full for a moment, as after a stall, from refusing accounts within their share.
	minHeadroom = 0.5
	// A burst is burstDepth times the Supply's Variance. Chance then refuses under 0.01% of load at exactly the rating.
	burstDepth = 320
	// Work exceeds a rate if, over about the last excessSpan, it has done so by excessSigmas standard deviations. In a cell
	// of 200 machines that takes a tenth more load than the rate, or 5 ms of three times the rate.
	excessSpan, excessSigmas = 100 * time.Millisecond, 5
	// spareWeight stands for weight 0. It is so far under any real weight that it gets only what those leave.
	spareWeight = 1e-12
)

// Account is one party's standing with a Pool. Its zero value has weight 0.
type Account struct {
	Weight float64
	// Share is the part of the rate that it can count on, from 0 to 1.
	Share   float64
	backlog float64
	excess  excess // over its share
}

// Supply is what a cell has to share. Work is in any one unit.
type Supply struct {
	Rate     float64       // work a second
	Deadline time.Duration // the workload's shortest
	// Variance is that of the work which arrives in some time, over its mean.
	Variance float64
	// New says that the machines have just come from another cell, so the pool has yet to see a flood that is under way.
	New bool
}

// excess is the work that has lately been offered beyond some rate.
type excess struct {
	work float64
	at   time.Duration
	over bool // it is more than chance explains
}

func (e *excess) advance(now time.Duration, rate, variance float64) {
	e.work = max(0, e.work-(rate+e.work/excessSpan.Seconds())*(now-e.at).Seconds())
	e.at, e.over = now, e.work*e.work > excessSigmas*excessSigmas*variance*rate*excessSpan.Seconds()/2
}

// Pool is the ideal server. Its zero value is ready, once it has a Supply.
type Pool struct {
	Supply
	drained  time.Duration
	excess   excess
	short    bool
	headroom float64
	behind   []*Account // those with a backlog
}

// Due reports whether Drain must be called before the next Admits.
func (p *Pool) Due(now time.Duration) bool { return now-p.drained >= tick || p.headroom == 0 }

// Drain serves the backlogs for the time since the last call. Pressure runs from 0, while the policy's queue is empty,
// to 1, when the policy refuses queries.
func (p *Pool) Drain(now time.Duration, pressure float64) {
	p.excess.advance(now, p.Rate, p.Variance)
	if p.short, p.headroom = p.excess.over || pressure >= 1, 1; p.short {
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
			if a.backlog -= each * max(a.Weight, spareWeight); a.backlog > 0 {
				still = append(still, a)
			} else {
				work, a.backlog = work-a.backlog, 0
			}
		}
		p.behind = still
	}
}

// Admits reports whether the account may have another query. Its work plays no part in that, or large queries would
// bear all the refusals. Age is how long the query has been on its way: those that a stall held up come together.
// A patient query has more time than the workload gives, so the policy would let it stand in the queue and not refuse it.
func (p *Pool) Admits(a *Account, work float64, age time.Duration, patient bool) bool {
	if a.excess.at != p.drained {
		a.excess.advance(p.drained, p.Rate*a.Share, p.Variance)
	}
	p.excess.work, a.excess.work = p.excess.work+work, a.excess.work+work
	const perNanosecond = 1e-9
	rate := p.Rate * perNanosecond
	depth := rate * float64(p.Deadline) * depthShare * max(a.Share, minShare)
	if !a.excess.over || (!p.short && !p.New) {
		burst := burstDepth * p.Variance
		if a.excess.over && patient { // a whole burst would stand in the real queue, so it gets the depth of a whole share
			burst = min(burst, rate*float64(p.Deadline)*depthShare)
		}
		depth = max(depth, burst)
	}
	return a.backlog <= p.headroom*depth+rate*a.Share*float64(min(age, p.Deadline))
}

// Flooded reports whether more work is being offered than the rate, by more than chance explains.
func (p *Pool) Flooded() bool { return p.excess.over }

// Charge adds an admitted query's work, which must be above 0, to its account.
func (p *Pool) Charge(a *Account, work float64) {
	if a.backlog == 0 {
		p.behind = append(p.behind, a)
	}
	a.backlog += work
}
