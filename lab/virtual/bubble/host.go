package bubble

import (
	"context"
	"net"
	"net/netip"
	"testing"

	"larkspur/internal/base/node"
	"larkspur/internal/base/process"
	"larkspur/lab/cut"
	"larkspur/lab/virtual/kernel"
)

// Host is a machine whose TCP sockets the test's goroutines can use.
type Host struct {
	world   *World
	process *kernel.Process
}

// NewHost adds one with that address.
func (w *World) NewHost(ip netip.Addr) *Host {
	h := &Host{world: w}
	w.Do(func() { h.process = w.network.Start(w.world.Start(node.Peer{Role: node.Client, Name: "test"}), ip) })
	return h
}

// Callers returns the host that Dial uses.
func (w *World) Callers() *Host { return w.callers }

// Dial connects inside the test's world, or by a real socket if it has none.
func Dial(ctx context.Context, t testing.TB, addr string) (net.Conn, error) {
	if w := Of(t); w != nil {
		return w.callers.Dial(ctx, addr, 0)
	}
	return new(net.Dialer).DialContext(ctx, "tcp", addr)
}

// Dial connects with a receive buffer of that many bytes, or of the usual size if it is 0.
func (h *Host) Dial(ctx context.Context, addr string, receiveBuffer int) (net.Conn, error) {
	c, err := h.dial(ctx, addr, receiveBuffer)
	if err != nil {
		return nil, err
	}
	return c, nil
}

func (h *Host) dial(ctx context.Context, addr string, receiveBuffer int) (*Conn, error) {
	to, err := netip.ParseAddrPort(addr)
	if err != nil {
		return nil, err
	}
	c := &Conn{world: h.world, changed: make(chan struct{})}
	h.world.Do(func() {
		c.socket, h.world.conns = h.process.DialPolled(to, wakeAll{c}), append(h.world.conns, c)
		if receiveBuffer > 0 {
			c.socket.SetReceiveBuffer(receiveBuffer)
		}
	})
	defer context.AfterFunc(ctx, func() { _ = c.Close() })()
	if err := c.await("dial", &c.writeBy, c.socket.Status); err != nil {
		return nil, err
	}
	return c, nil
}

// Cut stops all packets between the host and the nodes of a role, until heal is called.
func (h *Host) Cut(from node.Role) (heal func()) {
	n := h.process.Main()
	h.world.Do(func() { n.Cut(cut.Rule{Roles: []node.Role{from}}) })
	return func() { h.world.Do(func() { n.Heal(0) }) }
}

// Listen binds a free port.
func (h *Host) Listen() (net.Listener, error) { return h.listen("127.0.0.1:0") }

func (h *Host) listen(addr string) (net.Listener, error) {
	const backlog = 4096
	l := &listener{accepted: make(chan *Conn, backlog)}
	var err error
	h.world.Do(func() { l.port, _, err = h.process.Listen(nil, addr, 0) })
	if err != nil {
		return nil, err
	}
	h.process.Go(func() {
		defer close(l.accepted)
		for in, err := l.port.Accept(); err == nil; in, err = l.port.Accept() {
			c := &Conn{world: h.world, changed: make(chan struct{})}
			c.socket, h.world.conns = kernel.Poll(in, wakeAll{c}), append(h.world.conns, c)
			l.accepted <- c
		}
	})
	return l, nil
}

type listener struct {
	port     process.Listener
	accepted chan *Conn
}

func (l *listener) Accept() (net.Conn, error) {
	if c, open := <-l.accepted; open {
		return c, nil
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error { return l.port.Close() }

func (l *listener) Addr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.MustParseAddrPort(l.port.Addr()))
}
