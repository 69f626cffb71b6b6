package netloop_test

import (
	"errors"
	"testing"

	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/lab/cut"
)

const burstBytes, burstLimit = 24 << 20, 4 << 20

func TestAPeerThatReadsIsKeptThroughABurstOfLargeFrames(t *testing.T) {
	heard := newProbe()
	server, client := start(t, node.Dispatcher, netloop.Options{}), start(t, node.Worker, netloop.Options{MaxPending: burstLimit})
	c, p := client.dial(server.listen(t, heard))
	next(t, p.opened)
	client.do(func() {
		for range 3 {
			c.Reserve(1, burstBytes/3, 0)
		}
	})
	for range 3 {
		select {
		case <-heard.frames:
		case err := <-p.closed:
			t.Fatal(err)
		}
	}
}

func TestAPeerThatTakesNothingOfABurstIsDroppedWithNoMoreWrites(t *testing.T) {
	server, client := start(t, node.Dispatcher, netloop.Options{}), start(t, node.Worker, netloop.Options{MaxPending: burstLimit})
	c, p := client.dial(server.listen(t, newProbe()))
	next(t, p.opened)
	server.Cut(cut.Rule{})
	server.do(func() {})
	client.do(func() { c.Reserve(1, burstBytes, 0) })
	if err := next(t, p.closed); !errors.Is(err, netloop.ErrSlowPeer) {
		t.Errorf("closed with %v", err)
	}
}

// receiver is a probe that hears of unfinished frames.
type receiver struct {
	*probe
	parts int
}

func (r *receiver) Receiving(node.Conn) { r.parts++ }

func TestAHandlerHearsOfAFrameThatIsStillArriving(t *testing.T) {
	heard := &receiver{probe: newProbe()}
	server, client := start(t, node.Dispatcher, netloop.Options{}), start(t, node.Worker, netloop.Options{})
	c, p := client.dial(server.listen(t, heard))
	next(t, p.opened)
	client.send(c, make([]byte, 1<<20), 0)
	next(t, heard.frames)
	server.do(func() {})
	if heard.parts == 0 {
		t.Error("it heard only of the whole frame")
	}
}
