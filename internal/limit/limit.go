// Package limit is the control law behind a cell's limit on calls.
//
// Calls cost the hosts CPU and packets. Past what the hosts can carry, frames queue, answers come late, and all the work
// is wasted. The limit is a share of the usual number of calls, from MinShare to 1, and moves at each review:
//
//	congested  most results are late, and queries are being missed:  share × decrease, and step ÷ 4
//	clear      few results are late, or none of it costs an answer:  share + step, and step × 1.25
//	otherwise  it stays
//
// So the limit comes back quickly after one bad spell, and creeps up on a ceiling that it keeps meeting.
// The first congested review changes nothing, since one stall can cause it. If the limit sits at its lowest and
// results are still late, the calls are not the cause. The limit is then lifted, and the caller accepts the delay.
package limit

const (
	// MinShare leaves a tenth of the calls, which on the strongest machines is about half of the work.
	MinShare = 0.1
	// decrease halves the calls in three reviews. From minStep it takes 18 reviews to get back from the lowest limit.
	decrease, minStep, maxStep = 0.8, 0.004, 0.25
	// Results are late by the majority under congestion, and by the few when hosts merely stall.
	mostLate, fewLate = 0.5, 0.25
	// A cut costs a few percent of the queries itself, so it isn't made to save fewer than minMissed.
	minMissed = 0.02
	// futileReviews is a second at the lowest limit, which drains any queue of our own making.
	futileReviews = 10
)

// Limit is one cell's. The zero value allows every call.
type Limit struct {
	cut               float64 // 1 less the share
	caution           float64 // maxStep less the step
	congested, lowest int     // reviews in a row
}

// Share is the part of its usual calls that the cell may make.
func (l *Limit) Share() float64 { return 1 - l.cut }

// Review takes the shares of results that were late and of queries that were missed since the last review, and the
// lowest share that the cell can work with. It reports whether the delay has proved to be the path's own.
func (l *Limit) Review(late, missed, floor float64) (futile bool) {
	floor = max(floor, MinShare)
	congested, clear := late > mostLate && missed > minMissed, late < fewLate || missed <= minMissed
	l.congested = streak(l.congested, congested)
	l.lowest = streak(l.lowest, !clear && l.Share() <= floor+1e-9)
	switch step := maxStep - l.caution; {
	case l.lowest >= futileReviews:
		*l = Limit{}
		return true
	case congested && (l.congested > 1 || l.cut > 0):
		l.cut, l.caution = 1-max(floor, l.Share()*decrease), maxStep-max(minStep, step/4)
	case clear:
		l.cut, l.caution = max(0, l.cut-step), max(0, maxStep-1.25*step)
	}
	return false
}

func streak(n int, goesOn bool) int {
	if goesOn {
		return n + 1
	}
	return 0
}
