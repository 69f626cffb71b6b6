package observe

import (
	"slices"
	"time"
)

const (
	// block is the number of samples behind each estimate of the load. It is their median, so a blip shorter than half
	// a block rents nothing.
	block = 20
	// blocks is how many blocks in a row must each be higher than the last for a rise to count as a ramp.
	blocks = 4
	// hold is the number of samples for which the need must stay low before the demand falls.
	hold = 300
	// margin is the least room that the demand leaves above the forecast, and step is how much more each change adds.
	margin, step = 0.02, 0.02
)

// Scaler chooses the load to rent for. Its zero value is ready.
type Scaler struct {
	loads []float64
	needs []float64 // the last hold
}

// Observe takes one sample of the load, and returns the demand, which is usually the present one. lead is how long new
// machines take to serve. partial says that some of the load may be unseen, so the demand must not fall.
func (s *Scaler) Observe(load, demand float64, lead time.Duration, partial bool) float64 {
	s.loads = append(last(s.loads, blocks*block-1), load)
	if len(s.loads) < block {
		return demand
	}
	need := s.forecast(lead) * (1 + margin)
	s.needs = append(last(s.needs, hold-1), need)
	if partial {
		s.needs = nil
	}
	switch {
	case need > demand:
		return need * (1 + step)
	case len(s.needs) == hold && (demand == 0 || slices.Max(s.needs)*(1+2*step) < demand):
		return slices.Max(s.needs) * (1 + step)
	}
	return demand
}

// forecast returns the load expected after lead. It carries on a rise only at the pace that held from each block to
// the next, so a single step isn't taken for a ramp.
func (s *Scaler) forecast(lead time.Duration) float64 {
	level := median(last(s.loads, block))
	if len(s.loads) < blocks*block {
		return level
	}
	rise, later := level, level
	for end := len(s.loads) - block; end > 0 && rise > 0; end -= block {
		earlier := median(s.loads[end-block : end])
		rise, later = min(rise, later-earlier), earlier
	}
	// The level is that of the block's middle, half a block ago.
	return level + max(0, rise)*(0.5+float64(lead)/float64(block*Every))
}

func median(values []float64) float64 {
	sorted := slices.Clone(values)
	slices.Sort(sorted)
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}
