package worker

import (
	"testing"

	"larkspur/internal/base/wire"
)

func TestASharedMachineIsWarmOnceItsFirstOrderIsCarriedOut(t *testing.T) {
	l, w := &slowLoader{sizes: map[uint64]float64{}}, new(Worker)
	w.queue.store = store{loader: l, inUse: func(uint64) bool { return false }, changed: func() {}}
	s, versions := &w.queue.store, []wire.Wanted{{Name: "a"}, {Name: "b"}, {Name: "c"}}
	expect := func(when string, want bool) {
		t.Helper()
		if w.Warm() != want {
			t.Errorf("%s, Warm isn't %v", when, want)
		}
	}
	expect("with no order", false)
	s.follow(wire.Order{Number: 1, Versions: versions[:2]})
	s.overtake(versions[0])
	l.end(1, nil)
	expect("with a load overdue", false)
	l.end(0, ErrCrashedServer)
	expect("with every load ended", true)
	s.follow(wire.Order{Number: 2, Versions: versions})
	expect("in a later load", true)

	s.lose(wire.Model{Name: "b"}, ErrCrashedServer)
	if failed := s.holdings().Failed; !failed[0].InLoad || failed[1].InLoad {
		t.Errorf("only the first crash was in a load: %+v", failed)
	}
}
