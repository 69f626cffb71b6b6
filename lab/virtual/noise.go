package virtual

import (
	"time"

	"larkspur/internal/base/node"
)

// SetDelay makes each packet between two nodes take this much longer than a Hop. Lanes call delay side by side, and
// keep its answer for a connection until the next SetDelay.
func (w *World) SetDelay(delay func(a, b node.Peer) time.Duration) {
	w.delay = delay
	w.delayVersion++
}

// travel takes a packet that has made its Hop through any further delay.
func (l *Lane) travel(p packet) {
	w, c := l.world, p.to
	if w.delay == nil || p.kind == packetHeal {
		l.arrive(p)
		return
	}
	if c.delayVersion != w.delayVersion {
		c.delay, c.delayVersion = w.delay(c.node.self, c.peer), w.delayVersion
	}
	// A connection keeps its order when the delay falls.
	c.lastArrival = max(c.lastArrival, l.now+c.delay)
	if c.lastArrival == l.now {
		l.arrive(p)
		return
	}
	p.at = c.lastArrival
	l.delayed.insert(p)
}

// insert pushes a packet that may be due before others.
func (w *wire) insert(p packet) {
	w.push(p)
	mask := len(w.ring) - 1
	i := w.tail - 1
	for ; i > w.head && w.ring[(i-1)&mask].at > p.at; i-- {
		w.ring[i&mask] = w.ring[(i-1)&mask]
	}
	w.ring[i&mask] = p
}

// Freezes says, in true time, when a node is frozen.
type Freezes interface {
	// Next is when the next freeze starts.
	Next() time.Duration
	// Thaw returns when the freezes that have started by now are over, and forgets them.
	Thaw(now time.Duration) time.Duration
}

// SetFreezes replaces the node's freezes. With nil it has no more. Each acts like a Pause.
func (n *Node) SetFreezes(f Freezes) {
	n.freezes, n.nextFreeze = f, node.Never
	if f != nil {
		n.nextFreeze = f.Next()
	}
}

// frozen reports whether the turn that is due must wait, and if so books it. A freeze that finds the node idle thus
// costs the simulator no event.
func (n *Node) frozen() bool {
	l, process := n.lane, n.main
	if l.now >= process.nextFreeze {
		process.thaw = max(process.thaw, process.freezes.Thaw(l.now))
		process.nextFreeze = process.freezes.Next()
	}
	if process.thaw <= l.now || n == process.kernel {
		return false
	}
	n.notBefore = process.thaw
	l.alarms.Set(&n.wakeUp, process.thaw)
	return true
}
