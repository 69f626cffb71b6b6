package dispatch_test

import (
	"testing"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/policy"
	"larkspur/lab/known"
)

func TestKnownIssueAFatalQueryBehindAProxyLeavesOneOfTwoServers(t *testing.T) {
	known.Issue(t, "nothing tells its first 503 from a drain's, so it is retried on the last server")
	r, f := newMortalServers(t, 2)
	f.cause = wire.LostRefusing
	r.resend(f.shopper)
	if share := r.offer(20, time.Second, 20); f.crashes != 1 || share < 1 {
		t.Errorf("it crashed %d of 2 servers, and then %.2f were in time", f.crashes, share)
	}
}

func TestKnownIssueASlowlyFatalQueryCostsTwoServersThatStallOnNewSizes(t *testing.T) {
	known.Issue(t, "on such servers a hedge goes through the policy, which may cut it")
	for seed := range uint64(4) {
		for _, size := range []int{20, 300, 500, 1000} {
			for _, within := range []time.Duration{serverDeadline, 400 * ms, 10 * time.Second} {
				f := &fatality{shopper: 1 << 40, after: 3 * time.Second}
				r := newServers(t, seed, policy.Default, 6, &habits{newShape: 300 * ms, fatal: f})
				r.offer(300, 10*time.Second, 20, 50, 100)
				f.shopper = uint64(r.send(100*ms, "fatal", size, within, ""))
				if r.offer(300, 12*time.Second, 20, 50, 100); f.crashes > 2 {
					t.Errorf("seed %d: %d products due in %v crashed %d servers", seed, size, within, f.crashes)
				}
			}
		}
	}
}
