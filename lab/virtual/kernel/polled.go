package kernel

import (
	"net"
	"net/netip"

	"larkspur/internal/base/process"
)

// A polled connection belongs to no loop. Its owner asks for its bytes whenever a signal is raised, as with a socket that doesn't block.

// DialPolled is Dial for such a connection.
func (p *Process) DialPolled(addr netip.AddrPort, changed process.Signal) *Conn {
	c := p.Dial(addr, nil)
	c.poller, c.changed = nil, changed
	return c
}

// Poll makes one of a connection that this package's listener has accepted.
func Poll(in process.Incoming, changed process.Signal) *Conn {
	c := in.(incoming).c
	c.changed = changed
	return c
}

// Addrs returns the addresses of the two ends.
func (c *Conn) Addrs() (local, remote netip.AddrPort) { return c.local, c.remote }

// Status reports whether the handshake is over, and why the connection can no longer be written, if it can't.
func (c *Conn) Status() (established bool, err error) {
	switch {
	case c.closed:
		err = net.ErrClosed
	case c.broken:
		err = c.end
	}
	return c.established, err
}

// TryRead appends what has arrived, up to about that many bytes. If nothing has, it returns the stream's end, if that has come.
func (c *Conn) TryRead(to []byte, bytes int) ([]byte, error) {
	switch {
	case c.closed:
		return to, net.ErrClosed
	case !c.Unread():
		return to, c.end
	}
	to, _, _ = c.read(to, bytes)
	return to, nil
}

// Acknowledge sends at once the acknowledgement that is being delayed, if one is.
func (c *Conn) Acknowledge() {
	c.process.kernel.Post(func() {
		if c.told < c.received && !c.broken && !c.sentEnd {
			(*tcp)(c).sendSegment(nil, 0)
		}
	})
}
