package gateway

import (
	"bytes"
	"context"
	"net"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// probeOpenings are how a probe without TLS begins: with a health route, or with HTTP/2's preface.
var probeOpenings = [][]byte{[]byte("GET /v2/health/"), []byte("PRI * HTTP/2.0")}

// divertProbe gives a new connection to Options.TakeProbe if it brings a probe without TLS to a port with TLS, and reports
// whether it did. A kubelet's gRPC probe can't use TLS. Such a connection never reaches a front, so it can carry no query.
func (g *Gateway) divertProbe(ctx context.Context, c *conn) bool {
	if c.listener.tls == nil || g.opts.TakeProbe == nil {
		return false
	}
	socket := c.socket.(*net.TCPConn)
	opening := peek(ctx, socket)
	if !slices.ContainsFunc(probeOpenings, func(probe []byte) bool { return bytes.HasPrefix(opening, probe) }) {
		return false
	}
	c.listener.remove(c)
	g.opts.TakeProbe(socket)
	return true
}

// peek waits for a socket's first bytes until ctx's deadline, and leaves them unread. It returns none if the socket fails.
func peek(ctx context.Context, socket *net.TCPConn) []byte {
	raw, err := socket.SyscallConn()
	if err != nil {
		return nil
	}
	deadline, _ := ctx.Deadline()
	_ = socket.SetReadDeadline(deadline)
	defer func() { _ = socket.SetReadDeadline(time.Time{}) }()
	opening, n := make([]byte, 16), 0
	_ = raw.Read(func(fd uintptr) bool {
		n, _, err = unix.Recvfrom(int(fd), opening, unix.MSG_PEEK)
		return err != unix.EAGAIN //nolint:errorlint // it is a bare errno
	})
	return opening[:max(n, 0)]
}
