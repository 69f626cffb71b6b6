package httploop

import (
	"encoding/binary"
	"time"

	"golang.org/x/net/http2"
)

// Pings time a busy HTTP/2 connection's round trip, and tell why an idle one is silent.
//
// A ping that goes unanswered may mean a partition. But some clients, such as libcurl, read a connection only when they next use
// it. The order of their frames tells the two apart: such a client answers the ping and then writes its request, while a
// request that a partition held up was written before the ping came.
//
// Others, such as httpx, write before they read. So the answer that leaves a connection idle has a parting ping ahead of it, and
// each answer to that brings another. A client that reads while it is idle answers them all within a few round trips. One that
// answers the first and then stops isn't reading, and only TCP can vouch for its path, as by HTTP/1.1.
//
// A proxy that stands still can look like either, so both excuses give up seeing past one. ExcuseNoSilence withdraws them.

// Each kind of ping has its own data.
var silencePing, timingPing = [8]byte{}, [8]byte{1}

// partingPing is the first byte of such a ping's data, which ends with the latest stream's ID.
// A client may read two of them with the answer, so it must answer partingPings.
const partingPing, partingPings = 2, 3

// strangerPatience times Limits.PingAfter passes before a stranger is pinged.
const strangerPatience = 5

type pings struct {
	timedAt  time.Duration // when the latest ping that times a round trip was sent
	timedEnd int64         // the bytes that had then been written
	timing   bool          // its answer hasn't come
	// Requests that come ahead of that answer were written before the client had the ping, at queuedFrom or so. They have
	// waited in its socket or on the way for queued at least, and those ahead of the last answer for wasQueued.
	queuedFrom, queued, wasQueued time.Duration

	pinged    bool          // nothing has come since a ping that breaks a silence
	pingedAt  time.Duration // or later, if it has waited behind a backlog that was moving
	pingedEnd int64         // the bytes that had then been written
	unreached time.Duration // how long the client's host is known to have lacked it
	wasIdle   bool          // no request was open then
	requested bool          // some of a request has come since
	unjudged  time.Duration // how long it had waited when bytes next came, until its answer or a request follows

	idleAnswers int  // quick ones in a row, with no request between
	prompt      bool // there have been two, or the handler says so: the client reads while it is idle
	silence     Silence
	longestWait time.Duration // of any ping since the client first read, excused or not

	hasRead   bool // it has acknowledged the settings
	partings  int  // parting pings that it has answered since its latest request
	readsIdle bool // it has once answered them all
}

// Silence is what an HTTP/2 connection's pings have shown. A wait counts only until bytes reached this host.
type Silence struct {
	// Longest is the longest that a ping has gone unanswered, but for those that a client answered before its next request.
	Longest time.Duration
	// Queued is how long requests are now taking to get here, behind others, though the connection isn't silent.
	Queued time.Duration
	// Cut is the latest wait in which the client's host lacked the ping. A client that is only busy has none.
	// CutEnded is on the loop's clock.
	Cut, CutEnded time.Duration
}

// Silence returns nothing for HTTP/1.1.
func (c *Conn) Silence() Silence {
	if h, ok := c.protocol.(*http2Conn); ok {
		h.silence.Queued = max(h.queued, h.wasQueued)
		return h.silence
	}
	return Silence{}
}

// timeTrip times a round trip if that is due.
func (h *http2Conn) timeTrip() {
	now, every := h.server.now, h.server.limits.TimeEvery
	if every > 0 && len(h.streams) > 0 && !h.timing && !h.failed && (h.timedAt == 0 || now-h.timedAt >= every) {
		_ = h.framer.WritePing(false, timingPing)
		h.timedAt, h.timedEnd, h.queuedFrom, h.timing = now, h.written, now, true
	}
}

// ExcuseNoSilence makes every ping's wait count on the request's connection, the earlier ones too.
func (x *Exchange) ExcuseNoSilence() {
	if h, ok := x.conn.protocol.(*http2Conn); ok {
		h.prompt, h.silence.Longest = true, max(h.silence.Longest, h.longestWait)
	}
}

// part comes before a whole answer.
func (h *http2Conn) part() {
	if len(h.streams)-len(h.blocked) <= 1 && !h.prompt && !h.readsIdle && !h.stranger {
		_ = h.framer.WritePing(false, h.parting())
	}
}

func (h *http2Conn) parting() (data [8]byte) {
	data[0] = partingPing
	binary.BigEndian.PutUint32(data[4:], h.lastID)
	return data
}

// notReading reports whether an idle client's silence is its own habit.
func (h *http2Conn) notReading() bool {
	return !h.prompt && !h.readsIdle && (h.partings > 0 || (!h.hasRead && h.lastID == 0))
}

// awaitsPing reports whether a ping has been waiting for a sweep or more.
func (h *http2Conn) awaitsPing() bool {
	return h.pinged || (h.timing && h.server.now-h.timedAt >= sweepEvery)
}

// excusePings is called while a backlog is moving, for those that wait behind it.
func (h *http2Conn) excusePings() {
	if h.delivered < h.pingedEnd {
		h.pingedAt = h.server.now
	}
	if h.delivered < h.timedEnd {
		h.queuedFrom = h.server.now
	}
}

// breakSilence is part of each sweep.
func (h *http2Conn) breakSilence() {
	now, after := h.server.now, h.server.limits.PingAfter
	if h.stranger {
		after *= strangerPatience
	}
	switch {
	case !h.pinged && now-h.heard > after && !h.failed:
		h.delivering() // so that only what moves from now on counts
		_ = h.framer.WritePing(false, silencePing)
		h.pinged, h.pingedAt, h.pingedEnd, h.unreached, h.wasIdle = true, now, h.written, 0, len(h.streams) == 0
		h.requested = false
	case !h.pinged:
	case now-h.pingedAt > h.server.limits.PingTimeout && !h.ended && (h.partings == 0 || !h.notReading()):
		h.Close()
	case h.delivered < h.pingedEnd && h.taken >= h.pingedEnd:
		h.unreached = now - h.pingedAt
	}
}

// heardFrame comes before a frame is acted on.
func (h *http2Conn) heardFrame(frame http2.Frame) {
	if h.pinged {
		wait := max(h.began-h.pingedAt, 0)
		h.pinged, h.unjudged = false, max(h.unjudged, wait)
		if h.hasRead {
			h.longestWait = max(h.longestWait, wait)
		}
		cut := min(h.unreached, wait)
		if cut > 0 {
			h.silence.Cut, h.silence.CutEnded = cut, h.server.now
		}
		h.silence.Longest = max(h.silence.Longest, cut)
		if h.prompt || !h.wasIdle {
			h.silence.Longest = max(h.silence.Longest, wait)
		}
	}
	switch f := frame.(type) {
	case *http2.SettingsFrame:
		h.hasRead = h.hasRead || f.IsAck()
	case *http2.HeadersFrame, *http2.DataFrame:
		if !h.notReading() {
			h.silence.Longest = max(h.silence.Longest, h.unjudged)
		}
		h.unjudged, h.idleAnswers, h.partings = 0, 0, 0
		h.requested = true
		if h.timing {
			h.queued = max(h.queued, h.began-h.queuedFrom)
		}
	case *http2.PingFrame:
		if f.IsAck() && f.Data == silencePing {
			h.unjudged, h.idleAnswers = 0, h.idleAnswers+1
			if h.server.now-h.pingedAt > sweepEvery || !h.wasIdle {
				h.idleAnswers = 0 // any client reads during a call, and libcurl also when it uses another connection
			}
			h.prompt = h.prompt || h.idleAnswers > 1
			if !h.requested { // nothing was queued
				h.wasQueued = 0
			}
		} else if f.IsAck() && h.timing && f.Data == timingPing {
			h.timing, h.wasQueued, h.queued = false, h.queued, 0
			h.handler.RoundTrip(h.server.now - h.timedAt)
		} else if f.IsAck() && f.Data == h.parting() && !h.readsIdle {
			h.partings++
			if len(h.streams) == 0 {
				h.readsIdle = h.partings >= partingPings
				h.part()
			}
		}
	}
}
