package netloop_test

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/http/httptest"
	"testing"
	"time"

	"larkspur/internal/base/netloop"
	"larkspur/internal/base/payload"
)

// echo takes one long body into a buffer of its own, and writes that back by reference.
type echo struct {
	raw             netloop.Raw
	body            payload.Ref
	filled, inPlace int
}

func (e *echo) Landing() []byte { return e.body.Bytes()[min(e.filled, e.body.Len()):] }

func (e *echo) Arrive(_ time.Duration, data []byte, end error) {
	if end != nil {
		e.raw.Close()
		return
	}
	if to := e.Landing(); &to[0] == &data[0] {
		e.inPlace += len(data)
	} else {
		copy(to, data)
	}
	e.filled += len(data)
	if e.filled == e.body.Len() {
		e.raw.WriteRef(e.body, e.body.Bytes())
		e.body.Release()
	}
}

func TestARawBodyLandsInPlaceAndLeavesByReference(t *testing.T) {
	certified := httptest.NewUnstartedServer(nil)
	certified.StartTLS()
	certified.Close()
	for _, config := range []*tls.Config{nil, certified.TLS} {
		l, e := start(t, "", netloop.Options{}), &echo{body: payload.New(len(noise))}
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		go func() {
			defer listener.Close()
			if socket, err := listener.Accept(); err == nil {
				_ = l.Loop.Adopt(t.Context(), socket, config, func(raw netloop.Raw, _ string) netloop.RawHandler {
					e.raw = raw
					return e
				})
			}
		}()
		c, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		if config != nil {
			c = tls.Client(c, &tls.Config{InsecureSkipVerify: true})
		}
		_ = c.SetDeadline(time.Now().Add(time.Minute))
		_, _ = c.Write(noise) // the read fails if this does
		got := make([]byte, len(noise))
		_, err = io.ReadFull(c, got)
		_ = c.Close()
		l.do(func() {
			if err != nil || !bytes.Equal(got, noise) || e.inPlace != len(noise) {
				t.Errorf("with TLS %v, %d bytes landed in place, the echo is right: %v, and the error is %v", config != nil, e.inPlace, bytes.Equal(got, noise), err)
			}
		})
	}
}
