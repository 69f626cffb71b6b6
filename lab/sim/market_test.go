package sim_test

import (
	"testing"
	"time"

	"larkspur/lab/long"
	"larkspur/lab/scenario"
)

func TestSharedSlowMachinesInManyCellsHoldTheirRating(t *testing.T) {
	long.Test(t)
	t.Parallel()
	s := readScaled(t, "../../scenarios/market.yaml", 0.1)
	s.Load, s.Events = scenario.Load{{QPS: 30000}, {At: 11 * time.Second, QPS: 30000}}, nil
	s.Dispatchers = 8 // more than its plan has, so that its cells are small
	_, r := playShop(t, s, 200)
	for _, v := range r.Violations {
		t.Error(v)
	}
}
