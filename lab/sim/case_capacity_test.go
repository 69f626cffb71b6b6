package sim_test

import (
	"strings"
	"testing"
	"time"

	"larkspur/internal/serve/policy"
	"larkspur/lab/check"
	"larkspur/lab/long"
	"larkspur/lab/play"
	"larkspur/lab/report"
	"larkspur/lab/scenario"
	"larkspur/lab/sim"
)

// playFrom plays a scenario under the default policy, and counts from a time on. Its callers judge the share in time,
// so it fails the test only for a violation of another promise.
func playFrom(t *testing.T, s *scenario.Scenario, from time.Duration) *report.Result {
	t.Helper()
	options := play.Options{Scenario: s, Policy: policy.Default, Dispatchers: max(2, s.Dispatchers)}
	result, err := sim.Run(t.Context(), sim.Options{MaxKeys: fewKeys, Options: options, ScoreEvery: 200, Threads: 1})
	if err != nil {
		t.Fatal(err)
	}
	r := report.New(result.Run, result.Tally, result.Facts)
	if err := r.CountFrom(from); err != nil || !r.Valid {
		t.Fatal(err, r.Err())
	}
	for _, v := range r.Violations {
		if !strings.HasPrefix(string(v.Clause), "2.") {
			t.Error(v)
		}
	}
	return r
}

func readScaled(t *testing.T, path string, scale float64) *scenario.Scenario {
	t.Helper()
	s, err := scenario.ReadScaled(path, scale)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestACellUnderPressureLeavesNoCapacityUnused(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for name, c := range map[string]struct {
		scale      float64
		from       time.Duration
		share, qps float64 // the least in time
	}{
		"lost-zone-noisy": {scale: 0.1, from: 20 * time.Second, share: 0.63},
		"rated-noisy":     {scale: 1, from: 12 * time.Second, share: 0.85},
		"overload-noisy":  {scale: 1, from: 10 * time.Second, qps: 14_000},
		"capacity-zero":   {scale: 1, from: 4 * time.Second, share: 0.98},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := playFrom(t, readScaled(t, "testdata/cases/"+name+".yaml", c.scale), c.from)
			share, qps := r.From.InTimeShare, float64(r.From.InTime)/(r.Seconds-r.From.At)
			t.Logf("%.4f in time, %.0f a second", share, qps)
			if share < c.share || qps < c.qps {
				t.Errorf("it should be %v, and %v a second", c.share, c.qps)
			}
		})
	}
}

func TestAnOverloadOnHostsThatStallBreaksNoPromise(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, name := range []string{"overload-stalls", "overload-noisy"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			wantNoViolation(t, playFrom(t, readScaled(t, "testdata/cases/"+name+".yaml", 1), 0))
		})
	}
}

func TestMoreLoadNeverGivesLessGoodput(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const from, end = 3 * time.Second, 3*time.Second + check.Window
	for _, name := range []string{"peak", "rough"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			best := 1.0 // the rating
			for _, load := range []float64{1, 1.1, 1.5, 3} {
				s := readScaled(t, name, 0.04)
				s.Load = scenario.Load{{Rated: load}, {At: end, Rated: load}}
				r := playFrom(t, s, from)
				goodput := r.From.InTimeProductShare * float64(r.From.Offered) / (end - from).Seconds() / r.RatedQPS
				t.Logf("at %v times the rating, %.3f of it is in time", load, goodput)
				if goodput < 0.97*best {
					t.Errorf("that is over 3%% less than %.3f", best)
				}
				best = max(best, goodput)
			}
		})
	}
}

// Just past its capacity, a cell's queue can stand at its bound, where queries age until no batch has time for them.
func TestASlightOverloadIsRefusedAndNotLeftToExpire(t *testing.T) {
	long.Test(t)
	t.Parallel()
	s := readScaled(t, "peak", 0.1)
	s.Load = scenario.Load{{Rated: 1.07}, {At: 12 * time.Second, Rated: 1.07}}
	if r := playFrom(t, s, 0); len(r.Violations) > 0 {
		t.Error(r.Violations)
	}
}
