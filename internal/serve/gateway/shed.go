package gateway

import (
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"larkspur/internal/base/netloop"
)

// A gateway sheds the queries that it has no CPU for: it refuses them as overloaded without decoding their tensors.
//
// It goes by its scheduling lag: the mean time for which a query waits on this host, for its front to read it, for the
// backend's loop to take it, and for its front to answer it. Lag stays low while any CPU is spare, and then grows with
// the backlog, whether the cores, a loop or a quota is the limit. A host that stalls causes lag too, which no shedding
// cures, so some loop must also be full. At each review, with busy as the share of the time that the busiest was at work:
//
//	error    = min(lag/target - 1, busyGain * (busy - fullShare)), kept between -1 and maxError
//	level   += integralGain * error, but not upward while lag falls by over an eighth at a review
//	pressure = level + proportionalGain * error
//
// Up to maxOverloadedShare, pressure is the share that is shed. A refusal still has its ID reserved, so shedding ever more
// would end with no answers at all. Further pressure therefore first makes the refusals cheaper: a growing part of them is
// turned away as unavailable, on its headers alone. Only then is more shed.
//
// That law takes tens of milliseconds to follow a change, and a backlog builds meanwhile. So while lag stands, a query
// that has already waited for 1/staleDivisor of its deadline is shed too.
//
// Nothing is shed until lag has been over the target for minLaggingReviews in a row, so the burst after a stall is
// served. The level is gone within a second of its cause. journal/stock-path.md has the runs.
const (
	// The target is 1/lagDivisor of the usual deadline, and at least minTargetLag. That is above the turns of the
	// loops that a query waits for anyway, and leaves the model most of the deadline.
	lagDivisor, minTargetLag = 12, 4 * time.Millisecond
	// A wait for a front counts for 1/frontLagDivisor. A busy front's long turns only save it work, and shedding spares it
	// little, while those of the backend's loop hold up every result.
	frontLagDivisor = 2
	// A review needs reviewEvery, and minSamples waits so that one large query can't decide it.
	reviewEvery, minSamples = 10 * time.Millisecond, 16
	minLaggingReviews       = 4
	// These gains shed two thirds of the load within a quarter of a second, and then hold the share without swings.
	integralGain, proportionalGain = 0.02, 0.1
	// maxError lets a flood be met three times as fast as a slight excess.
	maxError = 3
	// A loop that is busy for fullShare of the time catches up after a stall by itself. At all of it, busyGain allows maxError.
	fullShare, busyGain = 0.9, 30
	// A process that is starved of CPU waits for it between turns, and so looks idle. Lag of starvedTargets times the
	// target, half of the deadline, therefore counts as full loops: such queries would be late anyway.
	starvedTargets = 6
	// stallError is the most that counts before minLaggingReviews.
	stallError = 0.25
	// staleDivisor has such a refusal reach its client within a quarter of the deadline, which promise 2 calls at once.
	staleDivisor = 6
	// maxOverloadedShare is the two thirds that three times the rating needs, and room for swings.
	maxOverloadedShare = 0.8
	// turningAway is the span of pressure over which all refusals come to be turned away.
	turningAway = 1.0 / 3
	// maxShedShare lets some queries through, however many come.
	maxShedShare = 0.98
	// A process that uses under minBusyCores lags for some other reason than its own work, and shedding would not help.
	minBusyCores = 0.2
	// wayBack is the time that is set aside for an answer to wait for its front's turn, and to be written and read. The lag is added to it.
	wayBack = 3 * time.Millisecond
)

// shedder decides what share of queries is shed. Only sheds, turnsAway, waited and its backlog may be called off the loop.
type shedder struct {
	threshold     atomic.Uint32 // the share, of 2^32
	awayThreshold atomic.Uint32 // the share that is turned away before that
	waitNS        atomic.Int64  // since the last review
	queries       atomic.Int64
	backlog       backlog

	spread        func(share float64) // if set, it is told the share after each review
	doors         []*door
	loops         []watchedLoop
	decoders      chan struct{}
	deadline      time.Duration
	reviewed, cpu time.Duration
	lag           time.Duration // a running average
	lastLag       time.Duration
	lagging       int // reviews in a row
	level         float64
}

// watchedLoop is a loop that queries pass through, and its time in turns at the last review.
type watchedLoop struct {
	*netloop.Loop
	inTurns time.Duration
}

func (s *shedder) watch(l *netloop.Loop) { s.loops = append(s.loops, watchedLoop{l, l.InTurns()}) }

// busiest returns the share of the span since the last review for which the busiest loop was at work. While every
// decoder of large bodies is, that is all of it.
func (s *shedder) busiest(span time.Duration) (share float64) {
	for i := range s.loops {
		l, before := &s.loops[i], s.loops[i].inTurns
		l.inTurns = l.InTurns()
		share = max(share, float64(l.inTurns-before)/float64(span))
	}
	if len(s.decoders) == cap(s.decoders) {
		return 1
	}
	return share
}

// sheds reports whether the next query should be refused, if it is that many times as likely to be as the mean one.
func (s *shedder) sheds(times float64) bool {
	threshold := s.threshold.Load()
	if threshold == 0 {
		return false
	}
	away := float64(s.awayThreshold.Load()) / (1 << 32)
	return float64(rand.Uint32())*(1-times*away) < times*float64(threshold)*(1-away) // of those that weren't turned away
}

// turnsAway reports whether the next call should be refused before its body is read. Times is as in sheds.
func (s *shedder) turnsAway(times float64) bool {
	threshold := s.awayThreshold.Load()
	return threshold > 0 && float64(rand.Uint32()) < times*float64(threshold)
}

// waited notes that a query has waited for CPU.
func (s *shedder) waited(d time.Duration) { s.waitNS.Add(int64(d)) }

// took notes a query that has reached the loop after that wait, beside the time for which it was decoded off its front.
func (s *shedder) took(wait, decoding, deadline time.Duration) {
	s.queries.Add(1)
	s.waited(wait)
	if decoding > 0 {
		s.queued(decoding, deadline)
	}
}

// queued notes a wait that is in order of deadline. It counts in proportion to the query's own, so that a burst of
// patient queries isn't shed.
func (s *shedder) queued(wait, deadline time.Duration) {
	s.waited(time.Duration(float64(wait) * min(1, float64(s.deadline)/float64(max(deadline, 1)))))
}

// dropsAfter reports whether a query that has waited so long inside this process should be shed after all.
func (s *shedder) dropsAfter(wait, deadline time.Duration) bool {
	return (s.level > 0 || s.lagging >= minLaggingReviews-1) && wait > deadline/staleDivisor
}

// margin is how much of a deadline is kept for what the backend can't see: the answer's way out through a front.
// While queries are shed, lag comes in bursts, and machines have time to spare, so the margin is wide.
func (s *shedder) margin(deadline time.Duration) time.Duration {
	if s.level > proportionalGain || s.backlog.stands() {
		return deadline / staleDivisor
	}
	return min(wayBack+s.lag, deadline/5)
}

func (s *shedder) review(now time.Duration) {
	span := now - s.reviewed
	if span < reviewEvery || (s.queries.Load() < minSamples && span < lookEvery) {
		return
	}
	cpu := processCPU()
	queries, waited := s.queries.Swap(0), time.Duration(s.waitNS.Swap(0))
	busy := float64(cpu-s.cpu) / float64(span)
	if (queries < minSamples && s.level == 0) || busy < minBusyCores {
		waited = 0
	}
	s.reviewed, s.cpu = now, cpu
	s.backlog.review(s.deadline, queries)
	lag := waited / time.Duration(max(queries, 1))
	for _, d := range s.doors {
		d.review(now, s.deadline, lag)
	}
	s.adjust(lag, span, max(s.busiest(span), busy/float64(runtime.GOMAXPROCS(0))))
}

func (s *shedder) target() time.Duration { return max(s.deadline/lagDivisor, minTargetLag) }

// adjust takes the lag of a span of time, and the share of it for which the busiest loop, or all the cores, were at work.
func (s *shedder) adjust(lag, span time.Duration, busy float64) {
	target := s.target()
	s.lag += (min(lag, 2*target) - s.lag) / 8
	if lag > starvedTargets*target {
		busy = 1
	}
	excess := max(min(float64(lag)/float64(target)-1, busyGain*(busy-fullShare), maxError), -1)
	s.lagging++
	if excess <= 0 {
		s.lagging = 0
	} else if s.lagging < minLaggingReviews { // it may be a stall or a garbage collection
		excess, span = min(excess, stallError), reviewEvery
	}
	pressure := 0.0
	if s.level > 0 || s.lagging >= minLaggingReviews {
		reviews := min(float64(span)/float64(reviewEvery), float64(lookEvery/reviewEvery))
		if excess > 0 && lag < s.lastLag-s.lastLag/8 { // the backlog is draining, and a higher level would only overshoot
			reviews = 0
		}
		s.level = min(max(s.level+integralGain*excess*reviews, 0), maxShedShare+turningAway)
		pressure = max(s.level+proportionalGain*excess, 0)
	}
	s.lastLag = lag
	cheap := min(max(pressure-maxOverloadedShare, 0), turningAway)
	refused := min(pressure-cheap, maxShedShare)
	away := refused * cheap / turningAway
	if s.spread != nil {
		s.spread(min(1-(1-refused)*(1-s.backlog.share), maxShedShare)) // the backlog refuses a share of what is left
	}
	s.awayThreshold.Store(uint32(away * (1 << 32)))
	s.threshold.Store(uint32(max(refused-away, 0) / (1 - away) * (1 << 32)))
}

func processCPU() time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // its arguments are valid
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}
