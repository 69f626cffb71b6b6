package gateway

import (
	"sync/atomic"
	"time"
)

const (
	// A review needs reviewEvery, and minSamples queries so that one large one can't decide it.
	reviewEvery, minSamples = 10 * time.Millisecond, 16
	// wayBack is the time that is set aside for an answer to wait for its front's turn, and to be written and read.
	wayBack = 3 * time.Millisecond
	// A wait for a front counts for 1/frontLagDivisor, since wayBack covers the usual one.
	frontLagDivisor = 2
	// The margin is at most 1/marginDivisor of a deadline.
	marginDivisor = 5
)

// lag measures the mean time for which a query waits on this host: for its front to read it, for the backend's loop to take it, and
// for its front to answer it. Only waited may be called off the backend's loop.
type lag struct {
	waitNS   atomic.Int64 // since the last review
	queries  int
	reviewed time.Duration
	smooth   time.Duration // a running average
}

func (l *lag) waited(d time.Duration) { l.waitNS.Add(int64(d)) }

// took counts a job that has reached the loop.
func (l *lag) took() { l.queries++ }

// review returns the lag since the last review, if one is due.
func (l *lag) review(now, usual time.Duration) (latest time.Duration, due bool) {
	span := now - l.reviewed
	if span < reviewEvery || (l.queries < minSamples && span < lookEvery) {
		return 0, false
	}
	if waited := l.waitNS.Swap(0); l.queries >= minSamples {
		latest = time.Duration(waited / int64(l.queries))
	}
	allowFor := min(latest, usual/marginDivisor)
	l.reviewed, l.queries = now, 0
	l.smooth += (allowFor - l.smooth) / 8
	return latest, true
}

// margin is how much of a deadline is kept for what the backend can't see: the answer's way out through a front.
func (l *lag) margin(deadline time.Duration) time.Duration {
	return min(wayBack+l.smooth, deadline/marginDivisor)
}
