package netloop_test

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
)

func runBare(t *testing.T) *netloop.Loop {
	t.Helper()
	l, err := netloop.New(netloop.Options{Self: node.Peer{Role: node.Dispatcher, Name: "d"}})
	if err != nil {
		t.Fatal(err)
	}
	ended := make(chan error, 1)
	go func() { ended <- l.Run(context.Background()) }()
	t.Cleanup(func() {
		l.Stop()
		if err := next(t, ended); err != nil {
			t.Error(err)
		}
	})
	return l
}

// ring returns once a timer of the loop has fired.
func ring(t *testing.T, l *netloop.Loop) {
	t.Helper()
	rung := make(chan bool, 1)
	l.Post(func() { l.NewTimer(func() { rung <- true }).Set(l.Now() + 100*time.Microsecond) })
	next(t, rung)
}

func TestLoopsKeepTheirFramesAndTimersWhereverTheyMove(t *testing.T) {
	loops, r := []*netloop.Loop{runBare(t), runBare(t), runBare(t)}, rand.New(rand.NewPCG(1, 2))
	near, far := newProbe(), newProbe()
	loops[2].Post(func() {
		addr, _ := loops[2].Listen("127.0.0.1:0", func(node.Conn) node.Handler { return far })
		loops[1].Post(func() { loops[1].Dial(addr, node.Dispatcher, near) })
	})
	conn := next(t, near.opened)
	for i := range 250 {
		mover := 1 + r.IntN(2)
		hosts := append([]*netloop.Loop{nil}, loops[:mover]...)
		loops[mover].MoveTo(hosts[r.IntN(len(hosts))])
		loops[1].Post(func() { conn.Reserve(1, 1, 0)[0] = byte(i) })
		if got := next(t, far.frames); got[1] != byte(i) {
			t.Fatalf("frame %d came as %v", i, got)
		}
		ring(t, loops[r.IntN(len(loops))])
	}
}

func TestAGuestWaitsForItsHostAndOutlivesIt(t *testing.T) {
	host, guest := runBare(t), runBare(t)
	guest.MoveTo(host)
	ring(t, guest)
	ring(t, guest)
	ran, ranEarly := make(chan bool, 1), make(chan bool, 1)
	host.Post(func() {
		guest.Post(func() { ran <- true })
		time.Sleep(50 * time.Millisecond)
		ranEarly <- len(ran) > 0
	})
	if next(t, ranEarly) {
		t.Error("the guest took a turn during its host's")
	}
	host.Stop()
	<-host.Done()
	ring(t, guest)
}
