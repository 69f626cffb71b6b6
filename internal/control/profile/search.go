package profile

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"gonum.org/v1/gonum/stat"

	"larkspur/internal/base/catalog"
)

// Before the curve is timed, short runs find what to time: the largest batch, the slots, and a batch that shows the cost of a query.

const (
	// UsualLargest is a size that every curve reaches, if the model takes it within slowBatch or is still gaining by its batches.
	UsualLargest = 1000
	slowBatch    = 250 * time.Millisecond
	// Past that size and trialBatch, batches double while that scores sizeGain times as many products a second, until one takes usefulBatch.
	sizeGain, usefulBatch = 1.05, 100 * time.Millisecond

	// Slots double, up to mostSlots, while that scores slotGain times as many products a second. The fewest slots that give enoughShare
	// of that rate are then chosen. A second slot on one core gains a little too, by hiding the worker's time, but it nearly doubles each
	// batch's. Only a machine that scores UsualLargest products within quickBatch can afford that, so it takes any quickGain.
	mostSlots, slotGain, enoughShare = 64, 1.5, 0.96
	quickBatch, quickGain            = 4 * time.Millisecond, 1.15
	// Slots that outnumber the instances wait in a pattern, which patternWaves batches in each slot even out.
	patternWaves = 3
	// Slots and queries are tried with batches of about trialBatch, which a busy machine has under a deadline of some tens of milliseconds.
	trialBatch = 8 * time.Millisecond

	// The batch that shows the cost of a query has up to mostQueries, or one for each smallQuery products if that is more.
	mostQueries, smallQuery = 32, 32

	// A server has a cache if a repeated batch takes under cachedShare of a new one's time.
	cachedShare = 0.6
)

// tries is the number of runs whose quickest decides a step of a search.
func (p *profiler) tries() int { return min(5, p.Repeats) }

// trial is a run's batch and slots.
type trial struct {
	Batch
	slots int
}

// quickest returns a batch's mean time in each trial's quickest run. A busy host only ever adds time, and adds most where the server
// waits to be woken, so a mean or a median would favour more slots. The trials take turns, so that a slow spell falls on all alike.
func (p *profiler) quickest(ctx context.Context, trials ...trial) ([]time.Duration, error) {
	runs, times := make([][]float64, len(trials)), make([]time.Duration, len(trials))
	for range p.tries() {
		for i, t := range trials {
			took, err := p.steady(ctx, t.Batch, t.slots, min(t.slots, patternWaves), times[i])
			if err != nil {
				return nil, err
			}
			runs[i] = append(runs[i], stat.Mean(took, nil))
			times[i] = time.Duration(slices.Min(runs[i]))
		}
	}
	return times, nil
}

// survives is for a trial that has failed, where a smaller one has passed. It returns nil if that is a limit of the server's, which still works.
func (p *profiler) survives(ctx context.Context, failure error, passed trial, flag string) error {
	if _, err := p.steady(ctx, passed.Batch, passed.slots, 1, 0); err != nil {
		return fmt.Errorf("%w. The server has stopped working since: restart it, and set %s to keep within its limits", failure, flag)
	}
	p.Progress(fmt.Sprintf("the server has a limit, which the profile stays under: %v", failure))
	return nil
}

// ladder returns the sizes that the search for the largest batch tries: 1, 3, 15, 62, 250, 500, 1000, 2000 and so on, up to the ceiling.
func ladder(ceiling int) (list []int) {
	for _, n := range []int{1, UsualLargest / 256, UsualLargest / 64, UsualLargest / 16, UsualLargest / 4, UsualLargest / 2} {
		if n < ceiling {
			list = append(list, n)
		}
	}
	for n := UsualLargest; n < ceiling; n *= 2 {
		list = append(list, n)
	}
	return append(list, ceiling)
}

// roughCurve times ever larger batches in one slot, and ends at the largest that is of use.
func (p *profiler) roughCurve(ctx context.Context) (rough catalog.Curve, err error) {
	p.Progress("finding the largest useful batch")
	useful, best := 0, 0.0 // how many of the sizes so far are of use, and their best rate
	for _, n := range ladder(p.Largest) {
		times, err := p.quickest(ctx, trial{fewestQueries(n), 1})
		if err != nil && (len(rough) == 0 || p.Exactly) {
			return nil, err
		} else if err != nil {
			return rough[:useful], p.survives(ctx, err, trial{fewestQueries(rough.Max()), 1}, "--largest")
		}
		took := times[0]
		rough = append(rough, catalog.Point{Products: n, Time: took})
		gained := rough.Rate(n) > sizeGain*best
		if gained || n <= UsualLargest || took <= trialBatch || p.Exactly {
			useful, best = len(rough), max(best, rough.Rate(n))
		}
		isSlow := (!gained && took > slowBatch) || (n >= UsualLargest && took > usefulBatch)
		if !p.Exactly && (isSlow || len(rough) > useful+1) { // one size without a gain may be chance
			break
		}
	}
	return rough[:useful], nil
}

// smallest returns the size at which the curve starts. That is 1, unless a cache could answer the smallest batches.
func (p *profiler) smallest(ctx context.Context, largest int) (int, error) {
	if p.NewFrom <= 1 {
		return 1, nil
	}
	fresh := fewestQueries(min(p.NewFrom, largest))
	repeated := fresh
	repeated.Repeated = true
	times, err := p.quickest(ctx, trial{fresh, 1}, trial{repeated, 1})
	if err != nil || times[1].Seconds() > cachedShare*times[0].Seconds() {
		return 1, err
	}
	p.Progress(fmt.Sprintf("the server has a cache, and a batch of under %d products may be one that it has seen: the curve starts there", fresh.Products))
	return fresh.Products, nil
}

// crowded returns a batch of that many products, with enough queries to show their cost: up to as many as double its time.
func (p *profiler) crowded(ctx context.Context, products int) (Batch, error) {
	b := fewestQueries(products)
	few, most := trial{b, 1}, min(products, max(mostQueries, products/smallQuery))
	for !p.Whole && b.Queries < most {
		more := Batch{Products: products, Queries: min(most, 4*b.Queries)}
		times, err := p.quickest(ctx, few, trial{more, 1})
		if err != nil {
			return b, p.survives(ctx, err, few, "--largest")
		}
		b = more
		if times[1] > 2*times[0] {
			break
		}
	}
	return b, nil
}

// bestSlots returns the number of batches that the server should run side by side, given its curve with one.
func (p *profiler) bestSlots(ctx context.Context, b Batch, rough catalog.Curve) (enough int, err error) {
	p.Progress("finding the best number of slots")
	gain := func(from, to int) (float64, error) {
		times, err := p.quickest(ctx, trial{b, from}, trial{b, to})
		if err != nil {
			return 0, p.survives(ctx, fmt.Errorf("with %d slots, %w", max(from, to), err), trial{b, 1}, "--slots")
		}
		return float64(to) / float64(from) * times[0].Seconds() / times[1].Seconds(), nil
	}
	best, more, worthwhile := 1, 1.0, slotGain
	if rough.Time(UsualLargest) <= quickBatch {
		worthwhile = quickGain
	}
	for ; best < mostSlots; best *= 2 {
		more, err = gain(best, 2*best)
		if err != nil {
			return 0, err
		} else if more < worthwhile {
			break
		}
	}
	tooFew := best / 2
	best = min(max(best, int(math.Round(float64(best)*more))), mostSlots) // nine instances give sixteen slots a gain of 9/8 over eight
	enough = best
	for enough-tooFew > max(1, best/16) {
		between := (tooFew + enough) / 2
		if share, err := gain(best, between); err != nil {
			return 0, err
		} else if share >= enoughShare {
			enough = between
		} else {
			tooFew = between
		}
	}
	return enough, nil
}
