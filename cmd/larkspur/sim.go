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

	"larkspur/internal/control/plan"
	"larkspur/lab/cost"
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
	ScoreEvery      int         `placeholder:"N" help:"Compute and check the scores of one query in N. Default: all of a small run, and a sample of a large one."`
	Threads         int         `placeholder:"N" help:"Keep at most this many cores busy. The result is the same. Default: 8, or one for every two dispatchers, if the host leaves them free."`
	FreeCPU         bool        `name:"free-cpu" help:"Charge no CPU time, so that only the machines and the network limit the cluster."`
	DispatcherCores int         `placeholder:"N" help:"Give each dispatcher N cores of its own. Default: as many as it can use."`
	Cores           int         `placeholder:"N" help:"Have the processes share hosts of N cores each, as in a bench. Default: each has cores of its own."`
	Hosts           int         `placeholder:"N" help:"With --cores: how many hosts the processes are dealt out over. Default: 1."`
	CoreSpeed       float64     `placeholder:"F" help:"A core's speed, as a multiple of the reference host's. Default: 1."`
	TLS             bool        `help:"Also charge for TLS on every link."`
	LogLevel        *slog.Level `placeholder:"LEVEL" help:"Show the nodes' logs from this level up: debug, info, warn or error."`
	CPUProfile      string      `placeholder:"FILE" hidden:"" help:"Write a CPU profile."`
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
			r.Notes, r.Bench = append(r.Notes, simNote(&opts)), result.Report()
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
	h := sim.Hosts{
		Costs: cost.Fitted(), TLS: c.TLS, Speed: cmp.Or(c.CoreSpeed, 1), Cores: c.Cores, Count: cmp.Or(c.Hosts, 1), DispatcherCores: c.DispatcherCores,
	}
	switch setsCPU := c.Cores != 0 || c.DispatcherCores != 0 || c.CoreSpeed != 0 || c.TLS; {
	case c.Cores < 0 || c.DispatcherCores < 0:
		return h, errors.New("--cores and --dispatcher-cores can't be negative")
	case c.Cores == 0 && c.Hosts != 0:
		return h, errors.New("--hosts needs --cores")
	case c.FreeCPU && setsCPU:
		return h, errors.New("--free-cpu can't go with --cores, --dispatcher-cores, --core-speed or --tls")
	case c.FreeCPU:
		return sim.Hosts{}, nil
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
	// Garbage may reach half of the live heap, plus half of the ballast. Most of a large run's heap is the checker's counts, which cost
	// a collection nothing. The ballast is never touched, so it takes no memory.
	for range 128 {
		simBallast = append(simBallast, make([]byte, 8<<20))
	}
	runtime.KeepAlive(pieces)
	runtime.GC()
	debug.SetGCPercent(50)
}

var simBallast [][]byte

func simNote(opts *sim.Options) string {
	processing := "each process is charged for its CPU time on cores of its own"
	if h := opts.Hosts; h.Costs == nil {
		processing = "processing is free"
	} else if h.Cores > 0 {
		processing = fmt.Sprintf("processes are charged for their CPU time on %d × %d shared cores", h.Count, h.Cores)
	}
	note := fmt.Sprintf("Virtual time: each hop takes %v, and %s.", virtual.Hop, processing)
	if cores := opts.Hosts.DispatcherCores; cores > 0 {
		note += fmt.Sprintf(" Each dispatcher has %d to itself.", cores)
	}
	if opts.ScoreEvery > 1 {
		note += fmt.Sprintf(" One query in %d had real products and checked scores; the others had only a size.", opts.ScoreEvery)
	}
	return note
}
