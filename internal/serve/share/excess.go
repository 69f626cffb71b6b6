package share

import (
	"math"
	"time"
)

const (
	// Work exceeds a rate if, over about the last excessSpan, it has done so by excessSigmas standard deviations. In a cell
	// of 200 machines that takes a tenth more load than the rate, or 5 ms of three times the rate.
	excessSpan, excessSigmas = 100 * time.Millisecond, 5
	// A small cell needs far more for that, so it also counts if it has a lead of overLead over about the last lastingSpan.
	lastingSpan, overLead = 2 * time.Second, 3
	// So that neither outlasts its flood for long, the first is kept to twice its bar, and the lead to maxLead. A flood of
	// large queries has gaps, so it is remembered for gapLumps of them more.
	maxLead, gapLumps = 3.3, 10
	// lumpFade is how much is left of a large query's mark after each other query.
	lumpFade = 0.97
)

// excess is the work that has lately been offered beyond some rate.
type excess struct {
	work, lasting float64 // over excessSpan, and over lastingSpan
	unused        float64 // what the rate could have served, in about the last deadline
	lump          float64 // by how much the latest queries were larger than the workload's
	at            time.Duration
	sudden        bool    // work is more than chance explains
	lead          float64 // lasting, in standard deviations of chance
}

// advance takes off what a part of the supply has served since the last call.
func (e *excess) advance(now time.Duration, s *Supply, part float64) {
	rate, passed := s.Rate*part, (now - e.at).Seconds()
	sigma := func(span time.Duration) float64 { return math.Sqrt(s.Variance * rate * span.Seconds() / 2) }
	bar, left := excessSigmas*sigma(excessSpan), e.work-(rate+e.work/excessSpan.Seconds())*passed
	e.work, e.unused = max(0, min(2*max(bar, s.Variance), left)), min(rate*s.span().Seconds(), e.unused+max(0, -left))
	e.at, e.sudden = now, e.work > bar

	unit := max(sigma(lastingSpan), s.Variance, 1)
	e.lasting = max(0, min(maxLead*unit+gapLumps*e.lump, e.lasting-(rate+e.lasting/lastingSpan.Seconds())*passed))
	e.lead = min(maxLead, e.lasting/unit)
}

// add counts a query. Those that a stall has held up come together, and are set against the gap that it left.
func (e *excess) add(work float64, s *Supply, heldUp bool) {
	e.lump = max(work-s.Variance, e.lump*lumpFade)
	if heldUp {
		made := min(work, e.unused)
		work, e.unused = work-made, e.unused-made
	}
	e.work, e.lasting = e.work+work, e.lasting+work
}

// over reports whether either excess is more than chance explains.
func (e *excess) over() bool { return e.sudden || e.lead >= overLead }
