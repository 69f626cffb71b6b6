package virtual

import (
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/node/alarm"
	"larkspur/lab/cost"
)

// maxSpareBytes bounds the spare buffers that a lane keeps. One that receives more than it sends would collect them for ever, and
// each grows to the largest packet that it has carried.
const maxSpareBytes = 16 << 20

// Lane is a group of nodes that take their turns one at a time. Lanes run side by side, a Hop at a time, which is safe
// because nothing that a node sends can arrive sooner.
//
// The main lane runs each Hop first and alone, so its nodes may do anything to any node, which then sees that up to a
// Hop early. A node in another lane may touch only its own state, can't Listen in its turn, and has Report for the rest.
type Lane struct {
	world   *World
	index   int
	now     time.Duration
	alarms  alarm.Queue // each node's next turn
	ready   []*Node     // nodes that take a turn at this instant
	turns   uint64
	crossed uint64 // bytes that its nodes have read from other zones
	cores   *cores // that its nodes share; nil unless SetCores was called
	running *Node  // whose callback this is, or nil
	frames  cost.Frames

	windows uint64 // the number of the current one, from 1

	wire       wire     // packets within the lane
	inbound    wire     // those from other lanes that arrive in this window
	delayed    wire     // those that have made their Hop, and take longer
	merging    []packet // scratch space for filling inbound
	spare      [][]byte // buffers, the latest used on top
	spareBytes int      // their capacity
	stalled    []*conn  // those with packets held back by a cut
	reports    []func()
	_          [cacheLine]byte // from the next lane
}

// NewLane adds a lane. It must be called before the world first runs.
func (w *World) NewLane() *Lane {
	added := &Lane{world: w, index: len(w.lanes), windows: 1}
	w.lanes = append(w.lanes, added)
	w.mail = make([]mailbox, 2*len(w.lanes)*len(w.lanes))
	return added
}

// Report runs fn in the main lane, within a Hop.
func (n *Node) Report(fn func()) {
	if l := n.lane; l == l.world.main {
		fn()
	} else {
		l.reports = append(l.reports, fn)
		l.world.reported.Store(true)
	}
}

func (w *World) hearReports() {
	if !w.reported.Load() {
		return
	}
	w.reported.Store(false)
	for _, l := range w.lanes {
		reports := l.reports
		l.reports = nil
		for _, fn := range reports {
			fn()
		}
	}
}

func (l *Lane) run(until time.Duration) {
	for l.step(until) {
	}
	l.now = max(l.now, until)
}

// step runs the next instant at which anything happens, unless that is after until.
func (l *Lane) step(until time.Duration) bool {
	if len(l.ready) == 0 {
		next := min(l.wire.next(), l.inbound.next(), l.delayed.next(), l.alarms.Next())
		if next > until || next == node.Never {
			return false
		}
		l.now = max(l.now, next)
	}
	for l.delayed.next() <= l.now {
		l.arrive(l.delayed.pop())
	}
	for l.inbound.next() <= l.now {
		l.travel(l.inbound.pop())
	}
	for l.wire.next() <= l.now {
		l.travel(l.wire.pop())
	}
	l.alarms.FireDue(l.now)
	expect(l.ready)
	for i := 0; i < len(l.ready); i++ { //nolint:intrange // a turn may add to it
		l.ready[i].turn()
	}
	l.ready = l.ready[:0]
	return true
}

// window runs the next Hop.
func (l *Lane) window() {
	l.collect()
	l.run(l.now + Hop - 1)
	l.now++
	l.windows++
}

func (l *Lane) buffer() []byte {
	last := len(l.spare) - 1
	if last < 0 {
		return nil
	}
	b := l.spare[last]
	l.spare[last] = nil
	l.spare, l.spareBytes = l.spare[:last], l.spareBytes-cap(b)
	return b
}

func (l *Lane) recycle(b []byte) {
	if cap(b) > 0 && l.spareBytes+cap(b) <= maxSpareBytes {
		l.spare, l.spareBytes = append(l.spare, b[:0]), l.spareBytes+cap(b)
	}
}
