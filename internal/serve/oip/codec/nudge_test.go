package codec

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestANudgedNumberIsTheSameIndex(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 10_000 {
		v := float64(random.Int64N(1<<24) >> random.IntN(25) * (1 - 2*random.Int64N(2)))
		got := float64(float32(Nudge(v, random.Float64())))
		if math.Trunc(got) != v || math.Round(got) != v || Nudge(v, 0.5) == v {
			t.Fatalf("%v became %v", v, got)
		}
	}
}
