package wire_test

import (
	"math/rand/v2"
	"testing"

	"larkspur/internal/base/wire"
)

func TestLeastRoundsUpButNotForARoundingError(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 100_000 {
		products, percent := 1+random.IntN(wire.MaxProducts), 1+random.IntN(100)
		want := (products*percent + 99) / 100
		if got := wire.Least(float64(percent)/100, products); got != want {
			t.Fatalf("%d%% of %d products: got %d, want %d", percent, products, got, want)
		}
		if got := wire.Least(float64(want)/float64(products), products); got != want {
			t.Fatalf("the share of %d in %d products gives %d", want, products, got)
		}
	}
}
