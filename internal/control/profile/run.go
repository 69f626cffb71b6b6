package profile

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"gonum.org/v1/gonum/stat"

	"larkspur/internal/base/wire"
)

// Server is the thing measured, and the clock that it runs on.
type Server interface {
	// Run makes that many calls with batches of one shape, as fast as so many slots allow.
	Run(ctx context.Context, b Batch, slots, calls int) ([]Call, error)
	Idle(ctx context.Context, d time.Duration) error
	Now() time.Duration
}

// Batch is the shape of a batch.
type Batch struct {
	Products, Queries int
	// Repeated sends the same values in every call of a run, which shows whether the server has a cache.
	Repeated bool
}

// fewestQueries returns a batch of that many products in as few queries as can hold them.
func fewestQueries(products int) Batch {
	return Batch{Products: products, Queries: (products + wire.MaxProducts - 1) / wire.MaxProducts}
}

func (b Batch) String() string {
	if b.Queries == 1 {
		return fmt.Sprintf("a batch of %d products", b.Products)
	}
	return fmt.Sprintf("a batch of %d products from %d queries", b.Products, b.Queries)
}

// Call says when a batch took its slot and when it left it, by the machine's clock.
type Call struct{ Started, Finished time.Duration }

const (
	// A core that has been idle is slow to wake, and its caches are cold. That can triple a small batch's time, and a busy machine
	// never pays it. So a run has a warm-up of about warmUp, in at most mostWaves calls for each slot, and is then timed for as long.
	warmUp, mostWaves = 3 * time.Millisecond, 8
)

// steady runs batches back to back in every slot, lets the server rest, and returns how long those held their slots that ran while the
// machine was fully busy, in nanoseconds. It times at least leastWaves of them in each slot. expected is about how long each takes,
// or 0 if that is unknown.
func (p *profiler) steady(ctx context.Context, b Batch, slots, leastWaves int, expected time.Duration) ([]float64, error) {
	waves := 1
	if expected > 0 {
		waves = min(mostWaves, 1+int(warmUp/expected))
	}
	// Where slots outnumber a server's instances, batches wait in a fixed pattern, so each run enters that pattern at another point.
	// Its last batches only keep the other slots busy.
	p.runs++
	first, timed, last := waves*slots+rand.New(rand.NewPCG(p.runs, 0)).IntN(slots), max(waves, leastWaves)*slots, slots-1
	if slots == 1 && p.warmsItself > 0 && expected >= p.warmsItself {
		first = 0
	}
	times, err := p.slotTimes(ctx, b, slots, first+timed+last)
	if err != nil {
		return nil, err
	}
	busy := stat.Mean(times, nil) * float64(len(times)) / float64(slots)
	return times[first:][:timed], p.server.Idle(ctx, time.Duration(busy*(1/p.Duty-1)))
}

// fillSlots runs one batch in every slot, and returns the times in nanoseconds.
func (p *profiler) fillSlots(ctx context.Context, products, slots int) ([]float64, error) {
	return p.slotTimes(ctx, fewestQueries(products), slots, slots)
}

// slotTimes makes a run, and returns each call's time in the order in which they started. A call is charged from the moment that its slot
// came free, so the times include whatever the worker does between calls, and slots ÷ their mean is the machine's true rate of batches.
func (p *profiler) slotTimes(ctx context.Context, b Batch, slots, count int) ([]float64, error) {
	calls, err := p.server.Run(ctx, b, slots, count)
	if err != nil {
		return nil, fmt.Errorf("%v: %w", b, err)
	}
	slices.SortStableFunc(calls, func(a, b Call) int { return cmp.Compare(a.Started, b.Started) })
	freed, times := make([]time.Duration, len(calls)), make([]float64, len(calls))
	for i, c := range calls {
		freed[i] = c.Finished
	}
	slices.Sort(freed)
	for i, c := range calls {
		if i >= slots {
			c.Started = min(c.Started, freed[i-slots])
		}
		times[i] = float64(max(1, c.Finished-c.Started))
	}
	return times, nil
}

func median(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }
