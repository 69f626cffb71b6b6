package watch

import (
	"cmp"
	"math"
)

// Shares divides a fixed demand among models by their shares of the load. Its zero value is ready.
//
// A model is owed demand × share. Its part rises as soon as a rise of its share is beyond chance, and falls over minutes, so a burst
// of one model doesn't cost the others their machines. While the load is over the demand nothing moves, since the excess may be
// anyone's flood. Up to the demand, every part is at least its model's own load.
type Shares struct {
	models map[string]*shareMeans
}

// shareMeans are two fading means of one model's share.
type shareMeans struct{ quick, slow float64 }

// Part is one model's part of a demand.
type Part struct {
	Model              string
	Declared           float64 // its share until the load says otherwise
	LoadQPS, DemandQPS float64
}

const (
	// quickGain and slowGain are the weights of a new sample. The means span about 3 s, and 2 minutes.
	quickGain, slowGain = 0.5, 1.0 / 120
	// A part changes only by minShareDrift of itself, and by shareSigmas standard deviations of the mean that calls for it.
	minShareDrift, shareSigmas = 0.02, 4
)

// Follow takes one sample of every model, and returns the parts whose demand should change.
func (s *Shares) Follow(demandQPS float64, parts []Part) (changed []Part) {
	load := 0.0
	for _, p := range parts {
		load += p.LoadQPS
	}
	if load == 0 || load > demandQPS+shareSigmas*math.Sqrt(demandQPS) {
		return nil
	}
	// A trickle says little of the load that the demand is for, so under half the demand it counts in part.
	trust, was := min(1, 2*load/demandQPS), s.models
	s.models = make(map[string]*shareMeans, len(parts))
	for _, p := range parts {
		has, sample := p.DemandQPS/demandQPS, p.Declared+trust*(p.LoadQPS/load-p.Declared)
		mean := cmp.Or(was[p.Model], &shareMeans{has, has})
		mean.quick += quickGain * (sample - mean.quick)
		mean.slow += slowGain * (sample - mean.slow)
		s.models[p.Model] = mean
		differs := func(share, gain float64) bool {
			variance := trust * max(share, has) / load * gain / (2 - gain) // of a fading mean of counts
			return math.Abs(share-has) > max(minShareDrift*has, shareSigmas*math.Sqrt(variance))
		}
		switch {
		case mean.quick > has && differs(mean.quick, quickGain):
			mean.slow = max(mean.quick, sample) // it may be rising still
		case !differs(mean.slow, slowGain):
			continue
		}
		p.DemandQPS = max(mean.slow*demandQPS, min(p.DemandQPS, max(1, p.LoadQPS)))
		if math.Abs(p.DemandQPS/demandQPS-has) > minShareDrift*has {
			changed = append(changed, p)
		}
	}
	return changed
}
