package main

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/admin"
)

func init() {
	register("budget", groupOperate, "Set the budget.", &budgetCommand{})
	register("demand", groupOperate, "Set the rate to rent for.", &demandCommand{})
	register("target", groupOperate, "Set the share of queries in time to aim for.", &targetCommand{})
	register("protocol", groupOperate, "Say how most queries arrive, so that the dispatchers are rated for it.", &protocolCommand{})
	register("catalog", groupOperate, "Replace the catalog.", &catalogCommand{})
	register("price", groupOperate, "Set the price of one type's new rentals.", &priceCommand{})
	register("drain", groupOperate, "Take a machine out of service, and replace it.", &drainCommand{})
	register("undrain", groupOperate, "Take a drained worker of your own back into service.", &undrainCommand{})
	register("remove-dispatcher", groupOperate, "Take a stopped dispatcher out of the membership.", &removeDispatcherCommand{})
}

// changeFlags are the flags that every command which saves a version embeds.
type changeFlags struct {
	operatorFlags
	DryRun      bool    `help:"Show what would change, and save nothing."`
	BaseVersion *uint64 `placeholder:"N" help:"Save nothing if an operator has changed the same setting since this version. Default: since this command began."`
}

func (f *changeFlags) send(ctx context.Context, change admin.Change) error {
	change.DryRun, change.BaseVersion = f.DryRun, f.BaseVersion
	return call(&f.operatorFlags, func(a *admin.Client) (admin.Result, error) { return a.Change(ctx, change) }, showResult)
}

// sendBriefly shows no pools, for a change that takes effect later.
func (f *changeFlags) sendBriefly(ctx context.Context, change admin.Change) error {
	change.DryRun, change.BaseVersion = f.DryRun, f.BaseVersion
	return call(&f.operatorFlags, func(a *admin.Client) (admin.Result, error) { return a.Change(ctx, change) }, showSaved)
}

func showSaved(t table, r admin.Result) {
	if r.Saved {
		t.row("Saved as version %d: %s", r.Version.Version, r.Reason)
	} else {
		t.row("Dry run, nothing saved: %s", r.Reason)
	}
}

func showResult(t table, r admin.Result) {
	before, after := r.Before, r.After
	showSaved(t, r)
	t.row("\n\tBEFORE\tAFTER")
	t.row("budget\t$%.2f\t$%.2f", before.BudgetUSD, after.BudgetUSD)
	t.row("an hour\t$%.2f\t$%.2f", before.CommittedUSD, after.CommittedUSD)
	t.row("rating\t%.0f\t%.0f", before.RatedQPS, after.RatedQPS)
	types := slices.AppendSeq(slices.Collect(maps.Keys(before.Pool)), maps.Keys(after.Pool))
	slices.Sort(types)
	for _, name := range slices.Compact(types) {
		t.row("%s\t%d\t%d", name, before.Pool[name], after.Pool[name])
	}
	if r.CutPending {
		t.row("\nThe cut is pending: the cloud may bill above the new budget until the extra machines have ended. See 'larkspur status'.")
	}
	if r.Short && r.NoCloud {
		t.row("\nThere is no cloud to rent from, and your own workers don't reach the demand. Start more with 'larkspur worker'.")
	} else if r.Short {
		t.row("\nThe budget or the quotas don't reach the demand. Load above the rating is refused.")
	}
}

type budgetCommand struct {
	changeFlags
	USD float64 `arg:"" name:"dollars" help:"Dollars an hour."`
}

func (c *budgetCommand) Run(ctx context.Context) error {
	return c.send(ctx, admin.Change{BudgetUSD: &c.USD})
}

type demandCommand struct {
	changeFlags
	modelFlag
	Rate string `arg:"" help:"Queries a second; 'auto' to follow the load; or 'max' for the most that the budget buys."`
}

func (c *demandCommand) Run(ctx context.Context) error {
	ofVersion := catalog.ParseModelID(c.Model).Version != ""
	switch c.Rate {
	case "auto":
		return c.send(ctx, admin.Change{Model: c.Model, AutoDemand: true})
	case "max":
		if !ofVersion {
			return c.send(ctx, admin.Change{Model: c.Model, DemandQPS: new(0.0)})
		}
	}
	// To the API, 0 means the most that the budget buys, which is not what someone who types 0 is after.
	qps, err := strconv.ParseFloat(c.Rate, 64)
	finite := err == nil && !math.IsInf(qps, 0)
	if ofVersion && (!finite || !(qps >= 0)) {
		return c.print(nil, fmt.Errorf("a version's own demand must be a rate of 0 or more, not %q", c.Rate), nil)
	}
	if !finite || !(qps > 0 || ofVersion) {
		return c.print(nil, fmt.Errorf("the demand must be a rate above 0, 'auto' or 'max', not %q", c.Rate), nil)
	}
	return c.send(ctx, admin.Change{Model: c.Model, DemandQPS: &qps})
}

type targetCommand struct {
	changeFlags
	Share string `arg:"" help:"From 99% to 99.999%, written as 99.9% or 0.999. A higher one may rent more machines."`
}

func (c *targetCommand) Run(ctx context.Context) error {
	number, percent := strings.CutSuffix(c.Share, "%")
	if percent {
		number += "e-2" // exact, where a division would turn 99.9% into 0.9990000000000001
	}
	share, err := strconv.ParseFloat(number, 64)
	if err != nil || math.IsNaN(share) || math.IsInf(share, 0) {
		return c.print(nil, fmt.Errorf("the target must be a share, such as 99.9%% or 0.999, not %q", c.Share), nil)
	}
	return c.send(ctx, admin.Change{InTimeTarget: &share})
}

type protocolCommand struct {
	changeFlags
	Name catalog.Protocol `arg:"" help:"native, grpc, grpc-stream, rest or rest-binary."`
}

func (c *protocolCommand) Run(ctx context.Context) error {
	return c.send(ctx, admin.Change{Protocol: &c.Name})
}

type catalogCommand struct {
	changeFlags
	modelFlag
	File string `arg:"" help:"A catalog file, or the name of a built-in one."`
}

func (c *catalogCommand) Run(ctx context.Context) error {
	text, err := catalog.Text(c.File)
	if err != nil {
		return c.print(nil, err, nil)
	}
	return c.send(ctx, admin.Change{Model: c.Model, Catalog: text})
}

type priceCommand struct {
	changeFlags
	Type string  `arg:"" help:"A type in the catalog."`
	USD  float64 `arg:"" name:"dollars" help:"Dollars an hour. Running machines keep their price."`
}

func (c *priceCommand) Run(ctx context.Context) error {
	return c.send(ctx, admin.Change{Price: &admin.Price{Type: c.Type, USD: c.USD}})
}

type drainCommand struct {
	changeFlags
	Machine string `arg:"" help:"A name from 'larkspur machines'."`
}

func (c *drainCommand) Run(ctx context.Context) error {
	return c.send(ctx, admin.Change{Drain: c.Machine})
}

type undrainCommand struct {
	changeFlags
	Worker string `arg:"" help:"A name from 'larkspur workers'."`
}

func (c *undrainCommand) Run(ctx context.Context) error {
	return c.send(ctx, admin.Change{Undrain: c.Worker})
}

type removeDispatcherCommand struct {
	changeFlags
	Name string `arg:"" help:"A name from 'larkspur status'."`
}

func (c *removeDispatcherCommand) Run(ctx context.Context) error {
	return c.send(ctx, admin.Change{RemoveDispatcher: c.Name})
}
