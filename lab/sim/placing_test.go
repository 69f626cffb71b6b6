package sim_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"larkspur/lab/long"
)

// Twelve models share about a dozen machines, and one of them is renewed every 10 s.
func TestModelsThatShareMachinesKeepEveryPromise(t *testing.T) {
	long.Test(t)
	catalog, err := filepath.Abs("testdata/shop/catalog.yaml")
	if err != nil {
		t.Fatal(err)
	}
	for name, event := range map[string]string{
		"two trade their shares": "swap_shares: {models: [1, 12], over: 20s}",
		"one is flooded":         "flood: {model: 9, qps: 2000, deadline: 200ms, sizes: [[200, 1]], for: 10s}",
		"the leader dies":        "kill: {role: leader, count: 1}",
		"a dispatcher dies":      "kill: {role: dispatcher, count: 1, restart_after: 15s}",
		"machines die":           "kill: {role: worker, count: 2}",
		"a worker restarts":      "kill: {role: worker, count: 1, restart_after: 1s}",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, _ := playText(t, fmt.Sprintf(`name: sharing
catalog: %s
budget_usd_per_hour: 3
demand_qps: 2000
dispatchers: 3
models: {count: 12, zipf: 1, memory_gb: [2, 1, 4, 0.5], min_zones: 2, refresh_every: 2m, load: {fixed: 500ms, per_gb: 500ms, slows_calls_by: 1.2}}
classes: [{name: q, share: 1, deadline: 200ms, sizes: [[50, 1], [150, 1]]}]
load: [{at: 0s, qps: 1500}, {at: 59s, qps: 1500}]
events: [{at: 21s, %s}]
`, catalog, event), 20)
			if r.Err() != nil || r.LowestModelShare < 0.99 {
				t.Errorf("the worst model had %v answered: %v", r.LowestModelShare, r.Violations)
			}
			if r.Rollouts != 5 || r.UnfinishedRollouts > 1 || *r.SlowestRollout > 20 {
				t.Errorf("%d rollouts, of which %d went on, and the slowest took %v s", r.Rollouts, r.UnfinishedRollouts, *r.SlowestRollout)
			}
		})
	}
}
