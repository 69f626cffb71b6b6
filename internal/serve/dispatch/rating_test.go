package dispatch_test

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/plan"
)

func TestTheRatingHoldsForQueriesThatNeedEveryServer(t *testing.T) {
	const servers, large = 2, 9000 // one server alone needs 279 ms
	r, _ := newMortalServers(t, servers)
	// The large queries have 8% of the products.
	r.snapshot.Catalog.Real = true
	r.snapshot.Workload.Classes[0].Sizes = []catalog.Size{{Products: 20, Weight: 0.9998}, {Products: large, Weight: 0.0002}}
	r.publish()
	rating := plan.Rating(plan.Request{Catalog: &r.snapshot.Catalog, Workload: &r.snapshot.Workload, Dispatchers: 1}, plan.Pool{"cpu": servers})
	i := r.send(time.Second, "large", large, serverDeadline, "")
	r.world.RunFor(2 * time.Second)
	if s := r.sent[i]; rating > 0 && (s.result.Outcome != wire.Predicted || s.took > serverDeadline) {
		t.Errorf("the pool is rated for %.0f queries a second, and while idle ends a large one as %v", rating, s.result.Outcome)
	}
}

// Keeping each query off one server must cost a pool of two next to nothing.
func TestTwoRealServersKeepUpWithQueriesThatTakeSeveralBatches(t *testing.T) {
	t.Parallel()
	r, _ := newMortalServers(t, 2)
	r.snapshot.Catalog.Real = true
	r.snapshot.Workload.Classes[0].Sizes = []catalog.Size{{Products: 200, Weight: 0.5}, {Products: 800, Weight: 0.25}, {Products: 3000, Weight: 0.25}}
	r.publish()
	// This is two thirds of their limit, at which bursts are refused. With every part held for the one before it, over 4% were.
	if share := r.offer(40, 200*time.Second, 200, 200, 800, 3000); share < 0.967 {
		t.Errorf("%.2f%% are in time", 100*share)
	}
}
