package watch

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// play gives two models, which start with 900 and 100 of a demand of 1,000, noisy loads for some seconds. It returns their
// demands, and how often those changed.
func play(seconds int, loads ...float64) (parts []Part, changes int) {
	var shares Shares
	random := rand.New(rand.NewPCG(1, 0))
	parts = []Part{{Model: "a", Declared: 0.9, DemandQPS: 900}, {Model: "b", Declared: 0.1, DemandQPS: 100}}
	for range seconds {
		for i, load := range loads {
			parts[i].LoadQPS = max(0, math.Round(load+random.NormFloat64()*math.Sqrt(load)))
		}
		for _, changed := range shares.Follow(1000, parts) {
			parts[slices.IndexFunc(parts, func(p Part) bool { return p.Model == changed.Model })] = changed
			changes++
		}
	}
	return parts, changes
}

func TestSharesRiseAtOnceAndFallSlowly(t *testing.T) {
	if parts, _ := play(3, 95, 855); parts[1].DemandQPS < 855 || parts[0].DemandQPS < 850 {
		t.Errorf("3 s after a swap, the parts are %+v", parts)
	}
	if parts, _ := play(900, 95, 855); math.Abs(parts[1].DemandQPS-900) > 25 || math.Abs(parts[0].DemandQPS-100) > 10 {
		t.Errorf("15 minutes after a swap, the parts are %+v", parts)
	}
}

func TestNeitherNoiseNorAFloodNorATrickleMovesTheShares(t *testing.T) {
	if _, changes := play(600, 855, 95); changes > 0 {
		t.Errorf("a steady load made %d changes", changes)
	}
	if parts, changes := play(600, 855, 5000); changes > 0 {
		t.Errorf("a flood left %+v", parts)
	}
	if parts, _ := play(3600, 0, 5); parts[0].DemandQPS < 880 {
		t.Errorf("a trickle left %+v", parts)
	}
}

func TestOnSharedMachinesThePartsSoonAddUpAgainAfterASwap(t *testing.T) {
	var shares Shares
	parts := []Part{{Model: "a", Declared: 0.9, DemandQPS: 900, LoadQPS: 95}, {Model: "b", Declared: 0.1, DemandQPS: 100, LoadQPS: 855}}
	for range 30 {
		for _, changed := range shares.FollowLate(1000, 1000, parts) {
			parts[slices.IndexFunc(parts, func(p Part) bool { return p.Model == changed.Model })] = changed
		}
	}
	if demandOf(parts) > 1050 || parts[0].DemandQPS < 95 || parts[1].DemandQPS < 855 {
		t.Errorf("30 s after a swap, the parts are %+v", parts)
	}
}

func TestOnSharedMachinesIdlePartsFallWithTheDemand(t *testing.T) {
	var shares Shares
	parts := []Part{{Model: "a", Declared: 0.9, DemandQPS: 900}, {Model: "b", Declared: 0.1, DemandQPS: 100}}
	for range 3 {
		if changed := shares.FollowLate(10, 1000, parts); changed != nil {
			parts = changed
		}
	}
	if parts[0].DemandQPS != 9 || parts[1].DemandQPS != 1 {
		t.Errorf("the parts are %+v", parts)
	}
}
