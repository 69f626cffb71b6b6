package dispatch_test

import (
	"testing"
	"time"

	"larkspur/lab/long"
)

func TestParkedMachinesStayAttached(t *testing.T) {
	long.Test(t)
	t.Parallel()
	h := newHosts(t, 2, 2, 0.97)
	h.starve(1.3)
	h.world.RunFor(time.Second)
	from := h.world.Now()
	for range 3 {
		h.snapshot.Membership.Version++ // a frame that is no heartbeat mustn't make them expect one sooner
		h.publish()
		h.world.RunFor(time.Second)
	}
	parked := 0
	for _, u := range h.summaries["d0"].Types {
		parked += u.Parked
	}
	if got := h.sum(from, h.world.Now()); got.handshakes > 0 || parked == 0 {
		t.Errorf("%d handshakes, with %d machines parked", got.handshakes, parked)
	}
}
