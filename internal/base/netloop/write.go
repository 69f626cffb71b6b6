package netloop

import (
	"math"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"larkspur/internal/base/node"
	"larkspur/internal/base/payload"
)

// choreBytes is the most that one call of a writing chore sends, so that a long batch holds up neither the loop nor other chores.
const choreBytes = 1 << 20

// outflow is the writing half of a connection. While its chore is lent, only sendSome and what that calls may touch queue and the
// counts. The loop then writes frames into staged, and passes them on through handed. So a long write goes on across turns.
type outflow struct {
	chore chore
	queue payload.Queue

	// What the writes have done, until noteWrites has seen it.
	writes, taken int
	err           error

	listed bool // the connection is in Loop.lent
	// It is nil until the chore is first lent. Most connections never have one, and a small conn misses the cache less.
	*passage
}

// passage takes the loop's frames to a chore that is under way.
type passage struct {
	staged payload.Queue
	mu     sync.Mutex // guards the rest
	handed payload.Queue
	left   int // the bytes that the chore has taken over, and had not written when it last said
}

// tail returns the queue that takes the loop's next bytes.
func (o *outflow) tail() *payload.Queue {
	if o.chore.lent {
		return &o.staged
	}
	return &o.queue
}

// Flush serves node.Flush. Frames with shared pieces become a chore, which a helper may begin at once. So do all frames while the
// loop is strained.
func (c *conn) Flush() {
	l := c.loop
	for strand := range c.braid.open {
		strand.Flush()
	}
	if !c.dirty {
		return
	}
	if c.out.chore.lent && l.crew.stageOf(&c.out.chore) != done {
		c.handOverStaged()
		return
	}
	if !c.beginFlush() {
		return
	}
	large := c.out.queue.HasShared() && c.out.queue.Len() >= leastChore
	if (large && l.crew.cores > 1) || (l.crew.strained && c.raw == nil && c.out.queue.Len() > 0) {
		c.lendOutflow()
	} else {
		c.send(&l.space, math.MaxInt)
		c.noteWrites()
	}
}

// lendOutflow makes the writing of what waits a chore.
func (c *conn) lendOutflow() {
	l := c.loop
	c.rewatch() // or epoll would report room in every turn until the chore is done
	if c.err != nil {
		return
	}
	if c.out.passage == nil {
		c.out.passage = &passage{}
	}
	c.out.left = c.unsent()
	if !c.out.listed {
		c.out.listed, l.lent = true, append(l.lent, c)
	}
	l.crew.lend(&c.out.chore, max(costOf(c.link, c.unsent()), writeCost), false)
}

// handOverStaged adds to the work of a chore that is under way.
func (c *conn) handOverStaged() {
	out, cost := &c.out, costOf(c.link, c.out.staged.Len())
	c.dirty = false
	c.loop.timers.Set(&c.alarm, node.Never)
	if cost > 0 {
		out.mu.Lock()
		out.staged.MoveTo(&out.handed)
		out.mu.Unlock()
		c.loop.crew.lend(&out.chore, cost, false)
	}
}

// sendSome is the writing chore.
func (c *conn) sendSome(w *workspace) outcome {
	out := &c.out
	out.mu.Lock()
	out.handed.MoveTo(&out.queue)
	out.left = c.unsent()
	out.mu.Unlock()
	refused := c.send(w, choreBytes)
	out.mu.Lock()
	out.left = c.unsent()
	out.mu.Unlock()
	if refused && !c.awaitRoom(w) {
		return outcome{needsLoop: true}
	}
	return outcome{cost: costOf(c.link, c.unsent())}
}

// flushNow writes what the socket will take, before it returns.
func (c *conn) flushNow() {
	if c.beginFlush() {
		c.send(&c.loop.space, math.MaxInt)
		c.noteWrites()
	}
}

// beginFlush reports whether the socket may be written.
func (c *conn) beginFlush() bool {
	c.reclaimOutflow()
	c.dirty = false
	if c.err != nil {
		return false
	}
	c.loop.timers.Set(&c.alarm, node.Never)
	usable := c.link != nil && c.link.fd >= 0 && !c.suspended
	if usable && !c.full {
		return true
	}
	if usable {
		c.rewatch()
	}
	c.checkStuck()
	return false
}

// reclaimOutflow takes the writing half back from the crew. The loop calls it before it writes to the socket, or
// asks what has been written.
func (c *conn) reclaimOutflow() {
	if c.out.chore.lent {
		c.loop.crew.await(&c.out.chore)
		c.out.chore.lent = false
		c.noteWrites()
		if c.err == nil {
			c.out.staged.MoveTo(&c.out.queue)
		}
		c.out.staged.Clear()
	}
}

// reclaimOutflows takes back those whose chores are done.
func (l *Loop) reclaimOutflows() {
	l.lent = slices.DeleteFunc(l.lent, func(c *conn) bool {
		if c.out.chore.lent && l.crew.stageOf(&c.out.chore) == done {
			c.reclaimOutflow()
		}
		c.out.listed = c.out.chore.lent
		return !c.out.listed
	})
}

// finishWrites ends a turn. The loop leaves its chores to the helpers if there are any, and goes on to its next reads. But if
// this turn found nothing to read, it does one first.
func (l *Loop) finishWrites(idle bool) {
	if len(l.lent) == 0 {
		return
	}
	if l.crew.strained {
		l.crew.catchUp()
	}
	if _, helped := l.crew.state(); !helped {
		for l.crew.help() {
		}
	} else if idle {
		l.crew.help()
	}
	l.reclaimOutflows()
}

// choresWait reports whether some chore has nobody working on it, so that the loop must not sleep.
func (l *Loop) choresWait() (waits bool) {
	if len(l.lent) > 0 {
		waits, _ = l.crew.state()
	}
	return waits
}

// unsent returns the bytes that the socket has yet to take. The caller must have the writing half.
func (c *conn) unsent() int {
	if c.link != nil && c.link.tls != nil {
		return c.out.queue.Len() + c.link.stream.sealed.Len()
	}
	return c.out.queue.Len()
}

func (c *conn) dropUnsent() {
	c.out.queue.Clear()
	if c.link != nil && c.link.tls != nil {
		c.link.stream.sealed.Clear()
	}
}

// send writes until nothing waits, or about limit bytes have gone. It reports whether the socket or TLS refused any first.
func (c *conn) send(w *workspace, limit int) (refused bool) {
	k := c.link
	if k.tls == nil {
		return c.writeQueue(w, &c.out.queue, limit)
	}
	refused = c.writeQueue(w, &k.stream.sealed, math.MaxInt)
	for more := !refused && c.out.err == nil; more; more = !refused && limit > 0 && c.out.queue.Len() > 0 {
		w.records, c.out.err = k.seal(w.records[:0], &c.out.queue)
		if c.out.err != nil || len(w.records) == 0 {
			break
		}
		n, alive := c.wrote(transfer(unix.SYS_SENDTO, k.fd, w.records))
		refused, limit = n < len(w.records), limit-costOf(k, n)
		if alive && refused {
			copy(k.stream.sealed.Extend(len(w.records)-n), w.records[n:])
		}
	}
	return refused || c.out.err != nil
}

// writeQueue is send for bytes that are ready for the socket.
func (c *conn) writeQueue(w *workspace, q *payload.Queue, limit int) (refused bool) {
	for q.Len() > 0 && limit > 0 {
		var last []byte
		count, offered := 0, 0
		for piece := range q.Pieces {
			last = piece.Bytes()
			w.point(count, last)
			count, offered = count+1, offered+len(last)
			if count == maxVectors || offered >= limit {
				break
			}
		}
		var n int
		var alive bool
		if count == 1 {
			n, alive = c.wrote(transfer(unix.SYS_SENDTO, c.link.fd, last))
		} else {
			n, alive = c.wrote(w.transfer(unix.SYS_SENDMSG, c.link.fd, count, false))
		}
		if alive {
			q.Discard(n)
		}
		if n < offered {
			return true
		}
		limit -= n
	}
	return false
}

// wrote counts a write. After an error it drops all that waits. The read side reports the end, once it has delivered the peer's
// last frames.
func (c *conn) wrote(n int, errno unix.Errno) (_ int, alive bool) {
	c.out.writes++
	c.out.taken += n
	alive = errno == 0 || errno == unix.EAGAIN || errno == unix.EINTR
	if !alive {
		c.dropUnsent()
	}
	return n, alive
}

// noteWrites acts, on the loop, on what send did.
func (c *conn) noteWrites() {
	c.countWrites()
	c.checkStuck()
}

func (c *conn) countWrites() {
	l, out := c.loop, &c.out
	l.stats.Writes += uint64(out.writes)
	l.stats.Syscalls += uint64(out.writes)
	if out.taken > 0 {
		c.takenAt = l.Now()
		c.count(out.taken)
		c.sent += int64(out.taken)
	}
	out.writes, out.taken = 0, 0
	if out.err != nil {
		c.failSoon(out.err)
	}
	c.behind = c.unsent() > 0
	c.full = c.behind
	c.rewatch()
}

// checkStuck fails a connection whose peer isn't reading. Size alone doesn't show that: a few large frames pass the limit
// before the peer can have read the first.
func (c *conn) checkStuck() {
	l := c.loop
	if c.unsent() <= l.opts.MaxPending {
		return
	}
	stuck := c.link != nil && c.full && l.Now()-c.takenAt >= stuckAfter
	if stuck && !c.suspended {
		c.send(&l.space, math.MaxInt) // epoll reports room only once there is a lot of it
		c.countWrites()
	}
	if c.unsent() > burstFactor*l.opts.MaxPending || l.Now()-c.takenAt >= stuckAfter {
		c.failSoon(ErrSlowPeer)
	} else if !c.closed && c.err == nil {
		l.timers.Set(&c.alarm, c.takenAt+stuckAfter)
	}
}
