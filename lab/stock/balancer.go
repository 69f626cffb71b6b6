package stock

import (
	"context"
	"errors"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
)

// A gateway is skipped while it says that it isn't ready, or once it has been silent for a whole probe. The two times
// add up to less than the 250 ms within which promise 1 wants a client to stop sending to a lost dispatcher.
const (
	probeEvery   = 50 * time.Millisecond
	probeTimeout = 150 * time.Millisecond
)

var errNotReady = errors.New("the gateway is not ready")

// balancer stands for the one that REST callers need. It spreads queries over a subset of the gateways, and skips those that
// fail their readiness probes.
type balancer struct {
	caller   *Caller
	gateways []*rest // by name
	subset   subset
	turn     int
}

func newBalancer(c *Caller) *balancer {
	o := &c.opts
	b := &balancer{caller: c, subset: newSubset(o.Index, max(o.Callers, 1), len(c.endpoints)), turn: c.env.Rand().IntN(len(c.endpoints))}
	for i, e := range c.endpoints {
		r := newREST(e, o.Protocol == catalog.RESTBinary, int(float64(o.WarmConns)*b.subset.share(i)))
		b.gateways = append(b.gateways, r)
		go r.watch()
	}
	return b
}

func (b *balancer) close() {
	for _, r := range b.gateways {
		r.close()
	}
}

func (b *balancer) settled() bool {
	return !slices.ContainsFunc(b.gateways, func(r *rest) bool { return !r.ready.Load() })
}

func (b *balancer) start(c *call) {
	c.keep()
	b.pick(c.anywhere).start(c)
}

// pick returns the subset's next gateway. One that isn't ready has its queries shared by all that are. If none is, it
// takes them all in turn, as balancers do.
func (b *balancer) pick(random bool) *rest {
	n := len(b.gateways)
	turn := &b.turn
	if random {
		turn = new(b.caller.env.Rand().IntN(n))
	} else if r := b.gateways[b.subset.next()]; r.ready.Load() {
		return r
	}
	for range n + 1 {
		*turn = (*turn + 1) % n
		if b.gateways[*turn].ready.Load() {
			break
		}
	}
	return b.gateways[*turn]
}

// watch probes the gateway until the caller is closed.
func (r *rest) watch() {
	for ticks := time.Tick(probeEvery); r.caller.ctx.Err() == nil; <-ticks {
		r.heard.Store(false)
		deadline := time.Now().Add(probeTimeout)
		ctx, cancel := context.WithDeadline(r.caller.ctx, deadline)
		err := r.probe(ctx)
		cancel()
		// One that is slow and still answers stays as it is. Skipping it would only overload the next.
		if slow := !time.Now().Before(deadline) && r.heard.Load(); !slow {
			r.ready.Store(err == nil)
		}
	}
}
