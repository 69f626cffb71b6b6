package dispatch

import (
	"cmp"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/serve/dispatch/health"
)

const (
	// reviewEvery is how often a dispatcher adjusts its protections: long enough for a few results from each machine.
	reviewEvery = 100 * time.Millisecond
	// These are the gains of the moving averages that reviews update. One with fastGain follows a change in about a
	// second, and one with slowGain in ten.
	fastGain, slowGain = 0.1, 0.01
	// standbyAfter is how many reviews find a cell without machines before it stands by, with its relay open.
	standbyAfter = 10
)

// scratch has room for a figure of each machine. Reviews would otherwise make most of a large cell's garbage, and so its collections.
type scratch struct {
	delays []health.Weighted
	shares []float64
}

// recent counts the queries since the last review.
type recent struct {
	queries, products int           // that arrived
	shortest          time.Duration // of their deadlines
	refused           int           // by the policy
	shed              int           // by the host, in the cell or in the gateway beside it
	rationed          int           // of those, without their rows
	excess            int           // that there was no room for, in the cell or in their senders' shares
	stock             int           // of the queries, those from gateways and relays
	unplaced          int           // refused for want of any machine
	answered, missed  int           // of the others
	served            int           // the products of those that weren't missed
}

func (r *recent) arrive(deadline time.Duration, size int) {
	r.queries++
	if r.queries == 1 || deadline < r.shortest {
		r.shortest = deadline
	}
	r.products += size
}

func (r *recent) answer(missed bool) {
	r.answered++
	if missed {
		r.missed++
	}
}

// review adjusts each protection to what has happened since the last one.
func (d *Dispatcher) review() {
	if d.snapshot == nil {
		return
	}
	s, r, now := &d.readiness, &d.recent, d.env.Now()
	span := max(now-s.reviewed, reviewEvery)
	s.refused += fastGain * (float64(r.refused)/float64(max(r.queries, 1)) - s.refused)
	s.load += fastGain * (float64(r.products)/span.Seconds() - s.load)
	d.network.Fade(1 - slowGain)
	s.idleReviews++
	if s.serving > 0 {
		s.idleReviews = 0
	}
	needsOthers := s.idleReviews > standbyAfter || d.policy.hasFewServers()
	if d.listing.split || (needsOthers && len(d.snapshot.Membership.Dispatchers) > 1) {
		d.relayReady(now) // which keeps it open, for the queries that this cell has no machine for
	}
	d.relay.closeIfIdle(now)
	d.policy.reviewSightings(now)
	d.reviewDebuts(now)
	d.reviewWaiting(now)
	d.placeAgain(now)
	d.policy.tellServed()
	d.blame.Crashes.Sweep(now)
	d.reviewWariness(span)
	d.reviewCongestion()
	d.reviewShadows()
	d.reviewDemand(span)
	d.reviewSpill(now)
	d.reviewTenants(now)
	d.reviewHost(now, d.reviewOutliers())
	d.reviewReach(now)
	d.spreadMembership()
	if pacer, ok := d.env.(node.Pacer); ok {
		qps := max(float64(r.queries)/span.Seconds(), s.capacity/d.snapshot.Workload.MeanSize())
		d.network.TurnGap = turnGap(qps*d.queryWeight(), cmp.Or(r.shortest, d.shortest), d.pacingLoad()) // the policy hears of it through each path
		pacer.Pace(d.network.TurnGap)
	}
	*r = recent{}
}
