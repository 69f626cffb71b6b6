package sim_test

import (
	"testing"

	"larkspur/internal/serve/policy"
	"larkspur/lab/long"
)

// The fast machine has one dispatcher, which has no time for the slow ones' batches too. So half of them make a cell of their own.
func TestOneFastMachineAndManySlowOnesHoldTheFastOnesRating(t *testing.T) {
	long.Test(t)
	t.Parallel()
	s := readScaled(t, "testdata/cases/fast-and-slow.yaml", 1)
	alone := s.Cluster
	alone.Pool = map[string]int{"fast": 1}
	r := playPlanned(t, s)
	wantNoViolation(t, r)
	if least := must(alone.Plan(policy.Default)).RatedQPS; r.RatedQPS < least {
		t.Errorf("it is rated for %.0f, and the fast machine alone for %.0f", r.RatedQPS, least)
	}
}

// The fast machine keeps its dispatcher busy enough to call for a second cell, in which no query would be in time.
func TestOneFastMachineAndAFewSlowOnesHoldTheFastOnesRating(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r, _ := playText(t, `{name: unequal, budget_usd_per_hour: 5, pool: {fast: 1, slow: 5}, dispatchers: 2,
  catalog: {name: unequal, features: 128, types: [
    {name: fast, usd_per_hour: 4, slots: 2, curve: [[1, 0.6], [8192, 5.4]], noise_cv: 0.02},
    {name: slow, usd_per_hour: 0.045, curve: [[1, 11.5], [20, 25.8], [200, 144.6]], noise_cv: 0.17, speed_spread: 0.19}]},
  classes: [{name: all, share: 1, deadline: 60ms, sizes: `+mixedSizes+`}], load: [{at: 0s, rated: 1}, {at: 10s, rated: 1}]}`, 1)
	wantNoViolation(t, r)
	if r.RatedQPS < 0.9*r.LimitQPS {
		t.Errorf("it is rated for %.0f of %.0f", r.RatedQPS, r.LimitQPS)
	}
}
