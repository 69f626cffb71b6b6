package main

import (
	"cmp"
	"fmt"
	"strings"

	"larkspur/internal/base/config"
	"larkspur/internal/base/telemetry"
)

// showPipelines adds a table of the pipelines, if there are any.
func showPipelines(t table, pipelines []telemetry.Pipeline) {
	if len(pipelines) == 0 {
		return
	}
	t.row("\nPIPELINE\tDEMAND\tRATING\tQUERIES/S\tIN TIME\tSHRUNK\tFELL BACK\tMEDIAN\tP99\tFALLBACK\tSTAGES, WITH THEIR TIME")
	for _, p := range pipelines {
		r := &p.Recent
		share := func(n uint64) string {
			if r.Queries == 0 {
				return "-"
			}
			return fmt.Sprintf("%.2f%%", 100*float64(n)/float64(r.Queries))
		}
		median, p99 := latencyCells(&r.RecentTraffic)
		t.row("%s\t%s\t%.0f\t%.0f\t%s\t%s\t%s\t%s\t%s\t%s\t%s", p.Name, demandCell(p.DemandQPS, p.AutoDemand), p.RatedQPS, r.OfferedQPS,
			share(r.Queries-r.Missed), share(r.Shrunk), share(r.FellBack), median, p99, cmp.Or(p.Fallback, "-"), stagesCell(p.Stages))
	}
}

// stagesCell writes them as in "light (40%), then heavy on the best 100 (60%)".
func stagesCell(stages []config.Stage) string {
	var parts []string
	for _, s := range stages {
		text := s.Model
		if s.Best > 0 {
			text += fmt.Sprintf(" on the best %d", s.Best)
		}
		parts = append(parts, fmt.Sprintf("%s (%.0f%%)", text, 100*s.Share))
	}
	return strings.Join(parts, ", then ")
}
