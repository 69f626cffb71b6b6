package route

import (
	"math/bits"
	"slices"
	"time"

	"larkspur/internal/wire"
)

// Hanging up on one query ends all that share its connection, and a 10 ms hiccup is enough to run a 3 ms query out of
// time. So the main connection to a dispatcher carries only the deadlines within bandRatio of the longest in use.
// Shorter ones go on side connections, one for each band. A client with one deadline never opens any.
const (
	bandRatio = 4
	// forgetAfter is how long an unused side connection, or the longest deadline, is kept.
	forgetAfter = 10 * time.Second
	// longestEarly is the longest deadline that is sent before the dispatcher has answered a ping. It can't yet tell
	// how old the query is, so the wait and the claim together must fit in registrar.Patience.
	longestEarly = 250 * time.Millisecond
)

// longest is the longest deadline in use.
type longest struct{ deadline, until time.Duration }

// note takes in a query's deadline, and reports whether it belongs on a side connection.
func (m *longest) note(deadline, now time.Duration) (short bool) {
	if deadline > m.deadline || now > m.until {
		m.deadline = deadline
	}
	if deadline*bandRatio <= m.deadline {
		return true
	}
	m.until = max(m.until, now+wire.GiveUpAfter(deadline)+forgetAfter)
	return false
}

// sideFor returns the side connection for a short deadline, or l itself if that can't take the query.
// It returns nil if neither should.
func (l *link) sideFor(deadline, now time.Duration) *link {
	band := (bits.Len64(uint64(deadline/wire.MinDeadline)) + 1) / 2 // 1 to 3 ms, 4 to 15, 16 to 63, and so on
	i := slices.IndexFunc(l.sides, func(s *link) bool { return s.band == band })
	if i < 0 {
		i, l.sides = len(l.sides), append(l.sides, &link{router: l.router, addr: l.addr, main: l, band: band})
	}
	s := l.sides[i]
	s.neededUntil = now + wire.GiveUpAfter(deadline) + forgetAfter
	s.redial()
	switch {
	case !s.live && deadline > longestEarly:
		return l
	case s.conn == nil || s.cutShort:
		return nil
	case s.backedUp():
		return l
	}
	return s
}

func (l *link) tickSides() {
	for i := len(l.sides) - 1; i >= 0; i-- {
		if s := l.sides[i]; l.router.env.Now() > s.neededUntil && s.open == 0 {
			l.sides = slices.Delete(l.sides, i, i+1)
			s.drop(nil)
		} else {
			s.tick()
		}
	}
}

// busy reports whether any query is open at the dispatcher.
func (l *link) busy() bool { return l.open > 0 || slices.ContainsFunc(l.sides, (*link).busy) }

// close drops every connection to the dispatcher.
func (l *link) close() {
	l.drop(nil)
	for _, s := range l.sides {
		s.drop(nil)
	}
}
