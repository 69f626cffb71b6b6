package dispatch_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/payload"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
	"larkspur/internal/serve/worker"
	"larkspur/lab/cut"
	"larkspur/lab/machine"
	"larkspur/lab/twotower"
)

// sendWide is send for a query with features and request bytes, all of which the scores depend on. Its sender spoils them at once.
func (r *rig) sendWide(after time.Duration, products, features int, within time.Duration) {
	i := len(r.sent)
	r.sent = append(r.sent, sent{at: r.world.Now() + after})
	r.client.NewTimer(func() {
		format := wire.Format{IDBytes: 4, Features: uint16(features)}
		ids, width := 4*products, products*format.FeatureBytes()
		buffer := payload.New(ids + width + i%3*5000)
		defer buffer.Release()
		b := buffer.Bytes()
		_, _ = rand.NewChaCha8([32]byte{byte(i), byte(i >> 8)}).Read(b)
		rows := wire.Rows{Shopper: uint64(i), Count: products, Format: format, IDs: b[:ids], Features: b[ids:][:width]}
		(&tensor.Extras{RequestBytes: b[ids+width:]}).AppendTo(&rows)
		if i%2 == 0 {
			rows.Buffer = buffer
		}
		q, err := route.NewQuery(fmt.Sprint("wide", i), &rows, within)
		must(r.t, err)
		q.Handle, q.Due, r.sent[i].want = uint64(i), r.client.Now(), twotower.Append(nil, &rows)
		r.router.Send(&q)
	}).Set(r.client.Now() + after)
}

// disturb pauses or cuts off one node after another. None is killed, since a dead node releases nothing.
func (r *rig) disturb(random *rand.Rand, names []string, lasts time.Duration) {
	for until := r.world.Now() + lasts; r.world.Now() < until; {
		n := r.nodes[names[random.IntN(len(names))]]
		if random.IntN(2) == 0 {
			n.Pause()
		} else {
			n.Cut(cut.Rule{ID: 1, Roles: []node.Role{oneOf(random, node.Client, node.Dispatcher, node.Worker)}})
		}
		r.world.RunFor(oneOf(random, 30*ms, 100*ms, 600*ms))
		n.Resume()
		n.Heal(1)
		r.world.RunFor(50 * ms)
	}
	r.world.RunFor(15 * time.Second)
}

// Freed buffers are poisoned, so one that is released too soon gives a wrong answer. These tests can't run in parallel.
func TestWideQueriesGetRightScoresAndLeaveNoBufferBehindWhateverFails(t *testing.T) {
	for seed := range uint64(4) {
		watch, random := payload.Watch(), rand.New(rand.NewPCG(seed, 3))
		r := newRig(t, nil)
		names := r.addBackends(map[string]int{"mid": 2, "small": 4}, 0, func(_ node.Env, b *machine.Backend) worker.Backend { return b })
		names = append(names, "a", "b", "a", "b")
		r.world.RunFor(2 * time.Second)
		for range 400 {
			r.sendWide(time.Duration(random.Int64N(int64(3*time.Second))), 1+random.IntN(600), oneOf(random, 0, 8, 64), oneOf(random, deadline, 2*time.Second))
		}
		r.disturb(random, names, 3*time.Second)
		predicted := 0
		for _, s := range r.sent {
			if s.result.Outcome == wire.Predicted {
				predicted++
			}
		}
		if held := watch.Held(); len(held) > 0 || predicted < len(r.sent)/3 {
			t.Errorf("seed %d: %d queries are predicted, and %d buffers are still held: %.3000s", seed, predicted, len(held), fmt.Sprint(held))
		}
		watch.Stop()
	}
}

func TestLargeOutputsAreRightAndLeaveNoBufferBehindWhateverFails(t *testing.T) {
	for seed := range uint64(4) {
		watch, random := payload.Watch(), rand.New(rand.NewPCG(seed, 4))
		r := newRig(t, nil)
		names := append(r.addEchoes(map[string]int{"mid": 2, "small": 4}), "a", "b", "a", "b")
		c := newTensorClient(r)
		for range 100 {
			c.ask(time.Duration(random.Int64N(int64(3*time.Second))), oneOf(random, 200*ms, 2*time.Second), 1+random.IntN(3000), make([]byte, 20_000))
		}
		r.disturb(random, names, 3*time.Second)
		if held := watch.Held(); len(held) > 0 || c.outcomes["predicted"] < len(c.inputs)/3 {
			t.Errorf("seed %d: the outcomes are %v, and %d buffers are still held: %.3000s", seed, c.outcomes, len(held), fmt.Sprint(held))
		}
		watch.Stop()
	}
}
