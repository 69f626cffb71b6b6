package main

import (
	"context"

	"larkspur/internal/base/telemetry"
	"larkspur/internal/control/admin"
	"larkspur/internal/control/edits"
)

func init() {
	register("tenant", groupOperate, "List, add, change and revoke the teams that share the pool.", &tenantCommand{})
}

type tenantCommand struct {
	List   tenantList   `cmd:"" default:"withargs" help:"Show each tenant's weight, load, refusals and share of the bill."`
	Add    tenantAdd    `cmd:"" help:"Add a tenant, and print its token once."`
	Weight tenantWeight `cmd:"" help:"Set a tenant's weight."`
	Token  tenantToken  `cmd:"" help:"Give a tenant a new token, and print it once. The old one stops working."`
	Revoke tenantRevoke `cmd:"" help:"Remove a tenant, and close its connections. 'default' shuts out the cluster's own client token."`
}

type tenantList struct{ operatorFlags }

func (c *tenantList) Run(ctx context.Context) error {
	list := func(a *admin.Client) ([]telemetry.Tenant, error) {
		s, err := a.Status(ctx)
		return s.Tenants, err
	}
	return call(&c.operatorFlags, list, func(t table, tenants []telemetry.Tenant) {
		if len(tenants) == 0 {
			t.row("There are no tenants. Add one with 'larkspur tenant add NAME'.")
		} else {
			showTenants(t, tenants)
		}
	})
}

func showTenants(t table, tenants []telemetry.Tenant) {
	t.row("TENANT\tSTATE\tWEIGHT\tSHARE\tQUERIES/S\tIN TIME\tREFUSED\tOF THE BILL\tAN HOUR")
	for _, x := range tenants {
		t.row("%s\t%s\t%g\t%.1f%%\t%.0f\t%.0f\t%.0f\t%.1f%%\t$%.2f",
			x.Name, x.State, x.Weight, 100*x.Share, x.OfferedQPS, x.InTimeQPS, x.RefusedQPS, 100*x.BillShare, x.USD)
	}
}

// tenantFlags are the flags and the argument that every command which changes a tenant embeds.
type tenantFlags struct {
	changeFlags
	Name string `arg:"" help:"The tenant's name."`
}

func (f *tenantFlags) change(ctx context.Context, edit edits.TenantEdit, newToken bool) error {
	edit.Name = f.Name
	change := admin.Change{Tenant: &admin.TenantChange{TenantEdit: edit, NewToken: newToken}, DryRun: f.DryRun, BaseVersion: f.BaseVersion}
	return call(&f.operatorFlags, func(a *admin.Client) (admin.Result, error) { return a.ChangeTenant(ctx, change) }, func(t table, r admin.Result) {
		showSaved(t, r)
		if r.Token != "" {
			t.row("\nIts token follows. The cluster keeps only a hash, so it can't be shown again.\n\n%s", r.Token)
		}
	})
}

type tenantAdd struct {
	tenantFlags
	Weight float64 `default:"1" help:"Its part of whatever is short. With 0 it gets only what is spare, and never causes renting."`
}

func (c *tenantAdd) Run(ctx context.Context) error {
	return c.change(ctx, edits.TenantEdit{Add: true, Weight: &c.Weight}, false)
}

type tenantWeight struct {
	tenantFlags
	Weight float64 `arg:"" help:"Its part of whatever is short. With 0 it gets only what is spare."`
}

func (c *tenantWeight) Run(ctx context.Context) error {
	return c.change(ctx, edits.TenantEdit{Weight: &c.Weight}, false)
}

type tenantToken struct{ tenantFlags }

func (c *tenantToken) Run(ctx context.Context) error {
	return c.change(ctx, edits.TenantEdit{}, true)
}

type tenantRevoke struct{ tenantFlags }

func (c *tenantRevoke) Run(ctx context.Context) error {
	return c.change(ctx, edits.TenantEdit{Revoke: true}, false)
}
