package main

import (
	"context"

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
