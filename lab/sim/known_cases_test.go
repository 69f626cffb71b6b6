package sim_test

import (
	"testing"

	"larkspur/internal/serve/policy"
	"larkspur/lab/cost"
	"larkspur/lab/known"
	"larkspur/lab/play"
	"larkspur/lab/report"
	"larkspur/lab/sim"
)

// keepsEveryPromiseOnSeeds plays a scenario with seeds from 1 up, until one breaks a promise.
func keepsEveryPromiseOnSeeds(t *testing.T, path string, seeds uint64, hosts sim.Hosts) {
	t.Helper()
	t.Parallel()
	for seed := range seeds {
		s := readScaled(t, path, 1)
		s.Seed = seed + 1
		options := play.Options{Scenario: s, Policy: policy.Default, Dispatchers: max(2, s.Dispatchers)}
		result := must(sim.Run(t.Context(), sim.Options{MaxKeys: fewKeys, Options: options, Hosts: hosts, ScoreEvery: 200, Threads: 1}))
		if r := report.New(result.Run, result.Tally, result.Facts); r.Err() != nil {
			t.Fatalf("seed %d: %v: %v", s.Seed, r.Err(), r.Violations[:min(2, len(r.Violations))])
		}
	}
}

func TestKnownIssueAKneeThatTheLoadNeverReachesIsInTheRating(t *testing.T) {
	known.Issue(t, "nothing drives a machine to its knee, so the catalog's is believed")
	keepsEveryPromiseOnSeeds(t, "../../scenarios/extra/wrong-knee.yaml", 1, sim.Hosts{})
}

func TestKnownIssueASmallPoolRefusesNothingOnceAnOverloadHasEnded(t *testing.T) {
	known.Issue(t, "the backlog of an overload costs the first queries after it, in about one run of 30")
	keepsEveryPromiseOnSeeds(t, "testdata/known/after-an-overload.yaml", 40, sim.Hosts{})
}

func TestKnownIssueEveryWindowHoldsWithRareHugeQueries(t *testing.T) {
	known.Issue(t, "such a pool is rated by its mean share of misses, and one huge miss is over 1% of a window's products")
	keepsEveryPromiseOnSeeds(t, "testdata/known/rare-huge.yaml", 4, sim.Hosts{})
}

func TestKnownIssueALargeQueryWithAShortDeadlineLeavesThePoolWellRated(t *testing.T) {
	known.Issue(t, "the rehearsal holds less of the limit than promise 2 requires")
	keepsEveryPromiseOnSeeds(t, "testdata/known/short-deadline.yaml", 1, sim.Hosts{})
}

func TestKnownIssueAFloodOfQueriesThatFillTheCellGetsTheRatedGoodput(t *testing.T) {
	known.Issue(t, "each one takes every machine for most of a deadline, so few can be admitted without harm to the other tenant")
	keepsEveryPromiseOnSeeds(t, "testdata/known/tight-cell-flood.yaml", 3, sim.Hosts{})
}

func TestKnownIssueAFloodWithAVeryShortDeadlineGetsTheRatedGoodput(t *testing.T) {
	known.Issue(t, "its batches score under half as many products a second, and the spare time can't make up the rating")
	keepsEveryPromiseOnSeeds(t, "testdata/known/urgent-flood.yaml", 1, sim.Hosts{})
}

func TestKnownIssueAGoClientsFloodBreaksNoPromiseOnSlowCores(t *testing.T) {
	known.Issue(t, "a refusal costs CPU too, so refusals come late")
	keepsEveryPromiseOnSeeds(t, "testdata/known/cpu-flood.yaml", 1, sim.Hosts{Costs: cost.Fitted(), Count: 1, Cores: 16, Speed: 0.2})
}
