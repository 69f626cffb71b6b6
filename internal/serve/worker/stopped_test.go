package worker_test

import (
	"runtime"
	"testing"
	"time"
	"weak"
)

// A machine makes a new worker each time that its model server comes back, on the same node.
func TestANodeKeepsNothingOfAWorkerThatHasStopped(t *testing.T) {
	c := newCluster(t, 1)
	c.d[0].runBatch(5, time.Second)
	c.RunFor(100 * ms)
	stopped := weak.Make(c.machine.Worker)
	c.node.Post(func() { c.machine.Stop(func() { c.machine = nil }) })
	c.RunFor(time.Minute)
	runtime.GC()
	if c.machine != nil || stopped.Value() != nil {
		t.Error("the worker is still in memory")
	}
	runtime.KeepAlive(c)
}
