package holdings

import (
	"maps"
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
)

func TestAVersionHasItsDebutInOneCell(t *testing.T) {
	r := newRig()
	r.wanted[0].Load, r.wanted[0].Planned = 2, 2
	wanted := wire.Wanted{Name: "m", Version: "1", MemoryGB: 1}
	// Each machine has a cell of its own name.
	report := func(h config.Holdings) {
		h.OneServer = true
		if h.Failed == nil {
			h.Held = []wire.Model{{Name: "m", Version: "1"}}
		}
		machine := config.Machine{Name: h.Machine, Type: "box", Shared: true, State: config.Serving}
		r.Hear(h.Machine, &config.Summary{Machines: []config.Machine{machine}, Holdings: []config.Holdings{h}}, r.now)
	}
	expect := func(when string, after time.Duration, want map[wire.Debut]int) {
		t.Helper()
		r.round(after)
		got := map[wire.Debut]int{}
		for _, m := range r.machines {
			for _, w := range m.order.Versions {
				got[w.Debut]++
			}
		}
		if !maps.Equal(got, want) {
			t.Errorf("%s the orders say %v, and should say %v", when, got, want)
		}
	}
	holds := wire.Holdings{Order: wire.Order{Number: 1, Versions: []wire.Wanted{wanted}}}
	for _, name := range []string{"a", "b", "c"} {
		report(config.Holdings{Machine: name, Holdings: holds})
	}
	expect("at first", 0, map[wire.Debut]int{wire.Here: 1, wire.Elsewhere: 2})

	crashed := holds
	crashed.Failed = []wire.LoadFailure{{Wanted: wanted, Crashed: true, InLoad: true}}
	report(config.Holdings{Machine: "d", Holdings: crashed})
	r.Forget("d")
	expect("after a crash in a load", time.Second, map[wire.Debut]int{wire.Here: 1, wire.Elsewhere: 2})

	crashed.Failed = []wire.LoadFailure{{Wanted: wanted, Crashed: true}}
	report(config.Holdings{Machine: "a", Holdings: crashed})
	r.Forget("a")
	expect("after a crash", time.Second, map[wire.Debut]int{wire.Barred: 2})
	expect("a minute later", retryAfter, map[wire.Debut]int{wire.Here: 1, wire.Elsewhere: 1})

	report(config.Holdings{Machine: "b", Holdings: holds, Proven: []string{"m/1"}})
	expect("once it is proven", time.Second, map[wire.Debut]int{wire.Proven: 2})

	holds.Order, r.Tracker = r.machines["c"].order, New()
	report(config.Holdings{Machine: "c", Holdings: holds})
	expect("under a new leader", time.Second, map[wire.Debut]int{wire.Proven: 1})
}
