package observe

import (
	"fmt"
	"time"

	"larkspur/internal/base/catalog"
)

// MostSpeed returns the highest speed that a type may be rated for, as a multiple of the profile in use.
//
// A speed is measured on the batches that the load brings, and a light load brings small ones. That they are quick says nothing of
// full ones. So a type is rated for more than both its profile and the catalog say only as far as a machine has shown, in products a
// second.
func MostSpeed(listed, inUse *catalog.Type, w *catalog.Workload, shown float64) float64 {
	return max(1, max(shown, fullRate(listed, w))/fullRate(inUse, w))
}

// fullRate returns the products a second of a machine that runs full batches, which take about half of the deadline.
func fullRate(t *catalog.Type, w *catalog.Workload) float64 {
	var longest time.Duration
	for _, class := range w.Classes {
		longest = max(longest, class.Deadline)
	}
	size := w.MeanSize()
	if t.Whole {
		return float64(t.Slots) * size / t.Time(int(size), 1).Seconds()
	}
	return t.Limit(max(longest/2, t.CurveFor(size).Quickest().Time), size) / t.SustainedShare()
}

// WithinShown returns a correction that, if it is Light, gains no more on the profile in use than MostSpeed allows.
// It ties small batches to large ones through measurements that may be minutes old, so on a noisy host it can promise what no machine has done.
func WithinShown(c catalog.Correction, listed, inUse *catalog.Type, w *catalog.Workload, shown float64) catalog.Correction {
	c = c.Cautious(listed, inUse)
	excess := fullRate(new(inUse.Corrected(&c)), w) / fullRate(inUse, w) / MostSpeed(listed, inUse, w, shown)
	if !c.Light || excess <= 1 {
		return c
	}
	c.QueryTime = time.Duration(excess * float64(c.QueryTime))
	c.Curve = c.Curve.Costing(excess, 1)
	return c
}

// DescribeCorrection tells an operator how a type's machines differ from the catalog.
func DescribeCorrection(listed, corrected *catalog.Type) string {
	describe := func(t *catalog.Type) string {
		ms := func(d time.Duration) float64 { return 1000 * d.Seconds() }
		return fmt.Sprintf("%.3g ms for 1 product, %.3g ms for %d and %.3g ms for each query",
			ms(t.Curve.Time(1)), ms(t.Curve.Time(t.Curve.Max())), t.Curve.Max(), ms(t.QueryTime))
	}
	return fmt.Sprintf("%s is planned by its measured times: %s, where the catalog has %s", listed.Name, describe(corrected), describe(listed))
}
