package sim_test

import (
	"fmt"
	"testing"

	"larkspur/lab/known"
)

// Web sends 90% of its share. Every process is frozen 1.9% of the time, which excuses nothing.
func TestKnownIssueAFloodOnASmallPoolThatStallsCostsAnotherTenantNothing(t *testing.T) {
	known.Issue(t, "the cell lends the flood its spare time, which a stall's backlog would have needed")
	for seed := 1; seed <= 12 && !t.Failed(); seed++ {
		r, _ := playText(t, fmt.Sprintf(`
name: lending
seed: %d
catalog: larkspur
budget_usd_per_hour: 10
pool: {small: 20}
dispatchers: 2
classes: [{name: r, share: 1, deadline: 60ms, sizes: [[20, 1], [100, 1], [200, 1], [700, 1]]}]
tenants: [{name: web, weight: 3, traffic: 1}, {name: bulk, weight: 1, traffic: 0}]
load: [{at: 0s, qps: 380}, {at: 22s, qps: 380}]
events:
  - {at: 0s, noise: {stalls: [{every: 1s, for: 19ms}]}}
  - {at: 2s, flood: {tenant: bulk, qps: 900, deadline: 60ms, sizes: [[20, 1], [100, 1], [200, 1], [700, 1]], for: 20s}}
`, seed), 1)
		wantNoViolation(t, r)
	}
}
