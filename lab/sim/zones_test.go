package sim_test

import (
	"testing"
	"time"

	"larkspur/lab/cloud"
	"larkspur/lab/long"
	"larkspur/lab/play"
	"larkspur/lab/report"
	"larkspur/lab/sim"
)

// It plays the first three of the twelve pools that run dry, on a pool that is just large enough for a cell in each zone.
func TestOnePoolAfterAnotherRunsDry(t *testing.T) {
	long.Test(t)
	t.Parallel()
	s := readScaled(t, "../../scenarios/extra/dry-pools.yaml", 0.03)
	s.Events, s.Load[1].At = s.Events[:3], 260*time.Second
	result, err := sim.Run(t.Context(), sim.Options{MaxKeys: fewKeys, Options: play.Options{Scenario: s, Policy: "pack", Dispatchers: 3}, ScoreEvery: 50, Threads: 1})
	if err != nil {
		t.Fatal(err)
	}
	r := report.New(result.Run, result.Tally, result.Facts)
	if r.Err() != nil || r.InTimeShare < 0.999 || len(r.Pool) < 10 || result.CrossingShare > 0.01 {
		t.Errorf("%.3f%% in time on %v, with %.1f%% across zones: %v", 100*r.InTimeShare, r.Pool, 100*result.CrossingShare, r.Violations)
	}
}

// Two pools of small machines are more than the cloud's bucket of launches holds.
func TestARateLimitIsMetWithLargerMachines(t *testing.T) {
	long.Test(t)
	t.Parallel()
	s := readScaled(t, "../../scenarios/extra/dry-pools.yaml", 0.01)
	s.Events, s.Load[1].At = s.Events[:2], 250*time.Second
	s.Cloud = &cloud.Habits{Rents: cloud.Limit{Burst: 8, PerSecond: 0.02}}
	result, err := sim.Run(t.Context(), sim.Options{MaxKeys: fewKeys, Options: play.Options{Scenario: s, Policy: "pack", Dispatchers: 2}, ScoreEvery: 50, Threads: 1})
	if err != nil {
		t.Fatal(err)
	}
	if r := report.New(result.Run, result.Tally, result.Facts); r.Err() != nil || ratedAt(r, 245) < s.DemandQPS {
		t.Errorf("it ended with a rating of %.0f: %v", ratedAt(r, 245), r.Violations)
	}
}
