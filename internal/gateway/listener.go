package gateway

import (
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"

	"larkspur/internal/auth"
	"larkspur/internal/node"
)

// listener closes connections past MaxConns at once. Left in the backlog, they would make their clients wait.
type listener struct {
	net.Listener
	creds *auth.Credentials
	tls   *tls.Config // nil on loopback
	limit int64
	conns atomic.Int64
}

func listen(creds *auth.Credentials, addr string) (*listener, error) {
	if addr == "" {
		return nil, nil
	}
	l, config, err := creds.Listen(addr)
	if err != nil {
		return nil, err
	}
	return &listener{Listener: l, creds: creds, tls: config, limit: MaxConns}, nil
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

func (l *listener) Accept() (net.Conn, error) {
	for {
		c, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if l.conns.Add(1) <= l.limit {
			return &countedConn{Conn: c, listener: l}, nil
		}
		l.conns.Add(-1)
		_ = c.Close()
	}
}

type countedConn struct {
	net.Conn
	listener *listener
	closed   sync.Once
}

func (c *countedConn) Close() error {
	c.closed.Do(func() { c.listener.conns.Add(-1) })
	return c.Conn.Close()
}
