package rollout

import (
	"math"
	"slices"

	"larkspur/internal/base/config"
	"larkspur/internal/base/shoppers"
	"larkspur/internal/control/observe"
	"larkspur/internal/control/pool"
)

// A weight is a share of the shoppers, and a few shoppers may send much of the load: by Zipf's law the busiest of 40
// million sends 5.5% of it. So a version with 5% of the shoppers can have twice that share of the work. Dispatchers count
// the load at each shopper's place (config.Table), and machines are rented and rated for the load that a weight really brings.

// Spread has the share of a model's load at each place, in millionths. Nil stands for an even one.
type Spread []int

const (
	// minPlace is the least that a place counts for, as a part of an even share, since its shoppers may yet come.
	minPlace = 0.5
	// spreadMemory is what is kept of the counts from one sample to the next. It averages over about ten seconds.
	spreadMemory = 0.9
	// A saved spread is replaced once a share is off by minSpreadDrift of itself, and by spreadSigmas standard deviations.
	minSpreadDrift, spreadSigmas = 0.01, 4
	// sizeVariance is the factor by which the sizes of queries raise the variance of a count of products.
	sizeVariance = 3
	// minSpreadSamples is how many samples a leader takes before it moves a weight. The first may cover only a moment.
	minSpreadSamples = 2
)

// share returns the part of the load at some places.
func (s Spread) share(places *shoppers.Places) float64 {
	if n := places.Len(); len(s) != config.WholeWeight || n == config.WholeWeight {
		return float64(n) / config.WholeWeight
	}
	sum := 0
	for place := range places.All() {
		sum += s[place]
	}
	return min(1, float64(sum)/1e6)
}

// share returns a version's part of the load, at those weights.
func (m *Model) share(v *Version, weight func(*Version) int) float64 {
	if w := weight(v); w == 0 || w == config.WholeWeight {
		return float64(w) / config.WholeWeight
	}
	i := slices.IndexFunc(m.Versions, func(other Version) bool { return other.Version == v.Version })
	return m.Spread.share(&m.split().At(m.each(weight))[i])
}

func present(v *Version) int { return v.Weight }
func goal(v *Version) int    { return v.Goal }
func before(v *Version) int  { return v.Before }

// Places is what a leader has measured of one model's spread.
type places struct {
	products [config.WholeWeight]float64 // fading by spreadMemory
	samples  int
	salt     uint64 // the model's, when they were counted
}

// measures reports whether enough has been counted to move the model's weights by.
func (p *places) measures(m *Model) bool { return p.salt == m.Salt && p.samples >= minSpreadSamples }

// HearPlaces takes the products that one dispatcher was offered at each place.
func (r *Driver) HearPlaces(products []uint32) {
	for place, n := range products[:min(len(products), len(r.places.products))] {
		r.places.products[place] += float64(n)
	}
}

// MeasureSpread takes one sample of a model. It returns the measured spread if that differs from the saved one, and otherwise nil.
// Shared says that more than one of its versions has or wants machines.
func (r *Driver) MeasureSpread(m *Model, t *pool.Traffic, shared bool, sample *observe.Sample) Spread {
	p, total := &r.places, 0.0
	if !shared || p.salt != m.Salt {
		*p = places{salt: m.Salt}
		return nil
	}
	for _, n := range p.products {
		total += n
	}
	// A trickle from one shopper says nothing of the load that the pool is for, so under half the demand it counts in part.
	measured, trust := make(Spread, config.WholeWeight), min(1, 2*sample.Queries/max(1, m.Demand(t)))
	for place, n := range p.products {
		even := 1.0 / config.WholeWeight
		measured[place] = int(math.Ceil(1e6 * max(minPlace*even, even+trust*(n/max(1, total)-even))))
		p.products[place] *= spreadMemory
	}
	p.samples += count(sample.Heard)
	queries := total / t.Workload.MeanSize()
	differs := func(places shoppers.Places) bool {
		was, is := m.Spread.share(&places), measured.share(&places)
		return math.Abs(is-was) > max(minSpreadDrift*is, spreadSigmas*math.Sqrt(sizeVariance*max(is, was)/max(1, queries)))
	}
	if total > 0 && slices.ContainsFunc(m.placesAhead(), differs) {
		return measured
	}
	return nil
}

// placesAhead returns the sets of places that the model's versions hold now, or may come to hold in the latest rollout
// and its rollback. Only their loads matter.
func (m *Model) placesAhead() []shoppers.Places {
	s, split := scales{Model: m}, m.split()
	sets := slices.Concat(split.Now, split.Before)
	for i, v := range m.Versions {
		for gain := 1; gain <= v.Goal-v.Weight; gain++ {
			sets = append(sets, split.At(s.give(m.weights(), i, gain))...)
		}
	}
	return sets
}
