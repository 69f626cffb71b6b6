package gateway

import (
	"cmp"
	"crypto/tls"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/httploop"
	"larkspur/internal/base/node"
)

// epoch is the origin of the times that connections are compared by.
var epoch = time.Now()

// listener keeps to its limit. A new connection takes the place of the one that has gone longest without a query, so
// idle ones can't lock out a client or a probe. If all have queries open, the new one is closed at once: left in the
// backlog, it would make its client wait. While strangers have over 1/strangerDivisor of the places, one of them makes way.
type listener struct {
	net.Listener
	creds      *auth.Credentials
	tls        *tls.Config // nil on loopback
	limit      int
	door       door
	arrears    []int // descriptors, oldest first; only the goroutine that accepts uses them
	plainREST  bool
	turnedAway *atomic.Uint64 // the gateway's count of unavailable

	mu    sync.Mutex
	conns map[*conn]struct{}
	known int        // of those; the others are strangers
	idle  []idleConn // at the last look, idlest first
	// idleStrangers says that idle has only strangers.
	idleStrangers bool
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
		c := &conn{socket: socket, listener: l, accepted: now, born: now.Add(-waited)}
		if l.add(c) {
			return c, nil
		}
		_ = socket.Close()
	}
}

// minIdle is time enough for a connection to bring its first request, or to write its last answer.
const minIdle = 50 * time.Millisecond

// add reports whether there is a place for a new connection. At the limit it takes the idlest one's, unless that has
// been idle for under minIdle.
func (l *listener) add(c *conn) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.conns) >= l.limit {
		idlest := l.idlest()
		if idlest == nil || time.Since(epoch)-time.Duration(idlest.used.Load()) < minIdle {
			return false
		}
		l.drop(idlest)
		go idlest.hangUp((*httploop.Conn).End)
	}
	if l.tls == nil {
		c.known.Store(true)
		l.known++
	}
	c.firstUsed = int64(time.Since(epoch))
	c.used.Store(c.firstUsed)
	l.conns[c] = struct{}{}
	return true
}

// idleConn is a connection that had no query open, and its used at that time.
type idleConn struct {
	*conn
	since int64
}

// idlest returns the connection that has gone longest without a query, or nil if all have one. One look at them all serves
// many calls, since a flood brings thousands of new connections a second. The lock is held.
func (l *listener) idlest() *conn {
	if crowded := len(l.conns)-l.known > l.limit/strangerDivisor; crowded != l.idleStrangers {
		l.idle, l.idleStrangers = nil, crowded
	}
	eligible := func(c *conn) bool { return c.open.Load() == 0 && (!l.idleStrangers || !c.known.Load()) }
	for ; len(l.idle) > 0; l.idle = l.idle[1:] {
		c := l.idle[0]
		if _, listed := l.conns[c.conn]; listed && eligible(c.conn) && c.used.Load() == c.since {
			return c.conn
		}
	}
	for c := range l.conns {
		if eligible(c) {
			l.idle = append(l.idle, idleConn{c, c.used.Load()})
		}
	}
	if len(l.idle) == 0 {
		return nil
	}
	slices.SortFunc(l.idle, func(a, b idleConn) int { return cmp.Compare(a.since, b.since) })
	return l.idle[0].conn
}

func (l *listener) remove(c *conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.drop(c)
	if len(l.conns) < l.limit/2 {
		l.idle = nil // it would keep closed connections in memory
	}
}

// drop needs the lock.
func (l *listener) drop(c *conn) {
	if _, listed := l.conns[c]; listed && c.known.Load() {
		l.known--
	}
	delete(l.conns, c)
	c.unbind()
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
