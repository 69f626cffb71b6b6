package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"larkspur/internal/base/telemetry"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/admin"
	"larkspur/internal/control/reserve"
	"larkspur/internal/serve/registrar"
)

func init() {
	register("status", groupOperate, "Show the pool, its price, its rating and its load.", &statusCommand{})
	register("versions", groupOperate, "List the last saved versions, and the reason for each.", &versionsCommand{})
	register("machines", groupOperate, "List the machines in the saved pool.", &machinesCommand{})
}

type statusCommand struct{ operatorFlags }

func (c *statusCommand) Run(ctx context.Context) error {
	return call(&c.operatorFlags, func(a *admin.Client) (telemetry.Status, error) { return a.Status(ctx) }, showStatus)
}

func showStatus(t table, s telemetry.Status) {
	demand := fmt.Sprintf("%.0f queries/s", s.DemandQPS)
	if s.AutoDemand {
		demand = "auto, now " + demand
	} else if s.DemandQPS == 0 {
		demand = "the most that the budget buys"
	}
	t.row("version\t%d (%.12s), policy %s, led by %s in term %d", s.Version, s.Hash, s.Policy, s.Controller.Name, s.Controller.Term)
	t.row("spend\t$%.2f an hour, of a budget of $%.2f; the cloud bills at most $%.2f", s.CommittedUSD, s.BudgetUSD, s.LedgerUSD)
	showAllIn(t, &s.AllIn)
	if s.RestoreUnconfirmed != "" {
		t.row("restore\tunconfirmed: %s", s.RestoreUnconfirmed)
	}
	if s.LimitsUnwitnessed != "" {
		t.row("limits\tunwitnessed: %s", s.LimitsUnwitnessed)
	}
	showOtherConfigs(t, s.OtherConfigs)
	if left := s.CountsInSeconds; left != nil && *left > 0 {
		t.row("renting\twaits %v more, until the cloud must have listed every machine from before the founding, the restore or the restart. "+
			"Until then the bill may be higher", time.Duration(*left)*time.Second)
	} else if left != nil {
		t.row("renting\twaits for the cloud to give one whole listing of its machines. Until then the bill may be higher")
	}
	if s.PredecessorsUSD > 0 {
		t.row("other clusters\t$%.2f an hour of the budget goes to machines that cluster %s left under this one's tag. "+
			"Restore its backup, or end them", s.PredecessorsUSD, strings.Join(s.Predecessors, ", "))
	}
	if s.CutPending {
		t.row("budget cut\tpending: earlier machines or requests may still be billed, and nothing more is asked for until they fit")
	}
	showMembersChange(t, s.MembersChange)
	t.row("demand\t%s", demand)
	showForecast(t, &s)
	t.row("reserve\t%.1f%% of the rating, for a target of %.6g%% in time; %s",
		100*s.Reserve.Share, 100*s.Reserve.InTimeTarget, reserve.Phase(s.Reserve.State).Meaning())
	t.row("load\t%.0f queries/s, of a rating of %.0f", s.Traffic.OfferedQPS, s.RatedQPS)
	if len(s.Pipelines) > 0 {
		t.row("\tHere and for each model, a pipeline's query counts once for each stage. The pipelines' own figures are below")
	}
	otherModels := keepWorstModels(&s)
	showOverloads(t, s.Models)
	if s.RegistrarsLimitRating {
		t.row("registrars\ttoo small: the machines are rated for %.0f queries/s, which needs %s", s.MachinesRatedQPS, registrar.Needs(s.MachinesRatedQPS))
	} else if s.RegistrarsRoomQPS > 0 {
		t.row("registrars\troom for %.0f IDs/s; the rating needs %s", s.RegistrarsRoomQPS, registrar.Needs(s.RatedQPS))
	}
	if s.MachinesRatedQPS > 0 && !s.RegistrarsLimitRating {
		t.row("dispatchers\ttoo few for %s: the machines are rated for %.0f queries/s", s.Protocol, s.MachinesRatedQPS)
	}
	if s.Traffic.P99 > 0 {
		t.row("in time\t%.0f queries/s; median %g ms, p99 %g ms", s.Traffic.InTimeQPS, s.Traffic.P50, s.Traffic.P99)
	}
	for _, cause := range slices.Sorted(maps.Keys(s.Traffic.MissedQPS)) {
		if qps := s.Traffic.MissedQPS[cause]; qps > 0 {
			t.row("%s\t%.1f queries/s", cause, qps)
		}
	}
	t.row("workers\t%s", countWorkers(&s.Workers))
	if m := s.Memory; m != nil {
		t.row("memory\t%.1f GB hold models, of %.1f GB", m.UsedGB, m.TotalGB)
	}
	if len(s.Models) > 0 {
		t.row("")
		showModels(t, s.Models)
	}
	if otherModels > 0 {
		t.row("These are the worst. 'larkspur models' also shows the other %d.", otherModels)
	}
	showPipelines(t, s.Pipelines)
	if len(s.Tenants) > 0 {
		t.row("")
		showTenants(t, s.Tenants)
	}
	showTroubles(t, &s)
	showZones(t, &s)
	t.row("\nWORKLOAD\tMEAN SIZE\tDEADLINES FROM\tDELAY\tJITTER")
	showWorkload(t, "declared", s.Workloads.Declared)
	showWorkload(t, "rated", s.Workloads.Rated)
	showWorkload(t, "planned", s.Workloads.Planned)
	t.row("\nTYPE\tPRICE\tIN POOL\tSERVING\tBOOTING\tWARNED\tDRAINING\tTHROTTLED\tWORK\tYOUR OWN\tWANTED")
	for _, m := range s.Types {
		wanted := "-"
		if m.Wanted != nil {
			wanted = fmt.Sprint(*m.Wanted)
		}
		t.row("%s\t$%g\t%d\t%d\t%d\t%d\t%d\t%d\t%.0f%%\t%d\t%s",
			m.Name, m.PriceUSD, m.Machines, m.Serving, m.Booting, m.Warned, m.Draining, m.Throttled, 100*m.Share, m.Own, wanted)
	}
	for _, m := range s.Types {
		if m.MeasuredTimes != "" {
			t.row("%s differs from the catalog, and is planned by its measured times: %s", m.Name, m.MeasuredTimes)
		}
	}
	t.row("\nDISPATCHER\tVERSION\tMACHINES\tQUERIES/S\tADDRESS\tHTTP\tGRPC\tCONCURRENCY LIMIT\tDELAY\tJITTER")
	for _, d := range s.Dispatchers {
		version := "silent"
		if d.Reporting {
			version = fmt.Sprint(d.Version)
		}
		if d.NoRegistrars {
			version += ", no registrars"
		}
		t.row("%s\t%s\t%d\t%.0f\t%s\t%s\t%s\t%.0f%%\t%.1f ms\t%.1f ms",
			d.Name, version, d.Machines, d.OfferedQPS, d.Addr, d.HTTP, d.GRPC, 100*d.BatchLimit, d.DelayMS, d.JitterMS)
	}
}

// showTroubles says why queries were missed lately, and names the workers and registrars that are unwell.
func showTroubles(t table, s *telemetry.Status) {
	if r := &s.Recent; len(r.Misses) > 0 {
		t.row("\nMISSED IN %d S\tQUERIES\tCAUSES", r.Seconds)
		all := telemetry.Culprit{Name: "in all", Total: r.Misses.Total(), Causes: r.Misses}
		for _, c := range slices.Concat([]telemetry.Culprit{all}, r.Dispatchers[:min(len(r.Dispatchers), maxCulprits)], r.Machines[:min(len(r.Machines), maxCulprits)]) {
			causes := c.Causes.MostFirst()
			for i, cause := range causes {
				causes[i] = fmt.Sprintf("%d %s", c.Causes[cause], cause)
			}
			t.row("%s\t%d\t%s", c.Name, c.Total, strings.Join(causes, ", "))
		}
	}
	if len(s.Workers.Workers) > 0 {
		t.row("")
		showWorkers(t, &s.Workers)
	}
	t.row("")
	showControllers(t, s.Controllers)
	showRegistrars(t, s.Registrars)
	if !slices.ContainsFunc(slices.Collect(maps.Values(s.Recent.Hops)), func(p telemetry.Percentiles) bool { return p.P999 > 0 }) {
		return // no query was timed, and zeros would read as measurements
	}
	t.row("\nHOP\tMEDIAN\tP99\tP99.9")
	for hop := range wire.Hops {
		p := s.Recent.Hops[hop.String()]
		t.row("%s\t%.1f ms\t%.1f ms\t%.1f ms", hop.String(), p.P50, p.P99, p.P999)
	}
}

// maxCulprits is how many dispatchers, and how many machines, the status names for their misses.
const maxCulprits = 5

func showWorkload(t table, name string, w telemetry.Workload) {
	t.row("%s\t%.1f\t%g ms\t%g ms\t%g ms", name, w.MeanSize, w.ShortestDeadlineMS, w.DelayMS, w.JitterMS)
}

type versionsCommand struct{ operatorFlags }

func (c *versionsCommand) Run(ctx context.Context) error {
	list := func(a *admin.Client) ([]telemetry.Version, error) { return a.Versions(ctx) }
	return call(&c.operatorFlags, list, func(t table, versions []telemetry.Version) {
		t.row("VERSION\tHASH\tMACHINES\tAN HOUR\tBUDGET\tRATING\tREASON")
		for _, v := range versions {
			t.row("%d\t%.12s\t%d\t$%.2f\t$%.2f\t%.0f\t%s", v.Version, v.Hash, v.Machines, v.CommittedUSD, v.BudgetUSD, v.RatedQPS, v.Reason)
		}
	})
}

type machinesCommand struct{ operatorFlags }

func (c *machinesCommand) Run(ctx context.Context) error {
	list := func(a *admin.Client) ([]admin.Machine, error) { return a.Machines(ctx) }
	return call(&c.operatorFlags, list, func(t table, machines []admin.Machine) {
		t.row("NAME\tTYPE\tSTATE\tPRICE")
		for _, m := range machines {
			t.row("%s\t%s\t%s\t$%g", m.Name, m.Type, m.State, m.PriceUSD)
		}
	})
}
