package observe_test

import (
	"math"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/observe"
)

func TestACorrectionGainsOnTheCatalogOnlyWhatAMachineHasShown(t *testing.T) {
	const deadline = 60 * time.Millisecond
	listed := &catalog.Type{Slots: 1, Curve: catalog.Curve{{Products: 1, Time: 2 * time.Millisecond}, {Products: 1000, Time: 10 * time.Millisecond}}}
	w := &catalog.Workload{Classes: []catalog.Class{{Share: 1, Deadline: deadline, Sizes: []catalog.Size{{Products: 100, Weight: 1}}}}}
	twiceAsQuick := catalog.Correction{Curve: listed.Curve.Costing(0.5, 1), Seen: 1000, Light: true}
	for shown, want := range map[float64]float64{0: 100_000, 150_000: 150_000, 300_000: 200_000} {
		corrected := listed.Corrected(new(observe.WithinShown(twiceAsQuick, listed, listed, w, shown)))
		if got := corrected.Limit(deadline, 100); math.Abs(got/want-1) > 1e-3 {
			t.Errorf("after %.0f products a second were shown, its limit is %.0f, want %.0f", shown, got, want)
		}
	}
}
