package connloop

import (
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
)

const (
	// readSize is in bytes, and holds the replies to about 60 usual queries.
	readSize = 64 << 10
	// maxKept is the largest buffer, in bytes, that is kept for reuse, so that memory returns after a burst.
	maxKept = 256 << 10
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
	partial []byte // read, and not yet delivered
	out     []byte // frames that wait for the end of the turn, or of their hold
	dirty   bool
	closed  bool

	flushed chan struct{} // wakes the writer

	mu      sync.Mutex // guards what the reader and the writer share with the loop
	inbox   []byte
	end     error // of the incoming stream
	outbox  []byte
	writing int // bytes that the writer has taken
}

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
	socket, err := new(net.Dialer).DialContext(connecting, "tcp", addr)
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
	for buffer, last := []byte(nil), false; !last; {
		select {
		case <-c.flushed:
		case <-ctx.Done():
			last = true
		}
		c.mu.Lock()
		buffer, c.outbox, c.writing = c.outbox, emptied(buffer), len(c.outbox)
		c.mu.Unlock()
		_, _ = stream.Write(buffer) // after an error the reader reports the end, behind the peer's last frames
		c.mu.Lock()
		c.writing = 0
		c.mu.Unlock()
	}
	return nil
}

func emptied(b []byte) []byte {
	if cap(b) > maxKept {
		return nil
	}
	return b[:0]
}

func (c *conn) read(stream io.Reader) {
	buffer := make([]byte, readSize)
	for {
		n, err := stream.Read(buffer)
		c.mu.Lock()
		c.inbox, c.end = append(c.inbox, buffer[:n]...), err
		c.mu.Unlock()
		signal(c.loop.wake)
		if err != nil {
			return
		}
	}
}

// deliver hands over the whole frames that have been read, and returns why the stream has ended, if it has.
func (c *conn) deliver() (end error) {
	c.mu.Lock()
	fresh := len(c.inbox) > 0
	c.partial, c.inbox, end = append(c.partial, c.inbox...), emptied(c.inbox), c.end
	c.mu.Unlock()
	rest := c.partial
	for !c.closed && frame.Length(rest) <= len(rest) {
		kind, body, after := frame.Cut(rest)
		c.handler.Frame(c, kind, body)
		rest = after
	}
	if len(rest) < len(c.partial) {
		c.partial = append(emptied(c.partial), rest...)
	}
	if size := frame.Length(c.partial) - frame.Header; size > node.MaxFrame {
		return fmt.Errorf("a frame of %d bytes is over the limit of %d", size, node.MaxFrame)
	}
	if r, ok := c.handler.(node.Receiver); ok && fresh && len(c.partial) > 0 && !c.closed {
		r.Receiving(c)
	}
	return end
}

// Drain implements node.Drainer, for the frames that the reader has fetched. One that is still in the host's buffer
// is lost as if on the network, because macOS and Windows discard that buffer when a socket is shut down.
func (c *conn) Drain(bool) { _ = c.deliver() } // the next turn reports the end

func (c *conn) Peer() node.Peer { return c.peer }

func (c *conn) Reserve(kind byte, size int, hold time.Duration) (body []byte) {
	if c.closed {
		return make([]byte, size)
	}
	c.out, body = frame.Append(c.out, kind, size)
	if timers, now := &c.loop.timers, c.loop.Now(); hold <= 0 {
		c.dirty = true
	} else if hold < timers.When(&c.hold)-now {
		timers.Set(&c.hold, now+hold)
	}
	return body
}

func (c *conn) Pending() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.out) + len(c.outbox) + c.writing
}

func (c *conn) flush() {
	c.loop.timers.Set(&c.hold, node.Never)
	c.mu.Lock()
	c.outbox = append(c.outbox, c.out...)
	c.mu.Unlock()
	c.out, c.dirty = emptied(c.out), false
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
