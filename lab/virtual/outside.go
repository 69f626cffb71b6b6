package virtual

import "time"

// Next returns the true time of the next event, or node.Never. It is for a world with one lane that follows another clock.
func (w *World) Next() time.Duration {
	l := w.main
	if len(l.ready) > 0 {
		return l.now
	}
	return min(l.wire.next(), l.delayed.next(), l.alarms.Next())
}

// Hold is Pause for this loop alone, or its end. The loop must have a thread of its own.
func (n *Node) Hold(on bool) {
	n.paused = on
	n.wake()
}
