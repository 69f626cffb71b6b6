package match

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
)

// A dispatcher reports each machine's strength as JSON, which has no NaN. A machine whose very first batches were long once
// got a noise of zero, and the filter then divided by it.
func TestNoBatchTimesMakeAnEstimateMeaningless(t *testing.T) {
	curve := catalog.Curve{{Products: 1, Time: 6 * time.Millisecond}, {Products: 500, Time: 16 * time.Millisecond}}
	for seed := range uint64(3000) {
		random, now := rand.New(rand.NewPCG(seed, 0)), time.Hour
		m := NewMachine(&catalog.Type{Curve: curve, Slots: 1 + random.IntN(2)}, &Link{}, now)
		multiples := []float64{1, math.Exp(6 * random.Float64()), math.Exp(8*random.Float64() - 2)}
		for batch := range 100 {
			size := 1 + 499*random.IntN(2)
			now = max(now, m.CooldownUntil())
			ticket, took := m.Book(now, size, 1), Scale(curve.Time(size), multiples[random.IntN(len(multiples))])
			m.Finish(ticket, now, now+took)
			now += took
			if s := m.Strength(); !(s > 0) || math.IsInf(s, 0) || !(m.Noise() >= minNoise) {
				t.Fatalf("with seed %d, batch %d leaves a strength of %v and a noise of %v", seed, batch, s, m.Noise())
			}
		}
	}
}
