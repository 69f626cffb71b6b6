package stock

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/serve/route"
)

// dialTimeout allows for a TLS handshake on a busy host.
const dialTimeout = 5 * time.Second

// endpoint is one dispatcher's gateway.
type endpoint struct {
	caller     *Caller
	name, addr string
	heard      atomic.Bool // bytes have come since the latest probe began
	ready      atomic.Bool // by its probes; only REST callers make any
}

// finish delivers a call's result.
func (e *endpoint) finish(c *call, r *route.Result) { e.deliver(c, r, e.caller.opts.Done) }

func (e *endpoint) deliver(c *call, r *route.Result, to func(*route.Result)) {
	r.Handle = c.handle
	if r.Dispatcher == "" {
		r.Dispatcher = e.name // only a prediction names the dispatcher that scored it
	}
	e.caller.post(func() { to(r) })
}

func (e *endpoint) dial(ctx context.Context) (net.Conn, error) {
	socket, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", e.addr)
	if err != nil {
		return nil, err
	}
	// Many callers share a bench's few addresses. Had each closed connection to wait out TIME_WAIT, a spell of timeouts
	// would use up their ports, and every dial would then search them all.
	if tcp, ok := socket.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0) // it fails only if the socket is closed
		socket = newRawConn(tcp)
	}
	return e.wrap(socket), nil
}

func (e *endpoint) wrap(socket net.Conn) net.Conn {
	c := &conn{Conn: socket, endpoint: e}
	c.open, c.cancel = context.WithCancel(e.caller.ctx)
	return c
}

// conn notes that the gateway was heard, and holds bytes back during a played partition.
type conn struct {
	net.Conn
	endpoint *endpoint
	open     context.Context
	cancel   func()
}

func (c *conn) reach() error {
	if reach := c.endpoint.caller.opts.Reach; reach != nil {
		return reach(c.open, c.peer())
	}
	return nil
}

func (c *conn) peer() node.Peer { return node.Peer{Role: node.Dispatcher, Name: c.endpoint.name} }

func (c *conn) note(bytes int) {
	if passed := c.endpoint.caller.opts.Passed; passed != nil {
		passed(c.peer(), bytes)
	}
}

func (c *conn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if err := c.reach(); err != nil {
		return 0, err
	}
	if n > 0 {
		c.endpoint.heard.Store(true)
		c.note(n)
	}
	return n, err
}

func (c *conn) Write(b []byte) (int, error) {
	if err := c.reach(); err != nil {
		return 0, err
	}
	if writes := c.endpoint.caller.opts.Writes; writes != nil {
		writes.Add(1)
	}
	n, err := c.Conn.Write(b)
	c.note(n)
	return n, err
}

func (c *conn) Close() error {
	c.cancel()
	return c.Conn.Close()
}
