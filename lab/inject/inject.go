// Package inject puts faults into a real process's event loop: partitions, slow paths and freezes. It needs no root.
package inject

import (
	"context"
	"slices"
	"sync"

	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/internal/base/node/alarm"
	"larkspur/lab/cut"
)

// Injector is one loop's netloop.Interceptor. Cut, Heal and SetNoise are safe from any goroutine.
type Injector struct {
	loop     *netloop.Loop
	noise    Noise
	delays   alarm.Queue // when delayed bytes are due
	spare    [][]byte    // buffers for them
	meter    meter
	metering bool

	mu      sync.Mutex // the loop writes the fields below under it, and handshakes read them
	cuts    cut.Set
	changed chan struct{} // closed when the cuts change
}

// Into returns the injector of a loop that has not listened, dialled or run yet.
func Into(loop *netloop.Loop) *Injector {
	i := &Injector{loop: loop, changed: make(chan struct{})}
	loop.Intercept(i)
	return i
}

// Cut silently stops all traffic with the rule's peers, as a partition would: their sockets are neither read, written
// nor closed, and handshakes with them hang.
func (i *Injector) Cut(rule cut.Rule) {
	i.loop.Post(func() { i.setCuts(append(slices.Clone(i.cuts), rule)) })
}

// Heal lifts the rule with this ID. What was held back flows again, in order.
func (i *Injector) Heal(id int) {
	i.loop.Post(func() { i.setCuts(i.cuts.Without(id)) })
}

func (i *Injector) setCuts(cuts cut.Set) {
	i.mu.Lock()
	close(i.changed)
	i.cuts, i.changed = cuts, make(chan struct{})
	i.mu.Unlock()
	for s := range i.loop.Sockets {
		s.Suspend(cuts.Blocks(i.loop.Self(), s.Peer()))
	}
}

// Admit implements netloop.Interceptor. It returns once no rule cuts off the peer.
func (i *Injector) Admit(ctx context.Context, peer node.Peer) error {
	for {
		i.mu.Lock()
		blocked, changed := i.cuts.Blocks(i.loop.Self(), peer), i.changed
		i.mu.Unlock()
		if !blocked {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Adopt implements netloop.Interceptor.
func (i *Injector) Adopt(s netloop.Socket) {
	if i.cuts.Blocks(i.loop.Self(), s.Peer()) {
		s.Suspend(true)
	}
	if i.metering {
		s.Meter(i.Passed)
	}
	if i.noise != nil {
		i.setDelay(s)
	}
}
