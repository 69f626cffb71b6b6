package sim_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"larkspur/lab/long"
)

// Every cell is a fifth over its rating. Each used to pass its excess to whichever had just stopped refusing, which refused it all.
func TestManyFullCellsShortenTheirOwnExcess(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r, _ := playText(t, `name: surge
catalog: market
budget_usd_per_hour: 220
demand_qps: 60000
dispatchers: 30
clients: {count: 200, zipf: 0.8}
client_zones: {a: 0.4, b: 0.35, c: 0.25}
classes: [{name: ranking, least_scored: 0.3, share: 1, deadline: 60ms, sizes: [[30, 3], [150, 4], [400, 2], [1000, 1]]}]
load: [{at: 0s, rated: 1.15}, {at: 6s, rated: 1.25}]
`, 1)
	wantNoViolation(t, r)
	if r.Overloaded*20_000 > r.Offered {
		t.Errorf("%d of %d queries were refused", r.Overloaded, r.Offered)
	}
}

// thirtyModels is a small market. It takes the least share of a list that callers accept, and the rest of the file.
const thirtyModels = `name: thirty
catalog: market
budget_usd_per_hour: 30
demand_qps: 8000
dispatchers: 3
clients: {count: 12, zipf: 0.5}
client_zones: {a: 0.4, b: 0.35, c: 0.25}
models: {count: 30, zipf: 1, memory_gb: [4, 1, 8, 0.5, 2], load: {fixed: 2s, per_gb: 2s, slows_calls_by: 1.2}, min_zones: 2}
classes: [{name: ranking, least_scored: %v, share: 1, deadline: 60ms, sizes: [[30, 3], [150, 4], [400, 2], [1000, 1]]}]
%s
`

func TestSharedMachinesKeepEveryPromiseThroughASurge(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const surge = "load: [{at: 0s, rated: 0.95}, {at: 5s, rated: 1.6}, {at: 14s, rated: 1.6}]\n"
	const tenants = "tenants: [{name: shop, weight: 3, traffic: 0.7}, {name: mail, weight: 1, traffic: 0.3}]"
	for name, text := range map[string]string{
		"short answers": fmt.Sprintf(thirtyModels, 0.3, surge),
		"tenants":       fmt.Sprintf(thirtyModels, 0.3, surge+tenants),
		"refusals":      fmt.Sprintf(thirtyModels, 1, surge),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, _ := playText(t, text, 1)
			wantNoViolation(t, r)
		})
	}
}

func TestSmallModelsDoNotCrossZonesByChance(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r, _ := playText(t, fmt.Sprintf(thirtyModels, 0.3, "load: [{at: 0s, rated: 0.95}, {at: 12s, rated: 0.95}]"), 1)
	wantNoViolation(t, r)
	if r.CrossZoneShare > 0.0045 {
		t.Errorf("%.4f of the bytes crossed a zone", r.CrossZoneShare)
	}
}

// The forecast used to double the pool at once. The rating then passed the load while the new machines were still loading.
func TestASharedPoolKeepsPromise2WhileItCatchesUpWithASurge(t *testing.T) {
	long.Test(t)
	t.Parallel()
	sizes, err := filepath.Abs("../../scenarios/sizes.csv")
	if err != nil {
		t.Fatal(err)
	}
	r, _ := playText(t, fmt.Sprintf(`name: catching-up
catalog: market
seed: 209
budget_usd_per_hour: 30
demand_qps: auto
dispatchers: 3
clients: {count: 24, zipf: 0.5}
client_zones: {a: 0.4, b: 0.35, c: 0.25}
models: {count: 16, zipf: 1.2, memory_gb: [8, 2, 4, 1], load: {fixed: 2s, per_gb: 2s, slows_calls_by: 1.2}, refresh_every: 20m, min_zones: 2}
classes:
  - {name: ranking, least_scored: 0.3, share: 0.9, deadline: 60ms, sizes: %q}
  - {name: checkout, share: 0.1, deadline: 60ms, sizes: [[20, 2], [60, 1]]}
load: [{at: 0s, qps: 8000}, {at: 20s, qps: 8000}, {at: 50s, qps: 13300}, {at: 135s, qps: 13300}]
`, sizes), 1)
	wantNoViolation(t, r)
}
