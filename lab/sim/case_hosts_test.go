package sim_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"larkspur/internal/serve/policy"
	"larkspur/lab/long"
	"larkspur/lab/play"
	"larkspur/lab/report"
	"larkspur/lab/scenario"
	"larkspur/lab/sim"
)

// inTimeBetween plays a case up to a time, and returns the share in time from an earlier one on.
func inTimeBetween(t *testing.T, path string, hosts sim.Hosts, from, until time.Duration) (*report.Result, float64) {
	t.Helper()
	t.Parallel()
	s, err := scenario.Read(path)
	if err != nil {
		t.Fatal(err)
	}
	s.Load = play.EndAt(s.Load, until)
	result, err := sim.Run(t.Context(), sim.Options{MaxKeys: fewKeys, Options: play.Options{Scenario: s, Policy: policy.Default, Dispatchers: 2}, Hosts: hosts, ScoreEvery: 50, Threads: 1})
	if err != nil {
		t.Fatal(err)
	}
	r := report.New(result.Run, result.Tally, result.Facts)
	if err := r.CountFrom(from); err != nil {
		t.Fatal(err)
	}
	return r, r.From.InTimeShare
}

func TestHostsThatAreShortOfCPURecoverFromABurst(t *testing.T) {
	long.Test(t)
	if _, share := inTimeBetween(t, "testdata/cases/after-a-burst.yaml", flatPricedHosts(6, 1, 0.3), 10*time.Second, 20*time.Second); share < 0.99 {
		t.Errorf("%.2f%% in time", 100*share)
	}
}

func TestNoSecondIsLostOnceHostsThatAreShortOfCPUHaveRecovered(t *testing.T) {
	long.Test(t)
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
			t.Parallel()
			s := readScaled(t, "testdata/cases/after-a-burst.yaml", 1)
			s.Seed, s.Load = seed+1, play.EndAt(s.Load, 20*time.Second)
			options, hosts := play.Options{Scenario: s, Policy: policy.Default, Dispatchers: 2}, flatPricedHosts(6, 1, 0.3)
			result := must(sim.Run(t.Context(), sim.Options{MaxKeys: fewKeys, Options: options, Hosts: hosts, ScoreEvery: 50, Threads: 1}))
			for i, second := range report.New(result.Run, result.Tally, result.Facts).Series[10:] {
				if share := second.InTimeQPS / second.OfferedQPS; share < 0.99 {
					t.Errorf("second %d had %.2f%% in time", 10+i, 100*share)
				}
			}
		})
	}
}

func TestStallsThatParkingCannotCureCostNoMoreForIt(t *testing.T) {
	long.Test(t)
	if _, share := inTimeBetween(t, "testdata/cases/futile-parking.yaml", sim.Hosts{}, 10*time.Second, 25*time.Second); share < 0.39 {
		t.Errorf("%.2f%% in time", 100*share)
	}
}

func TestMachinesOnABadHostAreEjectedAndThenReplaced(t *testing.T) {
	long.Test(t)
	r, share := inTimeBetween(t, "testdata/cases/bad-host.yaml", sim.Hosts{}, 3*time.Second, 75*time.Second)
	if share < 0.999 {
		t.Errorf("%.2f%% in time", 100*share)
	}
	most := 0
	for _, v := range r.Versions {
		most = max(most, v.Pool["accel"]+v.Pool["mid"]+v.Pool["small"])
	}
	if last := r.Versions[len(r.Versions)-1].Pool; most != 105 || !maps.Equal(last, r.Pool) {
		t.Errorf("with 5 bad machines of 100, the pool grew to %d, and ended as %v", most, last)
	}
}

func TestRareLongFreezesOfEveryWorkerLeaveTimeToHedge(t *testing.T) {
	keepsEveryPromise(t, "testdata/cases/frozen-workers.yaml", 1)
}
