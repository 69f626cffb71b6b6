// Package limit is the control law behind a cell's concurrency limit: the share of its machines that may work.
//
// Each working machine costs the hosts CPU and packets. Past what the hosts can carry, frames queue, answers come late,
// and all the work is wasted. The dispatcher reviews the limit ten times a second, and moves it by the harm:
//
//	harm = (queueing delay ÷ the delay that is tolerated) × the share of admitted queries that were missed
//
// So neither delay nor misses cut the limit alone. Under half of the tolerated delay there is no harm, whatever is missed: stalls
// miss queries at any limit. A policy refuses what the delay would make late, so goodput that a rise of the limit has lost
// counts as missed too. With step as the size of the next rise:
//
//	harm over minHarm:  share ×= max(minCut, maxCut − cutGain × harm); step ÷= 16, once for each run of such reviews
//	otherwise:          share += min(step, maxRise); step grows by a third of that rise, up to 1
//
// The limit thus falls as fast as the harm is bad, recovers quickly from one overload, and creeps up on a ceiling that it
// keeps meeting. When it has overshot that ceiling and been cut, it goes halfway back at once, since part of the cut only
// served to drain the queue.
//
// Delay may have causes that no cut cures, so the limit is on trial. Goodput is the share of the offered queries that are
// answered in time. If the limit brings no more goodput than there was before the first cut, or if the harm lasts for
// twice trialReviews, the limit is lifted. It then stays off for as long as goodput is above what it brought.
// journal/protections.md has the measurements.
package limit

import "math"

const (
	// MinShare is the lowest limit. It leaves a twentieth of the machines, which if they are the strongest can be a fifth
	// of the capacity.
	MinShare = 0.05
	// A cut multiplies the share by a factor from minCut to maxCut, lower by cutGain for each unit of harm. It is by half
	// at most, since its effect shows only in the next review. Twice this gain overshot, and had 2 points fewer in time.
	minCut, maxCut, cutGain = 0.5, 0.97, 0.15
	// minHarm is the harm of the tolerated delay with 1% of the queries missed. A cut would cost more than that.
	minHarm = 0.01
	// harmlessDelay makes no query late. Without it, stalls that miss a tenth of the queries would hold the limit down to a tenth of the
	// tolerated delay, which only idle hosts have.
	harmlessDelay = 0.5
	// The first cut needs more than the tolerated delay, and the share firstMissed of the queries missed. Shared hosts
	// that lose less than that were measured to do worse for any cut.
	firstMissed = 0.25
	// minStep and maxRise bound one review's rise, as a share of the machines. Recovery from the lowest limit takes 21
	// reviews if it starts at minStep, and 10 after a first overload. maxRise keeps an overshoot small.
	minStep, maxRise = 0.002, 0.125
	// trialReviews is how many reviews the limit gets to prove itself. That is enough to reach the lowest limit, and to
	// drain any queue of the cell's own making.
	trialReviews = 10
	// forgetting is how much futility falls at each review, so that within two minutes a failed trial bars no new one.
	// The goodput to beat rises by as much while queries are missed, since it may be from a collapse that is long over.
	forgetting = 0.001
)

// Sample is what a cell saw between two reviews.
type Sample struct {
	Delay   float64 // queueing, as a multiple of the most that is tolerated
	Missed  float64 // the share of the admitted queries
	Goodput float64
}

// Limit is one cell's concurrency limit. The zero value lets every machine work, so three fields are stored as 1 less
// their quantity.
type Limit struct {
	cut            float64 // 1 less the share
	stepCut        float64 // 1 less the step
	shareBeforeCut float64 // the share when the present run of harmful reviews began, or 0

	bestShare, bestGoodput float64 // the share, no higher than the present one, that lately had most goodput

	goodput  float64 // an average over trialReviews at most, since the misses began or the limit engaged
	reviews  int     // since then
	before   float64 // the goodput just before the limit engaged
	uncured  int     // reviews in a row with harm; those at the lowest limit count twice
	futility float64 // 1 less the goodput of the last limit that failed its trial
}

// Share is the part of the cell's machines that may work.
func (l *Limit) Share() float64 { return 1 - l.cut }

// Engaged reports whether any machine is kept from work.
func (l *Limit) Engaged() bool { return l.cut > 0 }

// Review takes a sample, and the lowest share that the cell can work with.
func (l *Limit) Review(s Sample, floor float64) {
	if share := l.Share(); !l.Engaged() || share <= l.bestShare || s.Goodput >= l.bestGoodput {
		l.bestShare, l.bestGoodput = share, s.Goodput
	}
	floor, harm, step := max(floor, MinShare), s.Delay*max(s.Missed, l.bestGoodput-s.Goodput), 1-l.stepCut
	if s.Delay < harmlessDelay {
		harm = 0
	}
	l.futility = max(0, l.futility-forgetting)
	if s.Missed <= minHarm {
		l.futility /= 2 // what the limit couldn't cure seems to be over
	}
	l.reviews++
	l.goodput += (s.Goodput - l.goodput) / float64(min(l.reviews, trialReviews))
	if !l.Engaged() {
		first := l.stepCut == 0 // the step has fully recovered, so this is a new overload and not a known ceiling
		mildStart := first && (s.Delay <= 1 || s.Missed < firstMissed)
		if floor == 1 || mildStart || l.goodput > 1-l.futility {
			harm = 0
			if s.Missed < firstMissed {
				l.reviews = 0
			}
		} else {
			l.reviews = 0
			if first || l.goodput < l.before {
				l.before = l.goodput
			}
		}
	}
	switch {
	case harm <= minHarm:
		l.uncured = 0
	case l.cut < 1-floor:
		l.uncured++
	default:
		l.uncured += 2
	}
	if l.Engaged() && s.Missed > minHarm {
		l.before += forgetting
	}
	madeWorse := l.Engaged() && l.reviews >= trialReviews && l.goodput < l.before
	switch {
	case l.uncured >= 2*trialReviews || madeWorse:
		l.cut, l.reviews, l.uncured = 0, 0, 0
		if s.Missed > minHarm { // otherwise it cured the misses, and was only too low
			*l = Limit{futility: 1 - l.goodput}
		}
	case harm > minHarm:
		if l.shareBeforeCut == 0 {
			l.shareBeforeCut, l.stepCut = l.Share(), 1-max(minStep, step/16)
		}
		l.cut = 1 - max(floor, l.Share()*max(minCut, maxCut-cutGain*harm))
	default:
		share := l.Share() + min(step, maxRise)
		if l.shareBeforeCut < 1 {
			share = max(share, math.Sqrt(l.Share()*l.shareBeforeCut))
		}
		l.cut, l.stepCut, l.shareBeforeCut = max(0, 1-share), max(0, 1-step-min(step, maxRise)/3), 0
	}
}
