package kernel

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"syscall"
	"time"

	"larkspur/internal/base/netloop"
	"larkspur/internal/base/payload"
	"larkspur/internal/base/process"
)

// secured is a server's Conn with TLS on it. Tests use that. A simulation doesn't, since TLS draws from the real source of randomness.
type secured struct {
	*Conn
	tls       *tls.Conn
	carrier   *carrier
	plain     []byte // that has yet to be encrypted
	decrypted [16 << 10]byte
	handler   netloop.RawHandler
}

// carrier is the net.Conn under a tls.Conn. Its reads wait only during the handshake.
type carrier struct {
	net.Conn // nil: the library uses no other method
	c        *Conn
	in       bytes.Buffer
	until    time.Time
}

func (k *carrier) Read(b []byte) (int, error) {
	for c := k.c; k.in.Len() == 0; {
		switch {
		case c.changed == nil:
			return 0, syscall.EAGAIN // a temporary error, which the library doesn't keep
		case c.closed:
			return 0, net.ErrClosed
		case c.Unread():
			data, _, _ := c.read(nil, readSize)
			k.in.Write(data)
		case c.end != nil:
			return 0, c.end
		case !c.changed.Wait(k.until):
			return 0, os.ErrDeadlineExceeded
		}
	}
	return k.in.Read(b)
}

func (k *carrier) Write(b []byte) (int, error) {
	_, _ = k.c.Write(b)
	if k.c.changed != nil {
		k.c.Flush()
	}
	return len(b), nil
}

func (*carrier) SetWriteDeadline(time.Time) error { return nil }

// handshake blocks the calling goroutine.
func handshake(c *Conn, config *tls.Config, until time.Time) (*secured, error) {
	s := &secured{Conn: c, carrier: &carrier{c: c, until: until}}
	s.tls, c.changed = tls.Server(s.carrier, config), c.process.NewSignal()
	if err := s.tls.Handshake(); err != nil { //nolint:noctx // the carrier has the deadline
		return nil, err
	}
	c.changed = nil
	return s, nil
}

// opener puts TLS between a connection and the handler that open returns.
func (s *secured) opener(open func(process.Socket, string) netloop.RawHandler) func(process.Socket, string) netloop.RawHandler {
	return func(process.Socket, string) netloop.RawHandler {
		s.handler = open(s, s.tls.ConnectionState().NegotiatedProtocol)
		s.Arrive(s.process.main.Now(), nil, nil) // the handshake may have read too far
		return s
	}
}

func (s *secured) Defers() bool {
	d, ok := s.handler.(netloop.Deferrer)
	return ok && d.Defers()
}

func (s *secured) Arrive(at time.Duration, data []byte, end error) {
	s.carrier.in.Write(data)
	for !s.closed {
		n, err := s.tls.Read(s.decrypted[:])
		if n > 0 {
			s.handler.Arrive(at, s.decrypted[:n], nil)
		}
		if err != nil {
			if !errors.Is(err, syscall.EAGAIN) {
				end = cmp.Or(end, err)
			}
			break
		}
	}
	if end != nil && !s.closed {
		s.handler.Arrive(at, nil, end)
	}
}

func (s *secured) Write(b []byte) (int, error) {
	s.plain = append(s.plain, b...)
	return len(b), nil
}

func (s *secured) WriteRef(_ payload.Ref, b []byte) { _, _ = s.Write(b) }

func (s *secured) Flush() (pending int) {
	if len(s.plain) > 0 {
		_, _ = s.tls.Write(s.plain) // it fails only after CloseWrite
		s.plain = s.plain[:0]
	}
	return s.Conn.Flush()
}

func (s *secured) CloseWrite() {
	s.Flush()
	_ = s.tls.CloseWrite() // the carrier takes everything
	s.Conn.CloseWrite()
}

func (s *secured) Close() {
	s.Flush()
	s.Conn.Close()
}
