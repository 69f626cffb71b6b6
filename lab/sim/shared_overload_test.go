package sim_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"larkspur/lab/long"
	"larkspur/lab/report"
	"larkspur/lab/sim"
)

// overloadEveryModel sends each of three shared models three times its rating, with deadlines from 120 ms to 3 s.
func overloadEveryModel(t *testing.T) *report.Result {
	r, _ := playText(t, fmt.Sprintf(`name: overload
catalog: %s
budget_usd_per_hour: 3
demand_qps: 800
dispatchers: 2
models: {count: 3, zipf: 1.6, memory_gb: [1]}
classes:
  - {name: a, share: 0.42, deadline: 120ms, sizes: [[10, 1], [40, 1], [100, 1]]}
  - {name: b, share: 0.18, deadline: 120ms, sizes: [[10, 1], [40, 1], [100, 1]], least_scored: 0.3}
  - {name: c, share: 0.2, deadline: 300ms, sizes: [[20, 1], [300, 1]]}
  - {name: d, share: 0.1, deadline: 300ms, sizes: [[20, 1], [300, 1]], least_scored: 0.3}
  - {name: e, share: 0.1, deadline: 3s, sizes: [[1, 1], [600, 1]]}
load: [{at: 0s, rated: 3}, {at: 20s, rated: 3}]
`, shopCatalog(t)), 1)
	return r
}

func TestSharedModelsThatAreAllOverloadedLoseAlike(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := overloadEveryModel(t)
	checkSafe(t, r)
	least, most := 1.0, 0.0
	for _, m := range r.Models {
		least, most = min(least, m.InTimeShare), max(most, m.InTimeShare)
	}
	if most > 1.5*least {
		t.Errorf("the models have from %.3f to %.3f in time", least, most)
	}
}

func TestOverloadedSharedModelsAnswerWhatTheyAdmit(t *testing.T) {
	long.Test(t)
	t.Parallel()
	wantNoViolation(t, overloadEveryModel(t))
}

func TestAFloodOfSmallQueriesMovesNoSharedModelsRating(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r, _ := playText(t, fmt.Sprintf(`name: flood
catalog: %s
budget_usd_per_hour: 20
demand_qps: 3000
dispatchers: 3
clients: {count: 12, zipf: 0.5}
tenants: [{name: shop, weight: 3, traffic: 0.75}, {name: crawler, weight: 1, traffic: 0.25}]
models: {count: 6, zipf: 0.5, memory_gb: [4, 1, 3, 0.5, 2], load: {fixed: 2s, per_gb: 2s, slows_calls_by: 1.2}, min_zones: 2}
classes: [{name: a, share: 1, deadline: 60ms, sizes: [[30, 3], [150, 4], [400, 2], [1000, 0.3]]}]
load: [{at: 0s, qps: 2850}, {at: 22s, qps: 2850}]
events: [{at: 8s, flood: {tenant: crawler, model: 1, qps: 4500, deadline: 60ms, sizes: [[50, 1]], for: 14s}}]
`, shopCatalog(t)), 1)
	wantNoViolation(t, r)
}

func shopCatalog(t *testing.T) string {
	path, err := filepath.Abs("testdata/shop/catalog.yaml")
	if err != nil {
		t.Fatal(err)
	}
	return path
}

func TestAQuietSharedModelIsServedWhileItsRatingCatchesUpWithItsShare(t *testing.T) {
	long.Test(t)
	t.Parallel()
	wantKeptOn(t, readScaled(t, "testdata/shop/rising-model.yaml", 1), sim.Hosts{})
}
