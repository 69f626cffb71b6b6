package kubernetes

import (
	"strings"
	"testing"
)

// No Pod can be rented at the backup's price, which is under its template's.
func TestTheValuesReachARestoredClusterAndOneWithNoMachines(t *testing.T) {
	u := newUser(t, "restored")
	u.install("")
	u.follow("Back up and restore", 0)
	u.run(upgrade + `--set settings.budget_usd_per_hour=1 \
		--set-json 'catalog.types=[{"name": "small", "usd_per_hour": 0.075, "preemptible": true, "curve": [[10, 2.96], [1000, 83.58]]}]'`)

	// The first hour has passed, and every controller loses its disk.
	u.run(`kubectl patch secret larkspur-tokens --patch '{"stringData": {"new-cluster-until": "2001-01-01T00:00:00Z"}}'
		kubectl scale statefulset larkspur-controller --replicas 0
		kubectl delete pvc data-larkspur-controller-{0,1,2}
		kubectl scale statefulset larkspur-controller --replicas 3
		kubectl wait --for create --timeout 5m pvc/data-larkspur-controller-0`)
	u.follow("Back up and restore", 1)
	u.follow("Back up and restore", 2)
	if s := u.awaitStatus("a leader", func(status) bool { return true }); s.Budget != 1 {
		t.Errorf("the restore undid the cut: %+v", s)
	}
	if file := u.run("larkspur export"); !strings.Contains(file, "0.075") {
		t.Fatalf("the values' price wasn't applied:\n%s", file)
	}

	u.run("helm upgrade larkspur deploy/helm --reset-then-reuse-values --set settings.budget_usd_per_hour=0")
	u.run("kubectl wait --for condition=Ready=false --timeout 5m pod -l " + componentLabel + "=dispatcher")
	u.run(upgrade + "--set settings.budget_usd_per_hour=3")
	if s := u.awaitReady(); s.Budget != 3 {
		t.Errorf("after a raise from 0, the status is %+v", s)
	}
}
