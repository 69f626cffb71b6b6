package dispatch_test

import (
	"testing"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/lab/known"
)

func TestKnownIssueAFatalQueryBehindAProxyLeavesOneOfTwoServers(t *testing.T) {
	known.Issue(t, "nothing tells its first 503 from a drain's, so it is retried on the last server")
	r, f := newMortalServers(t, 2)
	f.cause = wire.TurnedAway
	r.resend(f.shopper)
	if share := r.offer(20, time.Second, 20); f.crashes != 1 || share < 1 {
		t.Errorf("it crashed %d of 2 servers, and then %.2f were in time", f.crashes, share)
	}
}
