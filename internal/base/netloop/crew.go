package netloop

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// bytesPerHelper is how much work must wait for each helper that is woken. It takes about 100 µs, and a wake-up about 20.
	bytesPerHelper = 256 << 10
	// tlsWeight is how many bytes in the clear cost as much as one under TLS.
	tlsWeight = 2
)

// chore is one connection's reads, or its writes, in one turn. It calls no handler.
//
// From lend until await has returned, that half of the connection belongs to the chore, and the loop doesn't touch it. So
// the halves need no locks, and a role sees the same order of events whichever goroutine did the work.
type chore struct {
	do    func(*workspace)
	lent  bool // only the loop changes it
	stage stage
	cost  int
}

type stage uint8

const (
	done stage = iota
	waiting
	begun
)

// crew does a loop's chores on the process's other cores. Helpers start only when enough work waits, and end when none does.
// The loop does chores too, whenever it needs one that isn't done. So it never depends on a helper getting a core.
type crew struct {
	cores   int       // that the process could use at the start of this turn
	own     workspace // for the chores that the loop does, which may be in the middle of another connection's read
	spared  time.Duration
	helped  atomic.Uint64
	running sync.WaitGroup

	mu       sync.Mutex // guards the rest, and each chore's stage
	finished sync.Cond  // a helper has done a chore
	queue    []*chore   // from next on. It may also list chores that the loop has taken out of turn
	next     int
	backlog  int // the cost of those that wait
	undone   int
	helpers  int
	spaces   []*workspace // that no helper has
}

func (c *crew) init() { c.finished.L = &c.mu }

// lend queues a chore that will move about that many bytes.
func (c *crew) lend(ch *chore, k *link, bytes int) {
	ch.lent, ch.cost = true, bytes
	if k.tls != nil {
		ch.cost *= tlsWeight
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	ch.stage = waiting
	c.queue = append(c.queue, ch)
	c.backlog += ch.cost
	c.undone++
	// The loop counts as one pair of hands, and takes one of the chores.
	hands := min(c.cores, c.undone, 1+c.backlog/bytesPerHelper)
	for ; 1+c.helpers < hands; c.helpers++ {
		c.running.Go(c.work)
	}
}

// work is a helper's life.
func (c *crew) work() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.spaces) == 0 {
		c.spaces = append(c.spaces, &workspace{})
	}
	space := c.spaces[len(c.spaces)-1]
	c.spaces = c.spaces[:len(c.spaces)-1]
	for ch := c.first(); ch != nil; ch = c.first() {
		c.run(ch, space)
		c.helped.Add(1)
		c.finished.Signal()
	}
	c.spaces = append(c.spaces, space)
	c.helpers--
}

// first returns the chore that has waited longest, or nil.
func (c *crew) first() *chore {
	for ; c.next < len(c.queue); c.next++ {
		if ch := c.queue[c.next]; ch.stage == waiting {
			return ch
		}
	}
	clear(c.queue)
	c.queue, c.next = c.queue[:0], 0
	return nil
}

// run does a chore that waits. The caller holds the lock, which is given up meanwhile.
func (c *crew) run(ch *chore, space *workspace) {
	ch.stage = begun
	c.backlog -= ch.cost
	c.mu.Unlock()
	ch.do(space)
	c.mu.Lock()
	ch.stage = done
	c.undone--
}

// await returns once a chore that was lent is done.
func (c *crew) await(ch *chore) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for ch.stage != done {
		if ch.stage == waiting {
			c.runOwn(ch)
		} else if other := c.first(); other != nil {
			c.runOwn(other)
		} else {
			c.finished.Wait()
		}
	}
	c.first() // it empties the queue, if this was the last
}

// help does the chores that no helper has begun, and reports whether all are then done.
func (c *crew) help() (allDone bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for ch := c.first(); ch != nil; ch = c.first() {
		c.runOwn(ch)
	}
	return c.undone == 0
}

// runOwn does a chore on the loop, and notes how much of that time more hands could have saved.
func (c *crew) runOwn(ch *chore) {
	began, hands := time.Now(), min(c.cores, c.undone)
	c.run(ch, &c.own)
	took := time.Since(began)
	c.spared += took - took/time.Duration(hands)
}

// takeSpared returns the time that the loop has spent, since the last call, on work that helpers would take from it under
// more load. That time doesn't bring it nearer to its limit, so it doesn't count as busy.
func (c *crew) takeSpared() time.Duration {
	spared := c.spared
	c.spared = 0
	return spared
}
