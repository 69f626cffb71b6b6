// Package virtual is node.Env in virtual time: many nodes and their network on one goroutine, repeatable from a seed.
//
// Nothing here is safe for concurrent use, not even Post.
package virtual

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"larkspur/internal/node"
	"larkspur/internal/node/alarm"
)

// Hop is how long a frame takes from one node to another.
const Hop = 500 * time.Microsecond

// World is a set of nodes, the network between them and the true time.
type World struct {
	// Log receives the logs of nodes started from now on. By default they are dropped.
	Log *slog.Logger

	now    time.Duration
	rand   *rand.Rand
	alarms alarm.Queue // each node's next turn, and the functions given to At
	ready  []*Node     // nodes that take a turn at this instant
	turns  uint64
	network
}

// NewWorld returns an empty world at time 0.
func NewWorld(seed uint64) *World {
	return &World{
		Log:     slog.New(slog.DiscardHandler),
		rand:    rand.New(rand.NewPCG(seed, 0)),
		network: network{listeners: map[string]listener{}},
	}
}

// Now is the true time, which no node knows.
func (w *World) Now() time.Duration { return w.now }

// Turns counts the turns that all nodes have taken.
func (w *World) Turns() uint64 { return w.turns }

// At calls fn at a true time, outside any node's turn.
func (w *World) At(at time.Duration, fn func()) { w.alarms.Set(&alarm.Alarm{Fire: fn}, at) }

// Run advances the true time to until. Events at that very time are run too.
func (w *World) Run(until time.Duration) {
	for w.step(until) {
	}
	w.now = max(w.now, until)
}

// RunFor advances the true time by d.
func (w *World) RunFor(d time.Duration) { w.Run(w.now + d) }

// RunUntil runs until done reports true, for at most limit, and returns done's last answer.
func (w *World) RunUntil(limit time.Duration, done func() bool) bool {
	until := w.now + limit
	for !done() {
		if !w.step(until) {
			w.now = until
			return done()
		}
	}
	return true
}

// step runs the next instant at which anything happens, unless that is after until.
func (w *World) step(until time.Duration) bool {
	if len(w.ready) == 0 {
		next := min(w.wire.next(), w.alarms.Next())
		if next > until || next == node.Never {
			return false
		}
		w.now = max(w.now, next)
	}
	for w.wire.next() <= w.now {
		w.arrive(w.wire.pop())
	}
	w.alarms.FireDue(w.now)
	for i := 0; i < len(w.ready); i++ { // a turn may add to it
		w.ready[i].turn()
	}
	w.ready = w.ready[:0]
	return true
}
