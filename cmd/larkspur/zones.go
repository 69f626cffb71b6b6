package main

import (
	"context"
	"fmt"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/telemetry"
	"larkspur/internal/control/admin"
)

func init() {
	register("insure-zone", groupOperate, "Keep enough machines to meet the demand without any one zone, or stop doing so.", &insureZoneCommand{})
}

type insureZoneCommand struct {
	changeFlags
	State string `arg:"" enum:"on,off" help:"on or off. With --dry-run, the command shows the price."`
}

func (c *insureZoneCommand) Run(ctx context.Context) error {
	return c.send(ctx, admin.Change{InsureZone: new(c.State == "on")})
}

func showAllIn(t table, a *catalog.AllIn) {
	perBillion := ""
	if a.PerBillionUSD > 0 {
		perBillion = fmt.Sprintf("; $%.0f a billion answers", a.PerBillionUSD)
	}
	own := ""
	if a.OwnUSD > 0 {
		own = fmt.Sprintf("$%.2f for your own machines, ", a.OwnUSD)
	}
	t.row("all in\t$%.2f an hour, with %s$%.2f for %g planned cores and $%.2f for traffic between zones%s",
		a.TotalUSD, own, a.CoresUSD, a.Cores, a.TrafficUSD, perBillion)
}

func showZones(t table, s *telemetry.Status) {
	if len(s.Zones) == 0 {
		return
	}
	t.row("\nZONE\tQUERIES/S\tCROSSING\tRENTED FOR\tMACHINES\tDISPATCHERS\tSTATE")
	for _, z := range s.Zones {
		state := "in use"
		if z.Avoided {
			state = "avoided: its machines died, or never came up"
		} else if s.InsureZone {
			state = "in use; insure-zone is on"
		}
		t.row("%s\t%.0f\t%.1f%%\t%.0f%%\t%d\t%d\t%s", z.Name, z.OfferedQPS, 100*z.CrossedShare, 100*z.PlannedShare, z.Serving, z.Dispatchers, state)
	}
}
