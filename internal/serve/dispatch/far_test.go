package dispatch_test

import (
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/long"
)

func TestAFarClientIsServedInABusyCell(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const cells, share = 2, 0.15
	h := newHosts(t, 1, cells, 0.7)
	far := h.place("far", h.start(node.Client, "far"))
	far.host.delay = 18 * ms
	h.offer(far, share*cells*cellQPS)
	h.world.RunFor(2 * time.Second)
	from := h.world.Now()
	h.world.RunFor(1200 * ms)
	if got := h.sum(from, from+time.Second); float64(got.missed) > 0.01*share*float64(got.queries) {
		t.Errorf("%d of %d queries were missed", got.missed, got.queries)
	}
}
