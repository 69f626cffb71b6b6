package gateway_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/serve/gateway"
	"larkspur/lab/tiny"
	"larkspur/lab/virtual/bubble"
)

// The gateway holds an ID until the kernel says that the caller's host has the answer. outbound_test.go judges the timing of that on a
// virtual kernel. These tests judge only the order of events, so they also run on Linux's own sockets.

// dialNarrow connects with the smallest receive buffer there is.
func dialNarrow(t *testing.T, addr string) tcpConn {
	const leastBuffer = 1152 // Linux's least window
	var conn net.Conn
	if world := bubble.Of(t); world != nil {
		conn = orPanic(world.Callers().Dial(t.Context(), addr, leastBuffer))
	} else {
		dialer := net.Dialer{ControlContext: func(_ context.Context, _, _ string, c syscall.RawConn) error {
			return c.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 1) })
		}}
		conn = orPanic(dialer.DialContext(t.Context(), "tcp", addr))
	}
	t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(patience))
	return conn.(tcpConn)
}

// undelivered is a backend whose one answer waits in the gateway's socket, and is the Holder of that answer's ID.
type undelivered struct {
	padder
	lapsed, released atomic.Bool

	gateway *gateway.Gateway
	caller  tcpConn
	asked   time.Time
}

func (u *undelivered) Start(j *gateway.Job) {
	j.HeldBy(u)
	u.padder.Start(j)
}

func (u *undelivered) Until() time.Duration {
	if u.lapsed.Load() {
		return 0
	}
	return node.Never / 2
}

func (u *undelivered) Release() { u.released.Store(true) }

// arrives reads what is left of the answer, and reports whether that is all of it.
func (u *undelivered) arrives() bool {
	_ = u.caller.CloseWrite() // so that the gateway closes after the answer
	rest, err := io.ReadAll(u.caller)
	return err == nil && strings.HasSuffix(strings.TrimSpace(string(rest)), "}")
}

// withAnAnswerInTheKernel plays a test on both kernels, once the caller has read the first byte of its answer.
func withAnAnswerInTheKernel(t *testing.T, play func(*testing.T, *undelivered)) {
	t.Parallel()
	ask := func(t *testing.T) {
		u := new(undelivered)
		u.bytes.Store(16_000)
		d := before(t, func(loop node.Env) gateway.Backend { u.loop = loop; return u })
		u.gateway, u.caller, u.asked = d.Gateway, dialNarrow(t, d.HTTP), time.Now()
		_, _ = io.WriteString(u.caller, post(body("a", 0)))
		orPanic(u.caller.Read(make([]byte, 1)))
		play(t, u)
	}
	t.Run("Linux", ask)
	t.Run("virtual", func(t *testing.T) { bubble.Test(t, ask) })
}

func expectHeldUntilRead(t *testing.T, u *undelivered) {
	time.Sleep(1500 * time.Millisecond) // the gateway asks the kernel several times
	released, arrived := u.released.Load(), u.arrives()
	if released && arrived {
		t.Error("the ID was released while its answer was still on its way")
	}
	if !arrived && time.Since(u.asked) < gateway.TransferTimeout/2 { // on a host that stalls, it may be dropped for standing still
		t.Error("the answer was dropped")
	}
	tiny.Eventually(t, "the ID is released", u.released.Load)
}

func TestAnIDIsReleasedOnlyAfterItsAnswerHasArrived(t *testing.T) {
	withAnAnswerInTheKernel(t, expectHeldUntilRead)
}

func TestAnIDIsReleasedOnlyAfterItsAnswerHasArrivedAtAHalfClosedCaller(t *testing.T) {
	withAnAnswerInTheKernel(t, func(t *testing.T, u *undelivered) {
		_ = u.caller.CloseWrite()
		expectHeldUntilRead(t, u)
	})
}

func TestAnAnswerInTheKernelIsDroppedWithItsHold(t *testing.T) {
	withAnAnswerInTheKernel(t, func(t *testing.T, u *undelivered) {
		u.lapsed.Store(true)
		tiny.Eventually(t, "the ID is released", u.released.Load)
		if u.arrives() {
			t.Error("the answer arrived after its ID had been released")
		}
	})
}

func TestAnAnswerInTheKernelIsDroppedWithItsGateway(t *testing.T) {
	withAnAnswerInTheKernel(t, func(t *testing.T, u *undelivered) {
		u.gateway.CloseAndWait()
		if u.arrives() {
			t.Error("the answer arrived after the gateway had closed")
		}
	})
}

// shortened is a backend whose host turns out to have slept, just as each job goes back to its front.
type shortened struct{ undelivered }

func (s *shortened) Start(j *gateway.Job) {
	s.undelivered.Start(j)
	s.lapsed.Store(true)
}

func TestNoAnswerLeavesOnAHoldThatWasShortenedAfterItsResult(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := new(shortened)
		s.bytes.Store(4)
		conn := dial(t, before(t, func(loop node.Env) gateway.Backend { s.loop = loop; return s }).HTTP)
		_, _ = io.WriteString(conn, post(body("a", 0)))
		if status, text := readAnswer(t, conn); status != http.StatusServiceUnavailable {
			t.Errorf("got %d: %s", status, text)
		}
	})
}
