package httploop

import (
	"slices"
	"time"
)

// A library keeps calls back while it knows of no room for them. What we have freed since says nothing of that: if only the client's
// direction is held up, its answers to many pings come in one burst, among old calls that we end as fast as we read them. When a client
// answers a ping, it knows all that we wrote before that ping. So its room is judged by how things stood when the ping was sent.

// Past maxCheckpoints pings without an answer, the newest takes the place of the one before. Past maxGrants that a client may not
// know of, the newest takes the one before with it. Either way the client is taken to know less than it does.
const maxCheckpoints, maxGrants = 64, 8

// traffic counts what a client has sent.
type traffic struct{ requests, bytes int64 }

// checkpoint is how things stood when a ping was sent.
type checkpoint struct {
	at      time.Duration
	brought traffic
	free    int64 // streams
}

// grant is room that a stream has been given.
type grant struct {
	bytes int64
	after time.Duration // the time of the last ping before it
}

func (h *http2Conn) addCheckpoint() {
	n := len(h.awaited)
	if n > 0 && h.awaited[n-1].at == h.pingedAt { // their answers can't be told apart
		return
	}
	h.awaited = append(h.awaited[:min(n, maxCheckpoints-1)], checkpoint{h.pingedAt, h.brought, int64(h.mostStreams() - len(h.streams))})
}

// passCheckpoint follows the answer to the ping that has that place in awaited.
func (h *http2Conn) passCheckpoint(i int) {
	h.known = h.awaited[i]
	h.awaited = slices.Delete(h.awaited, 0, i+1)
	for _, x := range h.streams {
		x.unheard = slices.DeleteFunc(x.unheard, func(g grant) bool { return g.after < h.known.at })
	}
}

// noteGrant follows a renewal of the stream's window.
func (x *Exchange) noteGrant(bytes int64) {
	if !x.hasMessages {
		return
	}
	g := grant{bytes, x.http2().pingedAt}
	if last := len(x.unheard) - 1; last == maxGrants-1 || (last >= 0 && x.unheard[last].after == g.after) {
		g.bytes += x.unheard[last].bytes
		x.unheard = x.unheard[:last]
	}
	x.unheard = append(x.unheard, g)
}

// knownRoom returns what is left of the room that the client is sure to know of.
func (x *Exchange) knownRoom() int64 {
	room := x.room
	for _, g := range x.unheard {
		room -= g.bytes
	}
	return room
}

// mayHaveLackedRoom reports whether the client can have met one of our limits during the span.
func (h *http2Conn) mayHaveLackedRoom() bool {
	streams, bytes := h.brought.requests-h.known.brought.requests, h.brought.bytes-h.known.brought.bytes
	if streams >= h.known.free || bytes >= connWindow/2 || h.raw.Flooded() {
		return true
	}
	for _, x := range h.streams {
		if x.hasMessages && x.sending && x.knownRoom() < frameBytes {
			return true
		}
	}
	return false
}
