package oipbackend

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// slots keeps a server to as many batches at once as its profile says, counting the worker's own. They are given in order.
type slots struct {
	free *semaphore.Weighted
	all  int64

	mu       sync.Mutex
	draining context.Context // ends once a batch can no longer wait for the server to empty
	giveUp   context.CancelFunc
}

func newSlots(n int) *slots {
	s := &slots{free: semaphore.NewWeighted(int64(n)), all: int64(n)}
	s.draining, s.giveUp = context.WithCancel(context.Background())
	return s
}

// stopDraining fails every seat that is waiting to be alone.
func (s *slots) stopDraining() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.giveUp()
	s.draining, s.giveUp = context.WithCancel(context.Background())
}

// seat is the slots that one goroutine holds.
type seat struct {
	*slots
	held int64
}

// one waits for a slot.
func (s *seat) one(ctx context.Context) error { return s.take(ctx, 1) }

// oneBy is one for a batch that is due then. It lets the server empty for others for a third of its time.
func (s *seat) oneBy(ctx context.Context, due time.Time) error {
	if s.free.TryAcquire(1) {
		s.held = 1
		return nil
	}
	defer time.AfterFunc(time.Until(due)/3, s.stopDraining).Stop()
	return s.one(ctx)
}

// alone waits until nothing else runs on the server, and lets nothing start. If it fails, no slot is held.
func (s *seat) alone(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.mu.Lock()
	defer context.AfterFunc(s.draining, cancel)()
	s.mu.Unlock()
	return s.take(ctx, s.all)
}

// aloneOnceIdle is alone for a batch whose wait others have called off. It holds none of them up.
func (s *seat) aloneOnceIdle(ctx context.Context) error {
	const lookEvery = 5 * time.Millisecond
	for !s.free.TryAcquire(s.all) {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(lookEvery):
		}
	}
	s.held = s.all
	return nil
}

func (s *seat) take(ctx context.Context, n int64) error {
	if s.held == n {
		return nil
	}
	s.leave() // or two that each wanted all would wait for each other
	err := s.free.Acquire(ctx, n)
	if err == nil {
		s.held = n
	}
	return err
}

func (s *seat) leave() {
	s.free.Release(s.held)
	s.held = 0
}
