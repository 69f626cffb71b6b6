package dispatch_test

import (
	"testing"
	"time"

	"larkspur/internal/base/wire"
)

func TestAFatalQueryBehindAProxyLeavesOneOfTwoServers(t *testing.T) {
	r, f := newMortalServers(t, 2)
	f.cause = wire.TurnedAway
	r.resend(f.shopper)
	if share := r.offer(20, time.Second, 20); f.crashes != 1 || share < 1 {
		t.Errorf("it crashed %d of 2 servers, and then %.2f were in time", f.crashes, share)
	}
}
