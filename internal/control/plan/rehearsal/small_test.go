package rehearsal_test

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/plan/rehearsal"
	"larkspur/internal/serve/match/flow"
)

// realServers returns a cell of servers that each take 12 ms for 1,000 products, and the queries a second that is its limit.
func realServers(count int, noise float64) (c rehearsal.Cell, limit float64) {
	cpu := catalog.Type{Name: "cpu", Slots: 1, NoiseCV: noise}
	cpu.Curve = catalog.Curve{{Products: 1, Time: time.Millisecond}, {Products: 2000, Time: 23 * time.Millisecond}}
	sizes := []catalog.Size{{Products: 150, Weight: 0.75}, {Products: 430, Weight: 0.2}, {Products: 900, Weight: 0.05}}
	c = rehearsal.Cell{
		Catalog:  &catalog.Catalog{Real: true, Types: []catalog.Type{cpu}},
		Workload: &catalog.Workload{GapCV: 1, Classes: []catalog.Class{{Share: 1, Deadline: 60 * time.Millisecond, Sizes: sizes}}},
		Policy:   flow.New, Counts: []int{count}, Queries: 40_000, SparesOne: true,
	}
	return c, float64(count) * cpu.Limit(time.Second, c.Workload.MeanSize()) / c.Workload.MeanSize()
}

func TestTwoRealServersLoseLittleByKeepingEachQueryOnOne(t *testing.T) {
	t.Parallel()
	c, limit := realServers(2, 0.05)
	if r := c.Run(0.92 * limit); r.ProductMisses > 0.013 {
		t.Errorf("at 92%% of their limit they missed %.2f%%", 100*r.ProductMisses)
	}
}

func TestANoisyServerTriesTheQueriesThatOnlyNoiseCouldMakeLate(t *testing.T) {
	t.Parallel()
	c, limit := realServers(1, 0.2)
	if r := c.Run(0.6 * limit); r.ProductMisses > 0.002 {
		t.Errorf("at 60%% of its limit it missed %.2f%%", 100*r.ProductMisses)
	}
}

func TestASmallWholeQueryIsNotRefusedForALargeOnesSakeUnderALightLoad(t *testing.T) {
	t.Parallel()
	c, limit := realServers(1, 0.2)
	c.Catalog.Types[0].Whole = true
	if r := c.Run(0.5 * limit); r.Misses > 0.0005 {
		t.Errorf("it missed %.2f%%", 100*r.Misses)
	}
}

func TestALightLoadOnASmallPoolWaitsForNothing(t *testing.T) {
	t.Parallel()
	const products = 20
	c, _ := realServers(4, 0)
	c.Workload.Classes[0].Sizes, c.Queries = []catalog.Size{{Products: products, Weight: 1}}, 5000
	direct := c.Catalog.Types[0].Time(products, 1) + 2*c.Workload.Delay.Hop()
	for _, qps := range []float64{100, 500, 1000} { // up to a third of their time, with no batching
		if r := c.Run(qps); r.Median > direct {
			t.Errorf("at %v a second the median is %v, and the way to an idle machine and back takes %v", qps, r.Median, direct)
		}
	}
}
