package dispatch_test

import (
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/worker"
	"larkspur/lab/machine"
)

// blockingLoader's server answers no batch once it has begun to load version 2, which it never ends.
type blockingLoader struct {
	faultyLoader
	blocked *bool
}

func (l blockingLoader) Load(v wire.Wanted, done func(wire.Model, error)) {
	*l.blocked = v.Version == "2"
	if !*l.blocked {
		l.faultyLoader.Load(v, done)
	}
}

func (l blockingLoader) Start(j *worker.Job) {
	if !*l.blocked {
		l.Backend.Start(j)
	}
}

func TestAMachineThatHasPausedItsVersionsForALoadIsSilentOnlyIfItsWorkerIs(t *testing.T) {
	t.Parallel()
	r := newSharedRig(t, 1, 1, "a")
	r.oneServer, r.snapshot.RealModel = true, true
	r.publishToAll()
	r.wrap = func(_ int, env node.Env, b *machine.Backend) worker.Loader {
		return blockingLoader{faultyLoader{Backend: b, env: env, real: true}, new(bool)}
	}
	r.rent("gpu", 1)
	r.holdEverywhere(1)
	box := r.boxes[0]
	var state config.MachineState
	expect := func(want config.MachineState, when string) {
		t.Helper()
		for range 100 {
			r.world.RunFor(10 * time.Millisecond)
			for _, m := range r.summaries["a"].Machines {
				state = m.State
			}
		}
		if state != want {
			t.Fatalf("%s it is %s", when, state)
		}
	}
	box.order.Versions = append(box.order.Versions, wire.Wanted{Name: modelName(0), Version: "2", MemoryGB: 1})
	r.sendOrders(box)
	r.offer(stream{qps: 50, from: 100 * time.Millisecond, until: 500 * time.Millisecond})
	expect(config.Silent, "with a batch overdue")
	r.nodes[box.name].Post(func() { box.SetPaused(wire.Model{Name: modelName(0), Version: "1"}, true) })
	expect(config.Serving, "with its version paused")
	r.nodes[box.name].Pause()
	expect(config.Silent, "frozen")
}
