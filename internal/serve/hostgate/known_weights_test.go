package hostgate_test

import (
	"testing"
	"time"

	"larkspur/lab/known"
)

func TestKnownIssueNewWeightsCountDuringAFloodPastTheCPU(t *testing.T) {
	known.Issue(t, "the gate keeps a tenant's share for as long as that tenant stays busy")
	l := newLoop(1, 25*us, 2*us)
	lowered, raised := newSender(1, 0.9, 1.2*l.limit()), newSender(2, 0.1, 1.2*l.limit())
	l.run(2*time.Second, lowered, raised)
	lowered.Share, raised.Share = raised.Share, lowered.Share
	l.run(10*time.Second, lowered, raised)
	l.run(2*time.Second, lowered, raised)
	if raised.admitted < lowered.admitted {
		t.Errorf("the tenant that now has 90%% had %d queries admitted, and the other %d", raised.admitted, lowered.admitted)
	}
}
