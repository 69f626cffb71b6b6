package sim_test

import (
	"fmt"
	"testing"

	"larkspur/lab/known"
	"larkspur/lab/play"
	"larkspur/lab/report"
	"larkspur/lab/sim"
)

func wantNoViolation(t *testing.T, r *report.Result) {
	t.Helper()
	for _, v := range r.Violations {
		t.Error(v)
	}
}

func TestKnownIssueSomeRandomFaultsBreakPromise2(t *testing.T) {
	known.Issue(t, "with a third of its deadline lost on the way, a pool with large queries holds under 80% of its limit")
	for _, seed := range []uint64{970073} {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			text, _ := randomScenario(seed, false, false)
			r, _ := playText(t, text, 1)
			wantNoViolation(t, r)
		})
	}
}

// Each has two dispatchers here.
func TestKnownIssueTheRatingHoldsOnNoisyHosts(t *testing.T) {
	known.Issue(t, "a long freeze in one of two cells breaks a window, and no permitted rating holds on hosts that stall very often")
	for _, name := range []string{"shaky", "rough", "crowded"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			wantNoViolation(t, playFrom(t, readScaled(t, name, 0.1), 0))
		})
	}
}

func TestKnownIssueAnOverloadOnDistantHostsThatStallBreaksNoPromise(t *testing.T) {
	known.Issue(t, "a query that a stall has held up can't be refused at once, and no permitted rating holds on hosts that stall very often")
	for name, seeds := range map[string][]uint64{"rated-noisy": {1}, "overload-noisy": {5, 6}} {
		for _, seed := range seeds {
			t.Run(fmt.Sprint(name, "/seed", seed), func(t *testing.T) {
				t.Parallel()
				s := readScaled(t, "testdata/cases/"+name+".yaml", 1)
				s.Seed = seed
				wantNoViolation(t, playFrom(t, s, 0))
			})
		}
	}
}

func TestKnownIssueAPoolWithShortDeadlinesIsRatedNearItsLimit(t *testing.T) {
	known.Issue(t, "the allowance for hops leaves a very short deadline almost no time")
	r, _ := playText(t, `{name: short, catalog: larkspur, budget_usd_per_hour: 20, pool: {mid: 30}, dispatchers: 2,
  classes: [{name: quick, share: 1, deadline: 8ms, sizes: [[10, 1]]}], load: [{at: 0s, rated: 0.1}, {at: 12s, rated: 0.1}]}`, 1)
	wantNoViolation(t, r)
}

func TestKnownIssueAPoolWithHugeQueriesIsRatedNearItsCapacity(t *testing.T) {
	known.Issue(t, "a small pool with rare huge queries is rated under 90% of what it holds")
	s := readScaled(t, "testdata/cases/huge-trickle.yaml", 1)
	s.Workload.Classes, s.Events = s.Events[0].Classes, nil
	s.DemandQPS, s.Pool = 0, map[string]int{"small": 40}
	search := play.Options{Scenario: s, Policy: "pack", Dispatchers: 2, FindCapacity: true}
	capacity := *must(sim.Run(t.Context(), sim.Options{MaxKeys: fewKeys, Options: search, ScoreEvery: 50, Threads: 1})).CapacityQPS
	if rated := must(s.Plan("pack")).RatedQPS; rated < 0.9*capacity {
		t.Errorf("it is rated at %.0f, and holds %.0f", rated, capacity)
	}
}

// Its largest query is just short of huge, so the pool is promised 80% of its limit.
func TestKnownIssueAPoolWithQueriesThatAreNearlyHugeIsRatedNearItsLimit(t *testing.T) {
	known.Issue(t, "at 80% of its limit chance breaks a window every quarter of an hour, so it is rated lower")
	r, _ := playText(t, `{name: floor, catalog: larkspur, budget_usd_per_hour: 4, pool: {small: 42}, dispatchers: 2,
  classes: [{name: all, share: 1, deadline: 250ms, sizes: [[100, 5], [1000, 4], [10000, 1]]}], load: [{at: 0s, rated: 1}, {at: 30s, rated: 1}]}`, 1)
	wantNoViolation(t, r)
}
