package netloop

import (
	"golang.org/x/sys/unix"

	"larkspur/internal/base/node"
	"larkspur/internal/base/payload"
)

// outflow is the writing half of a connection. While its chore is lent, only send and what that calls may touch it.
type outflow struct {
	chore chore
	queue payload.Queue

	// What the last send did, until noteWrites has seen it.
	writes, taken int
	err           error
}

// Flush serves node.Flush. Frames with shared pieces become a chore, which a helper may begin at once.
func (c *conn) Flush() {
	if !c.dirty || !c.beginFlush() {
		return
	}
	if l := c.loop; c.out.queue.HasShared() && l.crew.cores > 1 {
		l.lent = append(l.lent, c)
		l.crew.lend(&c.out.chore, c.link, c.unsent())
	} else {
		c.send(&l.space)
		c.noteWrites()
	}
}

// flushNow writes what the socket will take, before it returns.
func (c *conn) flushNow() {
	if c.beginFlush() {
		c.send(&c.loop.space)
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

// reclaimOutflow takes the writing half back from the crew. The loop calls it before every use of that half.
func (c *conn) reclaimOutflow() {
	if c.out.chore.lent {
		c.loop.crew.await(&c.out.chore)
		c.out.chore.lent = false
		c.noteWrites()
	}
}

func (l *Loop) reclaimOutflows() {
	for _, c := range l.lent {
		c.reclaimOutflow()
	}
	clear(l.lent)
	l.lent = l.lent[:0]
}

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

// send writes until nothing waits, or the socket takes no more.
func (c *conn) send(w *workspace) {
	k := c.link
	if k.tls == nil {
		c.writeQueue(w, &c.out.queue)
		return
	}
	for more := c.writeQueue(w, &k.stream.sealed); more; {
		w.records, c.out.err = k.seal(w.records[:0], &c.out.queue)
		if c.out.err != nil || len(w.records) == 0 {
			return
		}
		n, alive := c.wrote(transfer(unix.SYS_SENDTO, k.fd, w.records))
		if rest := w.records[n:]; alive && len(rest) > 0 {
			copy(k.stream.sealed.Extend(len(rest)), rest)
		}
		more = n == len(w.records) && c.out.queue.Len() > 0
	}
}

// writeQueue reports whether the socket took all of a queue.
func (c *conn) writeQueue(w *workspace, q *payload.Queue) bool {
	for q.Len() > 0 {
		var last []byte
		count, offered := 0, 0
		for piece := range q.Pieces {
			last = piece.Bytes()
			w.point(count, last)
			count, offered = count+1, offered+len(last)
			if count == maxVectors {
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
			return false
		}
	}
	return true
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
	if c.link != nil && c.full && l.Now()-c.takenAt >= stuckAfter && !c.suspended {
		c.send(&l.space) // epoll reports room only once there is a lot of it
		c.countWrites()
	}
	if c.unsent() > burstFactor*l.opts.MaxPending || l.Now()-c.takenAt >= stuckAfter {
		c.failSoon(ErrSlowPeer)
	} else if !c.closed && c.err == nil {
		l.timers.Set(&c.alarm, c.takenAt+stuckAfter)
	}
}
