package dispatch_test

import (
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/control/plan"
	"larkspur/internal/serve/policy"
	"larkspur/internal/serve/worker"
	"larkspur/lab/long"
	"larkspur/lab/machine"
)

// Another tenant's slowly rejected queries leave a backlog that admission didn't foresee.
func TestAFavoredTenantsBacklogDoesNotStandForGood(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const machines = 4
	for seed := range uint64(3) {
		r := newServers(t, seed, policy.Default, 0, &habits{fatal: new(fatality)})
		r.addBackends(map[string]int{"cpu": machines}, 0, func(env node.Env, b *machine.Backend) worker.Backend {
			return realPicky{picky{b, env, serverDeadline / 2, func(shopper uint64) bool { return shopper == noisyShopper }}}
		})
		r.world.RunFor(2 * time.Second)
		c, w := &r.snapshot.Catalog, &r.snapshot.Workload
		rating := plan.Rating(plan.Request{Catalog: c, Workload: w, Dispatchers: 1}, plan.Pool{"cpu": machines})
		r.addNoisyTenant(rating, machines*c.Types[0].Limit(serverDeadline, 1), 25, serverDeadline, 12*time.Second)
		if share := r.offer(0.4*rating, 10*time.Second, 20); share < 0.99 {
			t.Errorf("seed %d: %.3f are in time", seed, share)
		}
	}
}
