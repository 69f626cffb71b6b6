package dispatch

import (
	"cmp"
	"time"

	"larkspur/internal/match"
)

// Lags are compared in shares of the workload's deadline.
const (
	// One frame counts for at most 1/lagCapShare of it, so that a few frozen machines don't look like a slow host.
	lagCapShare = 4
	// A dispatcher is busy, or swamped, if its lag is that far above the one at rest.
	busyShare, swampedShare = 30, 10
	// While it is busy, a margin for delay is at most 1/heldShare, plus heldFactor times the lag at rest.
	heldShare, heldFactor = 24, 4
)

// Counts of reviews in a row.
const (
	// One stall spoils one review, and the lag that it leaves may clear by itself.
	parkReviews = 2
	// A lag that holding the margins hasn't cured by then, or parking hasn't cut to cureShare, is the network's own.
	futileReviews, cureShare = 20, 0.75
)

const leastLags = 8 // in one review; fewer say nothing

// strain notices when the dispatcher's host, or the way to it, can't keep up. Left alone that feeds on itself: late
// frames widen the margins, which shortens the calls, shorter calls are more calls, and those make frames later still.
//
// So first the margins are held down. If the lag lasts, the cure is fewer machines, because unlike a refused query each
// takes its calls along. They are parked and load is refused, until they can go to other dispatchers that are well.
type strain struct {
	all, pings lags // since the last review
	// tardy is the share of the cell's latest results that were.
	tardy  float64
	stalls stalls
	giving

	rest                  time.Duration // the lag that load doesn't explain
	busy, swamped, futile int           // reviews in a row
	parked                parking
	before                time.Duration // the lag at which parking began
	own                   time.Duration // this end's lag, as it was before parking hid it
}

// lags sums how much later than their quickest some peers' frames were read.
type lags struct {
	sum time.Duration
	n   int
}

func (l *lags) note(lag, deadline time.Duration) {
	l.sum += min(lag, deadline/lagCapShare)
	l.n++
}

// take returns the mean, or 0 if there were too few, and starts again.
func (l *lags) take() (mean time.Duration) {
	if l.n >= leastLags {
		mean = max(l.sum/time.Duration(l.n), time.Microsecond)
	}
	*l = lags{}
	return mean
}

// held limits a margin for delay.
func (d *Dispatcher) held(margin time.Duration) time.Duration {
	if d.strain.busy == 0 {
		return margin
	}
	return min(margin, d.deadline/heldShare+heldFactor*d.strain.rest)
}

func (d *Dispatcher) reviewStrain(now time.Duration) {
	s := &d.strain
	lag := s.all.take()
	// If clients are heard on time, the delay is on the machines' side, and they would take it to another dispatcher.
	own := min(lag, cmp.Or(s.pings.take(), lag))
	s.stalls.review()
	was, wary := s.parked.share, s.parked.wary > 0
	if s.judge(lag, d.deadline); len(d.workers) <= leastCell {
		s.parked = parking{}
	}
	if was+s.parked.share > 0 {
		d.park()
	}
	if s.parked.share == 0 || s.swamped > 0 {
		s.own = own
	}
	d.compare(now, max(own, s.own))
	if was == 0 && !wary && s.parked.share > 0 {
		d.env.Log().Warn("this dispatcher or its machines can't keep up, so it uses fewer of them", "lag", lag)
	}
}

func streak(n int, goesOn bool) int {
	if goesOn {
		return n + 1
	}
	return 0
}

// judge moves the parked share, and the lag that counts as the network's own.
func (s *strain) judge(lag, deadline time.Duration) {
	if lag > 0 && lag < s.rest {
		s.rest -= (s.rest - lag) / 8
	}
	s.busy = streak(s.busy, lag > s.rest+deadline/busyShare)
	s.swamped = streak(s.swamped, lag > s.rest+deadline/swampedShare)
	s.futile = streak(s.futile, s.busy > 0 && (s.parked.share == 0 || (s.parked.full() && lag > match.Scale(s.before, cureShare))))
	switch {
	case s.futile >= futileReviews:
		s.rest, s.parked, s.futile = lag, parking{}, 0
	case s.swamped >= parkReviews && s.parked.share == 0:
		s.before = lag
		s.parked.more(true)
	case s.swamped > 0 && s.parked.share > 0:
		s.parked.more(s.swamped == 1)
	default:
		s.parked.less(s.busy > 0)
	}
}
