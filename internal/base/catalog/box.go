package catalog

import (
	"math"
	"math/rand/v2"
	"time"
)

// Box is a simulated machine of one type: a Timeline, with a speed and random noise of its own.
type Box struct {
	*Timeline
	// Slow multiplies the time of later batches. It starts at 1.
	Slow float64

	profile           *Type
	multiplier, sigma float64 // sigma is the deviation of the noise's logarithm
	random            *rand.Rand
}

// NewBox returns an idle machine. Its rank in the type's speed spread is from 0, the fastest, to 1.
func NewBox(t *Type, now time.Duration, rank float64, random *rand.Rand) *Box {
	return &Box{
		Timeline: NewTimeline(t, now), Slow: 1, profile: t, random: random,
		multiplier: 1 + t.SpeedSpread*(2*rank-1), sigma: math.Sqrt(math.Log1p(t.NoiseCV * t.NoiseCV)),
	}
}

// Batch draws the time of a batch with so many products, from so many queries or parts of queries, and runs it.
func (b *Box) Batch(arrived time.Duration, products, queries int) (start, finish time.Duration) {
	noise := math.Exp(b.sigma*b.random.NormFloat64() - b.sigma*b.sigma/2)
	return b.Run(arrived, time.Duration(float64(b.profile.Time(products, queries))*b.multiplier*noise*b.Slow))
}
