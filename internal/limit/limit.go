// Package limit is the control law behind a cell's limit on calls.
//
// Calls cost the hosts CPU and packets. Past what the hosts can carry, frames queue, answers come late, and all the work
// is wasted. The limit is a share of the usual number of calls. At each review it moves by the queueing delay, given as
// a multiple of the most that is tolerated:
//
//	congested  over 1 for a while, with queries missed:   share × max(minCut, maxCut ÷ delay, 1 − 2 × missed); once in a spell, step ÷ 16
//	clear      under clearDelay, or nothing is missed:  share + step; step × 1.25
//	otherwise  share + minStep
//
// The first clear review goes halfway back to where the spell began, since the cuts had a queue to drain as well.
// So the limit falls as fast as the delay is bad, comes back quickly after one spell, and creeps up on a ceiling that it
// keeps meeting. If it sits at its lowest and the delay lasts, the calls are not the cause. The limit is then lifted, and
// the caller accepts the delay.
package limit

import "math"

const (
	// MinShare leaves a twentieth of the calls, which on the strongest machines can be a fifth of the work.
	MinShare = 0.05
	// One review cuts by a tenth to a half, since its effect shows only in the next.
	minCut, maxCut = 0.5, 0.9
	// Hosts that merely stall have a congested review now and then, and a cut cures nothing there. So the first cut takes
	// two reviews of a long delay or eight of a short one, and later cuts a sixth of that.
	minEvidence, maxEvidence, firstCutEvidence, laterCutEvidence = 0.4, 1.5, 3, 0.5
	// clearDelay leaves a band in which the limit barely moves, or it would be past the ceiling half of the time.
	clearDelay = 0.6
	// From minStep it takes 18 reviews to get back from the lowest limit, and after a first spell 10.
	// No step is over maxRise, so that passing the ceiling does little harm.
	minStep, maxStep, maxRise = 0.004, 1, 0.1
	// A cut costs a few percent of the queries itself, so it isn't made to save fewer than minMissed.
	// The first takes firstMissed. Shared hosts that lose less than that were measured to do worse for any cut.
	minMissed, firstMissed = 0.03, 0.25
	// futileReviews at the lowest limit is long enough to drain any queue of our own making.
	futileReviews = 10
)

// Limit is one cell's. The zero value allows every call.
type Limit struct {
	cut      float64 // 1 less the share
	caution  float64 // maxStep less the step
	fellFrom float64 // the share at the start of this spell, or 0
	evidence float64 // the delay over 1, summed over the congested reviews in a row
	stuck    int     // reviews at the lowest limit
}

// Share is the part of its usual calls that the cell may make.
func (l *Limit) Share() float64 { return 1 - l.cut }

// Review takes the queueing delay and the share of admitted queries missed since the last review, and the lowest share that the
// cell can work with. It reports whether the delay has proved to be the path's own.
func (l *Limit) Review(delay, missed, floor float64) (futile bool) {
	floor, step := max(floor, MinShare), maxStep-l.caution
	if l.evidence += max(minEvidence, min(delay-1, maxEvidence)); delay <= 1 || missed <= minMissed || (l.cut == 0 && missed < firstMissed) {
		l.evidence = 0
	}
	switch {
	case delay < clearDelay || missed <= minMissed:
		share := max(l.Share()+min(step, maxRise), math.Sqrt(l.Share()*l.fellFrom))
		*l = Limit{cut: max(0, 1-share), caution: max(0, maxStep-1.25*step)}
	case l.Share() <= floor+1e-9:
		if l.stuck++; l.stuck >= futileReviews {
			*l = Limit{}
			return true
		}
	case l.evidence >= firstCutEvidence || (l.cut > 0 && l.evidence >= laterCutEvidence):
		if l.fellFrom == 0 {
			l.fellFrom, l.caution = l.Share(), maxStep-max(minStep, step/16)
		}
		l.cut = 1 - max(floor, l.Share()*max(minCut, maxCut/delay, 1-2*missed))
	default:
		l.cut = max(0, l.cut-minStep) // so that a delay in this band can't hold the limit down for ever
	}
	return false
}
