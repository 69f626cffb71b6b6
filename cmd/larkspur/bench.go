package main

import (
	"context"
	"errors"
	"math"
	"time"

	"larkspur/internal/control/plan"
	"larkspur/lab/bench"
	"larkspur/lab/play"
	"larkspur/lab/report"
)

func init() {
	register("bench", groupTry, "Play a scenario on a real cluster, and check every score and promise. Exits 1 on a violation.", &benchCmd{})
}

// hostsFlags say where up and bench run their cluster.
type hostsFlags struct {
	portsFlag
	Dir         string `type:"path" placeholder:"DIR" help:"Keep each role's disk and log here, until the next run. Default: a temporary folder."`
	Pack        int    `placeholder:"N" help:"Run up to N machines in each worker process, which is cheaper. The result says so."`
	Listen      string `placeholder:"ADDR" help:"Run nothing here: wait at this address for 'larkspur host --bench' on other hosts."`
	Hosts       int    `placeholder:"N" help:"How many hosts to wait for."`
	Credentials string `type:"path" placeholder:"DIR" help:"The folder made by 'larkspur certs'. Default: new credentials for this cluster."`
}

func (f *hostsFlags) options(opts play.Options, first plan.Plan) (bench.Options, error) {
	agent, err := f.agentOptions()
	return bench.Options{
		Play: opts, Plan: first, Agent: agent, Dir: f.Dir, Pack: f.Pack, Listen: f.Listen, Hosts: f.Hosts, Credentials: f.Credentials,
	}, err
}

type benchCmd struct {
	playFlags
	hostsFlags
	Generators int `placeholder:"N" help:"Run this many load generators. Default: enough for the load."`
	// Scatter keeps any one host from holding a whole cell. It is off because a lost host costs the same machines either
	// way, and between hosts that are joined by tunnels the median result came 3.1 ms late, against 1.1. Turn it on to
	// stand for a cloud without placement groups. See journal/separate-hosts.md.
	Scatter       bool   `help:"With --listen: spread every cell's machines over all the hosts."`
	OutsideFaults string `placeholder:"FILE" help:"A list of the faults that someone else causes, read when the run ends."`

	WitnessIdle time.Duration `placeholder:"D" help:"Also measure the idle hosts for this long, just before the cluster starts and just after it ends."`

	Tolerance *float64 `placeholder:"X" help:"How far a real model's outputs may be from a direct call's. 0 compares every bit. Default: what direct calls in other batches show."`
}

// Validate is called by kong.
func (c *benchCmd) Validate() error {
	if t := c.Tolerance; t != nil && (!(*t >= 0) || math.IsInf(*t, 0)) {
		return errors.New("--tolerance must be finite, and can't be negative")
	}
	return nil
}

func (c *benchCmd) Run(ctx context.Context) error {
	return c.play(func(opts play.Options, first plan.Plan) (*play.Outcome, func(*report.Result), error) {
		opts.Scenario.Tolerance = c.Tolerance
		o, err := c.hostsFlags.options(opts, first)
		if err != nil {
			return nil, nil, err
		}
		o.Generators, o.Scatter, o.Outside, o.WitnessIdle = c.Generators, c.Scatter, c.OutsideFaults, c.WitnessIdle
		run, err := bench.Play(ctx, o)
		if err != nil {
			return nil, nil, err
		}
		return run.Outcome, run.Annotate, nil
	})
}
