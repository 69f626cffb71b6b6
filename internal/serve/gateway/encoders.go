package gateway

import (
	"math"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// leastPart stands in for a share of 0.
const leastPart = 1e-6

// encoders lets a few large answers be encoded at once, so that the loops keep their cores. Taking turns piece by piece would
// make them all late together. So each goes whole, in the order of fair queueing: by when it would end if each tenant's answers
// of about one size had their tenant's share of the time. A small one then needn't wait for a large one, nor any for a flood.
type encoders struct {
	mu      sync.Mutex
	free    int
	waiting []*turn // in the order in which they will go

	// These are in bytes over shares, and start again whenever no answer is left.
	clock float64
	ends  map[flow]float64
	open  int // turns that haven't left

	perKiB atomic.Int64 // the nanoseconds that a KiB of tensors has lately taken as JSON
}

type flow struct {
	tenant *tenant
	class  int // of size
}

// turn is one answer's place in the queue for an encoder. One that has only granted goes ahead of all.
type turn struct {
	flow
	// start and end are on the encoders' clock. The turn that ends first goes first.
	start, end float64
	begun      bool
	granted    chan struct{}
}

// join places an answer with that many bytes to encode. leave must follow.
func (e *encoders) join(owner *tenant, bytes int) *turn {
	t, part := &turn{flow: flow{owner, bits.Len(uint(bytes))}, granted: make(chan struct{}, 1)}, 1.0
	if owner != nil && owner.Name != "" {
		part = max(math.Float64frombits(owner.part.Load()), leastPart)
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.open++
	if e.open == 1 {
		e.clock, e.ends = 0, map[flow]float64{}
	}
	t.start = max(e.clock, e.ends[t.flow])
	t.end = t.start + float64(bytes)/part
	e.ends[t.flow] = t.end
	return t
}

// leave gives a turn's place back to its flow, if it never began.
func (e *encoders) leave(t *turn) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.open--
	if !t.begun {
		e.ends[t.flow] -= t.end - t.start
	}
}

func (t *turn) before(other *turn) bool { return t.end < other.end }

// begin needs the lock.
func (e *encoders) begin(t *turn) { t.begun, e.clock = true, max(e.clock, t.start) }

// take reports whether the turn has got an encoder, which give must then follow. It waits no later than until.
func (e *encoders) take(t *turn, until time.Time) bool {
	e.mu.Lock()
	if e.free > 0 {
		e.free--
		e.begin(t)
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
	i = slices.Index(e.waiting, t)
	if i < 0 {
		<-t.granted
		return true
	}
	e.waiting = slices.Delete(e.waiting, i, i+1)
	return false
}

// give frees an encoder, which goes straight to the first turn that waits.
func (e *encoders) give() {
	e.mu.Lock()
	defer e.mu.Unlock()
	if len(e.waiting) == 0 {
		e.free++
		return
	}
	e.begin(e.waiting[0])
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

// expect returns how long that many bytes of tensors should take to write as JSON.
func (e *encoders) expect(bytes int) time.Duration {
	return time.Duration(e.perKiB.Load() * int64(bytes>>10))
}

// learn moves what expect goes by towards one answer's time.
func (e *encoders) learn(bytes int, took time.Duration) {
	const memory = 4 // answers
	old := e.perKiB.Load()
	e.perKiB.Store(old + (int64(took)/int64(max(1, bytes>>10))-old)/memory)
}
