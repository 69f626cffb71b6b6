package sim_test

import (
	"fmt"
	"strings"
	"testing"
)

// The controllers are back first, so they wait. Registrars with their folders end that, and otherwise the played operator does.
func TestEveryControllerAndRegistrarRestarts(t *testing.T) {
	t.Parallel()
	for disk, by := range map[string]string{"kept": "confirmed by registrars", "empty": "confirmed by the operator"} {
		r, _ := playText(t, fmt.Sprintf(`name: power-cut
catalog: larkspur
budget_usd_per_hour: 1
demand_qps: 600
dispatchers: 2
classes: [{name: rank, share: 1, deadline: 100ms, sizes: [[100, 1]]}]
load: [{at: 0s, qps: 300}, {at: 30s, qps: 300}]
events:
  - {at: 5s, kill: {role: controller, count: 3, restart_after: 500ms}}
  - {at: 5s, kill: {role: registrar, count: 3, restart_after: 3500ms, disk: %s}}
`, disk), 1)
		if len(r.Violations) > 0 || !strings.Contains(fmt.Sprint(r.Versions), by) {
			t.Errorf("with %s folders, the versions are %+v; violations: %v", disk, r.Versions, r.Violations)
		}
	}
}
