package bubble

import (
	"io"
	"net"
	"os"
	"time"

	"larkspur/internal/base/process"
	"larkspur/lab/virtual/kernel"
)

// Conn is a net.Conn on a virtual socket. It also has those methods of a net.TCPConn that tests need.
type Conn struct {
	world *World

	// Only the world's goroutine uses these.
	socket          *kernel.Conn
	changed         chan struct{} // closed and replaced whenever a call that waits should look again
	unread          []byte        // the rest of a packet
	readBy, writeBy time.Time
}

// wakeAll is a Conn as the signal that its socket raises.
type wakeAll struct{ c *Conn }

var _ process.Signal = wakeAll{}

func (w wakeAll) Raise() {
	close(w.c.changed)
	w.c.changed = make(chan struct{})
}

func (wakeAll) Wait(time.Time) bool { panic("a bubble's connections wait on channels") }

// await calls try on the world's goroutine, after each change, until it is done or fails, or the deadline has passed.
func (c *Conn) await(op string, deadline *time.Time, try func() (done bool, err error)) error {
	for {
		var done bool
		var err error
		var changed chan struct{}
		var timeout <-chan time.Time
		c.world.Do(func() {
			if !deadline.IsZero() && !time.Now().Before(*deadline) {
				err = os.ErrDeadlineExceeded
				return
			}
			done, err = try()
			changed = c.changed
			if !done && !deadline.IsZero() {
				timeout = time.After(time.Until(*deadline))
			}
		})
		switch {
		case err == io.EOF: //nolint:errorlint // readers compare it so too
			return err
		case err != nil:
			return &net.OpError{Op: op, Net: "tcp", Err: err}
		case done:
			return nil
		}
		select {
		case <-changed:
		case <-timeout:
		}
	}
}

func (c *Conn) Read(b []byte) (n int, err error) {
	err = c.await("read", &c.readBy, func() (done bool, err error) {
		if len(c.unread) == 0 {
			c.unread, err = c.socket.TryRead(nil, max(len(b), 1))
		}
		n = copy(b, c.unread)
		c.unread = c.unread[n:]
		return n > 0 || len(b) == 0, err
	})
	return n, err
}

func (c *Conn) Write(b []byte) (n int, err error) {
	const piece = 64 << 10
	err = c.await("write", &c.writeBy, func() (done bool, err error) {
		_, err = c.socket.Status()
		for err == nil && n < len(b) && !c.socket.Full() {
			written, _ := c.socket.Write(b[n:min(n+piece, len(b))])
			n += written
			c.socket.Flush()
		}
		return n == len(b), err
	})
	return n, err
}

// change has fn run on the world's goroutine before any later call, and has those that wait look again. A node's callback may use it.
func (c *Conn) change(fn func()) error {
	c.world.post(func() {
		fn()
		wakeAll{c}.Raise()
	})
	return nil
}

func (c *Conn) close() {
	c.unread = nil
	c.socket.Acknowledge() // as Linux's FIN does
	c.socket.Close()
}

// Close implements net.Conn.
func (c *Conn) Close() error { return c.change(c.close) }

// CloseWrite is as net.TCPConn's.
func (c *Conn) CloseWrite() error { return c.change(c.socket.CloseWrite) }

// Unacknowledged implements overlay.Conn.
func (c *Conn) Unacknowledged() (bytes int) {
	c.world.Do(func() { bytes = c.socket.Pending() + c.socket.Unacknowledged() })
	return bytes
}

// SetLinger is as net.TCPConn's, for 0.
func (c *Conn) SetLinger(seconds int) error {
	return c.change(func() { c.socket.ResetOnClose(seconds == 0) })
}

// SetReadBuffer is as net.TCPConn's.
func (c *Conn) SetReadBuffer(bytes int) error {
	return c.change(func() { c.socket.SetReceiveBuffer(bytes) })
}

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(t time.Time) error { return c.change(func() { c.readBy, c.writeBy = t, t }) }

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(t time.Time) error { return c.change(func() { c.readBy = t }) }

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(t time.Time) error { return c.change(func() { c.writeBy = t }) }

// LocalAddr implements net.Conn.
func (c *Conn) LocalAddr() net.Addr {
	local, _ := c.socket.Addrs()
	return net.TCPAddrFromAddrPort(local)
}

// RemoteAddr implements net.Conn.
func (c *Conn) RemoteAddr() net.Addr {
	_, remote := c.socket.Addrs()
	return net.TCPAddrFromAddrPort(remote)
}
