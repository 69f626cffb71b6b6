package worker_test

import (
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"larkspur/internal/serve/worker"
	"larkspur/lab/machine"
)

// A machine makes a new worker each time that its model server comes back, on the same node.
func TestANodeDoesNotPileUpWorkersThatHaveStopped(t *testing.T) {
	c := newCluster(t, 1)
	var stopped []weak.Pointer[worker.Worker]
	for range 20 {
		c.expectAt(t, 0)
		c.d[0].runBatch(5, time.Second)
		c.RunFor(100 * ms)
		stopped = append(stopped, weak.Make(c.machine.Worker))
		c.node.Post(func() {
			c.machine.Stop(func() { c.machine = machine.New(c.node, machine.Spec{Name: "m", Type: box, Membership: c.membership}) })
		})
		c.RunFor(time.Second)
	}
	runtime.GC()
	kept := slices.DeleteFunc(stopped, func(w weak.Pointer[worker.Worker]) bool { return w.Value() == nil })
	if len(kept) > 2 { // the virtual network's spare room may point at a closed connection or two
		t.Errorf("%d of 20 are still in memory", len(kept))
	}
	runtime.KeepAlive(c)
}
