package watch

import (
	"cmp"
	"math"
	"slices"
)

// Shares divides a fixed demand among models by their shares of the load. Its zero value is ready.
//
// A model is owed demand × share. Its part rises as soon as a rise of its share is beyond chance, and falls over minutes, so a burst
// of one model doesn't cost the others their machines. While the load is over the demand nothing moves, since the excess may be
// anyone's flood. Up to the demand, every part is at least its model's own load.
type Shares struct {
	models map[string]*shareMeans
	// For FollowLate: the previous sample's loads, and how many samples in a row have been within the demand.
	previous map[string]float64
	calm     int
	// Rising has the rate that each model whose share is climbing would reach within half a minute, as of the latest sample.
	Rising map[string]float64
}

// shareMeans are fading means of one model's share.
type shareMeans struct{ quick, recent, slow float64 }

// Part is one model's part of a demand.
type Part struct {
	Model              string
	Declared           float64 // its share until the load says otherwise
	LoadQPS, DemandQPS float64
}

const (
	// quickGain and slowGain are the weights of a new sample. The means span about 3 s, and 2 minutes.
	quickGain, slowGain = 0.5, 1.0 / 120
	// The recent mean trails a steady climb by about 5 s, so lookAhead times its lag is half a minute of that climb.
	recentGain, lookAhead = 1.0 / 7, 6
	// A part changes only by minShareDrift of itself, and by shareSigmas standard deviations of the mean that calls for it.
	minShareDrift, shareSigmas = 0.02, 4
	// All the parts are scaled together only if their sum is off by more than this ratio.
	nearly = 0.9
)

// Load returns the load of all the parts.
func Load(parts []Part) (qps float64) {
	for _, p := range parts {
		qps += p.LoadQPS
	}
	return qps
}

func exceeds(loadQPS, demandQPS float64) bool {
	return loadQPS > demandQPS+shareSigmas*math.Sqrt(demandQPS)
}

// FollowLate is Follow for the previous sample, if the samples on both sides of it were within what the pool carries. A flood
// that fills only a part of its first or last sample would pass for a rise. On shared machines it would then take the others' time at
// once. Otherwise the shares stay, and the parts only grow with the demand.
func (s *Shares) FollowLate(demandQPS, carriedQPS float64, parts []Part) (changed []Part) {
	late, previous := slices.Clone(parts), s.previous
	s.previous = make(map[string]float64, len(parts))
	for i, p := range parts {
		late[i].LoadQPS, s.previous[p.Model] = previous[p.Model], p.LoadQPS
	}
	s.calm++
	if exceeds(Load(parts), max(0, carriedQPS)) {
		s.calm = 0
	}
	if s.calm < 3 {
		s.Rising = nil
		return grown(parts, demandQPS)
	}
	if Load(late) == 0 && nearly*demandOf(parts) > demandQPS && demandQPS > 0 { // an idle demand has fallen
		s.Rising = nil
		return scaled(parts, demandQPS)
	}
	s.forgetFallen(demandQPS, parts)
	return s.Follow(demandQPS, late)
}

// forgetFallen lets the parts of the models that have clearly lost share fall at once, if other parts have risen meanwhile. Shared
// machines' time and memory are divided by the parts. So the old part of a model that had given a third of the load to another would
// keep machines idle for minutes, while every other model was over its rating.
func (s *Shares) forgetFallen(demandQPS float64, parts []Part) {
	const clearFall = 0.9
	if demandOf(parts) <= (1+minShareDrift)*demandQPS {
		return
	}
	load := max(1, Load(parts))
	for _, p := range parts {
		has, mean := p.DemandQPS/demandQPS, s.models[p.Model]
		chance := shareSigmas * math.Sqrt(has/load*recentGain/(2-recentGain))
		if mean != nil && mean.recent < min(clearFall*has, has-chance) {
			mean.slow = min(mean.slow, max(mean.recent, mean.quick))
		}
	}
}

func demandOf(parts []Part) (qps float64) {
	for _, p := range parts {
		qps += p.DemandQPS
	}
	return qps
}

// grown returns the parts scaled up to a demand, or nil if they nearly make that already.
func grown(parts []Part, demandQPS float64) []Part {
	had := demandOf(parts)
	if had == 0 || had > nearly*demandQPS {
		return nil
	}
	return scaled(parts, demandQPS)
}

func scaled(parts []Part, demandQPS float64) []Part {
	had := demandOf(parts)
	parts = slices.Clone(parts)
	for i := range parts {
		parts[i].DemandQPS *= demandQPS / had
	}
	return parts
}

// Follow takes one sample of every model, and returns the parts whose demand should change.
func (s *Shares) Follow(demandQPS float64, parts []Part) (changed []Part) {
	load := Load(parts)
	s.Rising = map[string]float64{}
	if load == 0 || exceeds(load, demandQPS) {
		return nil
	}
	// A trickle says little of the load that the demand is for, so under half the demand it counts in part.
	trust, was := min(1, 2*load/demandQPS), s.models
	s.models = make(map[string]*shareMeans, len(parts))
	for _, p := range parts {
		has, sample := p.DemandQPS/demandQPS, p.Declared+trust*(p.LoadQPS/load-p.Declared)
		mean := cmp.Or(was[p.Model], &shareMeans{has, has, has})
		mean.quick += quickGain * (sample - mean.quick)
		mean.recent += recentGain * (sample - mean.recent)
		mean.slow += slowGain * (sample - mean.slow)
		s.models[p.Model] = mean
		differs := func(share, gain float64) bool {
			variance := trust * max(share, has) / load * gain / (2 - gain) // of a fading mean of counts
			return math.Abs(share-has) > max(minShareDrift*has, shareSigmas*math.Sqrt(variance))
		}
		noise := math.Sqrt(mean.quick / load * quickGain / (2 - quickGain))
		if lag := mean.quick - mean.recent; lag > (shareSigmas-1)*noise { // the two means share part of their noise
			s.Rising[p.Model] = min(1, mean.quick+lookAhead*lag) * demandQPS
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
