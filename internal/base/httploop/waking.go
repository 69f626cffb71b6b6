package httploop

import (
	"time"

	"larkspur/internal/base/node"
)

// A busy client fills its socket while we are paused, and its library queues the rest. Those requests go on arriving for a good
// while after we wake, with new stamps. If they got whole deadlines, the machines would score queries that nobody waits for,
// ahead of the fresh ones. So they count from the start of the pause too, until that queue has drained.
//
// A library that had room for them all has begun them before it answers a ping from after the pause. One that met a limit of ours
// lets them go as fast as its CPU allows, and answers pings meanwhile. Only its pace shows when it has no more.

const (
	// A queue has drained once slackSpans in a row have each brought under half as much as the fullest. A span lasts for drainSpan
	// and then until a ping is answered, so a stall of the client's falls within one.
	slackSpans, drainSpan = 3, 40 * time.Millisecond
	// A client whose pace never falls by half needs longer than the pause to catch up. It is given as long as the pause, within
	// these limits, since one that sends a new request for each refusal looks the same.
	shortestDrain, longestDrain = 2 * time.Second, 5 * time.Second
)

// waking is what an HTTP/2 connection has brought from one pause.
type waking struct {
	pauseEnded time.Duration
	bytes      int
	stamp      time.Duration // of its latest bytes, whenever they came
	queue      queue
}

// queue is the requests that a client may have kept back since a pause began. Its zero value is none.
type queue struct {
	since, until time.Duration
	metLimit     bool
	askedAt      time.Duration // when the ping that will end this span was sent, or 0
	spanBegan    time.Duration
	bytes, most  int // in this span, and in the fullest
	slack        int // spans in a row
}

// noteArrival takes the kernel's stamp for the bytes that are about to be parsed.
func (h *http2Conn) noteArrival(stamp time.Duration, size int) {
	p, w := &h.server.pause, &h.waking
	if w.pauseEnded != p.ended {
		w.pauseEnded, w.bytes = p.ended, 0
		if p.began < w.queue.until {
			w.queue.until += p.ended - p.began
		}
	}
	w.stamp = stamp
	if fromPause := p.ended > 0 && stamp < p.ended+sweepEvery; fromPause && w.bytes <= fullSocketBytes {
		w.bytes += size
		if w.bytes > fullSocketBytes && w.queue.until <= p.ended {
			w.queue = queue{since: p.began, until: p.ended + min(max(p.ended-p.began, shortestDrain), longestDrain)}
		}
	}
	w.queue.bytes += size
	h.askAboutQueue()
	h.dateArrival()
}

// askAboutQueue sends the ping that ends a span, if that is due.
func (h *http2Conn) askAboutQueue() {
	q, now := &h.waking.queue, h.server.now
	isDue := now < q.until && q.askedAt == 0 && now-q.spanBegan >= drainSpan
	if isDue && !h.failed {
		q.askedAt = now
		h.ping()
	}
}

// reviewQueue follows the answer to the ping that was sent at that time.
func (h *http2Conn) reviewQueue(sent time.Duration, lackedRoom bool) {
	q := &h.waking.queue
	q.metLimit = q.metLimit || lackedRoom
	if q.askedAt == 0 || sent < q.askedAt {
		return
	}
	q.slack++
	if lackedRoom || q.bytes >= q.most/2 {
		q.slack = 0
	}
	if q.spanBegan > 0 { // the first span brings what the socket held, which says nothing of the client's pace
		q.most = max(q.most, q.bytes)
	}
	q.askedAt, q.spanBegan, q.bytes, q.most = 0, h.server.now, 0, max(q.most, fullSocketBytes)
	if !q.metLimit || q.slack == slackSpans {
		*q = queue{}
	}
}

// dateArrival decides when the bytes that are parsed from here on count as having come.
func (h *http2Conn) dateArrival() {
	h.arrived = min(h.server.pause.arrival(h.waking.stamp), h.waking.queuedSince())
}

// queuedSince returns the start of the pause that may have held up the latest bytes, or node.Never.
func (w *waking) queuedSince() time.Duration {
	if w.stamp < w.queue.until {
		return w.queue.since
	}
	return node.Never
}
