package sim_test

import (
	"testing"

	"larkspur/lab/long"
	"larkspur/lab/play"
	"larkspur/lab/report"
	"larkspur/lab/scenario"
	"larkspur/lab/sim"
)

// keepsEveryPromise plays a scenario file at a scale, and fails the test for each violation.
func keepsEveryPromise(t *testing.T, path string, scale float64) *report.Result {
	t.Helper()
	t.Parallel()
	s, err := scenario.ReadScaled(path, scale)
	if err != nil {
		t.Fatal(err)
	}
	result, err := sim.Run(t.Context(), sim.Options{MaxKeys: fewKeys, Options: play.Options{Scenario: s, Policy: "pack", Dispatchers: max(2, s.Dispatchers)}, ScoreEvery: 50, Threads: 1})
	if err != nil {
		t.Fatal(err)
	}
	r := report.New(result.Run, result.Tally, result.Facts)
	if err := r.Err(); err != nil {
		t.Error(err, r.Violations)
	}
	return r
}

// ratedAt returns the rating in force at a time, in seconds.
func ratedAt(r *report.Result, at float64) (qps float64) {
	for _, v := range r.Versions {
		if v.At <= at {
			qps = v.RatedQPS
		}
	}
	return qps
}

func TestALostZoneIsReratedAndReplaced(t *testing.T) {
	long.Test(t)
	r := keepsEveryPromise(t, "../../scenarios/lost-zone.yaml", 0.1)
	for _, lost := range []float64{10, 160} {
		if soon, later := ratedAt(r, lost+10), ratedAt(r, lost+80); soon > 0.7*r.RatedQPS || later < 30_000 {
			t.Errorf("after the loss at %v s the rating was %.0f, and then %.0f", lost, soon, later)
		}
	}
}

func TestAReclaimWhileTheCloudIsDown(t *testing.T) {
	long.Test(t)
	keepsEveryPromise(t, "testdata/cases/cloud-down-reclaim.yaml", 1)
}

func TestABudgetCutJustAfterAnOutageOfTheCloud(t *testing.T) {
	r := keepsEveryPromise(t, "testdata/cases/cut-after-outage.yaml", 1)
	if billed := r.Series[49].USDPerHour; r.USDPerHour <= 0.7 || billed > 0.7 {
		t.Errorf("the pool cost $%.2f an hour at first, and $%.2f ten seconds after the cut", r.USDPerHour, billed)
	}
}

func TestAShortNoticeRentsTheTypeThatBootsInTime(t *testing.T) {
	long.Test(t)
	if r := keepsEveryPromise(t, "testdata/cases/short-notice.yaml", 1); r.InTimeShare < 0.999 {
		t.Errorf("%.2f%% of queries were in time", 100*r.InTimeShare)
	}
}
