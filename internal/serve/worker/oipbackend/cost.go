package oipbackend

import (
	"context"
	"math"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip/codec"
)

const (
	// A version is timed by the quickest of so many batches.
	timings = 3
	// Its large batch is the largest that takes under about timedFor, since other versions' queries wait for it.
	timedFor = 20 * time.Millisecond
	// That batch is timed again after confirmAfter. A busy moment of the host would otherwise be multiplied up to the largest size.
	confirmAfter = 100 * time.Millisecond
	// One whose smallest takes longer gets no routine calls until inUseFor after the machine's latest query.
	inUseFor = time.Minute

	// Its cost then follows about its last costBatches batches. One counts for at most costOutlier times what was expected of
	// it, so that a stall of the host changes little.
	costBatches, costOutlier = 200, 3
	// A cost is reported again once it has moved by costDrift of itself, and at most every costEvery.
	costDrift, costEvery = 0.1, time.Second
)

// costMeter measures a version's wire.Wanted.Cost and Tilt. Trial batches give both, and real ones then correct the cost.
type costMeter struct {
	curve      catalog.Curve // the catalog's for one query, with the tilt
	cost, tilt float64
	usual      float64 // the mean seconds of a batch, by curve
	reported   float64
	reportedAt time.Duration
}

// measure times a version's smallest batch, and a large one.
func measure(ctx context.Context, curve catalog.Curve, timeBatch func(context.Context, int) (catalog.Point, error)) (costMeter, error) {
	const growth = 4
	small, err := timeBatch(ctx, 1)
	large := small
	isLarge := func() bool { return large.Time >= small.Time+timedFor/growth }
	for size := 1; err == nil && size < curve.Max() && !isLarge(); {
		size = min(growth*size, curve.Max())
		large, err = timeBatch(ctx, size)
		if first := large.Time; err == nil && isLarge() && pause(ctx, confirmAfter) == nil {
			large, err = timeBatch(ctx, size)
			large.Time = min(large.Time, first)
		}
	}
	c := costMeter{}
	c.cost, c.tilt = curve.Fit(small, large)
	c.curve = curve.Costing(1, c.tilt)
	return c, err
}

// Batches returns a source of batches that the server has not seen, like those that `larkspur profile` times. The model must have been probed.
func (m *Model) Batches(trial *Trial) *codec.Fresh { return m.Fresh(trial.ranking(1, m)) }

// time times a batch of about that many products. Each call has new values, since a response cache would answer a repeat at once,
// and trees score copies of one row several times as fast as rows that differ.
func (b *backend) time(ctx context.Context, products int) (catalog.Point, error) {
	batches := b.model.Batches(b.trial)
	p, err := b.timeBatches(ctx, batches, products)
	if err != nil { // the model may take only some values
		batches.Exact = true
		return b.timeBatches(ctx, batches, products)
	}
	return p, nil
}

// timeBatches returns the quickest of several timings.
func (b *backend) timeBatches(ctx context.Context, batches *codec.Fresh, products int) (p catalog.Point, err error) {
	p.Time = wire.MaxDeadline
	for i := 0; i < timings && err == nil; i++ {
		parts := batches.Batch(products, 1)
		p.Products = 0
		for k := range parts {
			p.Products += parts[k].Count
		}
		err = b.inSlot(ctx, func(*seat) error {
			began := time.Now()
			_, _, err := b.model.score(ctx, parts, wire.Trace{}, false, nil)
			p.Time = min(p.Time, time.Since(began))
			return err
		})
	}
	return p, err
}

// add takes the time of a real batch, of which the catalog allows otherQueries for all its queries but one. Long batches count for more.
func (c *costMeter) add(products int, otherQueries, took time.Duration) {
	profiled := (c.curve.Time(products) + otherQueries).Seconds()
	if c.usual == 0 {
		c.usual = profiled
	}
	c.usual += (profiled - c.usual) / costBatches
	seen := min(took.Seconds()/profiled, costOutlier*c.cost)
	c.cost += (seen - c.cost) * profiled / c.usual / costBatches
}

// quickest returns how long the version's smallest batch takes.
func (c *costMeter) quickest() time.Duration { return time.Duration(c.cost * float64(c.curve.Time(1))) }

// hasNews reports whether the cost is worth another report.
func (c *costMeter) hasNews(now time.Duration) bool {
	return now-c.reportedAt >= costEvery && math.Abs(c.cost-c.reported) > costDrift*c.reported
}
