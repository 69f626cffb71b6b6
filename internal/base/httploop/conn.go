package httploop

import (
	"errors"
	"io"
	"slices"
	"time"

	"larkspur/internal/base/payload"
)

const (
	// linger is how long a connection that is closing reads on, once the client's host has all that was written. Closing a
	// socket with unread bytes resets it, and the client may then lose the last answer.
	linger = 500 * time.Millisecond
	// slowFactor times Limits.Transfer is the longest that an answer may take to leave, however steadily it does.
	slowFactor = 12
)

// protocol is what differs between HTTP/1.1 and HTTP/2.
type protocol interface {
	// wants reports whether the bytes that have arrived can be parsed now.
	wants() bool
	// parse reads a request, or some frames. It runs on a parser, so a read may wait.
	parse(*parser)
	// parsed is called after each batch of bytes, with what is left of it.
	parsed(rest []byte)
	// drain takes no more requests.
	drain()
	idle() bool
	// expired reports whether an idle connection should be closed.
	expired() bool
	// timeOut ends a connection whose request, or greeting, is overdue.
	timeOut()
	sweep()
	// refill writes more of the answers that wait, now that the host has taken some bytes.
	refill()
	// lastByte follows the end of the incoming stream, between requests or frames.
	lastByte()
	// abort ends every open exchange.
	abort()
}

// Conn is one client's connection.
type Conn struct {
	server   *Server
	raw      Socket
	handler  Handler
	protocol protocol

	in      []byte  // arrived, and not yet parsed
	parser  *parser // that is in the middle of its bytes, if any
	parsing bool

	written, taken, delivered int64 // bytes: by us, by this host, and by the client's as last seen
	leaving                   []mark
	listed                    bool // in the server's unsent

	filledInTurn int64 // the latest in which a stream brought about its whole window, or 0

	earliest Earliest      // of its next request
	work     time.Duration // see TakeWork
	// On the loop's clock: when the latest bytes reached the host, and when they were read.
	arrived, heard time.Duration
	// When the latest request began or ended, and when a backlog of outgoing bytes last moved. Due, unless it is 0, is when
	// the connection is closed.
	used, moved, due time.Duration

	ended                       bool // the client will send no more
	draining, lingering, closed bool
	dismissed                   bool  // the server needs its place, or is stopping, or the client has broken the protocol
	onlyListens                 bool  // see KeepForListener
	stalledTo                   int64 // see Stalled
	weight
	delivery
	inArrears
}

// mark is a place in the outgoing stream that someone waits for.
type mark struct {
	offset int64
	since  time.Duration
	waiter Waiter
}

// Arrive implements netloop.RawHandler.
func (c *Conn) Arrive(at time.Duration, data []byte, end error) {
	if len(data) > 0 && !c.closed && !c.lingering {
		c.server.wake()
		c.arrived, c.heard = at, c.server.now
		if h, shared := c.protocol.(*http2Conn); shared {
			h.noteArrival(at, len(data))
		}
		c.work += arrivalWork + time.Duration(len(data)/bytesPerNanosecond)
		c.feed(data)
		c.weigh(len(data))
	}
	switch {
	case end == nil, c.closed, c.ended && errors.Is(end, io.EOF): // TLS and TCP each have an end
	case !errors.Is(end, io.EOF), c.parser != nil, c.lingering && !c.undelivered():
		c.Close()
	case c.lingering:
		c.ended = true
		c.raw.StopReading()
	default: // a client may close its half, and wait for its answers
		c.ended = true
		c.raw.StopReading()
		c.protocol.lastByte()
		c.list()
	}
}

// Write is for the protocols. It queues bytes until the end of the turn.
func (c *Conn) Write(b []byte) (int, error) {
	c.written += int64(len(b))
	c.list()
	return c.raw.Write(b)
}

// writeFrom is Write for bytes that may lie in that buffer, and then go by reference.
func (c *Conn) writeFrom(buffer payload.Ref, b []byte) {
	if !buffer.Keeps(b) {
		_, _ = c.Write(b)
		return
	}
	c.written += int64(len(b))
	c.list()
	c.raw.WriteRef(buffer, b)
}

// list has flush called at the end of the turn.
func (c *Conn) list() {
	if !c.listed {
		c.listed, c.server.unsent = true, append(c.server.unsent, c)
	}
}

// await tells the waiter, if there is one, when all that has been written has left.
func (c *Conn) await(w Waiter) {
	if w != nil {
		c.leaving = append(c.leaving, mark{c.written, c.server.now, w})
		c.noteAnswer()
		c.list()
	}
}

// flush writes, and tells the waiters whose bytes have left. On a closed connection that is all of them.
func (c *Conn) flush() {
	for again := true; again; {
		written, before, left := c.written, c.taken, 0
		c.taken = written
		if !c.closed {
			c.taken -= int64(c.raw.Flush())
		}
		c.noteTaken()
		for ; left < len(c.leaving) && c.leaving[left].offset <= max(c.taken, c.stalledTo); left++ {
			c.answersTo = c.Mark()
			c.leaving[left].waiter.Left()
		}
		c.leaving = slices.Delete(c.leaving, 0, left)
		if c.taken > before && !c.closed {
			c.moved = c.server.now
			c.protocol.refill()
		}
		if c.stranger && c.taken < written { // its answers are far too small to fill a socket that is read
			c.Close()
		}
		again = c.written > written || (c.closed && len(c.leaving) > 0)
	}
	c.listed = c.taken < c.written
	ending := c.draining || c.ended
	shut := c.lingering || c.closed
	switch {
	case c.listed || shut:
	case !ending || !c.protocol.idle():
	case c.ended && c.undelivered():
		c.lingering, c.due = true, c.server.now
		c.raw.CloseWrite()
	case c.ended:
		c.listed = true // so that closing doesn't list it again
		c.Close()
		c.flush()
	default:
		c.lingering, c.due = true, c.server.now+linger
		if c.mayYetRead() {
			c.due = max(c.due, c.used+c.server.limits.Transfer)
		}
		c.raw.CloseWrite()
	}
}

// mayYetRead reports whether the client may still be reading an answer that its host has. An HTTP/2 client writes while it
// reads, so closing could reset it. Once it has read all, it closes the connection itself.
func (c *Conn) mayYetRead() bool {
	h, ok := c.protocol.(*http2Conn)
	hasServed := ok && h.lastID > 0 && !h.failed
	return hasServed && !c.stranger && c.server.now-c.used < c.server.limits.Transfer
}

// delivering reports whether the client's host has taken more of a backlog since the last call.
func (c *Conn) delivering() bool {
	if c.delivered >= c.written {
		return false
	}
	before := c.delivered
	c.delivered = c.taken - int64(c.raw.Unacknowledged())
	return c.delivered > before && c.delivered < c.written
}

// overdue reports whether bytes that have waited since then should be given up, if they last moved then.
func (s *Server) overdue(since, moved time.Duration) bool {
	return s.now-max(since, moved) > s.limits.Transfer || s.now-since > slowFactor*s.limits.Transfer
}

// noteProgress notes the time, if the client's host has taken more of a backlog.
func (c *Conn) noteProgress() {
	if !c.delivering() {
		return
	}
	c.moved = c.server.now
	if h, ok := c.protocol.(*http2Conn); ok {
		h.backlogAt = c.moved
	}
}

// owesLastBytes reports whether a connection that is closing still waits for the client's host to take what was written.
func (c *Conn) owesLastBytes() bool {
	if !c.lingering || c.stranger || c.delivered >= c.written {
		return false
	}
	if c.deservesPatience() {
		return c.server.now-c.used < longestPartition
	}
	return !c.server.overdue(c.used, c.moved)
}

func (c *Conn) sweep() {
	now, limits := c.server.now, &c.server.limits
	h, _ := c.protocol.(*http2Conn)
	awaitsAnswer := h != nil && h.unanswered > 0
	if c.listed || c.lingering || awaitsAnswer {
		c.noteProgress()
	}
	c.attend()
	late := c.due != 0 && now > c.due
	switch {
	case c.owesLastBytes():
		c.due = max(c.due, now+linger)
		if h != nil && c.moved == now {
			c.due = now + limits.Transfer
		}
	case c.lingering && (c.ended || late), c.Stalled() && !c.deservesPatience():
		c.Close()
	case late:
		c.protocol.timeOut()
	case len(c.leaving) > 0 && c.server.overdue(c.leaving[0].since, c.moved):
		c.stall()
	case c.ended && now-c.heard > 2*slowFactor*limits.Transfer: // nothing else would tell that the client has gone
		c.Close()
	case !c.draining && c.protocol.idle() && c.protocol.expired() && !c.raw.Unread():
		c.Drain() // after our pause, a request that waits must be refused first, or its client would send it again as new
	case !c.lingering:
		c.protocol.sweep()
	}
}

// Drain closes the connection once its open requests have been answered, and tells the client so.
func (c *Conn) Drain() {
	if !c.draining && !c.closed {
		c.draining = true
		c.protocol.drain()
		c.list()
	}
}

// End gives up the open requests without a word, and closes the connection once the client can have read what has been
// written. Unlike Drain, it doesn't invite the client's library to send them again.
func (c *Conn) End() {
	c.dismissed = true
	c.delivering()
	if c.stranger || (c.delivered >= c.written && !c.mayYetRead()) {
		c.Close()
	} else if !c.closed {
		c.draining = true
		c.protocol.abort()
		c.list()
	}
}

// Abort closes the connection, and sends none of what waits, here or in the kernel.
func (c *Conn) Abort() {
	c.unattended = 0
	c.raw.Abort()
	c.Close()
}

// Close drops the connection.
func (c *Conn) Close() {
	if c.closed {
		return
	}
	if c.unattended == 0 {
		c.raw.RetryFor(2 * c.server.limits.Transfer) // no limit of ours counts a closed socket, so the kernel must not keep it long
	} else if !c.undelivered() {
		c.raw.ResetOnClose(false)
	}
	c.closed = true
	c.raw.Close()
	c.server.conns.Remove(c)
	c.setHeavy(false)
	if c.parser != nil && !c.parsing {
		c.resume() // its read fails
	}
	c.protocol.abort()
	c.list()
	c.handler.Closed()
}

// Socket returns the connection's socket, to ask about its state.
func (c *Conn) Socket() Socket { return c.raw }
