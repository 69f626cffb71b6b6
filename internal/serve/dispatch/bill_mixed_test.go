package dispatch_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/control/plan"
	"larkspur/internal/serve/policy"
	"larkspur/internal/serve/route"
	"larkspur/internal/serve/worker"
	"larkspur/lab/machine"
)

// besideRejections returns the share in time of a tenant with three quarters of the weight and 60% of the rating, from when a
// second starts to send 14% of it. The model rejects one in so many of those.
func besideRejections(t *testing.T, seed uint64, every int) float64 {
	const machines, token, lasts = 4, "noisy", 2500 * ms
	r := newServers(t, seed, policy.Default, 0, &habits{fatal: new(fatality)})
	c, w := &r.snapshot.Catalog, &r.snapshot.Workload
	c.Types[0].Curve = catalog.Curve{{Products: 1, Time: 13 * ms}, {Products: 200, Time: 40 * ms}}
	rating := plan.Rating(plan.Request{Catalog: c, Workload: w, Dispatchers: 1}, plan.Pool{"cpu": machines})
	r.snapshot.Tenants = config.Tenants{{Name: config.DefaultTenant, Weight: 3}, {Name: "noisy", Weight: 1, TokenHash: auth.Hash(token), Salt: 1}}
	r.snapshot.RatedPart = rating * w.MeanSize() / (machines * c.Types[0].Limit(serverDeadline, 1))
	r.publish()
	r.world.RunFor(100 * ms)
	r.addBackends(map[string]int{"cpu": machines}, 0, func(env node.Env, b *machine.Backend) worker.Backend {
		return realPicky{picky{b, env, 35 * ms, func(shopper uint64) bool { return shopper == noisyShopper }}}
	})
	client := r.start(node.Client, "noisy")
	router := route.New(client, route.Options{Seeds: []string{r.dispatchers["a"].Addr()}, Token: token, Done: func(*route.Result) {}})
	r.world.RunFor(3 * time.Second)
	random := rand.New(rand.NewPCG(seed, 0))
	for i, at := 0, time.Duration(0); at < lasts; i, at = i+1, at+time.Duration(random.ExpFloat64()/(0.14*rating)*1e9) {
		client.NewTimer(func() {
			q, err := route.Pack(fmt.Sprint("noisy", i), noisyShopper+uint64(i%every), make([]uint64, 20), nil, serverDeadline)
			must(t, err)
			q.Due = client.Now()
			router.Send(&q)
		}).Set(client.Now() + at)
	}
	return r.offer(0.6*rating, lasts, 20)
}

func costsNothingWithOneRejectedIn(t *testing.T, every int) {
	for seed := range uint64(12) {
		if share := besideRejections(t, seed, every); share < 0.99 {
			t.Errorf("seed %d, one in %d rejected: a tenant within its share has %.3f in time", seed, every, share)
		}
	}
}

func TestRejectedQueriesAmongGoodOnesCostABusyTenantNothingFromTheirOnset(t *testing.T) {
	costsNothingWithOneRejectedIn(t, 4)
}

func TestTheOnsetOfManyRejectedQueriesCostsABusyTenantNothing(t *testing.T) {
	costsNothingWithOneRejectedIn(t, 2)
	costsNothingWithOneRejectedIn(t, 1)
}
