package main

import (
	"context"
	"os"
	"runtime"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/lab/bench"
	"larkspur/lab/load"
	"larkspur/lab/reference"
	"larkspur/lab/scenario"
	"larkspur/lab/stock"
)

func init() {
	register("loadgen", groupRole, "Offer a share of a bench's load.", &loadgenCmd{}, `hidden:""`)
}

// Stock client libraries allocate some 10 KB for each query, so their generator has a large heap, for fewer collections.
// It runs on one core, where a call takes two thirds of the CPU that it does on several.
const stockGarbageBytes = 128 << 20

type loadgenCmd struct {
	nodeFlags
	ScenarioJSON string            `name:"scenario-json" required:""`
	Dispatchers  []string          `required:""`
	Gateway      map[string]string `help:"A dispatcher's name, and its address for the scenario's protocol."`
	Index        int               `help:"Which generator this is, from 0."`
	Of           int               `help:"How many generators there are."`
	// ByID is playFlags.RouteByID.
	ByID bool          `name:"by-id" help:"Route each query by its ID."`
	Rows string        `help:"The file for the rows of a record."`
	Pace time.Duration `default:"${pace}" env:"LARKSPUR_LOADGEN_PACE" help:"The shortest turn under load."`
}

func (c *loadgenCmd) Run(ctx context.Context) error {
	s, err := readJSON[scenario.Scenario](c.ScenarioJSON)
	if err != nil {
		return err
	}
	var answers *reference.Set
	if reference.Command(s) != nil {
		answers, err = reference.Load(ctx, s, roleLog)
		if err != nil {
			return err
		}
	}
	return c.run(ctx, node.Client, c.Pace, func(loop *netloop.Loop) (running, error) {
		g, err := c.generator(loop, load.Options{Dispatchers: c.Dispatchers, Scenario: s, Share: c.Index, Shares: c.Of, ByID: c.ByID, Reference: answers})
		if err != nil {
			return running{}, err
		}
		return running{Control: bench.ServeLoad(loop, g, c.Rows, os.Stdout)}, nil
	})
}

func (c *loadgenCmd) generator(loop *netloop.Loop, o load.Options) (*load.Generator, error) {
	o.Secret = loop.Credentials().Token()
	if o.Scenario.Protocol == catalog.Native {
		warmHeap(32<<20, 16<<20)
		return load.New(loop, o), nil
	}
	loop.Pace(load.StockPace(o.Scenario))
	runtime.GOMAXPROCS(1)
	warmHeap(stockGarbageBytes*5/4, stockGarbageBytes*5/4)
	go collectOnOtherCores(loop.Done(), stockGarbageBytes)
	so := stock.Options{Gateways: c.Gateway, Credentials: loop.Credentials(), Writes: c.counters.Writes()}
	if c.faults != nil {
		so.Reach = c.faults.Admit
	}
	if c.faults != nil && o.Scenario.ClientZones != nil {
		so.Passed = c.faults.Passed
	}
	return load.NewStock(loop, o, so)
}
