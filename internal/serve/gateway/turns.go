package gateway

import (
	"math"
	"math/bits"
	"slices"
	"sync"
	"time"

	"larkspur/internal/base/process"
)

// leastPart stands in for a share of 0.
const leastPart = 1e-6

// turns lets a few pieces of work be done at once, away from the loops, so that those keep their cores. Taking turns bit by bit would
// make them all late together. So each goes whole, in the order of fair queueing: by when it would end if each tenant's pieces
// of about one size had their tenant's share of the time. A small one then needn't wait for a large one, nor any for a flood.
type turns struct {
	process  process.Process
	mu       sync.Mutex
	free     int     // places
	waiting  []*turn // in the order in which they will go
	unbroken []*turn // those that have places, and won't give them up before they end
	// These are in bytes over shares, and start again whenever no turn is left.
	clock float64
	ends  map[flow]float64
	open  int // turns that haven't left
}

type flow struct {
	tenant *tenant
	class  int // of size
}

// turn is one piece of work in the queue. The zero one goes ahead of all.
type turn struct {
	flow
	// start and end are on the queue's clock. The turn that ends first goes first.
	start, end    float64
	begun         bool
	unbrokenBytes int            // its size, if it can't stop for others by keep
	granted       process.Signal // nil until it first waits
}

// join places work on that many bytes. leave must follow.
func (q *turns) join(owner *tenant, bytes int) *turn {
	t, part := &turn{flow: flow{owner, bits.Len(uint(bytes))}}, 1.0
	if owner != nil && owner.Name != "" {
		part = max(math.Float64frombits(owner.part.Load()), leastPart)
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.open++
	if q.open == 1 {
		q.clock, q.ends = 0, map[flow]float64{}
	}
	t.start = max(q.clock, q.ends[t.flow])
	t.end = t.start + float64(bytes)/part
	q.ends[t.flow] = t.end
	return t
}

// leave gives a turn's place back to its flow, if it never began.
func (q *turns) leave(t *turn) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.open--
	if !t.begun {
		q.ends[t.flow] -= t.end - t.start
	}
}

func (t *turn) before(other *turn) bool { return t.end < other.end }

// overtakeFactor: a turn that is this much smaller than all the unbroken ones that have places begins beside them.
const overtakeFactor = 4

// mayBegin needs the lock.
func (q *turns) mayBegin(t *turn) bool {
	isLike := func(other *turn) bool { return other.unbrokenBytes < overtakeFactor*t.unbrokenBytes }
	return q.free > 0 || (len(q.unbroken) > 0 && !slices.ContainsFunc(q.unbroken, isLike))
}

// begin needs the lock.
func (q *turns) begin(t *turn) {
	q.free--
	t.begun, q.clock = true, max(q.clock, t.start)
	if t.unbrokenBytes > 0 {
		q.unbroken = append(q.unbroken, t)
	}
}

// run does work on that many bytes in one unbroken turn, unless that hasn't come by then.
func (q *turns) run(owner *tenant, bytes int, until time.Time, work func()) bool {
	t := q.join(owner, bytes)
	defer q.leave(t)
	t.unbrokenBytes = max(bytes, 1)
	if !q.take(t, until) {
		return false
	}
	work()
	q.mu.Lock()
	defer q.mu.Unlock()
	q.unbroken = slices.DeleteFunc(q.unbroken, func(other *turn) bool { return other == t })
	q.passOn()
	return true
}

// take reports whether the turn has got a place, which give must then follow. It waits no later than until.
func (q *turns) take(t *turn, until time.Time) bool {
	q.mu.Lock()
	if q.mayBegin(t) {
		q.begin(t)
		q.mu.Unlock()
		return true
	}
	i := slices.IndexFunc(q.waiting, t.before)
	if i < 0 {
		i = len(q.waiting)
	}
	if t.granted == nil {
		t.granted = q.process.NewSignal()
	}
	q.waiting = slices.Insert(q.waiting, i, t)
	q.mu.Unlock()
	if t.granted.Wait(until) {
		return true
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	i = slices.Index(q.waiting, t)
	if i < 0 {
		return t.granted.Wait(process.Forever) // it has been raised
	}
	q.waiting = slices.Delete(q.waiting, i, i+1)
	return false
}

// give frees a place, which goes straight to the first turn that waits.
func (q *turns) give() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.passOn()
}

// passOn needs the lock.
func (q *turns) passOn() {
	q.free++
	for len(q.waiting) > 0 && q.mayBegin(q.waiting[0]) {
		q.begin(q.waiting[0])
		q.waiting[0].granted.Raise()
		q.waiting = slices.Delete(q.waiting, 0, 1)
	}
}

// keep comes between the parts of a piece of work. It lets those that should go first do so, and reports whether the turn has a place again.
func (q *turns) keep(t *turn, until time.Time) bool {
	q.mu.Lock()
	outranked := len(q.waiting) > 0 && q.waiting[0].before(t)
	q.mu.Unlock()
	if late := q.process.Now().After(until); late || outranked {
		q.give()
		return !late && q.take(t, until)
	}
	return true
}
