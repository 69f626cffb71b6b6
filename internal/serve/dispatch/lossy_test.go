package dispatch_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/long"
)

// The clients and one registrar are in another zone: 8 ms away, with 4 ms of jitter. One write in a thousand is lost,
// and holds up its connection until TCP has sent it again. That takes two round trips, or one time in ten a timeout.
func TestClientsAcrossALossyPathAreAnsweredInTime(t *testing.T) {
	long.Test(t)
	t.Parallel()
	h, random := newHosts(t, 1, 4, 0.5), rand.New(rand.NewPCG(1, 1))
	remote := func(p node.Peer) bool { return p.Role == node.Client || p.Name == "r0" }
	draw := func(a, b node.Peer) time.Duration {
		if !remote(a) && !remote(b) {
			return 0
		}
		delay := 7*ms/2 + time.Duration(random.Int64N(int64(2*ms)))
		if lot := random.IntN(10_000); lot == 0 {
			delay += 210 * ms
		} else if lot < 10 {
			delay += 20 * ms
		}
		return delay
	}
	// A connection keeps its delay until the next SetDelay.
	node.Every(h.nodes["controller"], ms/2, func() { h.world.SetDelay(draw) })
	h.world.RunFor(2 * time.Second)
	from := h.world.Now()
	h.world.RunFor(6*time.Second + 2*deadline)
	got := h.sum(from, from+6*time.Second)
	t.Logf("%d of %d missed, and the library ended %d", got.missed, got.queries, got.local)
	if got.missed > got.queries/200 {
		t.Error("under 99.5% were in time")
	}
}
