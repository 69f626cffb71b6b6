package gateway

import (
	"crypto/tls"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/node"
)

// epoch is the origin of the times that connections are compared by.
var epoch = time.Now()

// listener is one port. places.go keeps it to its limit.
type listener struct {
	net.Listener
	creds      *auth.Credentials
	tls        *tls.Config // nil on loopback
	limit      int
	resource   resource // that its connections count as
	door       door
	arrears    []int // descriptors, oldest first; only the goroutine that accepts uses them
	plainREST  bool
	turnedAway *atomic.Uint64 // the gateway's count of unavailable

	mu        sync.Mutex
	conns     map[*conn]struct{}
	bound     int // of those
	boundFrom map[netip.Addr]int
	unbound   map[origin][]*conn // the others, oldest first
	idle      []idleConn         // at the last look, idlest first
}

// listen takes the protocols to offer by ALPN.
func listen(creds *auth.Credentials, addr string, limit int, protocols ...string) (*listener, error) {
	if addr == "" {
		return nil, nil
	}
	l, config, err := creds.Listen(addr)
	if err != nil {
		return nil, err
	}
	if config != nil {
		config.NextProtos = protocols
	}
	// The kernel then stamps the bytes that come before a connection is accepted too, and their deadline runs from then.
	control(l.(*net.TCPListener), func(fd int) { _ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) })
	made := &listener{Listener: l, creds: creds, tls: config, limit: limit, plainREST: config == nil && slices.Contains(protocols, "http/1.1"), conns: map[*conn]struct{}{}}
	made.resource = grpcConns
	if slices.Contains(protocols, "http/1.1") {
		made.resource = restConns
	}
	made.makeRoom()
	return made, nil
}

func (l *listener) addr() string {
	if l == nil {
		return ""
	}
	return l.Addr().String()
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
		now := time.Now()
		c := &conn{socket: socket, listener: l, host: senderOf(socket), accepted: now, born: now.Add(-waited)}
		if l.add(c) {
			return c, nil
		}
		_ = socket.Close()
	}
}

func (l *listener) open() []*conn {
	if l == nil {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Collect(maps.Keys(l.conns))
}

// tcpInfo returns nil once the socket is closed.
func tcpInfo(fd int) *unix.TCPInfo {
	if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
		return info
	}
	return nil
}

// control calls use with the socket's descriptor, unless the socket is closed.
func control(socket syscall.Conn, use func(fd int)) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { use(int(fd)) })
	}
}
