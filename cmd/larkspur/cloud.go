package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/lab/bench"
	"larkspur/lab/cloud"
	"larkspur/lab/host"
	"larkspur/lab/machine"
	"larkspur/lab/scenario"
)

func init() {
	register("cloud", groupRole, "Be the simulated provider. Its workers run on the hosts that join it.", &cloudCmd{})
}

type cloudCmd struct {
	Listen       string  `default:"127.0.0.1:7400" help:"Where controllers and hosts connect."`
	Dir          string  `required:"" placeholder:"DIR" help:"The folder for the ledger."`
	Scenario     string  `xor:"scenario" aliases:"settings" placeholder:"FILE" help:"The settings or scenario whose machines it rents. Also --settings."`
	Scale        float64 `default:"1" placeholder:"F" help:"Multiply the scenario's quotas and rate limits."`
	ScenarioJSON string  `name:"scenario-json" xor:"scenario" hidden:""`
	// Scatter is off for the reasons that benchCmd.Scatter gives.
	Scatter bool `help:"Spread every cell's machines over all the hosts, instead of keeping each cell to a few."`
	simulateFlag
	nodeFlags
}

func (c *cloudCmd) Run(ctx context.Context) (err error) {
	var s *scenario.Scenario
	switch {
	case c.ScenarioJSON != "":
		s, err = readJSON[scenario.Scenario](c.ScenarioJSON)
	case c.Scenario != "":
		s, err = scenario.ReadOrIdle(c.Scenario, c.Scale)
	default:
		err = errors.New("a cloud needs --scenario, for its catalog")
	}
	if err != nil {
		return err
	}
	if isSimulated := func(t catalog.Type) bool { return !t.HasServer() }; !c.simulates(&s.Cluster) && slices.ContainsFunc(s.Actual.Types, isSimulated) {
		fmt.Fprintln(roleLog, "Without --simulate, this cloud sells only the types that have a start command or a model_url.")
		s.Actual.Types = slices.DeleteFunc(slices.Clone(s.Actual.Types), isSimulated)
	}
	ledger, err := cloud.OpenFile(c.Dir)
	if err != nil {
		return err
	}
	return errors.Join(c.run(ctx, node.Cloud, 0, func(loop *netloop.Loop) (running, error) {
		fleet, began := host.NewFleet(loop, s.Seed), time.Now()
		provider, err := cloud.New(loop, cloud.Options{
			Listen: c.Listen, Catalog: s.Actual, Store: ledger, Launcher: fleet, Accept: fleet.Accept, OnEntry: fleet.Note, Habits: s.Cloud,
			Clock: cloud.Steady(host.LedgerClock, func() time.Duration { return time.Since(began) }),
		})
		if err != nil {
			return running{}, err
		}
		fleet.Running, fleet.Scatter, fleet.Features = provider.Running, c.Scatter, s.Actual.Features
		fleet.Evacuate, fleet.Loading = provider.Evacuate, machine.Loading(s.Loading())
		return running{Addrs: map[string]string{"addr": provider.Addr()}, Control: bench.ServeCloud(provider, os.Stdout)}, nil
	}), ledger.Close())
}
