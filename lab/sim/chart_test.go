package sim_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"larkspur/lab/long"
)

// chartCluster is the one that test/kubernetes installs, at the chart's default deadline. It takes a catalog and events.
const chartCluster = `name: chart
protocol: rest
catalog: %s
budget_usd_per_hour: 2
demand_qps: 210
dispatchers: 3
classes: [{name: search, share: 1, deadline: 500ms, sizes: [[100, 1]]}]
load: [{at: 0s, rated: 1}, {at: 135s, rated: 1}, {at: 135s, qps: 210}, {at: 190s, qps: 210}]
events:
  - {at: 2s, restart: {role: controller}}
  - {at: 2s, restart: {role: registrar}}
  - {at: 2s, restart: {role: dispatcher}}
  - {at: 5s, reclaim: {type: small, share: 1, notice: 120s}}
  - {at: 45s, reclaim: {type: small, share: 0.3, notice: 120s}}
  - {at: 65s, reclaim: {type: small, share: 0.34, notice: 120s}}
  - {at: 65s, restart: {role: controller}}
  - {at: 65s, restart: {role: registrar}}
  - {at: 65s, restart: {role: dispatcher}}
  - {at: 105s, kill: {role: cloud, count: 1, restart_after: 25s}}
  - {at: 140s, rollout: {version: "2", canary: 0}}
  - {at: 170s, restart: {role: worker}}
`

// test/kubernetes plays these events on real processes, and counts the answers. In order they are a restart or an upgrade, evictions, a
// taint with a drain, an outage of the API server, and at the demand a rollout and a restart of workers. No event excuses a miss here.
func TestTheChartsWorkloadIsInTimeThroughEveryEvent(t *testing.T) {
	long.Test(t)
	t.Parallel()
	catalog, err := filepath.Abs("testdata/cases/chart.yaml")
	if err != nil {
		t.Fatal(err)
	}
	r, _ := playText(t, fmt.Sprintf(chartCluster, catalog), 1)
	for _, v := range r.Violations {
		t.Error(v)
	}
	const window = 10 // seconds
	for from := range len(r.Series) - window + 1 {
		var offered, inTime float64
		for _, s := range r.Series[from : from+window] {
			offered, inTime = offered+s.OfferedQPS, inTime+s.InTimeQPS
		}
		if offered == 0 || inTime < 0.99*offered {
			t.Fatalf("from %v s on, %v of %v queries were in time", r.Series[from].At, inTime, offered)
		}
	}
}
