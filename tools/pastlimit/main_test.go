package main

import "testing"

func TestTheLimitIsTheLastRateWithNineTenthsInTime(t *testing.T) {
	// The dip at 1,250 is no flood, since a higher rate holds.
	inTime := map[float64]float64{1000: 1000, 1250: 100, 1562.5: 1500, 1953.125: 1400, 2441.40625: 700, 3051.7578125: 900, 3814.697265625: 800}
	limit, worst, err := step(1000, func(rate float64) (float64, error) { return inTime[rate], nil })
	if limit != 1500 || worst != 700 || err != nil {
		t.Errorf("the limit is %v, and the worst flood left %v: %v", limit, worst, err)
	}
	if _, _, err := step(1250, func(rate float64) (float64, error) { return inTime[rate], nil }); err == nil {
		t.Error("a first rate that is past the limit gave no error")
	}
}
