package main

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/plan"
	"larkspur/internal/serve/policy"
	"larkspur/lab/play"
	"larkspur/lab/record"
	"larkspur/lab/report"
	"larkspur/lab/scenario"
)

// With no scenario, commands play a small and short peak, which suits a laptop.
const (
	defaultScenario = "peak"
	defaultScale    = 0.01
	defaultDuration = 20 * time.Second
)

// clusterFlags choose the cluster that up, bench and sim start.
type clusterFlags struct {
	Scenario    string   `arg:"" optional:"" help:"A scenario file, or the name of a built-in one. For plan and up, a cluster's settings will do. Default: peak, at scale 0.01."`
	Scale       *float64 `placeholder:"F" help:"Multiply the budget, demand, load and quotas."`
	Policy      string   `placeholder:"NAME" help:"How dispatchers match queries to machines."`
	Seed        *uint64  `placeholder:"N" help:"Use this seed, and not the scenario's."`
	Dispatchers int      `placeholder:"N" help:"Run this many dispatchers, whatever the scenario and the scale."`

	Protocol *catalog.Protocol `placeholder:"NAME" help:"How queries arrive: native, grpc, grpc-stream, rest or rest-binary. Default: the scenario's, or native."`
	TimedIDs bool              `name:"timed-ids" help:"Have the generated load send IDs that carry their time."`

	ExpectedDelay  *time.Duration `placeholder:"D" help:"Plan for this much network time in a query's four hops together. Default: the scenario's, or 2ms."`
	ExpectedJitter *time.Duration `placeholder:"D" help:"Plan for the slowest 1% of round trips to a worker taking this much longer than the quickest."`
}

// read reads the scenario and plans its first pool, so that a bad one fails before anything starts.
func (f *clusterFlags) read(readFile func(path string, scale float64) (*scenario.Scenario, error)) (play.Options, plan.Plan, error) {
	opts, scale := play.Options{Policy: cmp.Or(f.Policy, policy.Default), Progress: os.Stderr}, 1.0
	if _, err := policy.Lookup(opts.Policy); err != nil {
		return opts, plan.Plan{}, err
	}
	if f.Dispatchers < 0 {
		return opts, plan.Plan{}, errors.New("--dispatchers can't be negative")
	}
	if f.Scale != nil {
		scale = *f.Scale
	} else if f.Scenario == "" {
		scale = defaultScale
	}
	s, err := readFile(cmp.Or(f.Scenario, defaultScenario), scale)
	if err != nil {
		return opts, plan.Plan{}, err
	}
	s.Seed, s.Dispatchers = *cmp.Or(f.Seed, &s.Seed), cmp.Or(f.Dispatchers, s.Dispatchers)
	s.SetProtocol(*cmp.Or(f.Protocol, &s.Protocol))
	s.TimedIDs = f.TimedIDs
	delay := &s.Workload.Delay
	delay.Path, delay.Jitter = *cmp.Or(f.ExpectedDelay, &delay.Path), *cmp.Or(f.ExpectedJitter, &delay.Jitter)
	if err := plan.CheckDelay(&s.Catalog, &s.Workload); err != nil {
		return opts, plan.Plan{}, err
	}
	first, err := s.Plan(opts.Policy)
	opts.Scenario, opts.Dispatchers = s, first.Dispatchers
	return opts, first, err
}

// readWith is read, with the traffic of the log if there is one. That is at its own scale, unless the flags give another.
func (f *clusterFlags) readWith(log *fromLogFlags, needLoad bool) (play.Options, plan.Plan, error) {
	if log.FromLog != "" {
		f.Scenario = cmp.Or(f.Scenario, defaultScenario)
	}
	return f.read(func(path string, scale float64) (*scenario.Scenario, error) {
		return log.readScenario(path, scale, needLoad)
	})
}

// playFlags are the flags that bench and sim share.
type playFlags struct {
	clusterFlags
	fromLogFlags
	Duration     time.Duration `placeholder:"D" help:"End the run after this long: cut it short, or hold its last rate. Default: 20s with no scenario."`
	QPS          float64       `name:"qps" xor:"load" placeholder:"Q" help:"Offer this steady rate, whatever the scenario and the scale."`
	Rated        float64       `xor:"load" placeholder:"F" help:"Offer this multiple of the first pool's rating, steadily."`
	FindCapacity bool          `xor:"load" help:"Search for the highest steady rate that the first pool holds at 99% for 30 s."`
	Record       string        `placeholder:"FILE" help:"Write a record that 'larkspur check' can judge."`
	// RouteByID makes the copies of an ID meet at one dispatcher. It is off because the registrars make that needless, and
	// it loads the cells less evenly. Turn it on only to compare the two. See journal/routing.md.
	RouteByID bool `name:"route-by-id" hidden:"" help:"Have clients send each query to its ID's home."`
	resultFlags
}

// play reads the scenario, has a stage perform it, and reports. Perform returns the outcome, and may return a
// function that adds the stage's own figures to the report.
func (f *playFlags) play(perform func(play.Options, plan.Plan) (*play.Outcome, func(*report.Result), error)) error {
	opts, first, err := f.options()
	if err != nil {
		return err
	}
	// A long run must not be lost to a mistyped folder, nor an old record to a run that fails.
	for _, path := range []string{f.HTML, f.Record} {
		if path == "" {
			continue
		}
		opts.Folder, err = os.MkdirTemp(filepath.Dir(path), ".larkspur-")
		if err != nil {
			return fmt.Errorf("can't write %s: %w", path, errors.Unwrap(err))
		}
		defer os.RemoveAll(opts.Folder)
	}
	if f.Record == "" {
		opts.Folder = ""
	}
	outcome, annotate, err := perform(opts, first)
	if err != nil {
		return err
	}
	r := report.New(outcome.Run, outcome.Tally, outcome.Facts)
	r.CapacityQPS = outcome.CapacityQPS
	r.CountMisses(outcome.Misses)
	r.ScoredBy = outcome.ScoredBy
	r.Notes = play.Unplayed(opts.Scenario)
	r.CountCores(opts.PlannedCores(first))
	if annotate != nil {
		annotate(r)
	}
	return errors.Join(f.show(r), f.writeRecord(outcome))
}

func (f *playFlags) options() (play.Options, plan.Plan, error) {
	negative := f.Duration < 0 || f.QPS < 0 || f.Rated < 0
	if sum := f.QPS + f.Rated; negative || math.IsNaN(sum) || math.IsInf(sum, 0) {
		return play.Options{}, plan.Plan{}, errors.New("--duration, --qps and --rated must be finite, and can't be negative")
	}
	opts, first, err := f.readWith(&f.fromLogFlags, true)
	if err != nil {
		return opts, first, err
	}
	opts.ByID, opts.Scenario.Catalog.Real = f.RouteByID, false // a run has no callers of its own, so it may simulate any model
	s, end := opts.Scenario, f.Duration
	if end == 0 && f.Scenario == "" {
		end = defaultDuration
	}
	end = cmp.Or(end, s.Load.End())
	if f.QPS > 0 || f.Rated > 0 {
		s.Load = scenario.Load{{QPS: f.QPS, Rated: f.Rated}}
	}
	s.Load = play.EndAt(s.Load, end)
	s.Events = slices.DeleteFunc(s.Events, func(e scenario.Event) bool { return e.At > end })
	opts.FindCapacity = f.FindCapacity
	if f.FindCapacity {
		s.Pool, s.DemandQPS, s.AutoDemand, s.Dispatchers, s.Events = first.Pool, 0, false, first.Dispatchers, nil
	}
	return opts, first, (&record.Run{Scenario: s}).Check()
}

func (f *playFlags) writeRecord(o *play.Outcome) error {
	if f.Record == "" {
		return nil
	}
	file, err := os.Create(f.Record)
	if err != nil {
		return err
	}
	return errors.Join(o.WriteRecord(file), file.Close())
}
