package dispatch_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/plan"
	"larkspur/internal/serve/policy"
	"larkspur/internal/serve/route"
	"larkspur/internal/serve/worker"
	"larkspur/lab/known"
	"larkspur/lab/machine"
)

// twoTenants has each of two equal tenants send that part of the rating for 10 s, and returns their shares in time. The model
// takes 35 ms to reject the second's queries for which bad holds, and those count as in time if they end as invalid.
func twoTenants(t *testing.T, seed uint64, machines int, first, second float64, bad func(i int, at time.Duration) bool) (_, _ float64) {
	const token, lasts = "second", 10 * time.Second
	r := newServers(t, seed, policy.Default, 0, &habits{fatal: new(fatality)})
	c, w := &r.snapshot.Catalog, &r.snapshot.Workload
	c.Types[0].Curve[1].Products = 200
	rating := plan.Rating(plan.Request{Catalog: c, Workload: w, Dispatchers: 1}, plan.Pool{"cpu": machines})
	r.snapshot.Tenants = config.Tenants{{Name: config.DefaultTenant, Weight: 1}, {Name: token, Weight: 1, TokenHash: auth.Hash(token), Salt: 1}}
	r.snapshot.RatedPart = rating * w.MeanSize() / (float64(machines) * c.Types[0].Limit(serverDeadline, 1))
	r.publish()
	r.world.RunFor(100 * ms)
	r.addBackends(map[string]int{"cpu": machines}, 0, func(env node.Env, b *machine.Backend) worker.Backend {
		return realPicky{picky{b, env, 35 * ms, func(shopper uint64) bool { return shopper == noisyShopper }}}
	})
	client, sent, served := r.start(node.Client, token), 0, 0
	router := route.New(client, route.Options{Seeds: []string{r.dispatchers["a"].Addr()}, Token: token, Done: func(got *route.Result) {
		if got.Outcome == wire.Predicted || got.Outcome == wire.Invalid {
			served++
		}
	}})
	r.world.RunFor(3 * time.Second)
	random := rand.New(rand.NewPCG(seed, 0))
	for at := time.Duration(0); at < lasts; sent, at = sent+1, at+time.Duration(random.ExpFloat64()/(second*rating)*1e9) {
		id, shopper := fmt.Sprint(token, sent), uint64(noisyShopper+1)
		if bad(sent, at) {
			shopper = noisyShopper
		}
		client.NewTimer(func() {
			q, err := route.Pack(id, shopper, make([]uint64, 20), nil, serverDeadline)
			must(t, err)
			q.Due = client.Now()
			router.Send(&q)
		}).Set(client.Now() + at)
	}
	return r.offer(first*rating, lasts, 20), float64(served) / float64(sent)
}

// turnsBad has a tenant that sends that part of the rating send only bad queries after 3 s.
func turnsBad(t *testing.T, part float64, pools ...int) {
	for _, machines := range pools {
		for seed := range uint64(4) {
			if other, _ := twoTenants(t, seed, machines, 0.45, part, func(_ int, at time.Duration) bool { return at > 3*time.Second }); other < 0.99 {
				t.Errorf("%d machines, seed %d: the other tenant has %.3f in time", machines, seed, other)
			}
		}
	}
}

func TestATenantWhoseQueriesTurnBadCostsAnotherNothing(t *testing.T) {
	turnsBad(t, 0.15, 2, 4)
	turnsBad(t, 0.45, 16)
}

func TestKnownIssueATenantWhoseWholeShareTurnsBadCostsAnotherNothingInASmallPool(t *testing.T) {
	known.Issue(t, "every slot has a batch with its queries before the first has failed")
	turnsBad(t, 0.45, 2, 4)
}

func TestNewTenantsAreServedFromTheirFirstQuery(t *testing.T) {
	for _, machines := range []int{2, 16} {
		if first, second := twoTenants(t, 1, machines, 0.48, 0.48, func(int, time.Duration) bool { return false }); min(first, second) < 0.999 {
			t.Errorf("%d machines: %.4f and %.4f are in time", machines, first, second)
		}
	}
}

func TestANewTenantsShortQueryDoesNotWaitForItsLongOne(t *testing.T) {
	const token, heavy = "new", 1 << 41
	others := uint64(heavy)
	r := newListwise(t, policy.Default, 4, func(shopper uint64) time.Duration {
		if shopper == heavy || shopper == others {
			return 2 * time.Second
		}
		return 0
	})
	r.snapshot.Tenants = config.Tenants{{Name: config.DefaultTenant, Weight: 3}, {Name: token, Weight: 1, TokenHash: auth.Hash(token), Salt: 1}}
	r.publish()
	r.world.RunFor(100 * ms)
	client, first := r.start(node.Client, token), wire.Unavailable
	router := route.New(client, route.Options{Seeds: []string{r.dispatchers["a"].Addr()}, Token: token, Done: func(got *route.Result) { first = got.Outcome }})
	r.world.RunFor(time.Second)
	for i, c := range []struct {
		shopper uint64
		within  time.Duration
	}{{heavy, 10 * time.Second}, {1, serverDeadline}} {
		client.NewTimer(func() {
			q, err := route.Pack(fmt.Sprint(token, i), c.shopper, make([]uint64, 20), nil, c.within)
			must(t, err)
			q.Due = client.Now()
			router.Send(&q)
		}).Set(client.Now() + 10*ms + time.Duration(i)*500*ms) // by then the long batches are seen to be overdue
	}
	others = uint64(r.send(0, "another tenant's", 20, 10*time.Second, ""))
	r.world.RunFor(time.Second)
	if first != wire.Predicted {
		t.Errorf("it ended as %v", first)
	}
}

func TestATenantsRareBadQueriesCostItNoGoodOnesInAPoolOfTwo(t *testing.T) {
	for seed := range uint64(4) {
		if _, own := twoTenants(t, seed, 2, 0.2, 0.45, func(i int, _ time.Duration) bool { return i%200 == 100 }); own < 0.99 {
			t.Errorf("seed %d: %.3f of its queries are answered", seed, own)
		}
	}
}
