// Package sim plays a scenario in virtual time, on the same code for every role that a real cluster runs.
package sim

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math"
	"time"

	"larkspur/lab/hollow"
	"larkspur/lab/play"
	"larkspur/lab/virtual"
)

// scoredQueries is about how many of a run's queries carry real products by default. Filling, copying and scoring
// them costs several times as much as everything else that happens to a query.
const scoredQueries = 500_000

// scoredBytes bounds their features and request bytes in the same way.
const scoredBytes = 4 << 30

// Options say what to simulate. The same options always give the same outcome.
type Options struct {
	play.Options
	// RatedQPS is the planned rating, by which the size of the run is judged before it starts.
	RatedQPS float64
	// ScoreEvery gives real products and checked scores to one query in so many. The others have only a size, which
	// takes the same time on a simulated machine. 0 means every query.
	ScoreEvery int
	// Threads is how many cores a large run may keep busy. It does not change the outcome.
	Threads int
	Hosts   Hosts
	// GoClients sends every query by the Go client, though the cluster is planned for the scenario's protocol.
	GoClients bool
	// MaxKeys is each registrar's. 0 means the most that it may have.
	MaxKeys int
	// Log, if set, receives every node's log, with the virtual time.
	Log slog.Handler
}

// Result is a finished simulation.
type Result struct {
	*play.Outcome
	// Turns counts the turns of all nodes. Two runs that differ at all are very unlikely to have the same number.
	Turns uint64
	// Batches counts the batches that all machines ran, probes and hedges too.
	Batches uint64
	// CrossingShare is the share of the capacity, over the run, that served a dispatcher in another zone.
	CrossingShare float64
	Usage
}

// DefaultScoreEvery returns the ScoreEvery that scores every query of a small run, and a sample of a large one.
func (opts *Options) DefaultScoreEvery() int {
	load := opts.Scenario.Load
	queries := opts.Scenario.PeakQPS(opts.RatedQPS) * load.End().Seconds()
	if opts.FindCapacity {
		queries = opts.RatedQPS * (5 * time.Minute).Seconds() // a dozen trials
	}
	bytes := queries * opts.Scenario.Catalog.QueryBytes(opts.Scenario.Workload.MeanSize())
	return max(1, int(math.Ceil(max(queries/scoredQueries, bytes/scoredBytes))))
}

// Run plays the scenario to its end, unless ctx ends first.
func Run(ctx context.Context, opts Options) (*Result, error) {
	if err := opts.Hosts.check(); err != nil {
		return nil, err
	}
	opts.Scenario = opts.Scenario.WithTokens("")
	world := virtual.NewWorld(opts.Scenario.Seed)
	if opts.Log != nil {
		world.Log = slog.New(virtualTime{opts.Log, world})
	}
	opts.Simulated, opts.ClockError, world.Threads = true, virtual.Hop, opts.Threads
	world.LeftOut = hollow.LeftOut(opts.Scenario)
	opts.SimulatedGateways = opts.ThroughGateways()
	s := newStage(world, opts)
	defer s.network.Close()
	var outcome *play.Outcome
	var failure error
	play.Play(s.env, s, opts.Options, func(o *play.Outcome, err error) { outcome, failure = o, err })
	world.RunWhile(500*time.Millisecond, func() bool { return outcome == nil && cmp.Or(failure, ctx.Err()) == nil })
	if outcome == nil {
		return nil, fmt.Errorf("at %v of virtual time: %w", world.Now(), cmp.Or(failure, ctx.Err()))
	}
	return &Result{outcome, world.Turns(), s.fleet.batches(), s.fleet.zones.share(), s.usage[outcome.Zero]}, nil
}

// virtualTime replaces the time of each log record with the world's.
type virtualTime struct {
	slog.Handler
	world *virtual.World
}

func (h virtualTime) Handle(ctx context.Context, r slog.Record) error {
	r.Time = time.Unix(0, 0).UTC().Add(h.world.Now())
	return h.Handler.Handle(ctx, r)
}

func (h virtualTime) WithAttrs(attrs []slog.Attr) slog.Handler {
	return virtualTime{h.Handler.WithAttrs(attrs), h.world}
}
