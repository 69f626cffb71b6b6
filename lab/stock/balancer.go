package stock

import (
	"context"
	"errors"
	"slices"
	"time"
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
	rotation
	gateways []*rest // by name
}

func newBalancer(c *Caller) *balancer {
	b := &balancer{rotation: newRotation(c)}
	for i, e := range c.endpoints {
		r := newREST(e, b.warmConns(i))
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

func (b *balancer) start(c *call) {
	c.keep()
	b.gateways[b.pick(c.anywhere)].start(c)
}

// rotation is a balancer's choice of gateways. It knows them by their places in Caller.endpoints.
type rotation struct {
	caller *Caller
	subset subset
	turn   int
}

func newRotation(c *Caller) rotation {
	return rotation{caller: c, subset: newSubset(c.opts.Index, max(c.opts.Callers, 1), len(c.endpoints)), turn: c.env.Rand().IntN(len(c.endpoints))}
}

// warmConns returns how many connections to open to a gateway in advance.
func (r *rotation) warmConns(gateway int) int {
	return int(float64(r.caller.opts.WarmConns) * r.subset.share(gateway))
}

func (r *rotation) settled() bool {
	return !slices.ContainsFunc(r.caller.endpoints, func(e *endpoint) bool { return !e.ready.Load() })
}

// pick returns the subset's next gateway. One that isn't ready has its queries shared by all that are. If none is, it
// takes them all in turn, as balancers do.
func (r *rotation) pick(random bool) int {
	gateways, turn := r.caller.endpoints, &r.turn
	if random {
		turn = new(r.caller.env.Rand().IntN(len(gateways)))
	} else if next := r.subset.next(); gateways[next].ready.Load() {
		return next
	}
	for range len(gateways) + 1 {
		*turn = (*turn + 1) % len(gateways)
		if gateways[*turn].ready.Load() {
			break
		}
	}
	return *turn
}

// watch probes the gateway until the caller is closed.
func (r *rest) watch() {
	for ticks := time.Tick(probeEvery); r.caller.ctx.Err() == nil; <-ticks {
		r.heard.Store(false)
		deadline := time.Now().Add(probeTimeout)
		ctx, cancel := context.WithDeadline(r.caller.ctx, deadline)
		err := r.probe(ctx)
		cancel()
		r.probed(err == nil, !time.Now().Before(deadline))
	}
}

// probed takes a probe's result. A gateway that is slow and still answers stays as it is. Skipping it would only overload the next.
func (e *endpoint) probed(ready, timedOut bool) {
	if !timedOut || !e.heard.Load() {
		e.ready.Store(ready)
	}
}
