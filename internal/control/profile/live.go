package profile

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"larkspur/internal/base/wire"
)

// preparedBytes bounds the batches that are made before a run starts. Any others are made while it runs.
const preparedBytes = 512 << 20

// Scorer runs one batch, and returns its scores and the model that gave them.
type Scorer func(ctx context.Context, parts []wire.Rows) ([]byte, wire.Model, error)

// Batches returns the parts of a new batch with that many products, from that many queries.
type Batches func(products, queries int) []wire.Rows

// Timer runs one batch once a slot is free.
type Timer func(parts []wire.Rows) (Call, error)

// Timers returns a Timer for a machine with that many slots, which lasts until ctx ends.
type Timers func(ctx context.Context, slots int) (Timer, error)

type live struct {
	timers Timers
	batch  Batches
	begin  time.Time

	slots int // of timer
	timer Timer
	stop  context.CancelFunc
}

// Live returns a Server on the real clock. It holds a Timer until the context of its runs ends.
func Live(timers Timers, batch Batches) Server {
	return &live{timers: timers, batch: batch, begin: time.Now(), stop: func() {}}
}

func (l *live) Now() time.Duration { return time.Since(l.begin) }

func (l *live) Run(ctx context.Context, b Batch, slots, calls int) ([]Call, error) {
	if err := l.setSlots(ctx, slots); err != nil {
		return nil, err
	}
	next, done := l.prepare(b, calls), make([]Call, calls)
	group, failed := errgroup.WithContext(ctx)
	group.SetLimit(2 * slots) // as from a dispatcher, each slot's next batch is already waiting at the worker
	for i := 0; i < calls && failed.Err() == nil; i++ {
		group.Go(func() (err error) {
			done[i], err = l.timer(next())
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return done, ctx.Err()
}

func (l *live) setSlots(ctx context.Context, slots int) (err error) {
	if slots == l.slots {
		return nil
	}
	l.stop()
	ctx, l.stop = context.WithCancel(ctx)
	l.timer, err = l.timers(ctx, slots)
	l.slots = slots
	if err != nil {
		l.slots = 0
	}
	return err
}

// prepare returns a function that gives each call of a run its batch. Making one can take longer than scoring it, so that is done first.
func (l *live) prepare(b Batch, calls int) (next func() []wire.Rows) {
	var ready [][]wire.Rows
	for bytes := 0; len(ready) < calls && bytes < preparedBytes; {
		parts := l.batch(b.Products, b.Queries)
		if b.Repeated {
			return func() []wire.Rows { return parts }
		}
		ready, bytes = append(ready, parts), bytes+len(parts)*parts[0].PayloadBytes()
	}
	var mu sync.Mutex
	return func() (parts []wire.Rows) {
		mu.Lock()
		defer mu.Unlock()
		if len(ready) == 0 {
			return l.batch(b.Products, b.Queries)
		}
		parts, ready = ready[0], ready[1:]
		return parts
	}
}

func (l *live) Idle(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(d):
		return nil
	}
}
