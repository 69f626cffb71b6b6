package netloop_test

import (
	"runtime"
	"testing"
	"time"

	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/lab/cut"
)

// It counts handshakes and not time, so that a busy host changes nothing.
func TestHandshakesThatWakeTogetherLeaveTheLoopItsTurns(t *testing.T) {
	const count = 500
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	creds := authority(t)
	listener := start(t, node.Dispatcher, netloop.Options{Credentials: creds(node.Dispatcher), HandshakeTimeout: time.Minute, Pace: time.Millisecond})
	dialer := start(t, node.Worker, netloop.Options{Credentials: creds(node.Worker), HandshakeTimeout: time.Minute})
	accepted := &probe{opened: make(chan node.Conn, count), closed: make(chan error, count)}
	addr, most := listener.listen(t, accepted), make(chan int, 1)
	listener.Cut(cut.Rule{ID: 1})
	listener.Post(func() {
		var before, inOneTurn int
		listener.EachTurn(func() {
			if now := len(accepted.opened); now > before {
				inOneTurn, before = max(inOneTurn, now-before), now
				if now == count {
					most <- inOneTurn
				}
			}
		})
	})
	for range count {
		dialer.dial(addr)
	}
	time.Sleep(3 * time.Second)
	listener.Heal(1)
	select {
	case n := <-most:
		if n > netloop.ArrivalsPerTurn {
			t.Errorf("%d of %d handshakes ended between two turns", n, count)
		}
	case <-time.After(time.Minute):
		t.Error("not all have ended")
	}
}
