package route

import (
	"math"
	"time"

	"larkspur/internal/base/wire"
)

// Random subsets give some cells more clients than others, so weights alone would leave loads several percent apart.
// Each router levels them. In a round, it pings all its members at one instant, and each answers with the work that its
// cell has been offered. A member's share is its weight times e^bias, where after each round
//
//	bias += levelGain × (the members' mean utilization in the round - this member's)
//
// All routers see the same work, so they move the same way, until every cell is equally busy. The signal is offered
// load, which a shift changes at once and in proportion. Latency would jump as a cell fills up. And since the members
// are compared over the same span, a change in the total load moves nothing. Each
// spreader levels its own first cells, and a version with few cells needs no leveling, since its routers use them all.
// See journal/subsets.md.
const (
	// roundEvery is every other tick, the pace at which an idle link is pinged anyway. A router that uses every cell causes
	// no imbalance, and its links are seldom idle, so it helps at the slower pace of wideRoundEvery.
	roundEvery, wideRoundEvery = pingGap, 500 * time.Millisecond
	// levelGain is the share of an imbalance that one round removes from full cells. A round's result is used half a round
	// after it ends, so much more would overshoot.
	levelGain = 0.4
	// maxRoundError bounds the difference in utilization that one round acts on. A larger one is more likely a stall.
	maxRoundError = 0.2
	// biasKept is the share of a bias that outlasts a round, so that none outlasts its cause. It leaves 1/80 of an imbalance.
	biasKept = 0.995
	// maxBias is a factor of about 2.7 each way, so that no member loses all its load to a wrong report.
	maxBias = 1.0
)

// level is what a spreader keeps of one dispatcher for leveling.
type level struct {
	bias      float64
	answers   [2]answer // its work in the latest round and the one before
	disturbed bool      // it got no queries for some of this round, so its work says nothing of its share
}

// answer is a dispatcher's work, as of the round that started at a time.
type answer struct{ round, work time.Duration }

// rounds times the rounds of pings.
type rounds struct {
	// latest and previous are when the last two began.
	latest, previous time.Duration
	// applied says that the latest one's answers have moved the biases.
	applied bool
}

// load takes a dispatcher's report.
func (l *link) load(report *wire.Load) {
	r := l.router
	if report.Echo == l.roundPing && l.roundPing >= r.rounds.latest && l.answers[0].round != r.rounds.latest {
		l.record(r.rounds.latest, report.Work)
		for _, v := range report.Versions {
			if o := l.outlets[v.Target]; o != nil {
				o.record(r.rounds.latest, v.Work)
			}
		}
	}
	if l.refusing != report.Refusing {
		l.refusing = report.Refusing
		r.reselect()
	}
}

func (l *level) record(round, work time.Duration) { l.answers = [2]answer{{round, work}, l.answers[0]} }

// tickRounds acts on the last round's answers, or else reports whether this tick starts a round.
func (r *Router) tickRounds() (starts bool) {
	now, s := r.env.Now(), &r.rounds
	if !s.applied {
		s.applied = true
		r.spread.levelShares(s)
		for _, version := range r.versions.inUse {
			version.levelShares(s)
		}
	}
	every := roundEvery
	if r.spread.subset.width() >= r.membership.CellCount() {
		every = wideRoundEvery
	}
	if now-s.latest < every || !r.membership.Subsetted() || r.idleGateway() {
		return false
	}
	*s = rounds{latest: now, previous: s.latest}
	return true
}

// levelShares moves the bias of each first cell that has answered both of the last two rounds.
func (s *spreader) levelShares(rounds *rounds) {
	measured := func(o *outlet) bool {
		answered := o.answers[0].round == rounds.latest && o.answers[1].round == rounds.previous && rounds.previous != 0
		return answered && o.wheel == &s.first && !o.disturbed
	}
	var work, weight float64
	for _, o := range s.outlets {
		if measured(o) {
			work, weight = work+o.weight*o.roundWork(), weight+o.weight
		}
	}
	span := (rounds.latest - rounds.previous).Seconds()
	for _, o := range s.outlets {
		if weight > 0 && measured(o) {
			o.bias += levelGain * min(max((work/weight-o.roundWork())/span, -maxRoundError), maxRoundError)
		}
		o.bias, o.disturbed = min(max(o.bias*biasKept, -maxBias), maxBias), o.wheel != &s.first
	}
}

// roundWork is in seconds.
func (l *level) roundWork() float64 { return (l.answers[0].work - l.answers[1].work).Seconds() }

// leveled returns the weight by which the dispatcher gets its share.
func (l *level) leveled(weight float64) float64 {
	if l.bias == 0 {
		return weight
	}
	return weight * math.Exp(l.bias)
}
