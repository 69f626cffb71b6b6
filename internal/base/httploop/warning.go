package httploop

import (
	"math"
	"time"

	"golang.org/x/net/http2"
)

// settleWithin is how long the HTTP/1.1 connections that have been warned must all go unused. While a pool's busy connections
// end, it turns to those that it had left idle.
const settleWithin = time.Second

// Warn asks every client to bring its further requests elsewhere, and still serves those that are on their way. Call it ahead of
// Drain, which would lose them.
func (s *Server) Warn() {
	s.now = s.loop.Now()
	for c := range s.conns.All {
		switch h := c.protocol.(type) {
		case *http1:
			h.lifetime, h.warned = -1, true
			s.warnedUsed = max(s.warnedUsed, h.used)
		case *http2Conn:
			if !h.draining && h.warnedAt == 0 {
				h.warn()
				h.pingAfterWarning()
			}
		}
	}
}

// Heeded reports whether no more requests are to be expected on the connections that Warn has warned.
func (s *Server) Heeded() bool {
	now := s.loop.Now()
	for c := range s.conns.All {
		switch h := c.protocol.(type) {
		case *http1:
			if h.warned && !h.draining && h.idle() && now-s.warnedUsed < settleWithin {
				return false
			}
		case *http2Conn:
			if h.warnedAt > 0 && !h.draining && !h.ended && h.mayBringMore(now) {
				return false
			}
		}
	}
	return true
}

// warn sends a GOAWAY that disowns no stream (RFC 9113, 6.8).
func (h *http2Conn) warn() {
	h.warnedAt = h.server.now
	_ = h.framer.WriteGoAway(math.MaxInt32, http2.ErrCodeNo, nil)
}

// pingAfterWarning sends a ping that can't be taken for one from before the warning.
func (h *http2Conn) pingAfterWarning() {
	h.server.now = max(h.server.loop.Now(), h.warnedAt+1)
	h.ping()
}

func (h *http2Conn) mayBringMore(now time.Duration) bool {
	for _, x := range h.streams {
		if x.due != 0 && x.read == 0 { // the answer to a ping can overtake the start of a body
			return true
		}
	}
	// A client that is idle may not be reading, and will find the warning before it writes.
	listens := !h.idle() || now-h.used < settleWithin || (!h.quiet && h.unanswered <= 1)
	return listens && !h.expired()
}
