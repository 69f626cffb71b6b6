package gateway

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// encoders lets a few large answers be encoded at once, so that the loops keep their cores. The smallest goes first, and among
// those of about one size the oldest. Taking turns would make them all late together.
type encoders struct {
	mu      sync.Mutex
	free    int
	waiting []*turn // in the order in which they will go

	perKiB atomic.Int64 // the nanoseconds that a KiB of tensors has lately taken as JSON
}

// turn is one answer's claim on an encoder.
type turn struct {
	class   int // of its size
	arrived time.Time
	granted chan struct{}
}

func newTurn(bytes int, arrived time.Time) *turn {
	return &turn{bits.Len(uint(bytes)), arrived, make(chan struct{}, 1)}
}

func (t *turn) before(other *turn) bool {
	return t.class < other.class || (t.class == other.class && t.arrived.Before(other.arrived))
}

// take reports whether the turn has got an encoder, which give must then follow. It waits no later than until.
func (e *encoders) take(t *turn, until time.Time) bool {
	e.mu.Lock()
	if e.free > 0 {
		e.free--
		e.mu.Unlock()
		return true
	}
	i := slices.IndexFunc(e.waiting, t.before)
	if i < 0 {
		i = len(e.waiting)
	}
	e.waiting = slices.Insert(e.waiting, i, t)
	e.mu.Unlock()
	select {
	case <-t.granted:
		return true
	case <-time.After(time.Until(until)):
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if i = slices.Index(e.waiting, t); i < 0 {
		<-t.granted
		return true
	}
	e.waiting = slices.Delete(e.waiting, i, i+1)
	return false
}

func (e *encoders) give() {
	e.mu.Lock()
	defer e.mu.Unlock()
	if len(e.waiting) == 0 {
		e.free++
		return
	}
	e.waiting[0].granted <- struct{}{}
	e.waiting = slices.Delete(e.waiting, 0, 1)
}

// keep comes between an answer's pieces. It lets those that should go first do so, and reports whether the turn has an encoder again.
func (e *encoders) keep(t *turn, until time.Time) bool {
	e.mu.Lock()
	outranked := len(e.waiting) > 0 && e.waiting[0].before(t)
	e.mu.Unlock()
	if late := time.Now().After(until); late || outranked {
		e.give()
		return !late && e.take(t, until)
	}
	return true
}

func (e *encoders) expect(bytes int) time.Duration {
	return time.Duration(e.perKiB.Load() * int64(bytes>>10))
}

func (e *encoders) learn(bytes int, took time.Duration) {
	const memory = 4 // answers
	old := e.perKiB.Load()
	e.perKiB.Store(old + (int64(took)/int64(max(1, bytes>>10))-old)/memory)
}
