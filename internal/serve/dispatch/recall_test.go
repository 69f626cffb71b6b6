package dispatch_test

import (
	"errors"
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
			j.Finish(c.env.Now(), &worker.Failure{End: wire.Rejected, Reshaped: true, Cause: errUnknown})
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
	r.world.RunFor(2 * time.Second)
	if batches != 2 || r.sent[i].result.Outcome != wire.Predicted {
		t.Errorf("after %d rejections it ended as %v: %.60q", batches, r.sent[i].result.Outcome, r.sent[i].result.Body)
	}
}

// draining is a real model that fails every batch at once while it is told to.
type draining struct {
	cutShy
	drains *bool
}

func (d draining) Start(j *worker.Job) {
	if *d.drains {
		d.env.Post(func() { j.Finish(d.env.Now(), errors.New("status 503")) })
	} else {
		d.Backend.Start(j)
	}
}

func TestNoQueryFailsWhileOneOfSeveralServersFailsEveryBatch(t *testing.T) {
	r, drains := newRig(t, nil), make([]bool, 4)
	r.snapshot.Membership.Cells, r.snapshot.RealModel = 1, true
	r.publish()
	seat := -1
	r.addBackends(map[string]int{"mid": len(drains)}, 0, func(env node.Env, b *machine.Backend) worker.Backend {
		seat++
		return draining{cutShy{Backend: b, env: env}, &drains[seat]}
	})
	r.world.RunFor(2 * time.Second)
	for i := range drains {
		drains[i] = true
		if share := r.offer(20, time.Second, 20, 3000); share < 1 {
			t.Errorf("while server %d failed, %.3f were in time", i, share)
		}
		drains[i] = false
		r.world.RunFor(20 * time.Second)
	}
}
