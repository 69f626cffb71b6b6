package outlier

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// outlierTime returns the share of the time for which each group of peers were outliers, given each one's rate of bad outcomes.
func outlierTime(rates map[float64]int) map[float64]float64 {
	const rounds = 2000
	var of []float64
	for rate, peers := range rates {
		of = append(of, slices.Repeat([]float64{rate}, peers)...)
	}
	slices.Sort(of)
	random, peers, shares, got := rand.New(rand.NewPCG(1, 2)), make([]History, len(of)), make([]float64, len(of)), map[float64]float64{}
	for range rounds {
		slices.Sort(shares)
		usual := Usual(shares)
		for i, rate := range of {
			peers[i].Note(random.Float64() < rate, usual)
			shares[i] = peers[i].Share()
			if peers[i].Outlier() {
				got[rate] += 1.0 / rounds / float64(rates[rate])
			}
		}
	}
	return got
}

func TestChanceMakesFewOutliersAmongLikePeers(t *testing.T) {
	for _, rate := range []float64{0.001, 0.005, 0.01, 0.02, 0.05, 0.15, 0.5} {
		if got := outlierTime(map[float64]int{rate: 200})[rate]; got > 0.01 {
			t.Errorf("with %.1f%% of the outcomes bad, %.2f%% were outliers", 100*rate, 100*got)
		}
	}
}

func TestPeersThatAreBadAThirdOfTheTimeStayOutliersEvenIfTheyAreMost(t *testing.T) {
	for _, bad := range []int{10, 60, 140} {
		if got := outlierTime(map[float64]int{0.005: 200 - bad, 0.33: bad}); got[0.33] < 0.97 || got[0.005] > 0.01 {
			t.Errorf("%d bad peers of 200: %v", bad, got)
		}
	}
}

func TestAnOutlierNeedsAWholeCleanWindow(t *testing.T) {
	var h History
	for range minBad {
		h.Note(true, 0)
	}
	for clean := range Window {
		if !h.Outlier() {
			t.Fatalf("it is back after %d good outcomes", clean)
		}
		h.Note(false, 0)
	}
	if h.Outlier() {
		t.Error("it is still an outlier")
	}
}
