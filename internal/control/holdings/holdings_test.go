package holdings

import (
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/place"
)

// rig has one tracker, and machines that report only when told to.
type rig struct {
	*Tracker
	now    time.Duration
	wanted []place.Version
}

func newRig(machines ...string) *rig {
	r := &rig{Tracker: New(), wanted: []place.Version{{ID: "m/1", MemoryGB: 1, Load: 0.1, Planned: 0.1}}}
	for _, name := range machines {
		r.attach(name)
	}
	return r
}

func (r *rig) attach(name string) {
	r.Hear("d", &config.Summary{Machines: []config.Machine{{Name: name, Type: "box", Shared: true, State: config.Serving}}}, r.now)
}

func (r *rig) round(after time.Duration) []config.Order {
	r.now += after
	if !r.Due(r.now) {
		return nil
	}
	r.Place(r.wanted, func(_, _ string) (place.Machine, bool) { return place.Machine{MemoryGB: 4, Capacity: 1}, true }, catalog.ModelID.String, r.now)
	orders, _ := r.Orders(r.wanted, r.now)
	return orders["d"]
}

// obey reports orders as carried out. The version "bad" fails.
func (r *rig) obey(orders []config.Order) {
	for _, o := range orders {
		h := wire.Holdings{Order: o.Order}
		for _, w := range o.Versions {
			if w.Version == "bad" {
				h.Failed = append(h.Failed, wire.LoadFailure{Wanted: w, Reason: "no such file"})
			} else {
				h.Held = append(h.Held, wire.Model{Name: w.Name, Version: w.Version})
			}
		}
		r.Hear("d", &config.Summary{Holdings: []config.Holdings{{Machine: o.Machine, Holdings: h}}}, r.now)
	}
}

func TestAnOrderIsSentUntilItIsReportedAndThenNothingIsDue(t *testing.T) {
	r := newRig("a")
	first, early, again := r.round(0), r.round(resendAfter/2), r.round(resendAfter/2)
	if len(first) != 1 || len(early) != 0 || len(again) != 1 || again[0].Number != first[0].Number || !r.Warming("a", 0) {
		t.Fatalf("it sent %v, %v and %v", first, early, again)
	}
	r.obey(again)
	r.obey(r.round(0)) // its share of the time
	if orders := r.round(0); len(orders) > 0 || r.Due(time.Hour) || r.Warming("a", 0) {
		t.Errorf("at rest it sent %v, or has more to do", orders)
	}
}

func TestANewLeaderCarriesOnFromTheReports(t *testing.T) {
	r := newRig("a")
	r.obey([]config.Order{{Machine: "a", Order: wire.Order{Number: 7, Versions: []wire.Wanted{{Name: "m", Version: "1", MemoryGB: 1, Share: 1}}}}})
	if orders := r.round(0); len(orders) > 0 {
		t.Errorf("it sent %v", orders)
	}
	r.wanted[0].ID = "m/2"
	r.Touch()
	orders := r.round(0)
	if len(orders) != 1 || orders[0].Number != 8 || len(orders[0].Versions) != 2 {
		t.Fatalf("it sent %v, and should keep the old version for its last queries", orders)
	}
	r.obey(orders)
	if orders := r.round(lingerFor); len(orders) != 1 || len(orders[0].Versions) != 1 {
		t.Errorf("it then sent %v", orders)
	}
}

func TestAFailureIsNamedAndTriedAgainOnlyLater(t *testing.T) {
	r := newRig("a", "b")
	r.obey(r.round(0))
	r.wanted = append(r.wanted, place.Version{ID: "m/bad", MemoryGB: 1, Planned: 0.1})
	r.obey(r.round(0))
	if orders := r.round(retryAfter / 2); len(orders) > 0 || !strings.Contains(r.Failure("m/bad"), "no such file") {
		t.Fatalf("it sent %v, and the failure is %q", orders, r.Failure("m/bad"))
	}
	r.obey(r.round(retryAfter / 2))
	if orders := r.round(0); len(orders) != 1 || orders[0].Find(wire.Target("m", "bad")) == nil {
		t.Errorf("it then sent %v", orders)
	}
}

func TestAMachineIsVacatedBeforeItsRelease(t *testing.T) {
	r := newRig("a")
	r.obey(r.round(0))
	r.attach("b")
	asked := r.Vacate("a", r.now)
	orders := r.round(0)
	loading := r.Vacate("a", r.now)
	r.obey(orders)
	r.round(0)
	if loaded := r.Vacate("a", r.now); asked || loading || !loaded {
		t.Errorf("it could go at once: %v, during the load: %v, and after it: %v", asked, loading, loaded)
	}
}
