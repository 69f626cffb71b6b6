package dispatch_test

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/wire"
)

func TestAStopAnswersAQueryWithALongerDeadlineThanTheWorkloads(t *testing.T) {
	const takes = 8 * time.Second
	r := newCells(t, 1, "a", "b")
	slow := catalog.Type{Name: "slow", Price: catalog.Dollar, Slots: 1, Curve: catalog.Curve{{Products: 1, Time: time.Millisecond}, {Products: 10_000, Time: takes}}}
	r.snapshot.Catalog.Types = append(r.snapshot.Catalog.Types, slow)
	r.publish()
	r.addMachine(slow, 0)
	r.connect()
	busy, stopped := r.machines[0].Dispatcher(), time.Duration(0)
	query := r.send(0, "long", 10_000, time.Minute, busy)
	r.world.RunFor(100 * time.Millisecond)
	began := r.world.Now()
	r.nodes[busy].Post(func() {
		r.dispatchers[busy].Stop(func() {
			stopped = r.world.Now()
			r.nodes[busy].Exit()
		})
	})
	r.world.RunFor(time.Minute)
	s := r.sent[query]
	if s.result == nil || s.result.Outcome != wire.Predicted || stopped == 0 || stopped-began > s.took+2*time.Second {
		t.Errorf("the query ended after %v, and the stop after %v: %+v", s.took, stopped-began, s.result)
	}
}
