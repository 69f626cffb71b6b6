package sim_test

import (
	"testing"

	"larkspur/internal/serve/policy"
	"larkspur/lab/known"
	"larkspur/lab/long"
	"larkspur/lab/sim"
)

// The dispatchers are the planner's, unless the scenario fixes them.
func TestTheRatingHoldsOnNoisyHosts(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, name := range []string{"shaky", "rough", "bad-hosts"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := readScaled(t, name, 0.1)
			s.Dispatchers = must(s.Plan(policy.Default)).Dispatchers
			wantNoViolation(t, playFrom(t, s, 0))
		})
	}
}

func TestTheReserveAnswersStallsInAClustersFirstSeconds(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r, _ := playText(t, `{name: early, catalog: larkspur, seed: 970529, budget_usd_per_hour: 4.5, demand_qps: 1500, dispatchers: 4,
  clients: {count: 4, zipf: 1}, load: [{at: 0s, rated: 0.9}, {at: 30s, rated: 0.9}],
  classes: [{name: ranking, share: 1, deadline: 60ms, sizes: [[30, 3], [150, 4], [400, 2], [1000, 1]]}],
  events: [{at: 0s, noise: {delay: 6ms, stalls: [{every: 1s, for: 10ms}, {every: 5s, for: 25ms}]}}]}`, 1)
	if rated := ratedAt(r, 12); rated > 0.93*r.RatedQPS {
		t.Errorf("12 s into the stalls, the rating is %.0f of %.0f", rated, r.RatedQPS)
	}
}

func TestEveryWindowHoldsAtTensOfQueriesASecond(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, path := range []string{"testdata/cases/trickle.yaml", "paper-rm2-gpus"} {
		t.Run(path, func(t *testing.T) { keepsEveryPromiseOnSeeds(t, path, 15, sim.Hosts{}) })
	}
}

func TestAFixedDemandIsRentedForInTheMixOfALightLoad(t *testing.T) {
	long.Test(t)
	keepsEveryPromiseOnSeeds(t, "testdata/cases/new-mix-steps-up.yaml", 1, sim.Hosts{})
}

func TestLighterTrafficIsRatedDuringAnOverload(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r, _ := playText(t, `{name: lighter, catalog: larkspur, budget_usd_per_hour: 5, pool: {small: 30}, dispatchers: 2,
  classes: [{name: all, share: 1, deadline: 60ms, sizes: [[400, 1]]}], load: [{at: 0s, rated: 8}, {at: 40s, rated: 8}],
  events: [{at: 2s, classes: [{name: all, share: 1, deadline: 60ms, sizes: [[100, 1]]}]}]}`, 1)
	if last := r.Series[len(r.Series)-1]; last.RatedQPS < 0.8*last.InTimeQPS {
		t.Errorf("it is rated at %.0f, and answers %.0f in time", last.RatedQPS, last.InTimeQPS)
	}
}

func TestASmallCellOfAcceleratorsRefusesNothingUnderItsRating(t *testing.T) {
	keepsEveryPromiseOnSeeds(t, "testdata/cases/few-accelerators.yaml", 2, sim.Hosts{})
}

// A fifth of its machines stall while a change of classes has it overloaded.
func TestASmallPoolsAdmittedQueriesAreInTimeWhileSomeHostsStall(t *testing.T) {
	long.Test(t)
	t.Parallel()
	text, _ := randomScenario(960353, false, false)
	r, _ := playText(t, text, 1)
	wantNoViolation(t, r)
}

// The one machine that is left of a type happens to be quick, and then the pool goes back to that type.
func TestOneQuickMachineSpeaksForNoOthers(t *testing.T) {
	long.Test(t)
	t.Parallel()
	text, _ := randomScenario(990950, false, false)
	r, _ := playText(t, text, 1)
	wantNoViolation(t, r)
}

// largerQueries is a small pool, where one of two tenants starts to send so many queries a second, of which two that meet are a miss.
func largerQueries(qps string) string {
	return `{name: larger, catalog: larkspur, budget_usd_per_hour: 5, pool: {small: 7}, dispatchers: 2,
  classes: [{name: all, share: 1, deadline: 60ms, sizes: ` + mixedSizes + `}],
  tenants: [{name: web, weight: 3, traffic: 1}, {name: bulk, weight: 1, traffic: 0}], load: [{at: 0s, rated: 0.9}, {at: 40s, rated: 0.9}],
  events: [{at: 3s, flood: {tenant: bulk, qps: ` + qps + `, deadline: 60ms, sizes: [[1990, 1]], for: 35s}}]}`
}

// They are just over its share at first, and the pool is soon rated for a twentieth of what it was.
func TestOneTenantsLargerQueriesGetNoOtherTenantsRefused(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r, _ := playText(t, largerQueries("4"), 1)
	wantNoViolation(t, r)
	if r.InTimeShare < 0.99 {
		t.Errorf("%.1f%% of the queries were in time", 100*r.InTimeShare)
	}
}

func TestKnownIssueATenantsUndeclaredLargerQueriesAreInTimeWithinItsShare(t *testing.T) {
	known.Issue(t, "the rating takes some seconds to follow their size, and until then they count as within the tenant's share")
	r, _ := playText(t, largerQueries("3"), 1)
	wantNoViolation(t, r)
}
