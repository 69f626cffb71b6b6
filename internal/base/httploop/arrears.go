package httploop

import "time"

// Thousands of HTTP/1.1 connections can each get a request while we are paused. Those are late already, and a turn that read them all
// would make the new ones late too. So each turn reads only a few of them, beside all that has come since.

// arrearsPerTurn take about half a millisecond. A new request waits for several turns.
const arrearsPerTurn = 12

// usualTurn is more requests than a turn has unless it is the one that follows a pause.
const usualTurn = 128

// arrears is a server's progress with the requests of its last pause.
type arrears struct {
	pauseEnded time.Duration
	lastTurn   int64 // whose wait can have been the first to report one of them
	turn       int64
	read       int // of them, in that turn
}

// inArrears is a connection's part in that.
type inArrears struct {
	pauseSeen time.Duration // the end of the last pause that it has been judged for
	behind    bool
}

// waitsInArrears reports whether a socket that has bytes must be left for a later turn.
func (c *Conn) waitsInArrears() bool {
	if _, ok := c.protocol.(*http1); !ok {
		return false
	}
	s, a := c.server, &c.server.arrears
	s.wake()
	if c.pauseSeen != a.pauseEnded {
		c.pauseSeen, c.behind = a.pauseEnded, s.turn <= a.lastTurn
	}
	if !c.behind {
		return false
	}
	if a.turn != s.turn {
		a.turn, a.read = s.turn, 0
	}
	a.read++
	c.behind = a.read > arrearsPerTurn
	if a.read > usualTurn {
		a.lastTurn = min(a.lastTurn, s.turn)
	}
	return c.behind
}

// wake reads the clock, and notices a pause.
func (s *Server) wake() {
	s.now = s.loop.Now()
	s.pause.notice(s.now)
	if s.arrears.pauseEnded != s.pause.ended {
		s.arrears = arrears{pauseEnded: s.pause.ended, lastTurn: s.turn + 1} // it may have come in the middle of this turn
	}
}
