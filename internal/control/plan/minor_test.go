package plan_test

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/plan"
)

func TestAMinorModelOnTwoMachinesIsRatedByItsOwnWindows(t *testing.T) {
	const ms = time.Millisecond
	curve := catalog.Curve{{Products: 1, Time: 8 * ms}, {Products: 64, Time: 12 * ms}}
	sizes := []catalog.Size{{Products: 20, Weight: 0.75}, {Products: 64, Weight: 0.25}}
	r := plan.Request{
		Catalog:  &catalog.Catalog{Types: []catalog.Type{{Name: "cpu", Price: catalog.Dollar, Slots: 1, Curve: curve, NoiseCV: 0.15}}},
		Workload: &catalog.Workload{GapCV: 1, Classes: []catalog.Class{{Share: 1, Deadline: 40 * ms, Sizes: sizes}}}, Dispatchers: 1,
	}
	alone := plan.Rating(r, plan.Pool{"cpu": 2})
	// In three hours, no window of 10 s breaks at 117 a second, and two do at 130.
	if alone < 100 || alone > 125 {
		t.Errorf("as a cluster's only model it is rated for %.0f", alone)
	}
	r.Minor = true
	// The simulator finds that they hold 136 a second for half a minute.
	if minor := plan.Rating(r, plan.Pool{"cpu": 2}); minor < 1.1*alone || minor < 125 || minor > 136 {
		t.Errorf("it is rated for %.0f, and for %.0f as a cluster's only model", minor, alone)
	}
}
