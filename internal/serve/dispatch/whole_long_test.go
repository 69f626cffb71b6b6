package dispatch_test

import (
	"fmt"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/plan"
	"larkspur/internal/serve/policy"
	"larkspur/internal/serve/route"
	"larkspur/lab/long"
)

func TestATenantsLongWholeQueriesLeaveAnotherItsSlots(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, machines := range []int{4, 12} {
		r := newListwise(t, policy.Default, machines, onTime)
		c, w := &r.snapshot.Catalog, &r.snapshot.Workload
		c.Types[0].Curve[1].Products = 250 // so that the largest query holds a slot for 0.8 s
		r.publish()
		rating := plan.Rating(plan.Request{Catalog: c, Workload: w, Dispatchers: 1}, plan.Pool{"cpu": machines})
		r.addNoisyTenant(rating, float64(machines)*c.Types[0].Limit(serverDeadline, 1), 0, 0, 0)
		client, scored, late := r.start(node.Client, "long"), 0, 0
		router := route.New(client, route.Options{Seeds: []string{r.dispatchers["a"].Addr()}, Token: "noisy", Done: func(res *route.Result) {
			if res.Outcome == wire.Predicted {
				scored++
			} else if res.Outcome != wire.Overloaded {
				late++
			}
		}})
		r.world.RunFor(time.Second)
		for i := range 400 {
			client.NewTimer(func() {
				q, err := route.Pack(fmt.Sprint("long", i), noisyShopper, make([]uint64, 10_000), nil, 5*time.Second)
				must(t, err)
				q.Due = client.Now()
				router.Send(&q)
			}).Set(client.Now() + 3*time.Second + time.Duration(i)*25*ms)
		}
		share := r.offer(0.4*rating, 14*time.Second, wholeSizes...)
		r.world.RunFor(5 * time.Second)
		if share < 0.99 || scored < 2*machines || late > 0 {
			t.Errorf("%d machines: a tenant within its share has %.3f in time, and the other %d scored and %d missed", machines, share, scored, late)
		}
	}
}
