package main

import (
	"context"
	"encoding/csv"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/lab/cost"
	"larkspur/lab/report"
	"larkspur/lab/trial"
)

type measureCommand struct {
	Only     []string      `arg:"" optional:"" help:"The names of the runs to play. Default: all."`
	Bin      string        `type:"existingfile" required:"" help:"The larkspur program."`
	Duration time.Duration `default:"8s" help:"Of each run."`
	SimCores int           `placeholder:"N" help:"Play them in the simulator instead, on a host of N cores, to compare its rows with the real ones."`
}

func (c *measureCommand) Run(ctx context.Context) error {
	for _, name := range c.Only {
		if _, err := runNamed(name); err != nil {
			return err
		}
	}
	out := csv.NewWriter(os.Stdout)
	_ = out.Write(header()) // Error reports a failure
	for _, r := range runs {
		if len(c.Only) > 0 && !slices.Contains(c.Only, r.name) {
			continue
		}
		result, err := c.play(ctx, r)
		if err != nil {
			return fmt.Errorf("%s: %w", r.name, err)
		}
		for _, row := range rowsOf(r, result) {
			_ = out.Write(row.fields())
		}
		out.Flush()
	}
	return out.Error()
}

func (c *measureCommand) play(ctx context.Context, r run) (*report.Result, error) {
	args := fmt.Sprintf("%s --protocol %v --duration %v", r.args, r.protocol, c.Duration)
	t := trial.Trial{Binary: c.Bin, Args: strings.Fields(args), DispatcherCores: r.pinned, Pack: max(r.pack, 1), TLS: r.tls} // 0 may pack
	if c.SimCores > 0 {
		return t.Sim(ctx, c.SimCores)
	}
	return t.Bench(ctx)
}

func runNamed(name string) (run, error) {
	i := slices.IndexFunc(runs, func(r run) bool { return r.name == name })
	if i < 0 {
		return run{}, fmt.Errorf("runs.go has no run named %q", name)
	}
	return runs[i], nil
}

func rowsOf(r run, result *report.Result) (rows []row) {
	offered, inTime := trial.Rates(result, time.Second) // as long as the first sample of the CPU time waits
	hostCores := 0.0
	for _, usage := range result.Roles {
		hostCores += usage.Cores
	}
	add := func(loop cost.Loop, cores float64, work cost.Work) {
		rows = append(rows, row{r, loop, offered, inTime, hostCores, cores, work})
	}
	dispatchers, callers := result.Roles["dispatcher"], result.Roles["loadgen"]
	if r.protocol == catalog.Native {
		add(cost.Dispatcher, dispatchers.Cores, dispatchers.Work)
		add(cost.Client, callers.Cores, callers.Work)
	} else {
		// Real processes count neither the calls, nor the bytes of a stock client library.
		dispatchers.Work[cost.Call], dispatchers.FrontWork[cost.Call], callers.Work[cost.Call] = offered, offered, offered
		callers.Work[cost.Byte] = dispatchers.FrontWork[cost.Byte]
		add(cost.Dispatcher, dispatchers.Cores, dispatchers.Work)
		add(cost.Gateway, dispatchers.FrontCores, dispatchers.FrontWork)
		add(cost.Caller, callers.Cores, callers.Work)
	}
	add(cost.Registrar, result.Roles["registrar"].Cores, result.Roles["registrar"].Work)
	if r.pack == 0 { // the simulator's workers are processes
		add(cost.Worker, result.Roles["worker"].Cores, result.Roles["worker"].Work)
	}
	return rows
}
