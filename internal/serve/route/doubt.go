package route

import (
	"cmp"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/registrar"
)

// The router's own deadline-exceeded is a response like any other. So it gives one only when this attempt has won the ID,
// and the connection on which a reply could come is closed. Usually the query's dispatcher has said that it won. If it
// hasn't, the query is in doubt, and the router reserves the ID through the other dispatchers. If none of them reaches
// the registrars either, the query ends unavailable, which is not a response. So it does once the win has lapsed.

// askEvery is how long the router waits for a verdict before it asks another dispatcher. That gives it six tries
// between doubtAt and giving up.
func askEvery(deadline time.Duration) time.Duration { return wire.ReserveWithin(deadline) / 11 }

// doubtAt is when a query falls into doubt, unless its dispatcher has said by then that it won the ID, or couldn't.
// On a long path it is sooner, so that a verdict can come in time though a registrar stalls for half a deadline.
// But it is never before the dispatcher's word could have come, or every query would be in doubt.
func (p *pending) doubtAt() time.Duration {
	q := &p.query
	within := wire.ReserveWithin(q.Deadline)
	twoTrips, soonest := 2*p.link.slowTrip(), p.sent+wire.ReserveTry(q.Deadline, q.By(q.Deadline)-p.sent)
	onALongPath := max(p.giveUp()-twoTrips-q.Deadline/2, soonest+twoTrips)
	return max(min(q.By(within+askEvery(q.Deadline)), onALongPath), soonest)
}

// askBy is when a verdict is of no more use. The registrars may have forgotten an earlier attempt once the query is
// too old.
func (p *pending) askBy() time.Duration { return min(p.giveUp(), p.query.Sent+registrar.MaxAge) }

// look takes the next step for a query that is overdue, or whose dispatcher has stalled or is lost.
func (r *Router) look(p *pending) {
	switch now := r.env.Now(); {
	case r.move(p, now):
		r.lookAt(p, max(p.doubtAt(), now+askEvery(p.query.Deadline))) // a reservation from here would block the second attempt
	case p.holder == wire.UnknownHolder && now < p.askBy() && !r.closed:
		r.lookAt(p, min(now+r.ask(p, now), p.askBy()))
	case p.lost && p.second == nil:
		r.endLost(p)
	case now < p.giveUp():
		r.lookAt(p, p.giveUp())
	case p.query.Reserved || p.waiting:
		r.endLost(p) // no reply can reach the caller, so the connection can stay open
	default:
		r.hangUpOn(p, cmp.Or(p.second, p.link))
	}
}

// hangUpOn closes the connection of an attempt that has run out of time, unless its reply has arrived during this turn.
func (r *Router) hangUpOn(p *pending, l *link) {
	tag := p.query.Tag
	node.Drain(l.conn)
	if r.tagged(l, tag) != nil {
		l.hangUp()
		r.hungUp = true
	}
	if p.link != nil && p.query.Tag == tag {
		r.look(p)
	}
}

// ask sends the reservation to the next dispatcher in turn that could win it. One that is slow to give verdicts gets one
// reservation at a time until it gives one, so that reservations can't swamp dispatchers that are already behind.
// It returns how long to wait for the verdict.
func (r *Router) ask(p *pending, now time.Duration) time.Duration {
	// A bulk query may still be on its way, and hold up the pings that would show its dispatcher to be live.
	own := p.link.main
	mayBeOnItsWay := p.link.band.bulk && !p.lost && own.greeted
	if mayBeOnItsWay && (own.live || p.link.live) {
		own.ask(p, now)
		return wire.ReserveWithin(p.query.Deadline)
	}
	for range r.links {
		r.lastAsked = (r.lastAsked + 1) % len(r.links)
		l := r.links[r.lastAsked]
		behind := l.verdictsOwed > 0 && now-l.owesVerdictSince >= 2*l.slowTrip()+askEvery(p.query.Deadline)
		responsive := l.live && !l.stalled && !l.dormant
		if !responsive || l.noRegistrars || behind {
			continue
		}
		if (l != p.link || p.lost) && l.ask(p, now) {
			break
		}
	}
	return askEvery(p.query.Deadline)
}

// ask sends the reservation, and reports whether the dispatcher could take it.
func (l *link) ask(p *pending, now time.Duration) bool {
	r, q := l.router, &p.query
	if !l.knowsAge(p.dated) {
		return false
	}
	p.asked, p.movable, r.doubts[q.Attempt] = true, false, p
	l.reserve(&wire.Reservation{Key: q.Key, Digest: q.Digest, Attempt: q.Attempt, By: r.sleep.Stamp(p.askBy()), Sent: l.earliest(q.Sent, p.dated)}, now)
	return true
}

// reserve sends a reservation or a renewal, whose verdict the dispatcher then owes.
func (l *link) reserve(m *wire.Reservation, now time.Duration) {
	l.verdictsOwed++
	l.owesVerdictSince = cmp.Or(l.owesVerdictSince, now)
	m.Asked = l.router.sleep.Stamp(now)
	m.Send(l.conn)
}

// verdict takes the answer to a reservation or a renewal. A win counts from when it was asked for, since the grants may
// have been made at any time after that.
func (l *link) verdict(v wire.Verdict) {
	r, now := l.router, l.router.env.Now()
	l.verdictsOwed--
	if v.Holder == wire.UnknownHolder {
		return
	}
	l.owesVerdictSince = 0
	if l.verdictsOwed > 0 {
		l.owesVerdictSince = now
	}
	if h := r.renewing[v.Attempt]; h != nil && v.Holder == wire.ThisAttempt {
		h.renewed(l, v.Asked)
	}
	if p := r.doubts[v.Attempt]; p != nil && p.holder != wire.ThisAttempt {
		p.holder = v.Holder
		if v.Holder == wire.ThisAttempt {
			p.heldUntil = max(p.heldUntil, v.Asked+registrar.Window)
			p.hold = r.holdGrant(p.grant())
		}
		r.lookAt(p, now)
	}
}

// won takes a dispatcher's word that it has won some queries' IDs. Any other attempt of theirs can no longer respond.
func (l *link) won(tags wire.Won) {
	for i := range tags.Len() {
		if p := l.router.tagged(l, tags.Tag(i)); p != nil {
			p.holder = wire.ThisAttempt
			p.keepOnly(l)
		}
	}
}

// renewed takes a dispatcher's word that a query's ID is held for longer.
func (r *Router) renewed(m wire.Renewed) {
	if p := r.open.at(int(m.Tag & (MaxOpen - 1))); p != nil && p.link != nil && p.query.Tag == m.Tag {
		if m.Pinned {
			p.pinnedUntil = m.Until
		} else {
			p.heldUntil = max(p.heldUntil, m.Until)
		}
	}
}

// holds reports whether a response that has just come on the link is still the only one that its ID can have. A pin doesn't show
// that after a long silence, in which the dispatcher and the registrars may all have restarted.
func (l *link) holds(p *pending) bool {
	now := l.router.sleep.Stamp(l.heard)
	if now <= p.pinnedUntil && l.resumed <= p.grant().until {
		p.heldUntil = p.pinnedUntil
	}
	return now <= p.grant().until
}

// endLost ends a query whose reply can no longer reach the caller.
func (r *Router) endLost(p *pending) {
	switch {
	case p.holder == wire.AnotherAttempt:
		r.end(p, wire.Duplicate, causeTaken)
	case p.holder == wire.UnknownHolder:
		r.end(p, wire.Unavailable, causeUnsure)
	case r.sleep.Stamp(r.env.Now()) > p.grant().until:
		r.end(p, wire.Unavailable, causeLapsed)
	case r.env.Now() < p.giveUp():
		r.end(p, wire.DeadlineExceeded, causeLost)
	default:
		r.end(p, wire.DeadlineExceeded, causeSilent)
	}
}
