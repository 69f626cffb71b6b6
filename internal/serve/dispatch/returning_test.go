package dispatch_test

import (
	"testing"
	"time"

	"larkspur/internal/base/wire"
)

func TestADrainedRentalServesAgainOnlyIfItIsReturning(t *testing.T) {
	only := []string{"small-0"}
	for _, returning := range [][]string{nil, only} {
		r := newRig(t, map[string]int{"small": 1})
		r.snapshot.Draining = only
		r.publish()
		r.world.RunFor(time.Second)
		r.snapshot.Draining, r.snapshot.Returning = nil, returning
		r.publish()
		r.world.RunFor(time.Second)
		i := r.send(0, "q", 10, deadline, "")
		r.world.RunFor(time.Second)
		if got := r.sent[i].result.Outcome; (got == wire.Predicted) != (returning != nil) {
			t.Errorf("with %v returning, a query ended %v", returning, got)
		}
	}
}
