package oipbackend

import (
	"context"

	"golang.org/x/sync/semaphore"
)

// slots keeps a server to as many batches at once as its profile says, counting the worker's own. They are given in order.
type slots struct {
	free *semaphore.Weighted
	all  int64
}

func newSlots(n int) slots { return slots{semaphore.NewWeighted(int64(n)), int64(n)} }

// seat is the slots that one goroutine holds.
type seat struct {
	slots
	held int64
}

// one waits for a slot.
func (s *seat) one(ctx context.Context) error { return s.take(ctx, 1) }

// alone waits until nothing else runs on the server, and lets nothing start. If it fails, no slot is held.
func (s *seat) alone(ctx context.Context) error { return s.take(ctx, s.all) }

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
