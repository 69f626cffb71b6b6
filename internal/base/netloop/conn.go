package netloop

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"larkspur/internal/base/node"
	"larkspur/internal/base/node/alarm"
	"larkspur/internal/base/node/frame"
)

// ErrSlowPeer closes a connection that holds too many unwritten bytes. See Options.MaxPending.
var ErrSlowPeer = errors.New("the peer does not read what is written to it")

// A client isn't read while over maxAhead bytes wait for it. Clients themselves always read, so this can't deadlock.
const maxAhead = 1 << 20

const (
	// stuckAfter is how long a socket may take nothing while more than Options.MaxPending waits for it.
	stuckAfter = 2 * time.Second
	// burstFactor times Options.MaxPending may wait for a socket that is taking bytes. By default that is more than the rows
	// and the scores of all the queries that a dispatcher holds.
	burstFactor = 8
)

type conn struct {
	loop    *Loop
	link    *link // nil until the handshake is over
	handler node.Handler
	tap     Tap                             // nil unless an Interceptor has set one
	meter   func(peer node.Peer, bytes int) // likewise
	abort   func()                          // ends the handshake of a dial

	in    []byte // the start of a frame whose end hasn't arrived
	out   []byte // frames that wait for the end of the turn, or of their hold
	queue []byte // bytes ready for the socket, of which sent have gone
	sent  int

	alarm     alarm.Alarm // the end of a hold, or the report of err
	err       error
	watching  uint32
	waited    time.Duration // in the socket, by the frames being delivered
	stampAge  time.Duration // of the bytes just read, if they were stamped
	readAt    time.Duration // when bytes last came
	takenAt   time.Duration // when the socket last took bytes
	raw       *rawTap       // nil if it speaks our frames
	dozing    bool
	dozer     bool // it is among the loop's dozers
	dirty     bool
	full      bool // the socket took no more
	flooded   bool // the last turn left bytes in it
	suspended bool // by an Interceptor
	closed    bool
}

func (l *Loop) newConn() *conn {
	c := &conn{loop: l, takenAt: l.Now()}
	c.alarm.Fire = func() {
		if c.err != nil {
			if c.loop.Self().Role == node.Client {
				c.Drain(true) // it will answer its open queries itself, so it must not discard a reply
			}
			c.fail(c.err)
		} else {
			c.markDirty()
		}
	}
	return c
}

func (c *conn) Peer() node.Peer {
	if c.link == nil {
		return node.Peer{}
	}
	return c.link.peer
}

func (c *conn) Pending() int { return len(c.out) + len(c.queue) - c.sent }

func (c *conn) Reserve(kind byte, size int, hold time.Duration) (body []byte) {
	if c.closed || c.err != nil {
		return make([]byte, size)
	}
	l := c.loop
	l.stats.FramesOut++
	c.out, body = frame.Append(l.roomy(c.out, frame.Header+size), kind, size)
	if hold <= 0 {
		c.markDirty()
	} else if !c.dirty {
		if now := l.Now(); hold < l.timers.When(&c.alarm)-now {
			l.timers.Set(&c.alarm, now+hold)
		}
	}
	return body
}

func (c *conn) markDirty() {
	if !c.dirty {
		c.dirty = true
		c.loop.dirty = append(c.loop.dirty, c)
	}
}

// Flush serves node.Flush.
func (c *conn) Flush() {
	if c.dirty {
		c.flush()
	}
}

func (c *conn) flush() {
	c.dirty = false
	if c.err != nil {
		return
	}
	c.loop.timers.Set(&c.alarm, node.Never)
	if c.link != nil && c.link.fd >= 0 && !c.suspended {
		c.enqueue()
		if c.full {
			c.rewatch()
		} else if len(c.queue) > 0 {
			c.write()
		}
	}
	if most := c.loop.opts.MaxPending; c.Pending() > most {
		c.checkStuck(most)
	}
}

// checkStuck fails a connection whose peer isn't reading. Size alone doesn't show that: a few large frames pass the limit
// before the peer can have read the first.
func (c *conn) checkStuck(most int) {
	if c.link != nil && c.full && c.loop.Now()-c.takenAt >= stuckAfter && !c.suspended {
		c.write() // epoll reports room only once there is a lot of it
	}
	if c.Pending() > burstFactor*most || c.loop.Now()-c.takenAt >= stuckAfter {
		c.failSoon(ErrSlowPeer)
	} else if !c.closed {
		c.loop.timers.Set(&c.alarm, c.takenAt+stuckAfter)
	}
}

// Progress returns when bytes last came, and when the socket last took some. If none wait for it, that is now.
func (c *conn) Progress() (read, taken time.Duration) {
	if len(c.queue) == 0 {
		return c.readAt, c.loop.Now()
	}
	return c.readAt, c.takenAt
}

// MidFrame reports whether part of a frame has come.
func (c *conn) MidFrame() bool { return len(c.in) > 0 }

// Undelivered is Pending, with the bytes that the socket has taken and the peer's host has not.
func (c *conn) Undelivered() int {
	if c.closed || c.link == nil {
		return 0
	}
	return c.Pending() + c.unacknowledged()
}

func (c *conn) unacknowledged() int {
	n, _ := unix.IoctlGetInt(c.link.fd, unix.SIOCOUTQ) // 0 once it is closed
	return n
}

func (c *conn) enqueue() {
	switch l := c.loop; {
	case len(c.out) == 0:
	case c.link.tls != nil:
		var err error
		c.queue, err = c.link.seal(l.roomy(c.queue, len(c.out)), c.out)
		if err != nil {
			c.failSoon(err)
		}
		l.recycle(&c.out)
	case c.queue == nil:
		c.queue, c.out = c.out, nil
	default:
		c.queue = append(l.roomy(c.queue, len(c.out)), c.out...)
		l.recycle(&c.out)
	}
}

func (c *conn) write() {
	l := c.loop
	l.stats.Writes++
	l.stats.Syscalls++
	n, errno := transfer(unix.SYS_SENDTO, c.link.fd, c.queue[c.sent:])
	c.sent += n
	if n > 0 {
		c.takenAt = l.Now()
		c.count(n)
	}
	switch {
	// After an error the read side reports the end, once it has delivered the peer's last frames.
	case c.sent == len(c.queue), errno != 0 && errno != unix.EAGAIN && errno != unix.EINTR:
		c.sent = 0
		l.recycle(&c.queue)
	case c.sent > len(c.queue)/2:
		c.queue, c.sent = c.queue[:copy(c.queue, c.queue[c.sent:])], 0
		fallthrough
	default:
		c.full = true
	}
	c.rewatch()
}

// rewatch tells epoll what the connection now waits for.
func (c *conn) rewatch() {
	var events uint32
	switch {
	case c.suspended:
	case c.raw != nil && c.raw.ended && !c.full:
		events = unix.EPOLLET // for a reset
	case c.raw != nil && c.raw.ended, c.full && c.raw == nil && c.link.peer.Role == node.Client && c.Pending() > maxAhead:
		events = unix.EPOLLOUT
	case c.full:
		events = unix.EPOLLIN | unix.EPOLLOUT
	case c.dozing:
	case c.flooded:
		events = unix.EPOLLIN
	default:
		// On the edge, or epoll would ask each socket again in the next turn, only to find it empty.
		events = unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET
	}
	if err := c.loop.poller.watch(c.link.fd, c.watching, events); err != nil {
		c.failSoon(err)
	}
	c.watching = events
}

func (c *conn) Close() {
	if c.closed {
		return
	}
	c.flush()
	c.closed = true
	c.loop.timers.Set(&c.alarm, node.Never)
	switch {
	case c.link == nil:
		c.abort()
		c.loop.recycle(&c.out)
	case !c.suspended: // otherwise Suspend releases it, on resuming
		c.release()
	}
}

// release closes the socket. It leaves c.in alone, which a handler may be reading.
func (c *conn) release() {
	// Closing alone would leave it in the epoll set while a child, between fork and exec, shares the descriptor.
	_ = c.loop.poller.watch(c.link.fd, c.watching, 0)
	c.loop.conns.remove(c.link.fd)
	c.link.close()
	c.closed, c.out, c.queue, c.sent = true, nil, nil, 0
}

// failSoon reports err from a timer, as no handler may be called while the loop writes.
func (c *conn) failSoon(err error) {
	c.err, c.out, c.queue, c.sent = err, nil, nil, 0
	c.loop.timers.Set(&c.alarm, 0)
}

func (c *conn) fail(err error) {
	if !c.closed {
		c.err = err
		c.Close()
		c.handler.Closed(c, err)
	}
}
