package dispatch_test

import (
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/policy"
	"larkspur/internal/serve/worker"
	"larkspur/lab/machine"
)

func TestOneMachineThatRejectsEveryQueryMakesNoneInvalid(t *testing.T) {
	for _, machines := range []int{2, 3, 6} {
		r, made := newServers(t, 1, policy.Default, 0, &habits{fatal: new(fatality)}), 0
		bad := uint64(1 << 40)
		r.addBackends(map[string]int{"cpu": machines}, 0, func(env node.Env, b *machine.Backend) worker.Backend {
			made++
			sick := made == 1
			return realPicky{picky{b, env, 5 * ms, func(shopper uint64) bool { return shopper == bad || (sick && shopper != wire.Trial(1).Shopper) }}}
		})
		r.world.RunFor(2 * time.Second)
		if share := r.offer(60, 20*time.Second, 20); share < 1 {
			t.Errorf("%d machines: %.3f are in time", machines, share)
		}
		bad = uint64(r.send(0, "bad", 20, serverDeadline, ""))
		if r.world.RunFor(time.Second); r.sent[bad].result.Outcome != wire.Invalid {
			t.Errorf("%d machines: a query that all reject ended as %v", machines, r.sent[bad].result.Outcome)
		}
	}
}
