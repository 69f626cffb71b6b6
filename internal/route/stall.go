package route

import "time"

// Three unanswered pings take 100 to 150 ms, and every query that is sent to a stalled dispatcher meanwhile is lost.
// So one unanswered ping is enough to pass a dispatcher over. That closes nothing, and its next frame undoes it.
const (
	// A ping's answer is overdue 1/stallShare of a deadline after the round trip, but at least leastStall.
	stallShare, leastStall = 8, 5 * time.Millisecond
	// With manyOpen queries at a dispatcher, replies should be flowing, and a gap as long as that is worth a ping.
	manyOpen = 16
	// At most 1/stalledShare of the cells are passed over, or one. If more seem stalled, the cause is at this end.
	stalledShare = 4
)

// nextAwake is the spreader's next choice that isn't stalled.
func (r *Router) nextAwake(q *Query, now time.Duration) (*link, time.Duration) {
	patience := max(leastStall, q.Deadline/stallShare)
	for {
		l, hold := r.spread.next(q, now)
		switch {
		case l == nil:
		case l.owesSince == 0:
			if l.open >= manyOpen && now-l.heard > patience {
				l.ping()
			}
		case now-l.owesSince > l.roundTrip+patience && r.mayPassOver():
			l.stalled = true
			r.spread.reweigh(r.links)
			continue
		}
		return l, hold
	}
}

// mayPassOver reports whether other cells are left to take one more's load. A standby has no machines for it.
func (r *Router) mayPassOver() bool {
	cells, stalled := 0, 0
	for _, l := range r.links {
		if l.willing() && l.weight > 0 {
			if cells++; l.stalled {
				stalled++
			}
		}
	}
	return cells > 1 && stalled < max(1, cells/stalledShare)
}

// wake notes a frame from the dispatcher.
func (l *link) wake() {
	l.quiet, l.heard, l.owesSince = 0, l.router.env.Now(), 0
	if l.stalled {
		l.stalled = false
		l.router.spread.reweigh(l.router.links)
	}
}
