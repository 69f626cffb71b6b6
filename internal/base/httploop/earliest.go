package httploop

import (
	"encoding/binary"
	"net/http"
	"slices"
	"time"
)

// A request can wait for any length of time on its way: behind a partition, in a TCP proxy, or in our own socket. The kernel
// can't say for how long, since it gives merged segments the newest one's stamp. So a connection keeps a time before which its
// next request can't have been sent. That starts at the connection's birth, and moves only on proof:
//
//   - An HTTP/2 client answers a ping after all that it had written when the ping was sent. See http2Conn.pingAnswered.
//   - HTTP/1.1 has no proof. A client may have pipelined all its requests at once, however far apart they arrive. So its
//     connection is ended with an answer before it is too old. See http1.isOld.
//
// Neither rule needs to know the client's habits. journal/dating-requests.md has the designs that did.

// Earliest is the times, on the loop's clock, before which a request can't have set out.
type Earliest struct {
	// Written is for the client's library writing it to its socket.
	Written time.Duration
	// Sent is for the caller giving it to that library. It is the earlier one while the library may be keeping
	// requests back, for want of a window or a stream.
	Sent time.Duration
	// Likely is Sent by the slow proof, which a far or busy client can give too. It is never the earlier one. See http2Conn.proveSlowly.
	Likely time.Duration
}

// Earliest is for the request that is being parsed, or on a stream for its next message.
func (x *Exchange) Earliest() Earliest { return x.conn.earliest }

const (
	// pingsPerSilence are sent in Limits.Silence, whether or not they are answered. A client that reads seldom answers them
	// all at once, and the last of them is recent.
	pingsPerSilence = 40
	// A span of over slowSpan that brings over fullSocketBytes may have filled the client's socket, in a partition or in our
	// pause. The library's own queue then gets drainWithin to follow.
	slowSpan, fullSocketBytes, drainWithin = 400 * time.Millisecond, 16 << 10, 250 * time.Millisecond
	// maxFollowUps are sent between two sweeps.
	maxFollowUps = 3
	// earlyTimings of the round trip come sooner than Limits.TimeEvery.
	earlyTimings = 32
)

// pings is what an HTTP/2 connection knows of its pings. Each ping's data is the time when it was sent.
type pings struct {
	pingedAt   time.Duration
	timedAt    time.Duration // when the latest ping that times a round trip was sent
	timingGap  time.Duration // until the next. It grows to Limits.TimeEvery, so that a new connection's trips are soon known.
	timing     bool          // its answer hasn't come
	unanswered int           // pings that sweeps have sent since the last answer. No pause of ours adds to them.
	backlogAt  time.Duration // when the client's host last took some of a backlog of answers, and left more

	quiet bool // see Conn.KeepQuiet

	span       span
	brought    traffic       // in all
	awaited    []checkpoint  // of the pings that have no answer yet, oldest first
	known      checkpoint    // of the latest that has
	roomySince time.Duration // the client has had room, and has answered, since a ping of that time
	countsFrom time.Duration // the answer to an earlier ping may have overtaken requests
	unproven   bool          // so may the answer to the first ping after that
	emptyTrips int           // round trips in a row in which the client has had room, and has sent nothing
	followsUp  bool          // the next ping is due at once
	followUps  int

	lone      *Exchange // whose end waits for a proof, if any
	loneSince time.Duration
}

// span is the time since a client last answered a ping.
type span struct {
	began   time.Duration
	brought traffic // before it
}

func (l *Limits) pingEvery() time.Duration { return l.Silence / pingsPerSilence }

// KeepQuiet has an HTTP/2 connection get no pings between its requests, and be warned off before it is too old to serve. curl reads
// only one TLS record before it uses an idle connection again. Behind a ping, it would see the warning too late.
func (c *Conn) KeepQuiet() {
	if h, ok := c.protocol.(*http2Conn); ok {
		h.quiet = true
	}
}

func (h *http2Conn) isQuiet() bool { return h.quiet && h.idle() && h.warnedAt == 0 }

func (h *http2Conn) ping() {
	var data [8]byte
	h.pingedAt = h.server.now
	h.addCheckpoint()
	binary.BigEndian.PutUint64(data[:], uint64(h.pingedAt))
	_ = h.framer.WritePing(false, data)
}

// pingRegularly is part of each sweep. It sends nothing behind a backlog that is moving, so a slow link isn't taken for a dead one.
//
// A client that has answered none for Limits.Silence gets ever fewer, so that they never fill a TCP proxy's socket: about 600 in a
// year. It gets no GOAWAY. On that, gRPC's libraries bring their queued calls on a new connection, where they would pass for new.
func (h *http2Conn) pingRegularly() {
	h.followUps = 0
	if h.server.now-h.loneSince >= sweepEvery {
		h.endLone()
	}
	limits := &h.server.limits
	every, isSilent := limits.pingEvery(), h.unanswered >= pingsPerSilence
	if isSilent && h.deservesPatience() {
		every = (h.server.now - h.earliest.Written) / pingsPerSilence
	}
	switch {
	case h.failed, h.ended, h.isQuiet(), h.server.now-max(h.pingedAt, h.backlogAt) < every:
	case isSilent && !h.deservesPatience() && !h.raw.Unread():
		h.Close()
	default:
		h.unanswered++
		h.ping()
	}
}

// pingIfDue follows each batch of bytes. It times a busy connection's round trip, or follows up an answer that proved nothing.
func (h *http2Conn) pingIfDue() {
	now, every := h.server.now, h.server.limits.TimeEvery
	switch {
	case h.failed, h.isQuiet():
	case every > 0 && len(h.streams) > 0 && !h.timing && now-h.timedAt >= h.timingGap:
		h.timedAt, h.timing = now, true
		h.timingGap = min(h.timingGap+every/earlyTimings, every)
		h.ping()
	case h.followsUp && h.followUps < maxFollowUps:
		h.followUps++
		h.ping()
	case h.quiet && now-h.pingedAt >= h.server.limits.pingEvery(): // its request may end before the next sweep
		h.ping()
	}
	h.followsUp = false
}

// pingAnswered moves the connection's times on.
//
// A library answers a ping ahead of the requests that it is keeping back. So Sent moves only if the client has had room for
// two spans in a row. One isn't enough: the room that we give just before a ping is used only after its answer.
// A busy client fills the room in any long span, so the following pings go at once, and their spans are one round trip each.
// A queue gets drainWithin to follow a full socket, unless two empty round trips show that there is none.
func (h *http2Conn) pingAnswered(data [8]byte) {
	now, sent := h.server.now, time.Duration(binary.BigEndian.Uint64(data[:]))
	if sent < h.earliest.Written || sent > h.pingedAt { // it is no ping of ours
		return
	}
	if h.timing && sent == h.timedAt {
		h.timing = false
		h.handler.RoundTrip(now - sent)
	}
	h.earliest.Written, h.unanswered = sent, 0
	i := slices.IndexFunc(h.awaited, func(c checkpoint) bool { return c.at == sent })
	if i < 0 {
		return
	}
	lackedRoom := h.mayHaveLackedRoom()
	if lackedRoom || h.brought != h.span.brought {
		h.emptyTrips = 0
	} else if sent >= h.span.began {
		h.emptyTrips++
	}
	switch {
	case h.mayHaveFilledItsSocket(min(sent, h.span.began)):
		h.countsFrom, h.unproven = now+drainWithin, true
	case lackedRoom:
		h.countsFrom, h.unproven = max(h.countsFrom, now), true
	case h.emptyTrips >= 2:
		h.countsFrom, h.unproven, h.earliest.Sent = sent, false, sent
	case sent < h.countsFrom:
	case h.unproven:
		h.countsFrom, h.unproven = now, false
	default:
		h.earliest.Sent = sent
	}
	h.followsUp = sent == h.pingedAt && sent-h.earliest.Sent > h.server.limits.pingEvery()
	h.proveSlowly(sent, lackedRoom)
	if lackedRoom {
		h.relieve()
	}
	h.span = span{began: now, brought: h.brought}
	h.passCheckpoint(i)
	if !h.needsProof() {
		h.endLone()
	}
}

// proveSlowly moves Likely. Each round trip of a far or busy client may have filled its socket, so Sent stays where it is. But a
// library begins each call that it has room for, however full its socket. So once it has had room and has answered for slowProof,
// it is taken to have begun all the calls from before that.
func (h *http2Conn) proveSlowly(sent time.Duration, lackedRoom bool) {
	now, limits := h.server.now, &h.server.limits
	if lackedRoom || now-min(sent, h.span.began) > limits.Silence+limits.slack() {
		h.roomySince = now
	}
	h.earliest.Likely = max(h.earliest.Likely, h.earliest.Sent)
	if start := sent - limits.slowProof(); start >= h.roomySince {
		h.earliest.Likely = max(h.earliest.Likely, start)
	}
}

func (l *Limits) slowProof() time.Duration { return 3 * l.Silence }

// mayHaveFilledItsSocket takes the time since which the client's bytes may have been held up.
func (h *http2Conn) mayHaveFilledItsSocket(since time.Duration) bool {
	return h.server.now-since > slowSpan && h.brought.bytes-h.known.brought.bytes > fullSocketBytes
}

// needsProof reports whether the connection's next request would be too old, if the client now stood still for Limits.Silence.
func (h *http2Conn) needsProof() bool { return h.server.now-h.earliest.Sent > h.server.limits.slack() }

// holdsForProof reports whether the end of an answer must wait. Some clients, such as httpx, read only while they wait for one.
// If each of their calls may have filled the socket, no proof would ever be finished. So a lone call stays open for those
// round trips, but only until the second sweep.
func (h *http2Conn) holdsForProof(x *Exchange) bool {
	suspect := h.unproven || h.mayHaveFilledItsSocket(h.span.began)
	if !suspect || !h.needsProof() {
		return false
	}
	lone := len(h.streams) <= 1 && !x.sending
	if !lone || h.draining {
		return false
	}
	h.lone, h.loneSince = x, h.server.now
	return true
}

// endLone sends the end that holdsForProof has kept back, if there is one.
func (h *http2Conn) endLone() {
	x := h.lone
	h.lone = nil
	if x != nil && !x.ended {
		x.endNow(x.trailers)
	}
}

// slack is how much older than Limits.Silence a connection's times may get before it is closed.
func (l *Limits) slack() time.Duration { return l.Silence / 8 }

// drawLifetime returns the age from which an answer ends an HTTP/1.1 connection.
// Lifetimes differ, or the connections of a pool would all be opened again at once.
func (s *Server) drawLifetime() time.Duration {
	longest := s.limits.Silence/2 + s.limits.slack()
	return longest - time.Duration(s.loop.Rand().Int64N(int64(s.limits.Silence/4)))
}

// isOld reports whether an answer with that status ends the connection. A request may be unavailable only because its
// connection is older than what the registrars remember, and then a retry needs a new one. A flood's refusals still end each
// connection only once in slack/2.
func (h *http1) isOld(status int) bool {
	age := h.server.now - h.earliest.Sent
	return age > h.lifetime || (status == http.StatusServiceUnavailable && age > h.server.limits.slack()/2)
}

func (h *http1) expired() bool { return h.isUnused() }

// isUnused reports whether a connection that gets no proofs while it is idle has had all of Limits.Silence since its last answer.
func (c *Conn) isUnused() bool {
	limits := &c.server.limits
	return c.server.now-c.used > limits.slack()+limits.Silence
}

// warnIfIdle asks an idle client to open no more streams, with a GOAWAY that disowns none. One that named the last stream would have
// the client send again a request that is held up on its way. A client that has long been silent is left to pingRegularly.
func (h *http2Conn) warnIfIdle() {
	if !h.idle() || h.warnedAt > 0 || h.draining {
		return
	}
	unused := h.server.now-h.used > h.server.limits.Idle && h.unanswered < pingsPerSilence/4
	if unused || (h.quiet && h.isUnused()) {
		h.warn()
	}
}

// expired waits for the answer to a ping that followed the warning. No request can come after that.
func (h *http2Conn) expired() bool { return h.warnedAt > 0 && h.earliest.Written > h.warnedAt }
