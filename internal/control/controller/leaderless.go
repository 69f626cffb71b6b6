package controller

import (
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/ledger"
	"larkspur/internal/control/store"
)

// No version takes an evicted machine back. So if the majority is lost after a budget cut has been saved, any controller that has
// applied the cut may carry it out.

const (
	cutWatchEvery = time.Second
	// leaderlessFor outlasts an election and a drain, so a controller acts alone only if nobody else is about to.
	leaderlessFor = 5 * time.Second
)

// cutWatch releases evicted machines while there is no leader.
type cutWatch struct {
	c        *Controller
	timer    node.Timer
	led      time.Duration // when a leader was last known
	releaser *ledger.Releaser
}

func newCutWatch(c *Controller) *cutWatch {
	w := &cutWatch{c: c}
	w.timer = c.env.NewTimer(w.review)
	return w
}

// arm is told of each version.
func (w *cutWatch) arm() {
	if c := w.c; c.opts.Provider != nil && c.state.InStage(store.Evicted) > 0 {
		w.led = c.env.Now()
		w.timer.Set(w.led + cutWatchEvery)
	}
}

func (w *cutWatch) review() {
	c, now := w.c, w.c.env.Now()
	evicts := c.state.InStage(store.Evicted) > 0
	if s := c.member.Status(); s.Leader != consensus.NoLeader || s.Recovering != "" || c.state.Loss != nil || !evicts {
		w.led = now
	}
	if evicts {
		w.timer.Set(now + cutWatchEvery)
	}
	if now-w.led < leaderlessFor {
		if w.releaser != nil {
			w.releaser.Close()
			w.releaser = nil
		}
		return
	}
	if w.releaser == nil {
		w.releaser = new(ledger.NewReleaser(c.env, c.opts.Provider))
	}
	for name := range c.state.Passing() {
		if m := c.state.Machine(name); m.Stage == store.Evicted && !c.state.IsAsked(name) {
			w.releaser.Release(m.CloudID(), m.Type, m.Price)
		}
	}
	w.releaser.Call()
}
