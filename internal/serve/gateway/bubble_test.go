package gateway_test

import (
	"context"
	"net"
	"net/http"
	"sync"
	"testing"

	"larkspur/lab/virtual/bubble"
)

// A test that calls inVirtualTime has its clusters, gateways and connections in a virtual world: see package bubble. The helpers
// that start or dial anything find that world by the test's *testing.T, so the same ones serve tests on real sockets.

// inVirtualTime plays a test in a world of its own, beside the other tests.
func inVirtualTime(t *testing.T, play func(*testing.T)) {
	t.Helper()
	t.Parallel()
	bubble.Test(t, play)
}

// eachInVirtualTime gives each case a world of its own.
func eachInVirtualTime(t *testing.T, cases map[string]func(*testing.T)) {
	t.Parallel()
	for name, play := range cases {
		t.Run(name, func(t *testing.T) { inVirtualTime(t, play) })
	}
}

// tcpConn is a *net.TCPConn or a *bubble.Conn.
type tcpConn interface {
	net.Conn
	CloseWrite() error
	SetLinger(seconds int) error
	SetReadBuffer(bytes int) error
}

// virtualTransports has the copy of each http.Transport that dials in a test's world.
var virtualTransports sync.Map

// inWorldOf returns a client like c that reaches the test's servers.
func inWorldOf(t *testing.T, c *http.Client) *http.Client {
	if bubble.Of(t) == nil {
		return c
	}
	transport, _ := c.Transport.(*http.Transport)
	key, copied := [2]any{t, transport}, new(http.Transport)
	if transport != nil {
		copied = transport.Clone()
	}
	copied.DialContext = func(ctx context.Context, _, addr string) (net.Conn, error) { return bubble.Dial(ctx, t, addr) }
	kept, known := virtualTransports.LoadOrStore(key, copied)
	if !known {
		context.AfterFunc(t.Context(), func() { virtualTransports.Delete(key) })
	}
	return &http.Client{Transport: kept.(*http.Transport)}
}
