package controller

import (
	"time"

	"larkspur/internal/base/node"
)

// The planner rehearses each new shape of cell, which on a busy host takes seconds. Neither a notice nor a rating that
// must fall can wait for that. So a round that times out goes by the pool's limit, which is only arithmetic: it rents a
// stopgap, and saves a provisional rating (journal/reclaims.md).
const (
	// plannerTimeout is how long a round waits for the planner. It is a small part of a short notice.
	plannerTimeout = 400 * time.Millisecond
	// roundTimeout is how long a round waits in all, if its settings are new, so that the last plan and rating say little.
	// Budget cuts and the leader's other work wait behind it.
	roundTimeout = 2 * time.Second
)

// offLoop runs work away from the node's goroutine, and then next if this term still lasts.
func (l *leader) offLoop(work, next func()) {
	l.env.Go(work, func() {
		if !l.resigned {
			next()
		}
	})
}

// patience returns how long a round with new settings may still wait for the planner.
func (l *leader) patience() time.Duration {
	return max(l.began+roundTimeout-l.env.Now(), plannerTimeout/4)
}

// promptly is offLoop with a timeout. If the work takes longer, late is called then, and finally is called in place of next
// when the work ends. A dry run has no timeout, since it holds nothing up.
func (l *leader) promptly(timeout time.Duration, work, next, late, finally func()) {
	if l.isCopy {
		l.offLoop(work, next)
		return
	}
	over := false
	l.late = func() {
		over = true
		late()
	}
	l.plannerTimer.Set(l.env.Now() + timeout)
	l.offLoop(work, func() {
		if over {
			finally()
			l.wake()
			return
		}
		l.plannerTimer.Set(node.Never)
		next()
	})
}
