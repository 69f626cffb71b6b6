package dispatch_test

import (
	"fmt"
	"testing"
	"time"

	"larkspur/lab/long"
)

// No answer can be saved that was on its way through a host when it stalled, which is up to a deadline of its load.
// A generator also loses all that is due meanwhile.
func TestAStallCostsLittleMoreThanItHeld(t *testing.T) {
	const cells, lasts = 4, 180 * time.Millisecond
	for name, c := range map[string]struct {
		host        string
		share, held float64 // of the load, and for how many seconds
		handshakes  int
	}{
		"dispatcher": {"d1", 1.0 / cells, 1.2 * deadline.Seconds(), 2 * clients},
		"workers":    {"w1", 1.0 / workerHosts, 1.5 * deadline.Seconds(), 0},
		"generator":  {"g0", 0.3, (lasts + deadline).Seconds(), 2 * cells * clients / loadHosts},
		"registrar":  {"r0", 0, 0, 0},
	} {
		for _, network := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, network %v", name, network), func(t *testing.T) {
				t.Parallel()
				const load = 0.7 // three cells can carry it
				h := newHosts(t, 1, cells, load)
				from := h.world.Now()
				h.all[c.host].stall(network, lasts)
				h.world.RunFor(time.Second)
				got := h.sum(from-bucket, h.world.Now())
				if most := int(load * cellQPS * cells * c.share * c.held); got.missed > most || got.handshakes > c.handshakes {
					t.Errorf("%d missed and %d handshakes, against at most %d and %d", got.missed, got.handshakes, most, c.handshakes)
				}
			})
		}
	}
}

func TestMachinesStayWhenTheSilenceWasTheirOwn(t *testing.T) {
	long.Test(t)
	t.Parallel()
	h := newHosts(t, 1, 3, 0.5)
	from := h.world.Now()
	h.all["w1"].stall(true, time.Second)
	h.world.RunFor(2 * time.Second)
	if got := h.sum(from, h.world.Now()); got.handshakes > 0 {
		t.Errorf("%d handshakes", got.handshakes)
	}
}

func TestAStallLeavesASmallCellItsGoodputInAnOverload(t *testing.T) {
	t.Parallel()
	after := func(stall time.Duration) float64 {
		r := newRig(t, map[string]int{"accel": 2})
		r.oneCell()
		return r.play(1500, func() {
			for _, name := range []string{"accel-0", "accel-1"} {
				r.nodes[name].Pause()
				r.world.At(r.world.Now()+stall, r.nodes[name].Resume)
			}
		}, 500*ms)
	}
	if stalled, calm := after(deadline), after(0); stalled < 0.97*calm {
		t.Errorf("%.1f%% in time after a stall, and %.1f%% without", 100*stalled, 100*calm)
	}
}
