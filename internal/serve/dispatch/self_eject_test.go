package dispatch_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"larkspur/lab/long"
)

// stutter stalls a host's network for 10 to 50 ms, about seven times a second.
func (h *host) stutter(seed uint64, lasts time.Duration) {
	random := rand.New(rand.NewPCG(seed, 2))
	for end := h.world.Now() + lasts; h.world.Now() < end; {
		h.stall(true, 10*ms+time.Duration(random.Int64N(int64(40*ms))))
		h.world.RunFor(time.Duration(random.ExpFloat64() * float64(110*ms)))
	}
}

func TestACellLeavesAHostThatStutters(t *testing.T) {
	long.Test(t)
	t.Parallel()
	h := newHosts(t, 1, 3, 0.9)
	h.all["d1"].stutter(1, 7*time.Second)
	from := h.world.Now()
	h.all["d1"].stutter(2, 10*time.Second)
	if got := h.sum(from, h.world.Now()-time.Second); got.missed > got.queries/1000 || got.local > 0 {
		t.Errorf("%d of %d missed, and clients ended %d", got.missed, got.queries, got.local)
	}
	h.world.RunFor(12 * time.Second)
	if h.working("d1") < 200 {
		t.Errorf("%d machines are back after the cure", h.working("d1"))
	}
}

func TestMachinesStayWhenOnlyTheyAreLate(t *testing.T) {
	long.Test(t)
	t.Parallel()
	h := newHosts(t, 1, 3, 0.5)
	for _, kind := range h.snapshot.Catalog.Types {
		for seat := range 3 * cellPool[kind.Name] {
			if h.snapshot.Membership.Preference(kind.Name, seat)[0].Name == "d1" {
				h.nodes[fmt.Sprint(kind.Name, "-", seat)].SetPace(14 * ms)
			}
		}
	}
	from := h.world.Now()
	h.world.RunFor(3 * time.Second)
	if got := h.sum(from, h.world.Now()); got.handshakes > 0 {
		t.Errorf("%d handshakes", got.handshakes)
	}
}
