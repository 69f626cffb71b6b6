package route

import (
	"slices"
	"time"

	"larkspur/internal/base/memory"
	"larkspur/internal/base/wire"
)

// A client can lose the last dispatcher that it uses while another works: one outside its subset, one that has come
// back since it was last dialled, or one that it was passing over for a short stall. It then dials those that have no
// connection, and holds its queries until one answers, or until their deadlines. It holds them too while every
// connection is backed up, briefly silent or refused, unless it has a home: a gateway's callers are better told at once.

// maxHeldBytes bounds the rows that are held, and those that wait for any one side connection.
const maxHeldBytes = 256 << 20

// heldQuery owns the rows of its query.
type heldQuery struct {
	Query
	kept wire.Kept
}

// dialLost dials, without waiting out their backoffs, the dispatchers that have no connection.
func (r *Router) dialLost() {
	for _, l := range r.links {
		if l.wanted() {
			l.redial()
		}
		l.lastResort = l.conn != nil && !l.greeted
	}
}

// staleAfter is how long a dispatcher keeps a silent client's connection.
const staleAfter = 10 * time.Second

// noteRunning starts afresh if the router's own process has stood still for staleAfter. The dispatchers that work have then closed
// their connections, and only those that are frozen or cut off would seem to be there.
func (r *Router) noteRunning(now time.Duration) {
	stoodStill := now - r.ran
	r.ran = now
	if stoodStill <= staleAfter || r.closed || r.opts.Home != "" {
		return
	}
	r.woke = now
	for _, l := range r.links {
		if l.busy() { // a reply may wait in its socket
			l.live = false
		} else {
			l.close()
		}
		l.redialed = false
	}
	r.reselect()
	r.dialLost()
}

// hold keeps a query that has nowhere to go, and reports whether it has.
func (r *Router) hold(q *Query, now time.Duration) bool {
	if !q.goesAnywhere() || now >= r.holdBy(q) {
		return false
	}
	awaitsRestart := r.awaitsRestart(q, now)
	if !awaitsRestart && !r.awaitsMembers() && !r.awaitsLink(q, now) {
		return false
	}
	h := heldQuery{*q, q.Rows.Keep()}
	h.Rows = h.kept.Rows
	r.held, r.heldBytes = append(r.held, h), r.heldBytes+h.kept.Footprint()
	r.wakeBy(r.holdBy(q))
	if awaitsRestart {
		r.wakeBy(min(q.restartBy(), now+wire.PingEvery))
	}
	return true
}

// holdBy is until when a query may wait for a dispatcher. One whose time ran out while the router stood still waits a little, since
// only a dispatcher can get it a response.
func (r *Router) holdBy(q *Query) time.Duration {
	if r.woke != 0 && q.By(q.Deadline/2) < r.woke {
		return r.woke + q.Deadline/2
	}
	return q.By(q.Deadline)
}

// goesAnywhere reports whether the query names no dispatcher.
func (q *Query) goesAnywhere() bool { return q.To == "" || q.To == Random }

// awaitsMembers reports whether no dispatcher takes queries, and one soon may.
func (r *Router) awaitsMembers() bool {
	maySoon := func(l *link) bool { return l.joining() || (l.willing() && l.stalled) }
	return len(r.spread.first.members) == 0 && !r.closed && slices.ContainsFunc(r.links, maySoon)
}

// awaitsLink reports whether some connection may take the query soon: one that is backed up, or whose silence is still
// short beside the deadline.
func (r *Router) awaitsLink(q *Query, now time.Duration) bool {
	maySoon := func(l *link) bool {
		if !l.greeted || l.leaving || l.excepted() {
			return false
		}
		return l.backedUp() || (!l.live && now-l.heard < q.Deadline/2)
	}
	return r.mayHold() && slices.ContainsFunc(r.links, maySoon)
}

func (r *Router) mayHold() bool {
	return r.opts.Home == "" && !r.closed && r.heldBytes < memory.Bound(maxHeldBytes)
}

// awaitsRestart reports whether a dispatcher that has served before may be back in time for the query.
func (r *Router) awaitsRestart(q *Query, now time.Duration) bool {
	return r.mayHold() && now < q.restartBy() && slices.ContainsFunc(r.links, func(l *link) bool { return l.everLive })
}

// restartBy is until when the query waits for a dispatcher to restart.
func (q *Query) restartBy() time.Duration { return q.By(min(q.Deadline/2, 1500*time.Millisecond)) }

// joining reports whether the dispatcher is a new member or a last resort, whose first answer is yet to come and isn't overdue.
func (l *link) joining() bool {
	unanswered := func() bool {
		dialling := !l.live && l.err == nil
		return dialling || (l.dormant && l.usable())
	}
	newMember := l.router.membership.Subsetted() && unanswered()
	if l.spare || l.quiet >= silentPings {
		return false
	}
	return newMember || (l.lastResort && !l.greeted)
}

// sendHeld sends or ends the held queries that have nothing more to wait for.
func (r *Router) sendHeld() {
	if len(r.held) == 0 {
		return
	}
	now, waits, held := r.env.Now(), r.awaitsMembers(), r.held
	r.held = nil
	for i := range held {
		if q := &held[i]; waits && now < r.holdBy(&q.Query) {
			r.held = append(r.held, *q)
			r.wakeBy(r.holdBy(&q.Query))
		} else {
			r.heldBytes -= q.kept.Footprint()
			r.send(&q.Query, now)
			q.kept.Release()
		}
	}
}
