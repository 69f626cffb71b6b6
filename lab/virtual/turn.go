package virtual

import (
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/cost"
)

// wake gives the node a turn as soon as its pace allows.
func (n *Node) wake() {
	l := n.lane
	switch {
	case n.awake || n.paused || n.dead:
	case n.host != nil:
		n.host.wake()
	case l.now >= n.notBefore:
		n.awake = true
		l.ready = append(l.ready, n)
	case l.alarms.When(&n.wakeUp) > n.notBefore:
		l.alarms.Set(&n.wakeUp, n.notBefore)
	}
}

func (n *Node) turn() {
	switch {
	case !n.runnable():
	case n.cpu != nil:
		n.cpu.cores.enqueue(n)
	default:
		n.notBefore = n.lane.now + max(n.pace, n.rolePace)
		n.handle(n.lane.now)
		n.endTurn()
	}
}

// runnable reports whether the node can take the turn that is due. If not, that turn is off.
func (n *Node) runnable() bool {
	n.awake = !n.paused && !n.dead && !n.frozen()
	return n.awake
}

// handle runs the callbacks and the writes of a turn that starts at that true time, in netloop's order.
func (n *Node) handle(start time.Duration) {
	l := n.lane
	l.turns++
	outer := l.running
	l.running, n.busyUntil, n.called = n, start, false
	n.beginCharging()
	for i := range n.inbox {
		p := &n.inbox[i]
		p.to.receive(p)
	}
	n.inbox = n.inbox[:0]
	n.serveGuests()
	if len(n.posted) > 0 {
		posted := n.posted
		n.posted = nil
		n.noteLoad(len(posted), 0)
		for _, fn := range posted {
			n.call(fn)
		}
	}
	n.timers.FireDue(n.Now())
	for hook := range n.hooks.All {
		n.call(hook)
	}
	for _, c := range n.dirty {
		c.flush()
	}
	n.dirty, l.running = n.dirty[:0], outer
}

func (n *Node) call(fn func()) {
	if !n.dead {
		fn()
	}
}

// endTurn books the next turn that no frame will cause.
func (n *Node) endTurn() {
	n.awake = false
	n.settleMoves()
	if n.host != nil {
		return
	}
	l, next := n.lane, max(n.nextTurn(), n.notBefore)
	if l.alarms.When(&n.wakeUp) != next {
		l.alarms.Set(&n.wakeUp, next)
	}
}

// nextTurn returns the true time at which the node or one of its guests has something to do, whatever its pace.
func (n *Node) nextTurn() time.Duration {
	next := n.timers.Next()
	switch {
	case !n.dead && (n.called || len(n.posted) > 0 || len(n.dirty) > 0):
		return 0
	case next != node.Never:
		next -= n.origin
	}
	for _, g := range n.guests {
		next = min(next, g.nextTurn())
	}
	return next
}

// Hurry has the next turn begin without waiting for the pace. If work takes no time it does nothing, since the pace then
// stands for the length of a turn.
func (n *Node) Hurry() { n.thread().hurried = true }

// Paced is a node whose role may space its turns further apart, as it does on real sockets to save CPU.
type Paced struct{ *Node }

var _ node.Pacer = Paced{}

// Pace implements node.Pacer.
func (p Paced) Pace(least time.Duration) { p.rolePace = least }

// Doze implements node.Dozer. If work takes no time then a wake-up is free, so it does nothing.
func (c *conn) Doze(on bool) { c.dozing = on && c.node.cpu != nil }

// Waited implements node.Dozer.
func (c *conn) Waited() time.Duration { return c.waited }

// beginCharging pays for the start of a turn.
func (n *Node) beginCharging() {
	if n.cpu != nil {
		n.cpu.lastTurn, n.cpu.lastTail, n.cpu.bulk = 0, 0, 0
		n.Charge(cost.Turn, 1)
	}
}
