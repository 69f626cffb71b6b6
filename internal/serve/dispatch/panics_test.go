package dispatch_test

import (
	"encoding/json"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/dispatch"
	"larkspur/internal/serve/worker"
	"larkspur/lab/machine"
	"larkspur/lab/virtual"
)

// These tests have one order of events each. Package test/anyorder searches for others.

func TestADispatcherHearsOfADebutBeforeItHasAConfiguration(t *testing.T) {
	t.Parallel()
	world := virtual.NewWorld(1)
	d, err := dispatch.New(world.Start(node.Peer{Role: node.Dispatcher, Name: "a"}), dispatch.Options{Listen: "a", Controllers: []string{"nobody"}})
	must(t, err)
	news, err := json.Marshal(wire.Debuts{1: wire.Proven})
	must(t, err)
	world.Start(node.Peer{Role: node.Dispatcher, Name: "b"}).Dial(d.Addr(), node.Dispatcher, babbler{wire.KindDebuts, news})
	world.RunFor(time.Second)
	if d.Ready() {
		t.Error("it is ready with no configuration")
	}
}

// A machine that is too slow to serve gets only probes. After a reload they are for a version that it has never served.
func TestASlowMachineReloadsAVersionAndThenFreezes(t *testing.T) {
	t.Parallel()
	r := newSharedRig(t, 1, 1, "a")
	r.snapshot.RealModel = true
	r.publishToAll()
	var backends []*machine.Backend
	r.wrap = func(_ int, env node.Env, b *machine.Backend) worker.Loader {
		backends = append(backends, b)
		return faultyLoader{b, env, true, func(*worker.Job) error { return nil }}
	}
	r.rent("mid", 2)
	r.holdEverywhere(1)
	r.offer(stream{qps: 100, products: 10, until: 60 * time.Second})
	backends[0].Slow(100)
	r.world.RunFor(10 * time.Second)

	slow, process := r.boxes[0], r.nodes[r.boxes[0].name]
	process.Post(func() { slow.Reload(slow.Holdings().Held[0]) })
	r.world.RunFor(15 * time.Second)
	for i := range 10 {
		process.Pause()
		r.world.RunFor(time.Second)
		process.Resume()
		r.world.RunFor(time.Second + time.Duration(i)*100*time.Millisecond)
	}
	r.world.RunFor(15 * time.Second)
	if share := r.tallies()[0].share(); share < 0.95 {
		t.Errorf("%.3f of the queries were in time, though one machine was well throughout", share)
	}
}
