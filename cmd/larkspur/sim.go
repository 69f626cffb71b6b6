package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"golang.org/x/sys/unix"

	"larkspur/internal/base/node"
	"larkspur/internal/control/plan"
	"larkspur/lab/play"
	"larkspur/lab/report"
	"larkspur/lab/sim"
	"larkspur/lab/virtual"
)

func init() {
	register("sim", groupTry, "Play a scenario in virtual time, on the same code, and check every promise.", &simCommand{})
}

type simCommand struct {
	playFlags
	ScoreEvery int         `placeholder:"N" help:"Compute and check the scores of one query in N. Default: all of a small run, and a sample of a large one."`
	Threads    int         `placeholder:"N" help:"Keep at most this many cores busy. The result is the same. Default: 8, or one for every two dispatchers, if the host leaves them free."`
	Cores      int         `placeholder:"N" help:"Charge CPU time for each wake-up, read, write and frame, on shared hosts with N cores each. Default: processing is free."`
	Hosts      int         `placeholder:"N" help:"With --cores: how many hosts the processes are dealt out over. Default: 1."`
	CoreSpeed  float64     `placeholder:"F" help:"With --cores: a core's speed, as a multiple of the reference host's. Default: 1."`
	LogLevel   *slog.Level `placeholder:"LEVEL" help:"Show the nodes' logs from this level up: debug, info, warn or error."`
	CPUProfile string      `placeholder:"FILE" hidden:"" help:"Write a CPU profile."`
}

func (c *simCommand) Run(ctx context.Context) error {
	if c.ScoreEvery < 0 || c.Threads < 0 {
		return errors.New("--score-every and --threads can't be negative")
	}
	hosts, err := c.hosts()
	if err != nil {
		return err
	}
	return c.play(func(played play.Options, first plan.Plan) (*play.Outcome, func(*report.Result), error) {
		opts := sim.Options{Options: played, RatedQPS: first.RatedQPS, Threads: cmp.Or(c.Threads, defaultThreads(played.Dispatchers)), Hosts: hosts}
		opts.ScoreEvery = cmp.Or(c.ScoreEvery, opts.DefaultScoreEvery())
		if c.LogLevel != nil {
			opts.Log = slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: c.LogLevel})
		}
		if c.CPUProfile != "" {
			stop, err := profileCPU(c.CPUProfile)
			if err != nil {
				return nil, nil, err
			}
			defer stop()
		}
		tuneMemory()
		began := time.Now()
		result, err := sim.Run(ctx, opts)
		if err != nil {
			return nil, nil, err
		}
		if took, queries := time.Since(began).Seconds(), float64(result.Tally.Totals.Offered); !played.FindCapacity {
			fmt.Fprintf(os.Stderr, "Simulated %.0f queries in %.1f s: %.0f a second, in %d turns.\n", queries, took, queries/took, result.Turns)
		}
		return result.Outcome, func(r *report.Result) {
			r.Notes = append(r.Notes, simNote(&opts, result))
			if len(opts.Scenario.Catalog.Zones()) > 0 {
				r.Notes = append(r.Notes, fmt.Sprintf("%.2f%% of the capacity served a dispatcher in another zone.", 100*result.CrossingShare))
			}
			if !played.FindCapacity {
				r.BatchesPerQuery = float64(result.Batches) / float64(max(1, r.Offered))
			}
			r.CountWrites(result.Writes)
		}, nil
	})
}

// defaultThreads returns as many threads as speed the simulation up. They advance in step, and spin while they wait for
// the slowest: with 16 dispatchers, 24 threads took as long as 8, and twice the CPU time. See journal/simulator.md.
func defaultThreads(dispatchers int) int { return min(runtime.NumCPU(), max(8, dispatchers/2)) }

// The most hosts, and the range of speeds, that sim takes. Each pair of hosts costs memory.
const (
	maxSimHosts                = 1000
	minCoreSpeed, maxCoreSpeed = 0.01, 100.0
)

func (c *simCommand) hosts() (sim.Hosts, error) {
	h := sim.Hosts{Count: cmp.Or(c.Hosts, 1), Cores: c.Cores, Speed: cmp.Or(c.CoreSpeed, 1)}
	switch {
	case c.Cores < 0:
		return h, errors.New("--cores can't be negative")
	case c.Cores == 0 && (c.Hosts != 0 || c.CoreSpeed != 0):
		return h, errors.New("--hosts and --core-speed need --cores")
	case h.Count < 1 || h.Count > maxSimHosts:
		return h, fmt.Errorf("--hosts must be from 1 to %d", maxSimHosts)
	case h.Speed >= minCoreSpeed && h.Speed <= maxCoreSpeed:
		return h, nil
	}
	return h, fmt.Errorf("--core-speed must be from %v to %v", minCoreSpeed, maxCoreSpeed)
}

// tuneMemory suits the heap to a simulation, which spends most of its time waiting for memory. It grows the heap
// without touching it, and asks for huge pages there, which the runtime no longer does by itself.
func tuneMemory() {
	// In pieces, because the runtime clears the whole of one 512 MB allocation if it begins in memory that has been used.
	pieces := make([][]byte, 64)
	for i := range pieces {
		pieces[i] = make([]byte, 8<<20)
		_ = unix.Madvise(pieces[i], unix.MADV_HUGEPAGE) // only advice
	}
	runtime.KeepAlive(pieces)
	runtime.GC()
	debug.SetGCPercent(300)
}

func simNote(opts *sim.Options, r *sim.Result) string {
	note := fmt.Sprintf("Virtual time: each hop takes %v, and processing is free.", virtual.Hop)
	if h := opts.Hosts; h.Cores > 0 {
		note = fmt.Sprintf("Virtual time: each hop takes %v, and processing shares %d × %d cores: dispatchers kept %.2f busy, workers %.2f, registrars %.2f and load generators %.2f.",
			virtual.Hop, h.Count, h.Cores, r.Cores[node.Dispatcher], r.Cores[node.Worker], r.Cores[node.Registrar], r.Cores[node.Client])
	}
	if opts.ScoreEvery > 1 {
		note += fmt.Sprintf(" One query in %d had real products and checked scores; the others had only a size.", opts.ScoreEvery)
	}
	return note
}
