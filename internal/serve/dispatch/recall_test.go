package dispatch_test

import (
	"fmt"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/worker"
	"larkspur/lab/machine"
)

// cutShy is a real model that rejects a query's first two batches as not sent that way. The first waits for the second, its hedge.
type cutShy struct {
	*machine.Backend
	env     node.Env
	shopper *uint64
	batches *int
}

func (c cutShy) Model() wire.Model {
	m := c.Backend.Model()
	m.Real = true
	return m
}

func (c cutShy) Start(j *worker.Job) {
	if j.Parts[0].Shopper != *c.shopper || *c.batches >= 2 {
		c.Backend.Start(j)
		return
	}
	*c.batches++
	var poll node.Timer
	poll = node.Every(c.env, 100*time.Microsecond, func() {
		if *c.batches == 2 {
			poll.Set(node.Never)
			j.Finish(c.env.Now(), fmt.Errorf("%s: %w", wire.NotAsSent, worker.ErrRejected))
		}
	})
}

func TestAHedgesRejectedCopyDoesNotMakeAQueryInvalidThatIsBeingSentWhole(t *testing.T) {
	r, shopper, batches := newRig(t, nil), uint64(1<<40), 0
	r.snapshot.Membership.Cells, r.snapshot.RealModel = 1, true
	r.publish()
	r.addBackends(map[string]int{"mid": 4}, 0, func(env node.Env, b *machine.Backend) worker.Backend { return cutShy{b, env, &shopper, &batches} })
	r.world.RunFor(2 * time.Second)
	i := r.send(0, "q", 20, 500*time.Millisecond, "")
	shopper = uint64(i)
	if r.world.RunFor(2 * time.Second); batches != 2 || r.sent[i].result.Outcome != wire.Predicted {
		t.Errorf("after %d rejections it ended as %v: %.60q", batches, r.sent[i].result.Outcome, r.sent[i].result.Body)
	}
}
