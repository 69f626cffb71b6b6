package gateway

import (
	"bytes"
	"slices"
	"time"

	"larkspur/internal/base/process"
)

// probeOpenings are how a probe without TLS begins: with a health route, or with HTTP/2's preface.
var probeOpenings = [][]byte{[]byte("GET /v2/health/"), []byte("PRI * HTTP/2.0")}

// divertProbe gives a new connection to Options.TakeProbe if it brings a probe without TLS to a port with TLS, and reports
// whether it did. A kubelet's gRPC probe can't use TLS. Such a connection never reaches a front, so it can carry no query.
func (g *Gateway) divertProbe(c *conn, until time.Time) bool {
	if c.listener.tls == nil || g.opts.TakeProbe == nil {
		return false
	}
	opening, socket := process.Peek(c.socket, until)
	if !slices.ContainsFunc(probeOpenings, func(probe []byte) bool { return bytes.HasPrefix(opening, probe) }) {
		return false
	}
	c.listener.remove(c)
	g.opts.TakeProbe(socket)
	return true
}
