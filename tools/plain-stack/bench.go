package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/serve/policy"
	"larkspur/lab/bench"
	"larkspur/lab/check"
	"larkspur/lab/host"
	"larkspur/lab/play"
	"larkspur/lab/record"
	"larkspur/lab/reference"
	"larkspur/lab/report"
	"larkspur/lab/scenario"
)

type benchCmd struct {
	Scenario    string        `arg:"" help:"A scenario file, or the name of a built-in one. Its events aren't played."`
	Scale       float64       `default:"1" placeholder:"F" help:"Multiply the load."`
	Seed        *uint64       `placeholder:"N" help:"Use this seed, and not the scenario's."`
	Duration    time.Duration `placeholder:"D" help:"End the run after this long: cut it short, or hold its last rate."`
	QPS         float64       `name:"qps" placeholder:"Q" help:"Offer this steady rate, whatever the scenario and the scale."`
	Dispatchers int           `placeholder:"N" help:"Run this many HAProxy processes. Default: as many as the planner picks dispatchers."`
	Generators  int           `placeholder:"N" help:"Run this many load generators. Default: as many as larkspur's bench would."`
	Threads     int           `default:"3" placeholder:"N" help:"The threads of each HAProxy. Default: 3, about the cores that are planned for a dispatcher."`
	ServiceTime time.Duration `default:"30ms" placeholder:"D" help:"How long a server takes for each call. Default: 30ms, about as long as larkspur's batches."`
	From        time.Duration `placeholder:"D" help:"Also give the share in time and the latency from this time on."`
	JSON        bool          `help:"Print the result as one JSON object, whose fields are named as a bench's are."`
	Listen      string        `placeholder:"ADDR" help:"Run nothing here: wait at this address for 'plain-stack host' on other hosts."`
	Hosts       int           `placeholder:"N" help:"How many hosts to wait for."`
	agentFlags
}

func (c *benchCmd) Run(ctx context.Context) error {
	opts, err := c.options()
	if err != nil {
		return err
	}
	run, err := bench.PlayPlain(ctx, opts, host.Plain{ServiceTime: c.ServiceTime, Threads: c.Threads})
	if err != nil {
		return err
	}
	r, invalid := judge(run, c.From)
	if c.JSON {
		err = json.NewEncoder(os.Stdout).Encode(r)
	} else {
		r.print()
	}
	return errors.Join(err, invalid)
}

// options reads the scenario, and plans it as a bench would, for the number of dispatchers and for any load that goes by the rating.
func (c *benchCmd) options() (o bench.Options, err error) {
	negative := min(c.Duration, c.ServiceTime, c.From) < 0 || c.Dispatchers < 0
	if negative || c.Threads < 1 || !(c.QPS >= 0) || math.IsInf(c.QPS, 0) {
		return o, errors.New("no time, rate or number can be negative or infinite, and --threads must be 1 or more")
	}
	s, err := scenario.ReadScaled(c.Scenario, c.Scale)
	if err != nil {
		return o, err
	}
	if reference.Command(s) != nil {
		return o, errors.New("a plain stack serves only the simulated model, and this scenario has a real one")
	}
	s.Seed, s.Dispatchers, s.Events = *cmp.Or(c.Seed, &s.Seed), cmp.Or(c.Dispatchers, s.Dispatchers), nil
	s.SetProtocol(catalog.GRPC)
	o = bench.Options{Dir: c.Dir, Listen: c.Listen, Hosts: c.Hosts, Credentials: c.Credentials, Generators: c.Generators}
	o.Plan, err = s.Plan(policy.Default)
	if err != nil {
		return o, err
	}
	end := cmp.Or(c.Duration, s.Load.End())
	if c.From >= end {
		return o, fmt.Errorf("--from must be before the run's end, at %v", end)
	}
	if c.QPS > 0 {
		s.Load = scenario.Load{{QPS: c.QPS}}
	}
	s.Load = play.EndAt(s.Load, end)
	o.Play = play.Options{Scenario: s, Policy: policy.Default, Dispatchers: o.Plan.Dispatchers, Progress: os.Stderr}
	o.Agent, err = c.agentOptions()
	return o, cmp.Or(err, (&record.Run{Scenario: s}).Check())
}

// result has the fields of a report.Result that apply to a stack with no pool, no bill and no promises.
type result struct {
	Scenario string  `json:"scenario"`
	Seconds  float64 `json:"seconds"`
	Valid    bool    `json:"valid"`
	// Held says that 99% of the queries and products were in time in every 10 s.
	Held bool `json:"held"`
	check.Totals
	InTimeShare float64      `json:"in_time_share"`
	P50         float64      `json:"p50_ms"`
	P99         float64      `json:"p99_ms"`
	MaxLag      float64      `json:"generator_max_lag_ms"`
	From        *report.Tail `json:"from,omitempty"`
	*report.Bench
}

// judge sums a run up. The error says why its figures can't be used.
func judge(run *bench.PlainRun, from time.Duration) (*result, error) {
	full := report.New(run.Run, run.Tally, &record.Facts{})
	held, invalid := check.Held(run.Run, run.Tally)
	var fromErr, wrong error
	if from > 0 {
		fromErr = full.CountFrom(from)
	}
	if full.Wrong > 0 {
		wrong = fmt.Errorf("%d answers were wrong", full.Wrong)
	}
	return &result{
		Scenario: full.Scenario, Seconds: full.Seconds, Valid: invalid == nil, Held: held, Totals: full.Totals, InTimeShare: full.InTimeShare,
		P50: full.P50, P99: full.P99, MaxLag: full.MaxLag, From: full.From, Bench: run.Usage,
	}, errors.Join(wrong, invalid, fromErr)
}

func (r *result) print() {
	fmt.Printf("%s: %g s on a plain stack\n\n", r.Scenario, r.Seconds)
	fmt.Printf("  offered  %d queries; %d had every score checked, and %d were wrong\n", r.Offered, r.Checked, r.Wrong)
	fmt.Printf("  in time  %.3f%%, with p50 %.1f ms and p99 %.1f ms; 99%% in every 10 s: %v\n", 100*r.InTimeShare, r.P50, r.P99, r.Held)
	if t := r.From; t != nil {
		fmt.Printf("  from %g s: %.3f%%, with p50 %.1f ms and p99 %.1f ms\n", t.At, 100*t.InTimeShare, t.P50, t.P99)
	}
	fmt.Printf("  cores    generators %.2f, HAProxy %.2f, servers %.2f; the hosts had %.1f busy and %.1f stolen\n",
		r.Roles["loadgen"].Cores, r.DispatcherCores, r.Roles["worker"].Cores, r.BusyCores, r.StolenCores)
}
