package dispatch_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/serve/uplink"
	"larkspur/lab/long"
)

// newLateHosts returns a cluster whose machines have all just come to be 8 ms further off.
func newLateHosts(t *testing.T) (h *hosts, late []*host) {
	t.Helper()
	h = newHosts(t, 1, 2, 0.7)
	for i := range workerHosts {
		late = append(late, h.all[fmt.Sprint("w", i)])
		late[i].delay = 8 * ms
	}
	h.world.RunFor(deadline)
	return h, late
}

func TestFewMachinesAreAskedAfterWhileAllAreLate(t *testing.T) {
	long.Test(t)
	t.Parallel()
	h, late := newLateHosts(t)
	for _, host := range late {
		host.batches, host.heartbeats = 0, 0
	}
	h.world.RunFor(500 * ms)
	batches, heartbeats := 0, 0
	for _, host := range late {
		batches, heartbeats = batches+host.batches, heartbeats+host.heartbeats
	}
	if heartbeats > batches/4 {
		t.Errorf("%d heartbeats for %d batches", heartbeats, batches)
	}
}

func TestAFrozenMachineIsFoundWhileAllAreLate(t *testing.T) {
	long.Test(t)
	t.Parallel()
	h, _ := newLateHosts(t)
	const frozen = "accel-0"
	h.nodes[frozen].Pause()
	silent := func(m config.Machine) bool { return m.Name == frozen && m.State == config.Silent }
	for end := h.world.Now() + 200*ms + uplink.SummaryEvery; h.world.Now() < end; h.world.RunFor(time.Millisecond) {
		if slices.ContainsFunc(slices.Concat(h.summaries["d0"].Machines, h.summaries["d1"].Machines), silent) {
			return
		}
	}
	t.Error("no dispatcher reported it")
}
