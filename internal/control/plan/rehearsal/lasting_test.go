package rehearsal_test

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/plan/rehearsal"
	"larkspur/internal/serve/match/flow"
	"larkspur/lab/long"
)

// Three of the largest queries together are too many for two machines, and at any rate they come together sooner or later.
func TestAPoolThatBurstsBreakAtEveryRateIsRatedWhereTheySeldomDo(t *testing.T) {
	long.Test(t)
	cpu := catalog.Type{Name: "cpu", Slots: 1, NoiseCV: 0.137, SpeedSpread: 0.073}
	cpu.Curve = catalog.Curve{{Products: 1, Time: time.Millisecond}, {Products: 1000, Time: 16 * time.Millisecond}}
	sizes := []catalog.Size{{Products: 200, Weight: 0.6}, {Products: 1000, Weight: 0.3}, {Products: 4000, Weight: 0.1}}
	c := rehearsal.Cell{
		Catalog:  &catalog.Catalog{Types: []catalog.Type{cpu}},
		Workload: &catalog.Workload{GapCV: 1, Classes: []catalog.Class{{Share: 1, Deadline: 100 * time.Millisecond, Sizes: sizes}}},
		Policy:   flow.New, Counts: []int{2}, Queries: 10_000, SparesOne: true,
	}
	if share := c.Lasting(25); share > 0.5 {
		t.Errorf("it is rated for %.0f%% of a rate that breaks a window every few minutes", 100*share)
	}
}
