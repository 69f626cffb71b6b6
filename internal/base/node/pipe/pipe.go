// Package pipe connects two roles that share a node, through memory instead of a socket.
package pipe

import (
	"io"
	"slices"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/node/frame"
	"larkspur/internal/base/payload"
)

// Env is a node.Env on which one address leads back to the node itself.
//
// Frames are delivered among a turn's timers, and again among its EachTurn hooks. So if the listening role added its
// hook first, that hook sees the frames of its own turn, and its answers arrive in that turn too. A frame's hold is
// ignored, as there is no write to save.
type Env struct {
	node.Env
	addr      string
	accept    func(node.Conn) node.Handler
	ends      []*end
	due       node.Timer
	walker    frame.Walker
	discarded payload.Queue // written to a closed connection
	joined    payload.Ref   // the frame that is being delivered, if its pieces had to be joined
}

// New returns env, except that dialling addr calls accept, as if it had been given to Listen.
func New(env node.Env, addr string, accept func(node.Conn) node.Handler) *Env {
	e := &Env{Env: env, addr: addr, accept: accept}
	e.due = env.NewTimer(func() { e.deliver() })
	env.EachTurn(func() {
		if !e.deliver() {
			e.due.Set(node.Never)
		}
	})
	return e
}

// Dial implements node.Env.
func (e *Env) Dial(addr string, role node.Role, h node.Handler) node.Conn {
	if addr != e.addr {
		return e.Env.Dial(addr, role, h)
	}
	listening := &end{env: e, listening: true}
	dialling := &end{env: e, handler: h, peer: listening}
	listening.peer, e.ends = dialling, append(e.ends, listening, dialling)
	e.wake()
	return dialling
}

func (e *Env) wake() { e.due.Set(e.Now()) }

// deliver passes on what has been written. It reports whether another turn is needed: for frames that were written
// meanwhile, or for the listening role's hook to see those that it has been given.
func (e *Env) deliver() (again bool) {
	for _, c := range e.ends {
		again = (c.receive() && c.listening) || again
	}
	e.discarded.Clear()
	e.ends = slices.DeleteFunc(e.ends, func(c *end) bool { return c.closed })
	hasNews := func(c *end) bool { return !c.opened || c.peer.closed || c.in.Len() > 0 }
	return again || slices.ContainsFunc(e.ends, hasNews)
}

// end is one end of a connection.
type end struct {
	env                       *Env
	peer                      *end
	handler                   node.Handler
	in, spare                 payload.Queue // the frames that wait for this end, and those that are being delivered
	listening, opened, closed bool
}

func (c *end) Peer() node.Peer { return c.env.Self() }
func (c *end) Pending() int    { return c.peer.in.Len() }

// outbox returns the queue that takes this end's frames. If either end has closed, it is one that nobody reads.
func (c *end) outbox() *payload.Queue {
	if c.closed || c.peer.closed {
		c.env.discarded.Clear()
		return &c.env.discarded
	}
	if c.peer.in.Len() == 0 {
		c.env.wake()
	}
	return &c.peer.in
}

func (c *end) Reserve(kind byte, size int, _ time.Duration) []byte {
	return frame.Reserve(c.outbox(), kind, size)
}

// BeginFrame implements node.Gatherer.
func (c *end) BeginFrame(kind byte, size int, _ time.Duration) { frame.Begin(c.outbox(), kind, size) }

// AppendBytes implements node.Gatherer.
func (c *end) AppendBytes(n int) []byte { return c.outbox().Extend(n) }

// AppendShared implements node.Gatherer.
func (c *end) AppendShared(r payload.Ref) { c.outbox().Add(r) }

// Held implements node.Holder.
func (c *end) Held(part []byte) payload.Ref {
	if c.env.joined.Len() > 0 {
		return c.env.joined
	}
	return c.env.walker.Held(part)
}

func (c *end) Close() {
	c.closed = true
	c.in.Clear()
	c.env.wake()
}

// receive reports whether there were any frames.
func (c *end) receive() bool {
	if !c.opened && c.listening {
		c.handler = c.env.accept(c)
		c.closed = c.handler == nil
	}
	if !c.opened && !c.closed {
		c.opened = true
		c.handler.Opened(c)
	}
	arrived := c.in.Len() > 0
	c.in, c.spare = c.spare, c.in
	c.env.walker.Walk(&c.spare, c.deliver)
	if c.peer.closed && !c.closed {
		c.closed = true
		c.in.Clear()
		c.handler.Closed(c, io.EOF)
	}
	return arrived
}

func (c *end) deliver(kind byte, pieces [][]byte) {
	if c.closed {
		return
	}
	if len(pieces) == 1 {
		c.handler.Frame(c, kind, pieces[0])
	} else if h, ok := c.handler.(node.PieceHandler); ok {
		h.Pieces(c, kind, pieces)
	} else {
		c.env.joined = frame.Join(pieces)
		c.handler.Frame(c, kind, c.env.joined.Bytes())
		c.env.joined.Release()
	}
}
