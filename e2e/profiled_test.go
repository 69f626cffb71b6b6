package e2e

import (
	"encoding/json"
	"regexp"
	"strings"
	"testing"

	"larkspur/lab/mockmodel"
)

// withSteadyTimes gives each batch of a profiled catalog 1 ms, with no noise. A quick profile takes one stall of its host for the
// model's own pace, and no pool may then meet a deadline.
func withSteadyTimes(catalog string) string {
	catalog = regexp.MustCompile(`\[(\d+), [\d.]+\]`).ReplaceAllString(catalog, "[$1, 1]")
	return regexp.MustCompile(`(noise_cv|speed_spread): [\d.]+`).ReplaceAllString(catalog, "$1: 0")
}

func TestAProfiledCatalogNeverGivesSimulatedScores(t *testing.T) {
	u, server := newUser(t), mockmodel.Start(t, mockmodel.Habits{})
	profiled := u.start("profile", server.URL, "--type=cpu", "--usd-per-hour=0.05", "--largest=20", "--slots=1", "--repeats=2", "--duty=1", "--soak=0").succeed()
	if !strings.Contains(profiled, "whole: true") {
		t.Errorf("without per_row, the catalog is %s", profiled)
	}
	catalog := u.write("catalog.yaml", withSteadyTimes(profiled))
	scenario := u.write("s.yaml", `{name: s, catalog: catalog.yaml, budget_usd_per_hour: 1, demand_qps: 5, dispatchers: 1,
classes: [{name: c, share: 1, deadline: 3s, sizes: [[2, 1]]}], load: [{at: 0s, qps: 5}, {at: 10s, qps: 5}]}`)
	if r := u.start("sim", scenario, "--free-cpu", "--json").passed(); r.Checked == 0 {
		t.Errorf("sim checked no query: %+v", r.Totals)
	}
	up := u.start("up", scenario, "--json")
	up.awaitText("credentials")
	var cluster struct {
		Credentials string
		Dispatchers []struct{ Addr string }
	}
	if err := json.Unmarshal([]byte(up.stdout.String()), &cluster); err != nil {
		t.Fatal(err)
	}
	where := []string{"--catalog", catalog, "--dispatchers", cluster.Dispatchers[0].Addr, "--credentials", cluster.Credentials}
	answered := func() bool {
		query := u.start("query", "1", "--features=0.25,0", "--deadline=1s", "--json")
		if query.exit() == 0 && !strings.Contains(query.stdout.String(), `"m"`) {
			t.Fatalf("a query got %s", query.stdout.String())
		}
		return query.exit() == 0
	}
	u.start(append([]string{"worker", "--simulate", "--name=simulated", "--seat=1"}, where...)...)
	u.await("the simulated worker", func() bool { return !answered() && strings.Contains(u.start("workers").succeed(), "simulated") })
	for range 3 {
		answered()
	}
	u.start(append([]string{"worker", "--model", server.URL + "?per_row=*", "--model-version=1"}, where...)...)
	u.await("a real answer", answered)
	u.await("a rating for what the worker declares", func() bool { return strings.Contains(u.start("versions").succeed(), "merges and splits") })
}
