package sim_test

import (
	"strings"
	"testing"

	"larkspur/lab/long"
)

const floods = `
name: floods
catalog: larkspur
budget_usd_per_hour: 7
demand_qps: 3000
dispatchers: 2
clients: {count: 16}
classes: [{name: ranking, share: 1, deadline: 60ms, sizes: [[50, 3], [250, 4], [700, 1]]}]
load: [{at: 0s, qps: 2400}, {at: 26s, qps: 2400}]
events:
  - {at: 1s, flood: {tenant: partner, qps: 200, deadline: 60ms, sizes: [[5000, 1]], for: 12s, clients: 1}}
`

func TestAFloodCostsOnlyItsOwnTenant(t *testing.T) {
	t.Parallel()
	r, _ := playText(t, floods+`  - {at: 14s, flood: {tenant: bulk, qps: 400, deadline: 2s, sizes: [[1000, 1]], for: 12s}}
tenants: [{name: web, weight: 3, traffic: 0.75}, {name: partner, weight: 1, traffic: 0.25}, {name: bulk, weight: 0, traffic: 0}]
`, 1)
	if web, bulk := r.Tenants["web"], r.Tenants["bulk"]; web.LowestShare < 0.999 || bulk.SpareUsed == nil || *bulk.SpareUsed < 0.8 || len(r.Violations) > 0 {
		t.Errorf("web %+v, bulk %+v, violations %v", web, bulk, r.Violations)
	}
	for _, v := range r.Versions {
		if v.At > 0 && (v.USDPerHour != r.USDPerHour || strings.Contains(v.Reason, "traffic changed")) {
			t.Errorf("a flood changed the plan at %.1f s: %s", v.At, v.Reason)
		}
	}
}

func TestATenantOfWeightZeroLosesNothingWhileTimeIsSpare(t *testing.T) {
	t.Parallel()
	r, _ := playText(t, `
name: spare
catalog: larkspur
budget_usd_per_hour: 10
demand_qps: 3000
dispatchers: 2
classes: [{name: ranking, share: 1, deadline: 60ms, sizes: [[50, 3], [250, 4], [700, 1]]}]
tenants: [{name: web, weight: 3, traffic: 1}, {name: bulk, weight: 0, traffic: 0}]
load: [{at: 0s, qps: 2400}, {at: 11s, qps: 2400}]
events:
  - {at: 1s, flood: {tenant: bulk, qps: 4000, deadline: 60ms, sizes: [[20, 1]], for: 4s}}
  - {at: 6s, flood: {tenant: bulk, qps: 90, deadline: 2s, sizes: [[1000, 1]], for: 5s}}
`, 1)
	if len(r.Violations) > 0 || r.Tenants["bulk"].InTimeShare < 0.99 {
		t.Errorf("bulk %+v, violations %v", r.Tenants["bulk"], r.Violations)
	}
}

func TestWithoutTenantsTheHeaviestSenderIsShedFirst(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r, _ := playText(t, floods, 1)
	if others, flood := r.Tenants["default"], r.Tenants["partner"]; others.LowestShare < 0.97 || flood.InTimeShare > 0.5 {
		t.Errorf("the others %+v, the flood %+v", others, flood)
	}
}

func TestSheddingSendersEndsWithTheOverload(t *testing.T) {
	t.Parallel()
	r, _ := playText(t, `
name: relief
catalog: larkspur
budget_usd_per_hour: 4.5
demand_qps: 1500
dispatchers: 2
clients: {count: 4, zipf: 1}
classes: [{name: ranking, share: 1, deadline: 60ms, sizes: [[30, 3], [150, 4], [400, 2], [1000, 1]]}]
load: [{at: 0s, rated: 1.6}, {at: 10s, rated: 1.6}, {at: 10s, rated: 0.97}, {at: 25s, rated: 0.97}]
`, 1)
	if r.LowestShare < 0.995 || len(r.Violations) > 0 {
		t.Errorf("the worst 10 s after the overload had %.2f%% in time; violations %v", 100*r.LowestShare, r.Violations)
	}
}

func TestATenantsMildFloodRentsNoMachine(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r, _ := playText(t, `{name: mild, catalog: larkspur, budget_usd_per_hour: 10, demand_qps: 2000, dispatchers: 2,
  classes: [{name: all, share: 1, deadline: 60ms, sizes: [[100, 1]]}],
  tenants: [{name: web, weight: 10, traffic: 1}, {name: bulk, weight: 0.1, traffic: 0}], load: [{at: 0s, qps: 300}, {at: 20s, qps: 300}],
  events: [{at: 3s, flood: {tenant: bulk, qps: 940, deadline: 60ms, sizes: [[200, 1]], for: 17s}}]}`, 1)
	for _, v := range r.Versions {
		if v.At > 0 && v.USDPerHour > r.USDPerHour {
			t.Fatalf("a flood changed the pool at %.1f s: %s", v.At, v.Reason)
		}
	}
}

func TestATenantIsServedAsSoonAsItsFloodEnds(t *testing.T) {
	t.Parallel()
	keepsEveryPromiseBesideAFlood(t, `seed: 51
pool: {small: 20}
classes: [{name: r, share: 1, deadline: 60ms, sizes: [[30,3],[150,4],[400,2],[1000,1]]}]
tenants: [{name: web, weight: 3, traffic: 0.7639034627492131}, {name: bulk, weight: 1, traffic: 0.23609653725078694}]
load: [{at: 0s, rated: 0.953}, {at: 22s, rated: 0.953}]
events:
  - {at: 3s, flood: {tenant: bulk, qps: 2486.7, deadline: 100ms, sizes: [[250,1]], for: 3s}}
`)
}
