package sim_test

import (
	"testing"

	"larkspur/lab/long"
)

func TestHalfAPoolIsNotGivenUpForASlightlyBetterMix(t *testing.T) {
	long.Test(t)
	r := keepsEveryPromise(t, "testdata/cases/costly-swap.yaml", 1)
	for _, s := range r.Series {
		if s.RatedQPS < 0.85*r.RatedQPS {
			t.Fatalf("at %v s the rating is %.0f, from %.0f", s.At, s.RatedQPS, r.RatedQPS)
		}
	}
}

func TestASwapUnderALightMixKeepsWhatTheDeclaredOneNeeds(t *testing.T) {
	long.Test(t)
	keepsEveryPromise(t, "testdata/cases/swap-on-a-light-mix.yaml", 1)
}
