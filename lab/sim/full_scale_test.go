package sim_test

import (
	"os"
	"runtime"
	"testing"

	"larkspur/internal/serve/policy"
	"larkspur/lab/check"
	"larkspur/lab/play"
	"larkspur/lab/report"
	"larkspur/lab/sim"
)

func TestAnEarlySurgeAtFullScaleIsShortenedBeforeAnyIsRefused(t *testing.T) {
	if os.Getenv("LARKSPUR_FULL_SCALE") == "" {
		t.Skip("it takes minutes on several cores, so set LARKSPUR_FULL_SCALE")
	}
	s := readScaled(t, "testdata/cases/early-surge.yaml", 1)
	options := play.Options{Scenario: s, Policy: policy.Default, Dispatchers: s.Dispatchers}
	result := must(sim.Run(t.Context(), sim.Options{Options: options, ScoreEvery: 1000, Threads: runtime.GOMAXPROCS(0)}))
	r := report.New(result.Run, result.Tally, result.Facts)
	if !r.Valid {
		t.Fatal(r.Err())
	}
	for _, v := range r.Violations {
		if v.Clause == check.ShortenFirst {
			t.Error(v)
		}
	}
}
