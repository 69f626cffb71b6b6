// Package profile measures a model server's slots, curve, time for each query, noise and knee, and writes them as a catalog.
package profile

import (
	"context"
	"fmt"
	"time"

	"larkspur/internal/base/catalog"
)

// By default each size is timed UsualRepeats times, or as often as fits in UsualPatience.
const UsualRepeats, UsualPatience = 20, 30 * time.Second

// Options say what to measure.
type Options struct {
	// Largest is the most products in a batch. The curve ends sooner if larger batches are of no use, unless Exactly is set.
	Largest int
	Exactly bool
	// Slots is 0 if the best number is to be found.
	Slots int
	// Whole says that a batch holds only one query.
	Whole bool
	// QuerySize is the products in a usual query. Slots are tried with such queries.
	QuerySize int
	// NewFrom is the fewest products with which a batch never repeats an earlier one.
	NewFrom int
	// Each size is timed Repeats times. Past Patience, unless that is 0, fewer will do.
	Repeats  int
	Patience time.Duration
	// Duty is the share of time that the server is busy while its curve is measured. It must be below any knee.
	Duty float64
	// Soak is how long the server is driven flat out before it is taken to have no knee. 0 skips the search.
	Soak time.Duration
	// Progress is told of each stage, and of anything that makes the result doubtful.
	Progress func(stage string)
}

type profiler struct {
	Options
	server Server
	runs   uint64
	// warmsItself, unless it is 0, is the time from which a batch is so long that a cold start adds little to it.
	warmsItself time.Duration
}

// Measure returns a type with its slots, curve, query time, noise, spread and burst filled in. The server must have no other load.
func Measure(ctx context.Context, s Server, o Options) (t catalog.Type, err error) {
	p := profiler{Options: o, server: s}
	rough, err := p.roughCurve(ctx)
	if err != nil {
		return t, err
	}
	smallest, err := p.smallest(ctx, rough.Max())
	if err != nil {
		return t, err
	}
	p.warmsItself = max(warmUp, 2*rough.Time(smallest))
	// A model whose smallest batch is already slow is tried with batches of twice that time.
	size := max(smallest, rough.Largest(max(trialBatch, 2*rough.Time(smallest))))
	crowded, err := p.crowded(ctx, size)
	if err != nil {
		return t, err
	}
	t.Slots = o.Slots
	if t.Slots == 0 {
		t.Slots, err = p.bestSlots(ctx, p.usual(crowded, rough.Max()), rough)
		if err != nil {
			return t, err
		}
	}
	p.Progress(fmt.Sprintf("slots: %d; largest batch: %d products", t.Slots, rough.Max()))
	err = p.curve(ctx, &t, sizes(smallest, rough), crowded)
	if err != nil || o.Soak == 0 {
		return t, err
	}
	t.Burst, err = p.knee(ctx, &t)
	return t, err
}

// usual returns a batch as callers' queries would make it, within one that the server is known to take.
func (p *profiler) usual(crowded Batch, largest int) Batch {
	if p.Whole {
		return fewestQueries(min(p.QuerySize, largest))
	}
	fewest := fewestQueries(crowded.Products).Queries
	crowded.Queries = min(crowded.Queries, max(fewest, crowded.Products/p.QuerySize))
	return crowded
}
