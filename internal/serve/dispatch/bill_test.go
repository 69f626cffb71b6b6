package dispatch_test

import (
	"fmt"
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
	"larkspur/lab/machine"
)

// noisyShopper is in every query of the second tenant.
const noisyShopper = 1 << 40

// addNoisyTenant gives a second tenant half of the rating, and has it send queries of one product at a steady rate.
func (r *rig) addNoisyTenant(rating, capacity, qps float64, deadline, lasts time.Duration) {
	const token = "noisy"
	r.snapshot.Tenants = config.Tenants{{Name: config.DefaultTenant, Weight: 1}, {Name: "noisy", Weight: 1, TokenHash: auth.Hash(token), Salt: 1}}
	r.snapshot.RatedPart = rating * r.snapshot.Workload.MeanSize() / capacity
	r.publish()
	r.world.RunFor(100 * ms)
	client := r.start(node.Client, "noisy")
	router := route.New(client, route.Options{Seeds: []string{r.dispatchers["a"].Addr()}, Token: token, Done: func(*route.Result) {}})
	r.world.RunFor(time.Second)
	for i := range int(qps * lasts.Seconds()) {
		client.NewTimer(func() {
			q, err := route.Pack(fmt.Sprint("noisy", i), noisyShopper, []uint64{1}, nil, deadline)
			must(r.t, err)
			q.Due = client.Now()
			router.Send(&q)
		}).Set(client.Now() + time.Duration(float64(i)/qps*1e9))
	}
}

type realPicky struct{ picky }

func (p realPicky) Model() wire.Model {
	m := p.picky.Model()
	m.Real = true
	return m
}

func TestATenantsRejectedQueriesDontTakeAnothersShare(t *testing.T) {
	const machines = 6
	r := newServers(t, 1, policy.Default, 0, &habits{fatal: new(fatality)})
	r.addBackends(map[string]int{"cpu": machines}, 0, func(env node.Env, b *machine.Backend) worker.Backend {
		return realPicky{picky{b, env, 30 * ms, func(shopper uint64) bool { return shopper == noisyShopper }}}
	})
	r.world.RunFor(2 * time.Second)
	c, w := &r.snapshot.Catalog, &r.snapshot.Workload
	rating := plan.Rating(plan.Request{Catalog: c, Workload: w, Dispatchers: 1}, plan.Pool{"cpu": machines})
	// By their products, its queries are under a hundredth of its share.
	r.addNoisyTenant(rating, machines*c.Types[0].Limit(serverDeadline, 1), 200, serverDeadline, 12*time.Second)
	r.offer(0.2*rating, 2*time.Second, 20)
	if share := r.offer(0.2*rating, 8*time.Second, 20); share < 0.99 {
		t.Errorf("a tenant within its share has %.3f in time", share)
	}
}

func TestATrickleOfRejectedQueriesCostsABusyTenantNothingFromItsOnset(t *testing.T) {
	trickle(t, 60*ms)
}

func TestSlowlyRejectedQueriesCostABusyTenantNothing(t *testing.T) {
	trickle(t, serverDeadline/2)
}

// trickle has the model take so long to reject each of the second tenant's queries.
func trickle(t *testing.T, takes time.Duration) {
	const machines = 4
	for seed := range uint64(3) {
		r := newServers(t, seed, policy.Default, 0, &habits{fatal: new(fatality)})
		r.addBackends(map[string]int{"cpu": machines}, 0, func(env node.Env, b *machine.Backend) worker.Backend {
			return realPicky{picky{b, env, takes, func(shopper uint64) bool { return shopper == noisyShopper }}}
		})
		r.world.RunFor(2 * time.Second)
		c, w := &r.snapshot.Catalog, &r.snapshot.Workload
		rating := plan.Rating(plan.Request{Catalog: c, Workload: w, Dispatchers: 1}, plan.Pool{"cpu": machines})
		r.addNoisyTenant(rating, machines*c.Types[0].Limit(serverDeadline, 1), 25, serverDeadline, 12*time.Second)
		if share := r.offer(0.4*rating, 10*time.Second, 20); share < 0.99 {
			t.Errorf("seed %d: a tenant within its share has %.3f in time", seed, share)
		}
	}
}

func TestATenantsSmallWholeQueriesDontTakeAnothersShare(t *testing.T) {
	const machines = 12
	r := newListwise(t, policy.Default, machines, onTime)
	c, w := &r.snapshot.Catalog, &r.snapshot.Workload
	rating := plan.Rating(plan.Request{Catalog: c, Workload: w, Dispatchers: 1}, plan.Pool{"cpu": machines})
	r.addNoisyTenant(rating, machines*c.Types[0].Limit(serverDeadline, 1), 4*rating, serverDeadline, 12*time.Second)
	r.offer(0.4*rating, 2*time.Second, wholeSizes...)
	if share := r.offer(0.4*rating, 8*time.Second, wholeSizes...); share < 0.99 {
		t.Errorf("a tenant within its share has %.3f in time", share)
	}
}
