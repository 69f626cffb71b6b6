package dispatch_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"larkspur/lab/long"
)

// stallHalfTheTime freezes the machines together for 25 ms, with random gaps as long, until the cure.
func (h *hosts) stallHalfTheTime(names []string) (cure func()) {
	random, cured := rand.New(rand.NewPCG(1, 3)), false
	var stall func()
	stall = func() {
		if cured {
			return
		}
		for _, name := range names {
			h.nodes[name].Pause()
			h.world.At(h.world.Now()+25*ms, h.nodes[name].Resume)
		}
		h.world.At(h.world.Now()+26*ms+time.Duration(random.ExpFloat64()*float64(25*ms)), stall)
	}
	stall()
	return func() { cured = true }
}

// partOfCell names so many tenths of each type's machines in a cell.
func (h *hosts) partOfCell(dispatcher string, tenths int) (names []string) {
	for _, kind := range h.snapshot.Catalog.Types {
		seen := 0
		for seat := range len(h.dispatchers) * cellPool[kind.Name] {
			if h.snapshot.Membership.Preference(kind.Name, seat)[0].Name == dispatcher {
				seen++
				if seen%10 < tenths {
					names = append(names, fmt.Sprint(kind.Name, "-", seat))
				}
			}
		}
	}
	return names
}

func TestABadHostIsEjectedThoughItHoldsMostOfACell(t *testing.T) {
	long.Test(t)
	// A cell that is wholly on it keeps its last few machines, since load comes as long as it has any.
	for tenths, least := range map[int]float64{1: 0.998, 8: 0.998, 10: 0.99} {
		t.Run(fmt.Sprint(tenths, " tenths"), func(t *testing.T) {
			t.Parallel()
			h := newHosts(t, 1, 3, 0.55)
			all, bad := h.working("d1"), h.partOfCell("d1", tenths)
			cure := h.stallHalfTheTime(bad)
			h.world.RunFor(time.Duration(1+tenths) * time.Second) // a cell ejects only as fast as its load leaves
			if share, working := h.inTime(2*time.Second), h.working("d1"); share < least || working > all-len(bad)*9/10 {
				t.Errorf("%.2f%% in time, with %d machines working, of %d that are well", 100*share, working, all-len(bad))
			}
			cure()
			h.world.RunFor(5 * time.Second)
			if h.working("d1") != all {
				t.Errorf("after the cure %d of %d machines work", h.working("d1"), all)
			}
		})
	}
}

func TestEjectionTakesNoMoreThanThePoolCanSpare(t *testing.T) {
	long.Test(t)
	t.Parallel()
	h := newHosts(t, 1, 2, 0.9)
	all, bad := h.working("d0")+h.working("d1"), h.partOfCell("d1", 7) // a third of the pool, where a tenth is spare
	h.stallHalfTheTime(bad)
	h.world.RunFor(3 * time.Second)
	// With all of them ejected, a quarter of the load would be refused.
	if share, working := h.inTime(2*time.Second), h.working("d0")+h.working("d1"); share < 0.85 || working < all-len(bad)*2/3 {
		t.Errorf("%.2f%% in time, with %d of %d machines working", 100*share, working, all)
	}
}

func TestADispatcherTakesItsMachinesBackIfTheOthersCannotCarryThem(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := newRig(t, largePool)
	moved := false
	share := r.play(largeLoad, func() {
		r.weaken("b", 90)
		cure := r.stutter(90*ms, 100*ms, "a")
		r.world.RunFor(900 * ms)
		moved = r.dispatchers["a"].Ejected() || r.working("b") > 90
		cure()
	}, 2500*ms)
	if !moved || share < 0.99 {
		t.Errorf("moved: %v; %.2f%% in time after the cure", moved, 100*share)
	}
}
