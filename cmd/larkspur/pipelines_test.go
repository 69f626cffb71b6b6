package main

import (
	"strings"
	"testing"

	"larkspur/internal/base/config"
	"larkspur/internal/base/telemetry"
)

func TestStatusHasALineForEachPipeline(t *testing.T) {
	stages := []config.Stage{{Model: "light", Share: 0.4}, {Model: "heavy", Best: 100, Share: 0.6}}
	recent := telemetry.RecentTraffic{OfferedQPS: 7, Queries: 200, Missed: 20, P50: 21, P99: 55}
	var out strings.Builder
	showStatus(table{&out}, telemetry.Status{Version: 3, Pipelines: []telemetry.Pipeline{
		{Name: "search", Stages: stages, Fallback: "light", DemandQPS: 300, RatedQPS: 320, Recent: telemetry.RecentPipeline{RecentTraffic: recent, Shrunk: 8, FellBack: 5}},
		{Name: "idle", Stages: stages, DemandQPS: 10, AutoDemand: true},
	}})
	const both = "light (40%), then heavy on the best 100 (60%)"
	for _, cells := range [][]string{
		{"PIPELINE", "DEMAND", "RATING", "QUERIES/S", "IN TIME", "SHRUNK", "FELL BACK", "MEDIAN", "P99", "FALLBACK", "STAGES, WITH THEIR TIME"},
		{"search", "300", "320", "7", "90.00%", "4.00%", "2.50%", "21 ms", "55 ms", "light", both},
		{"idle", "10, auto", "0", "0", "-", "-", "-", "-", "-", "-", both},
	} {
		if line := strings.Join(cells, "\t"); !strings.Contains(out.String(), "\n"+line+"\n") {
			t.Errorf("it lacks the line %q:\n%s", line, &out)
		}
	}
}
