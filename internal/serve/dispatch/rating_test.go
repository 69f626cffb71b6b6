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
