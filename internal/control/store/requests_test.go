package store

import (
	"testing"

	"larkspur/internal/control/provider"
)

func TestAMachineThatIsQueuedAgainAndDroppedInOneVersionIsGone(t *testing.T) {
	for _, stage := range []Stage{Draining, Evicted} {
		c, m := NewConfig(), Machine{Name: "m", Type: "cheap", Price: 1, Stage: Requested}
		c.put(m)
		c.setRequests([]provider.Request{{Token: "t", MaxPrice: 1, Machines: []provider.Machine{{Name: m.Name}}}})
		d := NewDraft(&c)
		d.Settle(c.Requests[0], &provider.Outcome{Refusal: provider.ErrThrottled}, false)
		d.Move(m, stage, "not needed")
		if owed := c.LiabilityAfter(d.Finish()); owed != 0 {
			t.Errorf("a machine that was never launched is %s, and holds %d", stage, owed)
		}
	}
}
