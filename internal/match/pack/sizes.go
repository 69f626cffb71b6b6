package pack

import (
	"sort"
	"time"

	"larkspur/internal/catalog"
)

const (
	sizeSteps = 1024
	// A larger call is preferred while its rate is within tieShare of the best: fewer calls mean fewer wake-ups.
	tieShare = 0.003
	// A call is snug if its rate is within snugShare of the best that time allows, and loose within looseShare.
	snugShare, looseShare = 0.015, 0.15
)

// fit is the call to run when there is a certain time for it.
type fit struct {
	size int
	rate float64 // products a second in one slot
	// snug and loose are the least times that allow nearly this rate.
	snug, loose time.Duration
}

// sizes tabulates a curve by the time available, so that matching never searches it.
type sizes struct {
	step time.Duration
	fits []fit
}

func newSizes(c catalog.Curve) sizes {
	longest := time.Duration(0)
	for _, p := range c {
		longest = max(longest, p.Time)
	}
	s := sizes{step: longest/sizeSteps + 1, fits: make([]fit, sizeSteps+1)}
	best := make([]float64, len(s.fits)) // never falls
	var chosen fit
	for i := range s.fits {
		available := time.Duration(i) * s.step
		n := c.Best(available)
		if n == 0 {
			continue
		}
		best[i] = c.Rate(n)
		if largest := c.Largest(available); c.Rate(largest) >= (1-tieShare)*best[i] {
			chosen = fit{size: largest, rate: c.Rate(largest)}
		} else if chosen.rate < (1-tieShare)*best[i] {
			chosen = fit{size: n, rate: best[i]}
		}
		least := func(share float64) time.Duration {
			return time.Duration(sort.SearchFloat64s(best[:i], (1-share)*best[i])) * s.step
		}
		chosen.snug, chosen.loose = least(snugShare), least(looseShare)
		s.fits[i] = chosen
	}
	return s
}

// within returns the call to run in that much of the profile's time. Its size is 0 if none fits.
func (s *sizes) within(available time.Duration) *fit {
	return &s.fits[max(0, min(available/s.step, sizeSteps))]
}
