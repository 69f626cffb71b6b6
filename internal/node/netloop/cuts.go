package netloop

import (
	"context"
	"slices"
	"sync"

	"larkspur/internal/node"
	"larkspur/internal/node/cut"
)

// Cut silently stops all traffic with the rule's peers, as a partition would, without needing root: their sockets are
// neither read, written nor closed, and handshakes with them hang.
func (l *Loop) Cut(rule cut.Rule) {
	l.Post(func() { l.setCuts(append(slices.Clone(l.cuts), rule)) })
}

// Heal lifts the rule with this ID. What was held back flows again, in order.
func (l *Loop) Heal(id int) {
	l.Post(func() { l.setCuts(l.cuts.Without(id)) })
}

func (l *Loop) setCuts(cuts cut.Set) {
	l.cuts = cuts
	l.gate.set(cuts)
	for c := range l.conns.all {
		c.cut = cuts.Blocks(l.Self(), c.link.peer)
		if c.closed && !c.cut {
			c.flush()
			c.release()
		} else if !c.closed {
			c.rewatch()
			c.markDirty()
		}
	}
}

// gate shows the cuts to the goroutines that shake hands.
type gate struct {
	mu      sync.Mutex
	cuts    cut.Set
	changed chan struct{}
}

func (g *gate) set(cuts cut.Set) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.changed != nil {
		close(g.changed)
	}
	g.cuts, g.changed = cuts, make(chan struct{})
}

// wait returns once self may talk to peer.
func (g *gate) wait(ctx context.Context, self, peer node.Peer) error {
	for {
		g.mu.Lock()
		blocked, changed := g.cuts.Blocks(self, peer), g.changed
		g.mu.Unlock()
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
