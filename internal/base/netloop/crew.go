package netloop

import (
	"sync"
	"sync/atomic"
	"time"

	"larkspur/internal/base/node/turns"
)

const (
	bytesPerHelper, leastChore = turns.BytesPerHelper, turns.LeastChore
	// tlsWeight is how many bytes in the clear cost as much as one under TLS.
	tlsWeight = 2
	// writeCost is the least that a write costs, in bytes.
	writeCost = 16 << 10
	// A strained loop wakes its first helper for firstHelperCost, which is a few small writes.
	firstHelperCost = 4 * writeCost
)

// chore is the reading or the writing of one connection. It calls no handler.
//
// From lend until the loop has seen it done, that half of the connection belongs to the chore, and the loop doesn't touch it. So
// a role sees the same order of events whichever goroutine did the work.
type chore struct {
	// do does the work, or a part of it that takes well under a millisecond.
	do   func(*workspace) outcome
	lent bool // only the loop changes it

	stage stage
	cost  int    // of the work that nobody has begun
	round uint64 // the crew's, when it last began to wait
}

// outcome is what one call of a chore has left to do.
type outcome struct {
	cost      int  // of the work for another call, if there is any
	needsLoop bool // the loop must hear of it soon, even if it is asleep
}

type stage uint8

const (
	done stage = iota
	waiting
	begun
)

// costOf returns the cost of moving that many of a link's bytes.
func costOf(k *link, bytes int) int {
	if k.tls != nil {
		return bytes * tlsWeight
	}
	return bytes
}

// crew does a loop's chores on the process's other cores. Helpers start only when enough work waits, and end when none does.
// The loop does chores too, when it needs one or has nothing else to do. So it never depends on a helper getting a core.
type crew struct {
	cores    int       // that the process could use at the start of this turn
	strained bool      // as the loop's turns.Strain last said
	wake     func()    // wakes the loop
	own      workspace // for the chores that the loop does, which may be in the middle of another connection's read
	// spared is as takeSpared returns it.
	spared time.Duration
	// helped is as in Stats.
	helped atomic.Uint64
	// running has the helpers, for Close to wait for.
	running sync.WaitGroup

	mu       sync.Mutex // guards the rest, and each chore's stage and cost
	finished sync.Cond  // a helper has returned from a chore
	queue    []*chore   // from next on. It may also list chores that the loop has taken out of turn
	next     int
	round    uint64 // counts the calls of catchUp
	backlog  int    // the sum of the chores' costs
	// undone counts the chores that wait or have been begun, and helpers the goroutines at work on them.
	undone  int
	helpers int
	spaces  []*workspace // that no helper has
}

func (c *crew) init(wake func()) { c.finished.L, c.wake = &c.mu, wake }

// lend gives a chore more work, whatever its stage. Awaited says that the loop is about to wait for its chores, and so will do
// one of them itself.
func (c *crew) lend(ch *chore, cost int, awaited bool) {
	ch.lent = true
	c.mu.Lock()
	defer c.mu.Unlock()
	if ch.stage == done {
		c.enqueue(ch)
		c.undone++
	}
	ch.cost += cost
	c.backlog += cost
	worth := c.backlog / bytesPerHelper
	if c.strained && c.backlog >= firstHelperCost {
		worth = max(worth, 1)
	}
	wanted := min(c.cores-1, c.undone, c.helpers+1, worth)
	if wanted > c.helpers && (wanted < c.undone || !awaited) {
		c.helpers++
		c.running.Go(c.work)
	}
}

func (c *crew) enqueue(ch *chore) {
	ch.stage, ch.round, c.queue = waiting, c.round, append(c.queue, ch)
}

// catchUp does the chores that have waited since before its last call. Their helpers may have no core. More of them would then save
// nothing, so this time counts as the loop's own.
func (c *crew) catchUp() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for ch := c.first(); ch != nil && ch.round < c.round; ch = c.first() {
		c.run(ch, &c.own)
	}
	c.round++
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
	for c.next < len(c.queue) && c.queue[c.next].stage != waiting {
		c.next++
	}
	if c.next > len(c.queue)/2 {
		left := copy(c.queue, c.queue[c.next:])
		clear(c.queue[left:])
		c.queue, c.next = c.queue[:left], 0
	}
	if len(c.queue) == 0 {
		return nil
	}
	return c.queue[c.next]
}

// run calls a chore that waits. The caller holds the lock, which is given up meanwhile.
func (c *crew) run(ch *chore, space *workspace) {
	c.backlog -= ch.cost
	ch.stage, ch.cost = begun, 0
	c.mu.Unlock()
	left := ch.do(space)
	c.mu.Lock()
	ch.cost += left.cost
	c.backlog += left.cost
	if ch.cost > 0 {
		c.enqueue(ch)
		return
	}
	ch.stage = done
	c.undone--
	if left.needsLoop {
		c.wake()
	}
}

// await returns once a chore is done.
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
}

// stageOf returns a chore's stage. Only the loop moves one on from done.
func (c *crew) stageOf(ch *chore) stage {
	c.mu.Lock()
	defer c.mu.Unlock()
	return ch.stage
}

// state reports whether any chore waits, and whether any helper is at work.
func (c *crew) state() (waits, helped bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.first() != nil, c.helpers > 0
}

// help does a chore that waits, and reports whether there was one.
func (c *crew) help() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	ch := c.first()
	if ch != nil {
		c.runOwn(ch)
	}
	return ch != nil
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
