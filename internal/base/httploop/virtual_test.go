package httploop_test

import (
	"bytes"
	"io"
	"os"
	"testing"
	"time"

	"larkspur/internal/base/httploop"
	"larkspur/internal/base/node"
	"larkspur/lab/virtual"
	"larkspur/lab/virtual/tcp"
)

// clock is the time that a client and its server live in. A virtual.World is one.
type clock interface {
	Now() time.Duration
	RunFor(time.Duration)
}

type realClock struct{ began time.Time }

func (c realClock) Now() time.Duration   { return time.Since(c.began) }
func (realClock) RunFor(d time.Duration) { time.Sleep(d) }

// virtualEcho is an echo in virtual time, for the tests that a stall of the host would mislead.
type virtualEcho struct {
	*virtual.World
	echo *echo
}

func startVirtual(limits httploop.Limits) virtualEcho {
	w := virtual.NewWorld(1)
	return virtualEcho{w, newEcho(tcp.Loop{Node: w.Start(node.Peer{Role: node.Dispatcher, Name: "g"})}, limits)}
}

// virtualConn is a client's end. Time passes while it waits to read.
type virtualConn struct {
	world    *virtual.World
	socket   *tcp.Socket
	served   *httploop.Conn
	received bytes.Buffer
	deadline time.Duration
}

func (e virtualEcho) dial(http2 bool) *virtualConn {
	c := &virtualConn{world: e.World, deadline: e.Now() + time.Hour}
	c.socket = tcp.New(e.echo.loop, func(b []byte) { c.received.Write(b) })
	c.served = e.echo.server.Serve(c.socket, http2, 0, e.echo)
	c.socket.Arrive = c.served.Arrive
	return c
}

func (e virtualEcho) pinged(t *testing.T) *pinged { return pingedOn(t, e.dial(true), e) }

func (c *virtualConn) Write(b []byte) (int, error) {
	c.socket.Send(b)
	return len(b), nil
}

func (c *virtualConn) Read(b []byte) (int, error) {
	for c.received.Len() == 0 {
		switch {
		case c.socket.Broken:
			return 0, io.EOF
		case c.world.Now() >= c.deadline:
			return 0, os.ErrDeadlineExceeded
		}
		c.world.RunFor(time.Millisecond)
	}
	return c.received.Read(b)
}
