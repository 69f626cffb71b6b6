package dispatch_test

import (
	"fmt"
	"testing"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
)

// hearer is a client that never pings, and so gets only the weights that are announced.
type hearer struct {
	t       *testing.T
	weights []float64
}

func (*hearer) Opened(node.Conn)        {}
func (*hearer) Closed(node.Conn, error) {}

func (h *hearer) Frame(_ node.Conn, kind byte, body []byte) {
	if kind == wire.KindStatus {
		var s wire.Status
		must(h.t, s.Parse(body))
		h.weights = append(h.weights, s.Weight)
	}
}

func TestSmallMovesOfWeightAreAnnouncedTogetherAndLargeOnesAtOnce(t *testing.T) {
	t.Parallel()
	r, h := newRig(t, largePool), &hearer{t: t}
	r.oneCell()
	r.start(node.Client, "hearer").Dial(r.dispatchers["a"].Addr(), node.Dispatcher, h)
	r.world.RunFor(100 * ms)
	kill := func(kind string, from, to int) {
		for seat := from; seat < to; seat++ {
			r.nodes[fmt.Sprint(kind, "-", seat)].Kill()
		}
	}
	for seat := range 100 { // over a quarter of its weight
		kill("small", seat, seat+1)
		r.world.RunFor(ms / 2)
	}
	r.world.RunFor(50 * ms)
	if n := len(h.weights); n < 2 || n > 6 {
		t.Fatalf("%d announcements in 100 ms", n)
	}

	h.weights = nil
	kill("accel", 0, 2)
	r.world.RunFor(2 * ms)
	kill("accel", 2, 16)
	r.world.RunFor(5 * ms)
	if len(h.weights) != 2 || h.weights[1] > h.weights[0]/2 {
		t.Errorf("the cell lost a little and then over half, and the client heard of %v", h.weights)
	}
}
