package httploop

import (
	"time"

	"larkspur/internal/base/node"
)

// A busy client fills its socket while we are paused, and its library queues the rest. Those requests go on arriving for a good
// while after we wake, with new stamps. If they got whole deadlines, the machines would score queries that nobody waits for,
// ahead of the fresh ones. So they count from the start of the pause too, until the client answers a ping from after it.

// longestDrain ends that for a client that is slow to answer.
const longestDrain = 2 * time.Second

// waking is what an HTTP/2 connection has brought from one pause.
type waking struct {
	pauseEnded time.Duration
	bytes      int
	stamp      time.Duration // of its latest bytes, whenever they came
}

func (w *waking) filled() bool { return w.bytes > fullSocketBytes }

// noteArrival takes the kernel's stamp for the bytes that are about to be parsed.
func (h *http2Conn) noteArrival(stamp time.Duration, size int) {
	p, w := &h.server.pause, &h.waking
	if w.pauseEnded != p.ended {
		*w = waking{pauseEnded: p.ended}
	}
	w.stamp = stamp
	fromPause := p.ended > 0 && stamp < p.ended+sweepEvery
	if fromPause && !w.filled() {
		w.bytes += size
		if w.filled() && !h.failed {
			h.ping()
		}
	}
	h.dateArrival()
}

// dateArrival decides when the bytes that are parsed from here on count as having come.
func (h *http2Conn) dateArrival() {
	h.arrived = min(h.server.pause.arrival(h.waking.stamp), h.queuedSince())
}

// queuedSince returns the start of the pause that may have held up the latest bytes, or node.Never.
func (h *http2Conn) queuedSince() time.Duration {
	p, w := &h.server.pause, &h.waking
	mayBeQueued := w.filled() && h.earliest.Written < p.ended
	if mayBeQueued && w.stamp < p.ended+longestDrain {
		return p.began
	}
	return node.Never
}
