package sim_test

import (
	"testing"

	"larkspur/lab/long"
)

// The first rollout names the version that the machines run, and so gives it a fair queue of its own.
func TestTheFirstRolloutCostsTenantsNoQuery(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r, _ := playText(t, `name: first-rollout
catalog: {name: c, types: [{name: small, usd_per_hour: 0.057, boot: 30s, curve: [[10, 2.96], [100, 9.48], [1000, 83.58]]}]}
budget_usd_per_hour: 10
demand_qps: 2000
dispatchers: 2
classes: [{name: ranking, share: 1, deadline: 120ms, sizes: [[20, 2], [200, 3], [600, 1]], least_scored: 0.3}]
tenants: [{name: web, weight: 3, traffic: 0.75}, {name: partner, weight: 1, traffic: 0.25}]
load: [{at: 0s, rated: 0.8}, {at: 3s, rated: 0.8}]
events: [{at: 1s, rollout: {version: "2"}}]
`, 1)
	keptEveryPromise(t, r)
	if r.InTimeShare < 1 {
		t.Errorf("%.2f%% were answered in full and in time", 100*r.InTimeShare)
	}
}
