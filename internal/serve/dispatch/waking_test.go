package dispatch_test

import (
	"fmt"
	"testing"
	"time"

	"larkspur/internal/base/wire"
)

func TestAClientThatWakesFromALongPauseIsServedByTheLastDispatcher(t *testing.T) {
	t.Parallel()
	for _, pause := range []time.Duration{20 * time.Second, 27 * time.Minute} {
		r, table := newCells(t, 1, "a", "b", "c"), outcomes{}
		r.publishToAll()
		for seat := range 6 {
			r.addMachine(r.snapshot.Catalog.Types[0], seat)
		}
		r.world.RunFor(3 * time.Second)
		s := r.sender("x", table)
		r.world.RunFor(3 * time.Second)
		for _, name := range []string{"x", "b", "c"} {
			r.nodes[name].Pause()
		}
		r.world.RunFor(pause)
		for i := range 450 {
			s.send(0, fmt.Sprint(i), time.Second, "")
		}
		s.Resume()
		r.world.RunFor(2 * time.Second)
		got := map[wire.Outcome]int{}
		for _, results := range table {
			got[results[0].Outcome]++
		}
		if got[wire.Predicted] != 450 {
			t.Errorf("after %v, its queries ended as %v", pause, got)
		}
	}
}
