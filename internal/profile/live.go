package profile

import (
	"context"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"larkspur/internal/wire"
)

// Scorer makes one call, and appends its scores.
type Scorer func(ctx context.Context, parts []wire.Rows, scores []byte) ([]byte, error)

type live struct {
	score Scorer
	rows  wire.Rows
	begin time.Time
}

// Live returns a Server on the real clock. Its calls hold random IDs and standard normal features.
func Live(score Scorer, largest, features int) Server {
	rows := wire.Rows{Shopper: 1, Count: largest, Format: wire.Format{IDBytes: 4, Features: uint16(features)}}
	random := rand.New(rand.NewPCG(1, 1))
	for range largest {
		rows.Data = binary.LittleEndian.AppendUint32(rows.Data, random.Uint32N(1<<20))
		for range features {
			rows.Data = binary.LittleEndian.AppendUint32(rows.Data, math.Float32bits(float32(random.NormFloat64())))
		}
	}
	return &live{score, rows, time.Now()}
}

func (l *live) Now() time.Duration { return time.Since(l.begin) }

func (l *live) Run(ctx context.Context, products, calls int) ([]time.Duration, error) {
	times, parts := make([]time.Duration, calls), []wire.Rows{l.rows.Slice(0, products)}
	var group errgroup.Group
	for i := range times {
		group.Go(func() error {
			start := time.Now()
			_, err := l.score(ctx, parts, nil)
			times[i] = time.Since(start)
			return err
		})
	}
	return times, group.Wait()
}

func (l *live) Rest(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(d):
		return nil
	}
}
