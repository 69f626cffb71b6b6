package sim_test

import (
	"fmt"
	"testing"

	"larkspur/lab/known"
)

func TestKnownIssueWideQueriesOfASlowModelAreAnsweredAtTheRating(t *testing.T) {
	known.Issue(t, "the rating ignores that a dispatcher holds at most 256 MiB of open queries")
	t.Parallel()
	_, r := playShop(t, readScaled(t, "testdata/known/wide-and-slow.yaml", 1), 1) // only real rows take their memory
	if r.InTimeShare < 0.99 {
		t.Errorf("%.3f were in time at 0.9 of a rating of %.0f", r.InTimeShare, r.RatedQPS)
	}
}

func TestKnownIssueAFloodOfSmallQueriesLeavesThePoolAsItIs(t *testing.T) {
	known.Issue(t, "all of a flooder's queries are left out of the measured mix, so the whole demand is rented at the others' size")
	t.Parallel()
	r, _ := playText(t, `
name: other-size
catalog: {name: slow, types: [{name: m, usd_per_hour: 0.057, boot: 2s, curve: [[1, 8], [100, 130], [200, 250]]}]}
budget_usd_per_hour: 5
demand_qps: 300
dispatchers: 2
classes:
  - {name: small, share: 200, deadline: 600ms, sizes: [[10, 1]]}
  - {name: large, share: 25, deadline: 600ms, sizes: [[100, 1]]}
tenants: [{name: web, weight: 1, traffic: 1}, {name: app, weight: 1, traffic: 0}]
load: [{at: 0s, qps: 1}, {at: 40s, qps: 1}]
events:
  - {at: 0s, flood: {tenant: app, qps: 25, deadline: 600ms, sizes: [[100, 1]], for: 40s}}
  - {at: 0s, flood: {tenant: web, qps: 200, deadline: 600ms, sizes: [[10, 1]], for: 40s}}
  - {at: 10s, flood: {tenant: web, qps: 600, deadline: 600ms, sizes: [[10, 1]], for: 30s}}
`, 1)
	if r.PeakUSDPerHour > 1.6*r.USDPerHour {
		t.Errorf("the flood took the pool from $%.2f to $%.2f an hour", r.USDPerHour, r.PeakUSDPerHour)
	}
}

func TestKnownIssueAFullLoopShortensListsBeforeItRefuses(t *testing.T) {
	known.Issue(t, "a cut saves a dispatcher so little CPU that it would lose two fifths of the products")
	t.Parallel()
	if r := playPastTheCPU(t); r.LowestAnsweredShare < 0.99 {
		t.Errorf("%.3f were answered, with %.3f of the products", r.LowestAnsweredShare, r.ScoredShare)
	}
}

func TestKnownIssueATenantsLargePatientQueryCostsItsSmallOnesNothing(t *testing.T) {
	known.Issue(t, "a patient query is charged in full at once, against a burst that suits the cell's usual sizes")
	t.Parallel()
	r, _ := playText(t, `
name: patient
catalog: {name: small, types: [{name: m, usd_per_hour: 0.057, curve: [[10, 2.96], [100, 9.48], [500, 41.19], [1000, 83.58]]}]}
budget_usd_per_hour: 5
pool: {m: 5}
dispatchers: 1
classes:
  - {name: page, share: 500, deadline: 200ms, sizes: [[10, 1], [20, 1]]}
  - {name: bulk, share: 1, deadline: 10s, sizes: [[10000, 1]]}
tenants: [{name: web, weight: 1, traffic: 1}, {name: app, weight: 1, traffic: 0}]
load: [{at: 0s, qps: 0.01}, {at: 55s, qps: 0.01}]
events:
  - {at: 0s, flood: {tenant: web, qps: 200, deadline: 200ms, sizes: [[10, 1], [20, 1]], for: 55s}}
  - {at: 0s, flood: {tenant: app, qps: 300, deadline: 200ms, sizes: [[10, 1], [20, 1]], for: 55s}}
  - {at: 25s, flood: {tenant: app, qps: 0.7, deadline: 10s, sizes: [[10000, 1]], for: 30s}}
`, 1)
	if app := r.Tenants["app"]; app.InTimeShare < 0.99 {
		t.Errorf("at under half of its share, the tenant had %.3f in time", app.InTimeShare)
	}
}

func TestKnownIssueAFloodOfSmallQueriesCostsASmallTenantOfLargeOnesNothing(t *testing.T) {
	known.Issue(t, "a tenant's burst is sized by the whole cell's queries, and not by its own")
	t.Parallel()
	const text = `
name: small-tenant
catalog: {name: slow, types: [{name: m, usd_per_hour: 0.057, curve: [[1, 8], [100, 130], [200, 250]]}]}
budget_usd_per_hour: 5
pool: {m: 10}
dispatchers: 1
classes:
  - {name: page, share: 300, deadline: 1s, sizes: [[10, 1]]}
  - {name: list, share: 1, deadline: 1s, sizes: [[300, 1]]}
tenants: [{name: web, weight: 5, traffic: 1}, {name: bulk, weight: 5, traffic: 0}, {name: app, weight: 1, traffic: 0}]
load: [{at: 0s, qps: 0.01}, {at: 90s, qps: 0.01}]
events:
  - {at: 0s, flood: {tenant: web, qps: 307, deadline: 1s, sizes: [[10, 1]], for: 90s}}
  - {at: 0s, flood: {tenant: app, qps: 2.05, deadline: 1s, sizes: [[300, 1]], for: 90s}}
  - {at: 0s, flood: {tenant: bulk, qps: 650, deadline: 1s, sizes: [[10, 1]], for: 90s}}
`
	for seed := 1; seed <= 4; seed++ { // it takes a few of its queries close together
		if r, _ := playText(t, fmt.Sprint("seed: ", seed, text), 1); r.Tenants["app"].LowestShare < 0.99 {
			t.Fatalf("within its share, the tenant had %.3f in time in its worst 10 s", r.Tenants["app"].LowestShare)
		}
	}
}
