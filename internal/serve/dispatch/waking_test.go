package dispatch_test

import (
	"fmt"
	"testing"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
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

func TestAQueryThatExpiredInItsClientsLongPauseGetsAResponse(t *testing.T) {
	r, table := newRig(t, few), outcomes{}
	s := r.sender("x", table)
	q, _ := route.Pack("q", 1, []uint64{1}, nil, deadline)
	q.Due, s.ids = s.Now(), []string{"q"}
	s.Pause()
	r.world.RunFor(12 * time.Second)
	s.Post(func() { s.router.Send(&q) })
	s.Resume()
	r.world.RunFor(deadline)
	if responses(table["q"]) != 1 {
		t.Errorf("it ended as %+v", table["q"])
	}
}
