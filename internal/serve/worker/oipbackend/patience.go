package oipbackend

import (
	"context"
	"sync"
	"time"
)

// patienceStep is the most that one stall of the worker's host can take of the time that its server is given.
const patienceStep = 250 * time.Millisecond

// withPatience is context.WithTimeout for a wait by which a server is judged. It leaves out the time in which the worker itself stood
// still. The server is usually on the same host, and if it isn't, its answer may be waiting unread.
func withPatience(parent context.Context, left time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	var mu sync.Mutex
	var timer *time.Timer
	mu.Lock()
	defer mu.Unlock()
	began := time.Now()
	timer = time.AfterFunc(min(left, patienceStep), func() {
		mu.Lock()
		defer mu.Unlock()
		if took := time.Since(began); took < 2*patienceStep {
			left -= took
		}
		began = time.Now()
		if left <= 0 {
			cancel(context.DeadlineExceeded)
		} else if ctx.Err() == nil {
			timer.Reset(min(left, patienceStep))
		}
	})
	return ctx, func() {
		cancel(nil)
		timer.Stop()
	}
}
