package sim_test

import (
	"fmt"
	"testing"

	"larkspur/lab/long"
)

// A server has two instances, and is listed as `profile` times it with more slots: each batch takes longer by as much. Under any load but
// a full one its batches are far quicker than listed, and they turn slow in every burst.
func TestAServerWithFewerInstancesThanSlotsHoldsItsRating(t *testing.T) {
	t.Parallel()
	const limit = 2 * 512 / 3.6e-3 / 112 // queries a second, for each machine
	for _, c := range []struct{ slots, machines int }{{4, 1}, {8, 1}, {4, 3}, {8, 3}} {
		t.Run(fmt.Sprintf("%d with %d slots", c.machines, c.slots), func(t *testing.T) {
			if c.machines > 1 {
				long.Test(t)
			}
			t.Parallel()
			all, load := limit*float64(c.machines), ""
			for i, share := range []float64{0.15, 0.5, 0.7, 0.85, 0.95, 1, 0.15} {
				load += fmt.Sprintf("{at: %ds, qps: %.0f}, {at: %ds, qps: %.0[2]f}, ", 10*i, share*all, 10*i+10)
			}
			slower := float64(c.slots) / 2
			r, _ := playText(t, fmt.Sprintf(`{name: slots, budget_usd_per_hour: 9, pool: {m: %d}, dispatchers: 1,
  catalog: {name: listed, types: [{name: m, usd_per_hour: 1, noise_cv: 0.05, slots: %d, curve: [[1, %v], [512, %v]]}]},
  actual_catalog: {name: actual, types: [{name: m, usd_per_hour: 1, noise_cv: 0.05, slots: 2, curve: [[1, 0.6], [512, 3.6]]}]},
  classes: [{name: all, share: 1, deadline: 60ms, sizes: [[32, 3], [128, 2], [320, 1]]}], load: [%s]}`,
				c.machines, c.slots, 0.6*slower, 3.6*slower, load), 1)
			wantNoViolation(t, r)
			for _, v := range r.Versions {
				if share := v.RatedQPS / all; v.At > 0 && (share < 0.8 || share > 1) {
					t.Errorf("at %.0f s it is rated for %.2f of its limit: %s", v.At, share, v.Reason)
				}
			}
			if r.InTimeShare < 0.99 {
				t.Errorf("%.1f%% were in time", 100*r.InTimeShare)
			}
		})
	}
}
