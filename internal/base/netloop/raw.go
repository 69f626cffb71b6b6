package netloop

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"larkspur/internal/base/node"
	"larkspur/internal/base/payload"
)

// RawHandler takes the bytes of a connection that speaks some other protocol than our frames.
type RawHandler interface {
	// Arrive takes the stream's next bytes, which are valid only during the call, or its end. At is when the last of
	// them reached this host, on the loop's clock. After the end the handler must close the connection, or call StopReading.
	// The socket is read however much waits to be written, so the handler must bound that.
	Arrive(at time.Duration, data []byte, end error)
}

// Lander is a RawHandler that knows where the stream's next bytes belong, as in the middle of a large body.
type Lander interface {
	// Landing returns that place, or nil. The next call of Arrive may then bring a prefix of it, with the bytes already there.
	// It may also bring them elsewhere, so the handler compares the addresses.
	Landing() []byte
}

// Deferrer is a RawHandler that may leave its socket's bytes for a later turn.
type Deferrer interface {
	// Defers is asked before each read. While it says so, the connection counts as flooded, and the loop goes on turning.
	Defers() bool
}

// maxHandshakeBytes is three times what a client's TLS handshake takes. The library would gather 64 KiB for anyone.
const maxHandshakeBytes = 8 << 10

// Raw is such a connection. Use it only on the loop's goroutine.
type Raw struct{ c *conn }

// Adopt takes over an accepted socket, after a TLS handshake if there is a config. Call it off the loop. Unless it
// fails, it closes the net.Conn, and open is called on the loop with the protocol that ALPN has chosen, if any.
func (l *Loop) Adopt(ctx context.Context, socket net.Conn, config *tls.Config, open func(c Raw, alpn string) RawHandler) error {
	k, alpn := &link{peer: node.Peer{Role: node.Client}}, ""
	var err error
	if config == nil {
		k.fd, err = duplicate(socket)
	} else {
		p := l.newPass(ctx, socket)
		k.stream = &stream{Conn: socket, reader: bufio.NewReader(io.LimitReader(passReader{p, socket}, maxHandshakeBytes))}
		k.tls = tls.Server(k.stream, config)
		err = k.tls.HandshakeContext(ctx)
		p.end()
		if err == nil {
			alpn = k.tls.ConnectionState().NegotiatedProtocol
			k.fd, k.early, err = k.stream.detach()
		}
	}
	if err != nil {
		return err
	}
	_ = socket.Close()
	l.handOver(k, func() {
		c := l.newConn()
		l.adopt(c, k)
		tap := &rawTap{loop: l, adopted: l.Now()}
		c.handler, c.tap, c.raw = tap, tap, tap
		c.askForStamps()
		tap.RawHandler = open(Raw{c}, alpn)
		tap.lander, _ = tap.RawHandler.(Lander)
		tap.deferrer, _ = tap.RawHandler.(Deferrer)
		c.open()
	})
	return nil
}

// rawTap diverts a connection's bytes, and its failure, to a RawHandler.
type rawTap struct {
	RawHandler
	lander   Lander   // the handler, if it is one
	deferrer Deferrer // likewise
	loop     *Loop
	ended    bool // it is no longer read
	shut     bool // it is no longer written

	// The socket had no bytes at empty, so a stamp of the kernel's that is older shows only a step of the wall clock.
	adopted, empty time.Duration
}

// reads is called when epoll has reported the socket, and reports whether to read it.
func (t *rawTap) reads(c *conn) bool {
	if t.ended { // so it has been reset, unless both halves are closed, which epoll reports alike
		if failure, _ := unix.GetsockoptInt(c.link.fd, unix.SOL_SOCKET, unix.SO_ERROR); failure != 0 || !t.shut {
			c.arrive(nil, unix.EPIPE)
		}
		return false
	}
	t.loop.load.Events++
	if !c.flooded && t.loop.polled > t.adopted {
		t.empty = t.loop.polled
	}
	return true
}

func (t *rawTap) wantsBytes() bool { return !t.ended && (t.deferrer == nil || !t.deferrer.Defers()) }

func (*rawTap) Poll()                           {}
func (*rawTap) DozeChanged()                    {}
func (*rawTap) Opened(node.Conn)                {}
func (*rawTap) Frame(node.Conn, byte, []byte)   {}
func (t *rawTap) Closed(_ node.Conn, err error) { t.Arrive(t.loop.Now(), nil, err) }

// Write queues bytes until Flush, or the end of the turn. It never fails: the handler hears of a broken connection.
func (r Raw) Write(b []byte) (int, error) {
	if c := r.c; c.writable() {
		copy(c.out.tail().Extend(len(b)), b)
		c.markDirty()
	}
	return len(b), nil
}

// WriteRef is Write for bytes that ref keeps alive. Many bytes are not copied: the connection takes a reference of its own.
func (r Raw) WriteRef(ref payload.Ref, part []byte) {
	if c := r.c; len(part) < node.MinShared {
		_, _ = r.Write(part)
	} else if c.writable() {
		c.out.tail().Add(ref.Share(part))
		c.markDirty()
	}
}

// Flush writes what the socket will take, and returns how many bytes are left. TLS makes them a little more.
func (r Raw) Flush() (pending int) {
	if r.c.dirty {
		r.c.loop.load.Events++ // once for all its writes, or one large answer would look like a load
		r.c.flushNow()
	}
	return r.c.Pending()
}

// Flooded reports whether the last turn left bytes in the socket.
func (r Raw) Flooded() bool { return r.c.flooded }

// Unread reports whether bytes wait in the socket now.
func (r Raw) Unread() bool {
	n, _ := unix.IoctlGetInt(r.FD(), unix.SIOCINQ) // it fails only once the socket is closed
	return n > 0
}

// Pending is the bytes that the socket has not yet taken.
func (r Raw) Pending() int { return r.c.Pending() }

// Sent is all the bytes that the socket has taken, those of TLS too.
func (r Raw) Sent() int64 { return r.c.sent }

// Unacknowledged is the bytes that the socket has taken, and the peer's host has not.
func (r Raw) Unacknowledged() int { return r.c.unacknowledged() }

// StopReading keeps a connection open for writing after the end of its incoming stream. The handler gets another end
// if it then breaks.
func (r Raw) StopReading() {
	if c := r.c; !c.closed {
		c.raw.ended = true
		c.rewatch()
	}
}

// CloseWrite ends the outgoing stream. Nothing must be pending.
func (r Raw) CloseWrite() {
	c := r.c
	if c.closed {
		return
	}
	c.reclaimOutflow()
	if k := c.link; k.tls != nil && k.tls.CloseWrite() == nil {
		c.flushNow()
	}
	c.raw.shut = true
	_ = unix.Shutdown(c.link.fd, unix.SHUT_WR) // it fails only if the connection has ended
}

// ResetOnClose says whether closing the socket discards what the peer's host has yet to take.
func (r Raw) ResetOnClose(on bool) {
	var linger unix.Linger
	if on {
		linger.Onoff = 1
	}
	_ = unix.SetsockoptLinger(r.FD(), unix.SOL_SOCKET, unix.SO_LINGER, &linger) // it fails only once the socket is closed
}

// RetryFor sets how long the kernel goes on sending bytes that the peer's host doesn't acknowledge, before it resets the connection.
func (r Raw) RetryFor(longest time.Duration) {
	_ = unix.SetsockoptInt(r.FD(), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(longest.Milliseconds())) // as above
}

// Abort closes, and sends none of what waits, here or in the kernel.
func (r Raw) Abort() {
	r.c.reclaimOutflow()
	r.ResetOnClose(true)
	_ = unix.Shutdown(r.FD(), unix.SHUT_WR) // or closing would write first
	r.Close()
}

// Close writes what can be written without waiting, and closes.
func (r Raw) Close() { r.c.Close() }

// Closed reports whether the socket is closed.
func (r Raw) Closed() bool { return r.FD() < 0 }

// QuickestTrip returns the shortest round trip that TCP has timed, or false once the socket is closed.
func (r Raw) QuickestTrip() (time.Duration, bool) {
	info, err := unix.GetsockoptTCPInfo(r.FD(), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0, false
	}
	return time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond, true
}

// FD returns the socket's descriptor, to set or ask for its options, or -1 once it is closed.
func (r Raw) FD() int { return r.c.link.fd }
