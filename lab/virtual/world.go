// Package virtual is node.Env in virtual time: many nodes and their network, repeatable from a seed.
//
// A World holds the nodes and the true time. It may divide its nodes into lanes, which threads run side by side, one
// window at a time. A window is one Hop of virtual time. A cut is a network partition.
//
// Nothing here is safe for concurrent use, not even Post. A world runs on its caller's goroutine unless it has lanes.
package virtual

import (
	"log/slog"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/node/alarm"
)

// Hop is how long a frame takes from one node to another.
const Hop = 500 * time.Microsecond

// World is a set of nodes, the network between them and the true time.
type World struct {
	// Log receives the logs of nodes started from now on. By default they are dropped.
	Log *slog.Logger
	// Threads is the most goroutines that Run may spread the lanes over. It never changes what happens.
	Threads int
	// LeftOut, if set, says how many bytes a frame stands for beyond its own. Every lane calls it.
	LeftOut func(kind byte, body []byte) uint64

	rand      *rand.Rand
	listeners map[string]listener
	cuts      int // rules in force, on all nodes
	main      *Lane
	lanes     []*Lane // main is the first
	staffing  staffing
	slept     atomic.Int64 // nanoseconds, by all helpers
	mail      []mailbox
	reported  atomic.Bool // some lane has reports

	delay        func(a, b node.Peer) time.Duration // nil until SetDelay
	delayVersion int                                // counts the calls of SetDelay
}

// NewWorld returns an empty world at time 0.
func NewWorld(seed uint64) *World {
	w := &World{Log: slog.New(slog.DiscardHandler), rand: rand.New(rand.NewPCG(seed, 0)), listeners: map[string]listener{}}
	w.main = w.NewLane()
	return w
}

// Main returns the lane that every world has.
func (w *World) Main() *Lane { return w.main }

// Start adds a node to the main lane.
func (w *World) Start(self node.Peer) *Node { return w.main.Start(self) }

// Now is the true time, which no node knows.
func (w *World) Now() time.Duration { return w.main.now }

// Turns counts the turns that all nodes have taken.
func (w *World) Turns() (turns uint64) {
	for _, l := range w.lanes {
		turns += l.turns
	}
	return turns
}

// At calls fn at a true time, outside any node's turn.
func (w *World) At(at time.Duration, fn func()) { w.main.alarms.Set(&alarm.Alarm{Fire: fn}, at) }

// Run advances the true time to until, and runs the events at that very time too. With lanes it may go on for a Hop.
func (w *World) Run(until time.Duration) {
	if len(w.lanes) == 1 {
		w.main.run(until)
		return
	}
	w.runLanes(nil, until).dismiss()
}

// RunWhile calls RunFor(step) for as long as more reports true. It keeps its threads meanwhile, and they their caches.
func (w *World) RunWhile(step time.Duration, more func() bool) {
	var c *crew
	defer func() { c.dismiss() }()
	for more() {
		if len(w.lanes) == 1 {
			w.RunFor(step)
		} else {
			c = w.runLanes(c, w.Now()+step)
		}
	}
}

// runLanes runs with the given crew, or with a new one if that is nil or of the wrong size. It returns the one it used.
func (w *World) runLanes(c *crew, until time.Duration) *crew {
	if threads := w.staffing.count(max(1, min(w.Threads, len(w.lanes)-1, runtime.GOMAXPROCS(0)))); c == nil || len(c.shares) != threads {
		c.dismiss()
		c = hire(w, threads)
	}
	began, had := time.Now(), w.threadTime()
	for w.Now() <= until {
		c.window()
	}
	w.staffing.note(time.Since(began), w.threadTime()-had)
	return c
}

// RunFor advances the true time by d.
func (w *World) RunFor(d time.Duration) { w.Run(w.Now() + d) }

// RunUntil runs until done reports true, for at most limit, and returns done's last answer.
func (w *World) RunUntil(limit time.Duration, done func() bool) bool {
	for until := w.Now() + limit; !done(); {
		if len(w.lanes) > 1 && w.Now() < until {
			w.RunFor(0)
		} else if len(w.lanes) > 1 || !w.main.step(until) {
			w.main.now = max(w.main.now, until)
			return done()
		}
	}
	return true
}
