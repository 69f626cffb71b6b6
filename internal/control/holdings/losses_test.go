package holdings

import (
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
)

func TestAKilledVersionThatServesNowhereIsSoonTriedAgain(t *testing.T) {
	r, wanted := newRig(), wire.Wanted{Name: "m", Version: "1", MemoryGB: 1}
	report := func(h wire.Holdings) {
		h.Order = wire.Order{Number: 1, Versions: []wire.Wanted{wanted}}
		if m := r.machines["a"]; m != nil {
			h.Order.Number = m.order.Number + 1
		}
		machine := config.Machine{Name: "a", Type: "box", Shared: true, State: config.Serving}
		r.Hear("d", &config.Summary{Machines: []config.Machine{machine}, Holdings: []config.Holdings{{Machine: "a", Holdings: h}}}, r.now)
		r.round(0)
	}
	for _, wait := range []time.Duration{2 * time.Second, 4 * time.Second, 8 * time.Second} {
		report(wire.Holdings{Held: []wire.Model{{Name: "m", Version: "1"}}})
		report(wire.Holdings{Failed: []wire.LoadFailure{{Wanted: wanted}}})
		cleared := func(after time.Duration) bool {
			r.round(after)
			return r.machines["a"].order.Find(wanted.Key()) == nil
		}
		if cleared(wait-time.Second) || !cleared(time.Second) {
			t.Fatalf("the failure wasn't cleared after just %v", wait)
		}
	}
}

func TestACopyThatFailsToLoadAgainIsSoonRetriedThoughOthersServe(t *testing.T) {
	r, wanted := newRig(), wire.Wanted{Name: "m", Version: "1", MemoryGB: 1}
	report := func(name string, h wire.Holdings) {
		h.Order = wire.Order{Number: 1, Versions: []wire.Wanted{wanted}}
		if m := r.machines[name]; m != nil {
			h.Order.Number = m.order.Number + 1
		}
		machine := config.Machine{Name: name, Type: "box", Shared: true, State: config.Serving}
		r.Hear("d", &config.Summary{Machines: []config.Machine{machine}, Holdings: []config.Holdings{{Machine: name, Holdings: h}}}, r.now)
	}
	for _, name := range []string{"a", "b"} {
		report(name, wire.Holdings{Held: []wire.Model{{Name: "m", Version: "1"}}})
	}
	report("a", wire.Holdings{})
	report("a", wire.Holdings{Failed: []wire.LoadFailure{{Wanted: wanted}}})
	if wait := r.retryAt(r.machines["a"], "m/1") - r.now; wait != firstRetry {
		t.Errorf("it waits for %v", wait)
	}
}
