package netloop

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"larkspur/internal/base/node"
	"larkspur/internal/base/node/alarm"
	"larkspur/internal/base/node/frame"
	"larkspur/internal/base/payload"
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

// conn is a node.Conn. It exists from the call of Dial, so a role may write to it before it has a socket.
type conn struct {
	loop     *Loop
	link     *link // nil until the handshake is over
	handler  node.Handler
	tap      Tap                             // nil unless an Interceptor has set one
	meter    func(peer node.Peer, bytes int) // likewise
	braid    *braid                          // nil if it has no strands
	mayBraid *inflowMeter                    // nil unless a worker has dialled it, and has yet to ask for strands
	lodger   *Lodger                         // nil if it is the loop's own
	raw      *rawTap                         // nil if it speaks our frames

	// watching has the events that epoll is watching it for, or 0 if it isn't in the set.
	watching uint32
	// dozing says that its bytes wake no turn, and are read in those that come anyway. See doze.go.
	dozing bool
	dozer  bool // it is among the loop's dozers
	// dirty says that it is to be written at the end of this turn.
	dirty     bool
	full      bool  // the socket took no more, and epoll has not reported room since
	behind    bool  // the last write left bytes
	flooded   bool  // the last turn left bytes in the socket
	sent      int64 // bytes that the socket has taken
	suspended bool  // by an Interceptor
	closed    bool

	alarm alarm.Alarm // the end of a hold, or the report of err
	// err is why it has failed. The handler may not have been told yet.
	err     error
	waited  time.Duration // in the socket, by the frames being delivered
	readAt  time.Duration // when bytes last came
	takenAt time.Duration // when the socket last took bytes

	wakefulUntil time.Duration // it doesn't doze until bytes come after that

	out   outflow
	in    inflow
	abort func() // ends the handshake of a dial
}

func (l *Loop) newConn() *conn {
	c := &conn{loop: l, takenAt: l.Now()}
	c.in.frames.Budget = &l.unfinished
	c.in.chore.do, c.out.chore.do = c.fetch, c.sendSome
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

func (c *conn) Pending() int {
	c.reclaimOutflow()
	pending := c.unsent()
	for strand := range c.braid.open {
		pending += strand.Pending()
	}
	return pending
}

// writable reports whether frames may still leave. Those that are written later are thrown away, so that no caller need
// check.
func (c *conn) writable() bool { return !c.closed && c.err == nil }

func (c *conn) Reserve(kind byte, size int, hold time.Duration) []byte {
	if !c.writable() {
		return make([]byte, size)
	}
	c.noteFrame(hold)
	return frame.Reserve(c.out.tail(), kind, size)
}

// BeginFrame implements node.Gatherer.
func (c *conn) BeginFrame(kind byte, size int, hold time.Duration) {
	if c.braid.isSending() {
		c = c.braid.route(size, hold)
	}
	if c.writable() {
		c.noteFrame(hold)
		frame.Begin(c.out.tail(), kind, size)
	}
}

// drafting returns the connection, or the strand, that has the frame which BeginFrame began.
func (c *conn) drafting() *conn {
	if c.braid.isSending() {
		return c.braid.drafting
	}
	return c
}

// AppendBytes implements node.Gatherer.
func (c *conn) AppendBytes(n int) []byte {
	if to := c.drafting(); to.writable() {
		return to.out.tail().Extend(n)
	}
	return make([]byte, n)
}

// AppendShared implements node.Gatherer.
func (c *conn) AppendShared(r payload.Ref) {
	if to := c.drafting(); to.writable() {
		to.out.tail().Add(r)
	} else {
		r.Release()
	}
}

// noteFrame books the write of a new frame.
func (c *conn) noteFrame(hold time.Duration) {
	l := c.loop
	l.stats.FramesOut++
	l.load.Events++
	if hold <= 0 {
		c.markDirty()
	} else if !c.dirty {
		if now := l.Now(); hold < l.timers.When(&c.alarm)-now {
			l.timers.Set(&c.alarm, now+hold)
		}
	}
}

// markDirty has the connection written at the end of this turn.
func (c *conn) markDirty() {
	if !c.dirty {
		c.dirty = true
		c.loop.dirty = append(c.loop.dirty, c)
	}
}

// Progress returns when bytes last came, and when the socket last took some. If none wait for it, that is now.
func (c *conn) Progress() (read, taken time.Duration) {
	c.reclaimOutflow()
	if !c.behind {
		return c.readAt, c.loop.Now()
	}
	return c.readAt, c.takenAt
}

// MidFrame reports whether part of a frame has come.
func (c *conn) MidFrame() bool {
	c.awaitInflow()
	return c.in.frames.MidFrame()
}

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

// rewatch tells epoll what the connection now waits for.
func (c *conn) rewatch() {
	var events uint32
	switch {
	case c.suspended:
	case c.raw != nil && c.raw.ended && !c.full:
		events = unix.EPOLLET // for a reset
	case c.raw != nil && c.raw.ended, c.full && c.isClientFarAhead():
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

func (c *conn) isClientFarAhead() bool {
	return c.raw == nil && c.link.peer.Role == node.Client && c.Pending() > maxAhead
}

// Close writes what the socket will take, and closes it. The handler isn't told.
func (c *conn) Close() {
	if c.closed {
		return
	}
	c.awaitInflow()
	c.flushNow()
	c.closed = true
	c.braid.unravel()
	c.loop.timers.Set(&c.alarm, node.Never)
	switch {
	case c.link == nil:
		c.abort()
		c.dropUnsent()
	case !c.suspended: // otherwise Suspend releases it, on resuming
		c.release()
	}
}

// release closes the socket. The loop must have both halves.
func (c *conn) release() {
	// Closing alone would leave it in the epoll set while a child, between fork and exec, shares the descriptor.
	_ = c.loop.poller.watch(c.link.fd, c.watching, 0)
	c.loop.conns.remove(c.link.fd)
	c.link.close()
	c.closed = true
	c.dropUnsent()
	c.in.frames.Reset()
	c.braid.unravel()
}

// failSoon reports err from a timer, as no handler may be called while the loop writes.
func (c *conn) failSoon(err error) {
	c.reclaimOutflow()
	c.err = err
	c.dropUnsent()
	c.loop.timers.Set(&c.alarm, 0)
}

// endInflow reports the end of the incoming stream, once the frames before it have been delivered.
func (c *conn) endInflow(err error) {
	if c.braid != nil && len(c.braid.behind) > 0 {
		c.braid.end = err
	} else {
		c.fail(err)
	}
}

// fail closes the connection and tells the handler why, unless it is closed already.
func (c *conn) fail(err error) {
	if !c.closed {
		c.err = err
		c.Close()
		c.lodger.wake()
		c.handler.Closed(c, err)
	}
}
