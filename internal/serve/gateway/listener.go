package gateway

import (
	"crypto/tls"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/node"
	"larkspur/internal/base/process"
	"larkspur/internal/base/sets"
)

// listener is one port. places.go keeps it to its limit.
type listener struct {
	process.Listener
	g          *Gateway
	creds      *auth.Credentials
	tls        *tls.Config // nil on loopback
	limit      int
	resource   resource // that its connections count as
	door       door
	arrears    []process.Incoming // oldest first; only the goroutine that accepts uses them
	plainREST  bool
	turnedAway *atomic.Uint64 // the gateway's count of unavailable

	mu        sync.Mutex
	conns     sets.Ordered[*conn]
	bound     int // of those
	boundFrom map[netip.Addr]int
	unbound   map[origin][]*conn // the others, oldest first
	idle      []idleConn         // at the last look, idlest first
}

// listen takes the protocols to offer by ALPN.
func (g *Gateway) listen(addr string, limit int, protocols ...string) (*listener, error) {
	if addr == "" {
		return nil, nil
	}
	l, config, err := g.process.Listen(g.opts.Credentials, addr, limit)
	if err != nil {
		return nil, err
	}
	if config != nil {
		config.NextProtos = protocols
	}
	made := &listener{Listener: l, g: g, creds: g.opts.Credentials, tls: config, limit: limit, plainREST: config == nil && slices.Contains(protocols, "http/1.1")}
	made.resource = grpcConns
	if slices.Contains(protocols, "http/1.1") {
		made.resource = restConns
	}
	return made, nil
}

func (l *listener) addr() string {
	if l == nil {
		return ""
	}
	return l.Addr()
}

// authorize checks an Authorization header wherever TLS is in use. The operator's token is as good as a client's.
func (l *listener) authorize(header string) *failure {
	if l.tls == nil {
		return nil
	}
	if err := l.creds.CheckBearer(node.Client, header); err != nil && l.creds.CheckBearer(node.Operator, header) != nil {
		return unauthenticated.because(err.Error())
	}
	return nil
}

// next returns the next connection that there is room for.
func (l *listener) next() (*conn, error) {
	for {
		socket, waited, err := l.admitted()
		if err != nil {
			return nil, err
		}
		now := l.g.now()
		c := &conn{socket: socket, listener: l, remote: socket.Remote(), host: senderOf(socket.Remote()), accepted: now, born: now.Add(-waited)}
		if l.add(c) {
			return c, nil
		}
		socket.Close()
	}
}

func (l *listener) open() []*conn {
	if l == nil {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Collect(l.conns.All)
}
