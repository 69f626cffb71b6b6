package netloop

import (
	"context"
	"time"

	"larkspur/internal/base/node"
)

// Interceptor stands between a loop and its sockets. A serving process has none: the lab injects faults through it.
// It acts here, and not in a wrapper of the Env, because only the kernel knows when bytes really arrived.
type Interceptor interface {
	// Admit may hold up a handshake once the peer has named itself. It alone is called off the loop's goroutine.
	Admit(ctx context.Context, peer node.Peer) error
	// Adopt is called for each connection, before its handler hears of it.
	Adopt(s Socket)
	// BeforeReads starts a turn, and reports whether it slept, so that more sockets may be ready.
	BeforeReads() (slept bool)
	// AfterReads follows the turn's reads, and comes before its timers.
	AfterReads()
	// Next is when the interceptor needs a turn, or node.Never.
	Next() time.Duration
}

// Tap takes one connection's incoming bytes, and passes them to Socket.Deliver when it chooses.
type Tap interface {
	// Arrive takes the stream's next bytes, which are valid only during the call, or its end.
	Arrive(at time.Duration, data []byte, end error)
	// Poll is called when the role looks for frames that no turn has brought it.
	Poll()
	// DozeChanged is called when Socket.Dozing may have changed.
	DozeChanged()
}

// Intercept sets the loop's interceptor. Call it before Listen, Dial and Run.
func (l *Loop) Intercept(i Interceptor) { l.interceptor = i }

// Socket is a connection as an Interceptor sees it. Use it only on the loop's goroutine.
type Socket struct{ c *conn }

// Sockets yields every connection that has a socket.
func (l *Loop) Sockets(yield func(Socket) bool) {
	l.conns.all(func(c *conn) bool { return yield(Socket{c}) })
}

// Peer is the other end.
func (s Socket) Peer() node.Peer { return s.c.link.peer }

// Dozing reports whether frames may wait for a turn that comes anyway. See node.Dozer.
func (s Socket) Dozing() bool { return s.c.dozing }

// Suspend stops or resumes all use of the socket: while suspended it is neither read, written nor closed.
func (s Socket) Suspend(on bool) {
	c := s.c
	c.reclaimOutflow()
	c.suspended = on
	if !c.closed {
		c.rewatch()
		c.markDirty()
	} else if !on {
		c.flushNow()
		c.release()
	}
}

// Meter has a function told of the bytes of each read and write of the socket.
func (s Socket) Meter(count func(peer node.Peer, bytes int)) { s.c.meter = count }

// count notes bytes that the socket has given or taken.
func (c *conn) count(bytes int) {
	c.loop.load.Bytes += bytes
	c.loop.stats.Bytes += uint64(bytes)
	if c.meter != nil {
		c.meter(c.link.peer, bytes)
	}
}

// Tap returns the socket's tap, or nil.
func (s Socket) Tap() Tap { return s.c.tap }

// SetTap diverts the incoming bytes from now on.
func (s Socket) SetTap(t Tap) {
	s.c.awaitInflow()
	s.c.tap = t
	s.c.askForStamps()
}

// Deliver hands tapped bytes, or the stream's end, to the role. Waited is how long they have been due.
func (s Socket) Deliver(data []byte, end error, waited time.Duration) {
	s.c.noteWait(waited)
	s.c.assemble(data, end)
	s.c.reportUnfinished()
}
