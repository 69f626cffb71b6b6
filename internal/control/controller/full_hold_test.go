package controller

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/provider"
	"larkspur/lab/cloud"
	"larkspur/lab/long"
)

// The demand needs 11 machines, and 16 insure it. Of those 5, 8 and 8 are reclaimed within one hold.
func TestHoldsThatFillTheBudgetCostNoHealthyMachine(t *testing.T) {
	long.Test(t)
	t.Parallel()
	s := withoutReserve(settings(35, 200))
	s.Catalog.Types = s.Catalog.Types[1:]
	k := &s.Catalog.Types[0]
	k.Boot, k.MaxCount = 3*time.Second, 0
	k.Curve = catalog.Curve{{Products: 10, Time: 6 * time.Millisecond}, {Products: 100, Time: 45 * time.Millisecond}, {Products: 400, Time: 175 * time.Millisecond}}
	s.Workload.Classes[0].Deadline = 500 * time.Millisecond
	r := newRigOn(t, 1, s, &cloud.Habits{}, func(r *rig) {
		r.wrap = func(_ node.Env, p provider.Provider) provider.Provider { return lingering{p, 3 * time.Minute} }
	})
	r.RunFor(time.Minute)
	r.expect(len(r.live) == 16, "the insured pool has %d machines", len(r.live))
	for _, share := range []float64{0.3, 0.5, 0.5} {
		r.reclaim(share, 2*time.Minute, 0)
		r.RunFor(10 * time.Second)
	}
	r.RunFor(2 * time.Minute)
	r.expect(len(r.live) == 35-5-8-8, "%d machines run, and not all that the holds leave money for", len(r.live))
	r.await("the whole pool", time.Minute, func() bool { return len(r.live) == 16 })
}
