package main

import (
	"context"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/telemetry"
	"larkspur/internal/control/admin"
	"larkspur/internal/control/edits"
)

func init() {
	register("accept-config", groupOperate, "Let a model version also run with a configuration that 'larkspur status' lists.", &acceptConfigCommand{})
}

type acceptConfigCommand struct {
	changeFlags
	Version string `arg:"" help:"The version, as NAME/VERSION."`
	Digest  string `arg:"" help:"The configuration's digest. Accept it only if it gives the scores that the version is meant to give."`
}

func (c *acceptConfigCommand) Run(ctx context.Context) error {
	return c.sendBriefly(ctx, admin.Change{AcceptConfig: &edits.AcceptConfig{ModelID: catalog.ParseModelID(c.Version), Digest: c.Digest}})
}

func showOtherConfigs(t table, others []telemetry.OtherConfig) {
	for _, c := range others {
		id := catalog.ModelID{Model: c.Model, Version: c.Version}
		t.row("config\t%s has a configuration on %d of the %s machines that isn't known to be its own, so those get none of its queries. "+
			"Put the old one back, or if this one gives the right scores, run 'larkspur accept-config %[1]s %[4]s'", id, c.Machines, c.Type, c.Digest)
	}
}
