package connloop

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/node/alarm"
	"larkspur/internal/base/node/frame"
	"larkspur/internal/base/node/handshake"
	"larkspur/internal/base/payload"
	"larkspur/internal/base/reach"
)

const (
	// readSize is in bytes, and holds the replies to about 60 usual queries.
	readSize = 64 << 10
	// lastWrite is how long a closed connection may take to hand its last frames to the host.
	lastWrite = 10 * time.Millisecond
)

// conn implements node.Conn. Its sender must watch Pending: nothing else bounds what waits for a slow peer.
type conn struct {
	loop    *Loop
	handler node.Handler
	peer    node.Peer
	cancel  context.CancelFunc // closes the socket
	hold    alarm.Alarm
	out     payload.Queue // frames that wait for the end of the turn, or of their hold
	arrived payload.Queue // frames that are being delivered
	walker  frame.Walker
	dirty   bool
	closed  bool

	flushed chan struct{} // wakes the writer

	mu       sync.Mutex    // guards what the reader and the writer share with the loop
	inbox    payload.Queue // whole frames
	midFrame bool          // the last read ended inside a frame, and the handler hasn't been told
	end      error         // of the incoming stream
	outbox   payload.Queue
	writing  int // bytes that the writer has taken
}

var names = reach.NewNames(context.Background(), net.DefaultResolver)

// Dial implements node.Env.
func (l *Loop) Dial(addr string, role node.Role, h node.Handler) node.Conn {
	ctx, cancel := context.WithCancel(l.ctx)
	c := &conn{loop: l, handler: h, cancel: cancel, flushed: make(chan struct{}, 1)}
	c.hold.Fire = func() { c.dirty = true }
	l.conns = append(l.conns, c)
	l.helpers.Go(func() {
		if err := c.serve(ctx, addr, role); err != nil {
			l.Post(func() { c.fail(fmt.Errorf("connecting to the %s at %s: %w", role, addr, err)) })
		}
	})
	return c
}

// serve connects, and then writes until ctx ends. Its error is the connecting's: the reader reports any later one.
func (c *conn) serve(ctx context.Context, addr string, role node.Role) error {
	connecting, cancel := context.WithTimeout(ctx, handshake.Timeout)
	defer cancel()
	socket, err := reach.Dial(connecting, names, addr, role)
	if err != nil {
		return err
	}
	defer socket.Close()
	agreed, err := c.loop.end.Shake(connecting, socket, role)
	if err != nil {
		return err
	}
	var stream io.ReadWriter = socket
	if agreed.TLS != nil {
		stream = agreed.TLS
	}
	c.loop.Post(func() {
		if !c.closed {
			c.peer = agreed.Peer
			c.handler.Opened(c)
			c.loop.helpers.Go(func() { c.read(stream) })
		}
	})
	defer context.AfterFunc(ctx, func() { _ = socket.SetWriteDeadline(time.Now().Add(lastWrite)) })()
	var taken payload.Queue
	for last := false; !last; {
		select {
		case <-c.flushed:
		case <-ctx.Done():
			last = true
		}
		c.mu.Lock()
		taken, c.outbox, c.writing = c.outbox, taken, c.outbox.Len()
		c.mu.Unlock()
		write(stream, &taken)
		c.mu.Lock()
		c.writing = 0
		c.mu.Unlock()
	}
	return nil
}

// write empties a queue. After an error the reader reports the end, behind the peer's last frames.
func write(stream io.Writer, q *payload.Queue) {
	var pieces net.Buffers
	for piece := range q.Pieces {
		pieces = append(pieces, piece.Bytes())
	}
	_, _ = pieces.WriteTo(stream)
	q.Clear()
}

func (c *conn) read(stream io.Reader) {
	frames, scratch := frame.Assembler{Budget: &c.loop.unfinished}, make([]byte, readSize)
	defer frames.Reset()
	for err := error(nil); err == nil; signal(c.loop.wake) {
		to := frames.Landing()
		if len(to) < node.MinShared {
			to = scratch
		}
		var n int
		n, err = stream.Read(to)
		c.mu.Lock()
		err = cmp.Or(c.assemble(&frames, to[:n]), err)
		c.midFrame, c.end = frames.MidFrame(), err
		c.mu.Unlock()
	}
}

// assemble adds the frames that some bytes complete to the inbox.
func (c *conn) assemble(frames *frame.Assembler, data []byte) (err error) {
	for len(data) > 0 && err == nil {
		var f frame.Frame
		var whole bool
		data, whole, err = frames.Next(data, &f)
		if whole {
			f.MoveTo(&c.inbox)
		}
	}
	return err
}

// deliver hands over the whole frames that have been read, and returns why the stream has ended, if it has.
func (c *conn) deliver() (end error) {
	c.mu.Lock()
	midFrame := c.midFrame
	c.arrived, c.inbox, c.midFrame, end = c.inbox, c.arrived, false, c.end
	c.mu.Unlock()
	c.walker.Walk(&c.arrived, func(kind byte, pieces [][]byte) {
		if !c.closed {
			c.handler.Frame(c, kind, pieces[0])
		}
	})
	if r, ok := c.handler.(node.Receiver); ok && midFrame && !c.closed {
		r.Receiving(c)
	}
	return end
}

// Held implements node.Holder.
func (c *conn) Held(part []byte) payload.Ref { return c.walker.Held(part) }

// Drain implements node.Drainer, for the frames that the reader has fetched. One that is still in the host's buffer
// is lost as if on the network, because macOS and Windows discard that buffer when a socket is shut down.
func (c *conn) Drain(bool) { _ = c.deliver() } // the next turn reports the end

func (c *conn) Peer() node.Peer { return c.peer }

func (c *conn) Reserve(kind byte, size int, hold time.Duration) []byte {
	if c.closed {
		return make([]byte, size)
	}
	c.noteFrame(hold)
	return frame.Reserve(&c.out, kind, size)
}

// BeginFrame implements node.Gatherer.
func (c *conn) BeginFrame(kind byte, size int, hold time.Duration) {
	if !c.closed {
		c.noteFrame(hold)
		frame.Begin(&c.out, kind, size)
	}
}

// AppendBytes implements node.Gatherer.
func (c *conn) AppendBytes(n int) []byte {
	if c.closed {
		return make([]byte, n)
	}
	return c.out.Extend(n)
}

// AppendShared implements node.Gatherer.
func (c *conn) AppendShared(r payload.Ref) {
	if c.closed {
		r.Release()
	} else {
		c.out.Add(r)
	}
}

// noteFrame books the write of a new frame.
func (c *conn) noteFrame(hold time.Duration) {
	if timers, now := &c.loop.timers, c.loop.Now(); hold <= 0 {
		c.dirty = true
	} else if hold < timers.When(&c.hold)-now {
		timers.Set(&c.hold, now+hold)
	}
}

func (c *conn) Pending() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.out.Len() + c.outbox.Len() + c.writing
}

func (c *conn) flush() {
	c.loop.timers.Set(&c.hold, node.Never)
	c.mu.Lock()
	c.out.MoveTo(&c.outbox)
	c.mu.Unlock()
	c.dirty = false
	signal(c.flushed)
}

func (c *conn) Close() {
	if !c.closed {
		c.flush()
		c.closed = true
		c.cancel()
	}
}

func (c *conn) fail(err error) {
	if !c.closed {
		c.Close()
		c.handler.Closed(c, err)
	}
}
