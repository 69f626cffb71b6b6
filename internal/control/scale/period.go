package scale

import (
	"cmp"
	"math"
	"slices"

	"larkspur/internal/base/stats"
)

const (
	// changeBins is the number of bins over which a change of load is taken. Periods are sought in changes and not in
	// levels, so that a slow drift hides none.
	changeBins = 6
	// minFit is the least fit that makes a period. A burst that has come twice, after a long calm, fits at 0.67.
	minFit = 0.5
	// A period's multiples fit about as well as it does, so the shortest within nearBest of the best fit is taken.
	nearBest = 0.85
	// minFitBins is the least number of bins over which a fit is judged.
	minFitBins = 120
	// minChange is the least change, as a share of the mean load, that is worth foreseeing.
	minChange = 0.05
)

// findPeriod returns the number of bins, up to longest, after which the load's changes repeat, or 0. The fit is the
// normalised autocorrelation over the last cycles: 1 for an exact repeat, and about 0 for none.
func findPeriod(s *Series, longest int) (period int, fit float64) {
	changes, chance := significantChanges(stats.Last(s.Loads, (cycles+1)*longest))
	if len(changes) == 0 {
		return 0, 0
	}
	fitOver := func(lag, bins int) float64 {
		var cross, energy float64
		for i := max(lag, len(changes)-bins); i < len(changes); i++ {
			a, b := changes[i], changes[i-lag]
			cross, energy = cross+2*a*b, energy+a*a+b*b
		}
		return cross / (energy + chance)
	}
	span := func(lag int) int { return max(minFitBins, cycles*lag) }
	fits := make([]float64, min(longest+2, len(changes)))
	for lag := range fits {
		fits[lag] = fitOver(lag, span(lag))
	}
	period = firstPeak(fits)
	if period == 0 {
		return 0, 0
	}
	// A multiple of the period looks further back, so it still fits for a while after the load has stopped repeating.
	// Over the same span, the true period fits as well as it does.
	shorter := make([]float64, period+2)
	for lag := range shorter {
		shorter[lag] = fitOver(lag, span(period))
	}
	period = cmp.Or(firstPeak(shorter), period)
	return period, fits[period]
}

// firstPeak returns the shortest lag at which the fit peaks near its best, or 0.
func firstPeak(fits []float64) int {
	// Any load is like itself a moment ago. A period comes after the fit has first run out.
	from := slices.IndexFunc(fits, func(f float64) bool { return f <= 0 })
	if from < 0 {
		return 0
	}
	enough := max(minFit, nearBest*slices.Max(fits[from:]))
	for lag := from + 1; lag < len(fits)-1; lag++ {
		if fits[lag] >= enough && fits[lag] >= slices.Max(fits[lag:min(len(fits), lag+2+lag/4)]) {
			return lag
		}
	}
	return 0
}

// significantChanges returns each bin's change, less what noise explains, or nil if there is none. chance is the sum of
// squares that could match by chance.
func significantChanges(loads []float32) (changes []float64, chance float64) {
	var known []float64
	mean := 0.0
	for _, load := range loads {
		if load != unknown {
			known = append(known, float64(load))
			mean += float64(load)
		}
	}
	const deviations = 3 // of one bin, which is about 2 of a difference
	threshold := max(deviations*noise(known), minChange*mean/float64(max(1, len(known))))
	changes, energy := make([]float64, len(loads)), 0.0
	for i, load := range loads {
		if before := loads[max(0, i-changeBins)]; load != unknown && before != unknown {
			d := float64(load - before)
			changes[i] = math.Copysign(max(0, math.Abs(d)-threshold), d)
			energy += changes[i] * changes[i]
		}
	}
	chance = float64(changeBins) * threshold * threshold
	if energy <= chance {
		return nil, 0
	}
	return changes, chance
}
