package profile

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"larkspur/internal/base/wire"
)

// Scorer runs one batch, and returns its scores and the model that gave them.
type Scorer func(ctx context.Context, parts []wire.Rows) ([]byte, wire.Model, error)

// Batches returns the parts of a batch with that many products.
type Batches func(products int) []wire.Rows

// Timer runs one batch, and returns how long the machine took over it.
type Timer func(parts []wire.Rows) (time.Duration, error)

type live struct {
	time  Timer
	batch Batches
	begin time.Time
}

// Live returns a Server on the real clock.
func Live(timer Timer, batch Batches) Server { return &live{timer, batch, time.Now()} }

// Ranking makes batches of one ranking query, with random IDs and standard normal features. These have the model's own
// precision, since FP64 values take longer to send.
func Ranking(largest, features int, precision wire.Precision) Batches {
	rows := wire.Rows{Shopper: 1, Count: largest, Format: wire.Format{IDBytes: 4, Precision: precision, Features: uint16(features)}}
	random := rand.New(rand.NewPCG(1, 1))
	for range largest {
		rows.IDs = binary.LittleEndian.AppendUint32(rows.IDs, random.Uint32N(1<<20))
		for range features {
			rows.Features = precision.Append(rows.Features, random.NormFloat64())
		}
	}
	return func(products int) []wire.Rows { return []wire.Rows{rows.Slice(0, products)} }
}

func (l *live) Now() time.Duration { return time.Since(l.begin) }

func (l *live) Run(_ context.Context, products, batches int) ([]time.Duration, error) {
	times, parts := make([]time.Duration, batches), l.batch(products)
	var group errgroup.Group
	for i := range times {
		group.Go(func() (err error) {
			times[i], err = l.time(parts)
			return err
		})
	}
	return times, group.Wait()
}

func (l *live) Idle(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(d):
		return nil
	}
}
