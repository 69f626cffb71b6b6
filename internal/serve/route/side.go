package route

import (
	"cmp"
	"math"
	"slices"
	"time"

	"larkspur/internal/base/memory"
	"larkspur/internal/base/wire"
)

// Hanging up on one query ends all that share its connection. It takes a stall of two thirds of that query's deadline,
// and the router may end a query only for a stall of half its own. So deadlines share a connection only within a band,
// whose ends are a factor of bandRatio apart. The main connection to a dispatcher takes a query if that fits with those
// that are open on it, and otherwise the query's band has a side connection. A client with one deadline never opens any.
//
// A query that could take seconds to upload, by its own size or by those ahead of it, goes on a side connection too, which its band
// keeps for such queries. It then holds up neither smaller ones nor the reservation of its own ID.
const (
	bandRatio = 4.0 / 3
	// forgetAfter is how long an unused side connection is kept.
	forgetAfter = 10 * time.Second
	// Queries with a deadline of bulkDeadline or more may have bulkBytes of rows open on a main connection, and the rest are
	// bulk. One with a shorter deadline has ended before it is too old to win its ID.
	bulkBytes, bulkDeadline = 256 << 10, time.Second
)

// isBulk reports whether a query for this dispatcher goes on a connection for bulk.
func (l *link) isBulk(q *Query) bool {
	return q.Deadline >= bulkDeadline && l.longBytes+q.Rows.PayloadBytes() > bulkBytes
}

// admits reports whether a query with that deadline may go on the main connection, and if so takes it that it will.
//
// While the query's band has a side, the main connection stays with the deadlines that it has, even between their queries. Two bands
// that took turns on it would each need a side.
func (l *link) admits(deadline, now time.Duration) bool {
	shortest, longest := deadline, deadline
	if l.open > 0 || (now < l.admitted+forgetAfter && l.hasSideFor(deadline)) {
		shortest, longest = min(shortest, l.shortest), max(longest, l.longest)
	}
	if float64(shortest)*bandRatio <= float64(longest) {
		return false
	}
	l.shortest, l.longest, l.admitted = shortest, longest, now
	return true
}

func (l *link) hasSideFor(deadline time.Duration) bool {
	if len(l.sides) == 0 {
		return false
	}
	s := l.side(band{deadlines: bandOf(deadline)})
	return s != nil && s.live
}

func bandOf(deadline time.Duration) int {
	return int(math.Log(float64(deadline)) / math.Log(bandRatio))
}

// sideFor returns a side connection for the query, or nil. It takes the chosen dispatcher's if that is ready, or else
// another's that is, or else one that is being made, for which the query must wait.
func (r *Router) sideFor(chosen *link, q *Query, now time.Duration) *link {
	band := band{bandOf(q.Deadline), chosen.isBulk(q)}
	side := chosen.sideFor(band, q.Deadline, now)
	spread := r.spreaderFor(q)
	live := func(l *link) bool { return l != nil && l.live }
	for i := 0; !live(side) && q.goesAnywhere() && i < len(r.links); i++ {
		l := r.links[(i+int(r.attempts/2))%len(r.links)]
		ready := l.side(band)
		improves := side == nil || live(ready)
		if spread.uses(l) && l.knowsAge(q.dated()) && improves {
			side = cmp.Or(l.sideFor(band, q.Deadline, now), side)
		}
	}
	return side
}

// band tells a dispatcher's side connections apart.
type band struct {
	deadlines int
	bulk      bool
}

// side returns the link for a band, or nil.
func (l *link) side(band band) *link {
	if i := slices.IndexFunc(l.sides, func(s *link) bool { return s.band == band }); i >= 0 {
		return l.sides[i]
	}
	return nil
}

// sideFor returns the side connection for a query, and dials it if need be. It is nil if that can't take the query.
func (l *link) sideFor(band band, deadline, now time.Duration) *link {
	s := l.side(band)
	if s == nil {
		s = &link{router: l.router, addr: l.addr, main: l, band: band, outlet: new(outlet)}
		l.sides = append(l.sides, s)
	}
	s.neededUntil = now + wire.GiveUpAfter(deadline) + forgetAfter
	fellSilent := s.greeted && !s.live
	if fellSilent && s.open == 0 && l.live {
		s.drop(errSilent) // after a cut, the kernel may be slower to try this one again than it was the main one
	}
	s.redial()
	if s.conn == nil {
		return nil
	}
	full := s.waitingBytes >= memory.Bound(maxHeldBytes) || (s.backedUp() && !band.bulk)
	if full {
		return nil
	}
	return s
}

// sendWaiting writes the queries that have waited for the connection, oldest first, while it has room. One that is too old by
// now is given up, since it would only cause a hang-up.
func (l *link) sendWaiting(now time.Duration) {
	r := l.router
	var waiting []*pending
	for _, p := range r.open.slots {
		if p.link == l && p.waiting {
			waiting = append(waiting, p)
		}
	}
	slices.SortStableFunc(waiting, func(a, b *pending) int { return cmp.Compare(a.sent, b.sent) })
	l.waitingBytes = 0
	for _, p := range waiting {
		switch {
		case now > p.query.By(oldestSent(p.query.Deadline)) || !l.knowsAge(p.dated):
			p.lose(l)
			r.lookAt(p, now)
		case l.band.bulk && l.backedUp():
			l.waitingBytes += p.query.Rows.PayloadBytes()
		default:
			p.waiting = false
			l.write(&p.query, p.dated, 0)
		}
	}
}

func (l *link) tickSides() {
	for i := len(l.sides) - 1; i >= 0; i-- {
		if s := l.sides[i]; l.router.env.Now() > s.neededUntil && s.open == 0 {
			l.sides = slices.Delete(l.sides, i, i+1)
			s.drop(nil)
		} else {
			s.tick(false)
			if s.greeted && s.waitingBytes > 0 {
				s.sendWaiting(l.router.env.Now())
			}
			if l.live && l.quiet <= 1 {
				s.retryDial()
			}
		}
	}
}

// retryDial starts a side's connection again if that is overdue. The caller has seen that the main one works. After a lost
// packet the kernel would wait a second, and the band's queries with it. Each retry waits twice as long, so that a handshake
// which is only slow gets through. The queries that wait for the side go on waiting.
func (l *link) retryDial() {
	const dialTrips = 6 // of TCP, the prefaces, TLS, the hellos and the first ping
	patience := (2*wire.PingEvery + dialTrips*l.slowTrip()) << l.retries
	if l.conn != nil && !l.greeted && time.Duration(l.quiet)*wire.PingEvery > patience-wire.PingEvery/2 {
		l.conn.Close()
		l.opened = false
		l.retries++
		l.dial()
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
