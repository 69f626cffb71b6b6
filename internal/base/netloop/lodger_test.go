package netloop_test

import (
	"testing"
	"time"

	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
)

func TestALodgerThatLeavesEndsAlone(t *testing.T) {
	server, house := start(t, node.Dispatcher, netloop.Options{}), start(t, node.Worker, netloop.Options{Doze: time.Millisecond})
	type lodged struct {
		*netloop.Lodger
		own, far *probe
		farConn  node.Conn
		turns    chan struct{}
	}
	lodge := func(name string) *lodged {
		g := &lodged{Lodger: house.Lodge(name, house.Log()), own: newProbe(), far: newProbe(), turns: make(chan struct{}, 16)}
		addr := server.listen(t, g.far)
		house.do(func() {
			g.EachTurn(func() { g.turns <- struct{}{} })
			g.Dial(addr, node.Dispatcher, g.own)
		})
		next(t, g.turns)
		g.farConn = next(t, g.far.opened)
		if got := g.farConn.Peer(); got != (node.Peer{Role: node.Worker, Name: name}) {
			t.Fatalf("%s connected as %v", name, got)
		}
		return g
	}
	leaves, stays := lodge("leaves"), lodge("stays")
	house.do(func() {
		called := func() { t.Error("a lodger was called after it had left") }
		leaves.NewTimer(called).Set(0)
		leaves.Post(called)
		leaves.Leave()
	})
	_ = next(t, leaves.far.closed)
	server.send(stays.farConn, []byte{1, 2}, 0)
	next(t, stays.own.frames)
	next(t, stays.turns)
	if n := len(leaves.turns) + len(leaves.own.closed) + len(stays.far.closed); n > 0 {
		t.Errorf("%d calls that nothing should have caused", n)
	}
}

// waits notes how long each frame has waited.
type waits struct {
	*probe
	of chan time.Duration
}

func (w waits) Frame(c node.Conn, _ byte, _ []byte) { w.of <- c.(node.Dozer).Waited() }

func TestADozingLoopSaysHowLongAFrameHasWaited(t *testing.T) {
	const busyFor = 20 * time.Millisecond
	server, house := start(t, node.Dispatcher, netloop.Options{}), start(t, node.Worker, netloop.Options{Doze: time.Millisecond})
	far, own := newProbe(), waits{newProbe(), make(chan time.Duration, 1)}
	addr := server.listen(t, far)
	house.do(func() { house.Dial(addr, node.Dispatcher, own) })
	c, farConn := next(t, own.opened), next(t, far.opened)
	house.do(func() { c.(node.Dozer).Doze(false) })
	for range 200 { // the kernel takes a while to begin stamping
		house.do(func() {
			server.send(farConn, []byte{1}, 0)
			time.Sleep(2 * busyFor)
		})
		if next(t, own.of) >= busyFor {
			return
		}
	}
	t.Error("no frame had waited")
}
