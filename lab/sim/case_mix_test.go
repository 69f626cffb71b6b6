package sim_test

import (
	"testing"

	"larkspur/lab/long"
	"larkspur/lab/play"
	"larkspur/lab/scenario"
	"larkspur/lab/sim"
)

func TestABurstOfTinyQueriesReleasesNoMachine(t *testing.T) {
	long.Test(t)
	r := keepsEveryPromise(t, "testdata/cases/tiny-burst.yaml", 0.01)
	for _, s := range r.Series {
		if s.USDPerHour != r.USDPerHour || (s.At >= 16 && s.InTimeShare < 0.99) {
			t.Errorf("at %v s the pool costs $%v, not $%v, and %.3f are in time", s.At, s.USDPerHour, r.USDPerHour, s.InTimeShare)
		}
	}
}

func TestRareHugeQueriesGetAPoolThatHoldsThem(t *testing.T) {
	long.Test(t)
	const path = "testdata/cases/huge-rare.yaml"
	r := keepsEveryPromise(t, path, 1)
	if r.PeakUSDPerHour > 4.72 {
		t.Errorf("the pool costs $%v an hour, and $%v at most", r.USDPerHour, r.PeakUSDPerHour)
	}
	s, err := scenario.Read(path)
	if err != nil {
		t.Fatal(err)
	}
	search := play.Options{Scenario: s, Policy: "pack", Dispatchers: 2, FindCapacity: true}
	found, err := sim.Run(t.Context(), sim.Options{MaxKeys: fewKeys, Options: search, ScoreEvery: 50, Threads: 1})
	if err != nil {
		t.Fatal(err)
	}
	if capacity := *found.CapacityQPS; r.RatedQPS < 0.9*capacity {
		t.Errorf("it is rated at %.0f, and holds %.0f", r.RatedQPS, capacity)
	}
}

func TestAnIdlePoolShedsAndThenMeetsASuddenLoad(t *testing.T) {
	long.Test(t)
	r := keepsEveryPromise(t, "testdata/cases/wake-from-idle.yaml", 1)
	if last := r.Series[len(r.Series)-1]; last.RatedQPS < 1000 || last.InTimeShare < 0.99 {
		t.Errorf("it ends with %+v", last)
	}
}

func TestThePoolFollowsADelayAndReturnsWhenItGoes(t *testing.T) {
	long.Test(t)
	r := keepsEveryPromise(t, "testdata/cases/far-for-a-while.yaml", 1)
	low := ratedAt(r, 15)
	if low >= r.RatedQPS {
		t.Errorf("10 s into the delay the rating is still %.0f", low)
	}
	for _, s := range r.Series {
		// A rating that still covers the demand must be met from then on, and one that doesn't once machines have booted.
		if (s.At >= 70 || (s.At >= 15 && low >= 2000)) && (s.RatedQPS < 2000 || s.InTimeShare < 0.98) {
			t.Errorf("the demand isn't met: %+v", s)
		}
	}
	if last := r.Series[len(r.Series)-1]; r.PeakUSDPerHour > 1.2*r.USDPerHour || last.USDPerHour > 1.01*r.USDPerHour {
		t.Errorf("the pool went from $%v to $%v, and ends at $%v", r.USDPerHour, r.PeakUSDPerHour, last.USDPerHour)
	}
}

func TestATrickleOfHugeQueriesLeavesAUsefulRating(t *testing.T) {
	long.Test(t)
	r := keepsEveryPromise(t, "testdata/cases/huge-trickle.yaml", 1)
	if low := ratedAt(r, 70); low < 0.2*r.RatedQPS || r.PeakUSDPerHour > 2*r.USDPerHour {
		t.Errorf("the rating fell from %.0f to %.0f, and the spend rose from $%v to $%v", r.RatedQPS, low, r.USDPerHour, r.PeakUSDPerHour)
	}
}
