package main

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"larkspur/internal/base/telemetry"
	"larkspur/internal/control/admin"
	"larkspur/internal/control/rollout"
)

func init() {
	register("models", groupOperate, "Show each model version's weight, machines and traffic, the worst first, and then the pipelines.", &modelsCommand{})
}

// modelsInStatus is how many models `status` shows.
const modelsInStatus = 10

type modelsCommand struct {
	operatorFlags
	Match string `arg:"" optional:"" name:"text" help:"Show only the models whose names contain this."`
}

func (c *modelsCommand) Run(ctx context.Context) error {
	var pipelines []telemetry.Pipeline
	list := func(a *admin.Client) ([]telemetry.Model, error) {
		s, err := a.Status(ctx)
		pipelines = slices.DeleteFunc(s.Pipelines, func(p telemetry.Pipeline) bool { return !strings.Contains(p.Name, c.Match) })
		return slices.DeleteFunc(s.Models, func(m telemetry.Model) bool { return !strings.Contains(m.Name, c.Match) }), err
	}
	return call(&c.operatorFlags, list, func(t table, models []telemetry.Model) {
		switch {
		case len(models) > 0:
			showModels(t, telemetry.WorstFirst(models))
		case len(pipelines) > 0:
		case c.Match != "":
			t.row("No model's name contains %q.", c.Match)
		default:
			t.row("Nothing has been rolled out, so the cluster serves whatever its machines run. 'larkspur workers' shows that.")
		}
		showPipelines(t, pipelines)
	})
}

// keepWorstModels cuts a status down to its worst models and their types, and returns how many models it has left out.
func keepWorstModels(s *telemetry.Status) (others int) {
	all, hidden := telemetry.WorstFirst(s.Models), map[string]bool{}
	s.Models = all[:min(len(all), modelsInStatus)]
	for _, m := range all[len(s.Models):] {
		hidden[m.Name] = true
	}
	s.Types = slices.DeleteFunc(slices.Clone(s.Types), func(t telemetry.Type) bool { return hidden[t.Model] })
	return len(hidden)
}

// showOverloads names the model versions that get more than their own rating, which the cluster's sums can hide.
func showOverloads(t table, models []telemetry.Model) {
	for _, m := range models {
		for _, v := range m.Versions {
			if v.Over {
				t.row("over rating\t%s/%s gets %.0f queries/s, and is rated for %.0f", m.Name, v.Version, v.OfferedQPS, v.RatedQPS)
			}
		}
	}
}

func showModels(t table, models []telemetry.Model) {
	machines := "RENTED\tSERVING"
	if slices.ContainsFunc(models[0].Versions, func(v telemetry.ModelVersion) bool { return v.Copies != nil }) {
		machines = "COPIES\tZONES\tGB"
	}
	header := "MODEL\tWEIGHT\tGOAL\tDEMAND\tRATING\tQUERIES/S\tIN TIME\t" + machines + "\tAN HOUR\tOF BILL\tMISSED\tMEDIAN\tP99"
	titles := strings.Split(header, "\t")
	showCells(t, titles)
	for _, m := range models {
		cells := make([]string, len(titles))
		copy(cells, []string{m.Name, "", "", demandCell(m.DemandQPS, m.AutoDemand), fmt.Sprintf("%.0f", m.RatedQPS)})
		showCells(t, cells)
		for i := range m.Versions {
			showCells(t, versionCells(m.Name, &m.Versions[i]))
		}
	}
	for _, m := range models {
		if m.Trouble != "" {
			t.row("%s", m.Trouble)
		}
		if m.Rollout != nil && (len(models) < modelsInStatus || m.Rollout.Phase != string(rollout.Done)) {
			t.row("%s", describeRollout(&m))
		}
	}
	showShadows(t, models)
}

func demandCell(qps float64, auto bool) string {
	switch {
	case auto:
		return fmt.Sprintf("%.0f, auto", qps)
	case qps == 0:
		return "max"
	}
	return fmt.Sprintf("%.0f", qps)
}

func latencyCells(r *telemetry.RecentTraffic) (median, p99 string) {
	if r.P99 == 0 {
		return "-", "-"
	}
	return fmt.Sprintf("%g ms", r.P50), fmt.Sprintf("%g ms", r.P99)
}

func showCells(t table, cells []string) {
	values := make([]any, len(cells))
	for i, cell := range cells {
		values[i] = cell
	}
	t.row("%s"+strings.Repeat("\t%s", len(cells)-1), values...)
}

func versionCells(model string, v *telemetry.ModelVersion) []string {
	format := fmt.Sprintf
	inTime, named := "-", "-"
	if v.Recent.Queries > 0 {
		inTime = format("%.2f%%", 100*v.Recent.InTimeShare())
	}
	if v.DemandQPS > 0 {
		named = format("+%.0f", v.DemandQPS)
	}
	median, p99 := latencyCells(&v.Recent)
	return slices.Concat(
		[]string{format("  %s/%s", model, v.Version), format("%.4g%%", 100*v.Weight), format("%.4g%%", 100*v.Goal)},
		[]string{named, format("%.0f", v.RatedQPS), format("%.0f", v.OfferedQPS), inTime},
		machineCells(v),
		[]string{format("$%.2f", v.USD), format("%.1f%%", 100*v.BillShare), fmt.Sprint(v.Recent.Missed), median, p99},
	)
}

func machineCells(v *telemetry.ModelVersion) []string {
	c := v.Copies
	if c == nil {
		return []string{fmt.Sprint(v.Machines), fmt.Sprint(v.Serving)}
	}
	copies := fmt.Sprint(c.Held)
	if c.Loading > 0 {
		copies += fmt.Sprintf(", %d loading", c.Loading)
	}
	if c.Failed > 0 {
		copies += fmt.Sprintf(", %d failed", c.Failed)
	}
	return []string{copies, fmt.Sprint(c.ZoneCount()), fmt.Sprint(c.MemoryGB)}
}
