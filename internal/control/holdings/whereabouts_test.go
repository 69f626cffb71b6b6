package holdings

import (
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
)

func TestAGuestSettlesOnlyIfItWillNotGoBack(t *testing.T) {
	for oldIsWell, want := range map[bool]time.Duration{true: settleSoon, false: settleAfter} {
		tracker := New()
		m := tracker.machine("m", 0)
		m.attach("old", 0)
		tracker.homeOf(m, 0)
		m.report.Held = append(m.report.Held, wire.Model{Name: "a"})
		m.attach("new", 0)
		now := time.Duration(0)
		for ; tracker.homeOf(m, now) == "old"; now += silentAfter / 4 {
			if oldIsWell {
				tracker.hearFrom("old", now)
			}
		}
		if now < want || now > want+silentAfter {
			t.Errorf("it settled after %v, and not %v", now, want)
		}
	}
}

func TestOrdersFollowAMachineWhoseFirstCellReportsLast(t *testing.T) {
	r := newRig("a")
	r.Hear("first", &config.Summary{Machines: []config.Machine{
		{Name: "a", Type: "box", Shared: true, State: config.Serving},
		{Name: "a", Type: "box", Shared: true, State: config.Gone},
	}}, r.now)
	if orders := r.round(0); len(orders) != 1 {
		t.Errorf("the cell that has the machine got %d orders", len(orders))
	}
}
