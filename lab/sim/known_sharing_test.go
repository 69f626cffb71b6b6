package sim_test

import (
	"testing"
	"time"

	"larkspur/internal/serve/policy"
	"larkspur/lab/check"
	"larkspur/lab/known"
	"larkspur/lab/long"
	"larkspur/lab/play"
	"larkspur/lab/report"
	"larkspur/lab/scenario"
	"larkspur/lab/sim"
)

func TestASharedModelIsWholeAsSoonAsItsFloodEnds(t *testing.T) {
	long.Test(t)
	t.Parallel()
	keepsClause(t, readScaled(t, "testdata/shop/mild-flood.yaml", 1), check.ModelShare)
}

func TestASmallSharedCellShortensBeforeItRefuses(t *testing.T) {
	long.Test(t)
	t.Parallel()
	keepsClause(t, readScaled(t, "testdata/shop/mild-flood.yaml", 1), check.ShortenFirst)
}

func TestKnownIssueManyModelsOnAFewAcceleratorsKeepPromise2(t *testing.T) {
	known.Issue(t, "a model with one or two slots waits behind the others' batches, which no rehearsal plays")
	wantKeptOn(t, readScaled(t, "testdata/shop/few-accelerators.yaml", 1), sim.Hosts{})
}

func TestKnownIssueATenantMaySpendItsWholeShareOnAQuietModel(t *testing.T) {
	known.Issue(t, "a tenant gets its share of each model's machines, and is owed its share of the pool")
	_, r := playShop(t, readScaled(t, "testdata/shop/quiet-model-flood.yaml", 1), 200)
	wantNoViolation(t, r)
}

func TestKnownIssueAModelThatIsSuddenlyTheBusiestKeepsPromise2(t *testing.T) {
	known.Issue(t, "its further copies are loaded only once its load has come")
	keepsClause(t, readScaled(t, "testdata/shop/sudden-swap.yaml", 1), check.ModelShare)
}

func TestKnownIssueAFloodThatParksMachinesCostsAnotherModelNothing(t *testing.T) {
	known.Issue(t, "the models share the hosts' CPU, and so the waits for it")
	wantKeptOn(t, readScaled(t, "testdata/shop/parking-flood.yaml", 1), flatPricedHosts(1, 2, 0.25))
}

func TestManyModelsKeepPromise2OnSlowerCores(t *testing.T) {
	long.Test(t)
	t.Parallel()
	s := readScaled(t, "many-models", 0.1)
	s.Load[1].At, s.Events, s.Dispatchers = 4*time.Second, nil, 3
	wantKeptOn(t, s, flatPricedHosts(1, 32, 0.7))
}

func wantKeptOn(t *testing.T, s *scenario.Scenario, hosts sim.Hosts) {
	t.Helper()
	options := play.Options{Scenario: s, Policy: policy.Default, Dispatchers: s.Dispatchers}
	result, err := sim.Run(t.Context(), sim.Options{Options: options, ScoreEvery: 200, Hosts: hosts})
	if err != nil {
		t.Fatal(err)
	}
	wantNoViolation(t, report.New(result.Run, result.Tally, result.Facts))
}
