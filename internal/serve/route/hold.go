package route

import (
	"sync/atomic"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/registrar"
)

// A dispatcher holds an ID until its response has left. If that must then wait for the router's own caller, or the router has won the
// ID itself, the router has the grant renewed, through any dispatcher. As in registrar.Hold, a renewal counts only if it is back
// before the time is up.
const (
	// renewWithin of a hold's end, the router asks for a renewal, and again after each renewAgainAfter.
	renewWithin, renewAgainAfter = registrar.Window * 2 / 3, 400 * time.Millisecond
)

// Hold keeps the ID of a query that has had its response, until it is released.
type Hold struct {
	router *Router
	// index is its place in the router's holds.
	index int
	grant
	asked time.Duration // as a stamp
	local atomic.Int64  // until, on the Env's clock
}

// grant is an ID that a query has won.
type grant struct {
	key     uint64
	digest  wire.Digest
	attempt uint32
	dated   time.Duration // as Query.dated
	until   time.Duration // the stamp at which it lapses
}

// Hold holds the ID of a result that Done is delivering. It returns nil if that is no response, or its ID needs no hold, or has
// none that stands.
func (r *Router) Hold(result *Result) *Hold {
	now := r.sleep.Stamp(r.env.Now())
	if !result.Outcome.IsResponse() || result.grant == (grant{}) || result.grant.until < now {
		return nil
	}
	return r.holdGrant(result.grant)
}

func (r *Router) holdGrant(g grant) *Hold {
	h := &Hold{router: r, index: len(r.holds), grant: g}
	h.until = min(h.until, r.sleep.Stamp(r.env.Now())+registrar.Window) // no one makes a pin again once the reply has been read
	h.publish()
	r.holds = append(r.holds, h)
	return h
}

// Until is when the hold lapses on the Env's clock, unless it is renewed. It may be called from any goroutine.
func (h *Hold) Until() time.Duration { return time.Duration(h.local.Load()) }

// publish works out what Until returns, after the hold has been renewed or a sleep has come to light.
func (h *Hold) publish() { h.local.Store(int64(h.router.sleep.Local(h.until))) }

// Release must be called once.
func (h *Hold) Release() {
	r, last := h.router, len(h.router.holds)-1
	r.holds[h.index], r.holds[last].index = r.holds[last], h.index
	r.holds[last], r.holds = nil, r.holds[:last]
	if h.asked != 0 {
		delete(r.renewing, h.attempt)
	}
}

// renewHolds asks for the renewals that are due. A lapsed hold never stands again, but its key is kept until it is released, since
// a proxy that is paused again and again may not get as far as dropping the answer.
func (r *Router) renewHolds() {
	now := r.sleep.Stamp(r.env.Now())
	for _, h := range r.holds {
		if h.until-now > renewWithin {
			continue
		}
		h.publish()
		if now-h.asked < renewAgainAfter {
			continue
		}
		if l := r.renewer(h); l != nil {
			h.asked, r.renewing[h.attempt] = now, h
			l.reserve(&wire.Reservation{Key: h.key, Digest: h.digest, Attempt: h.attempt, By: h.until, Sent: h.until - registrar.Window, Renews: true}, r.env.Now())
		}
	}
}

// renewer returns the next dispatcher in turn that could renew the hold, or nil. One that lacks the registrars comes last, since
// it may reach them through its peers.
func (r *Router) renewer(h *Hold) (found *link) {
	for range r.links {
		r.lastAsked = (r.lastAsked + 1) % len(r.links)
		if l := r.links[r.lastAsked]; l.live && !l.dormant && l.vouches(h.since()) {
			found = l
			if !l.noRegistrars && !l.stalled {
				break
			}
		}
	}
	return found
}

// since is the time from which a sleep would make the hold seem to stand for too long.
func (h *Hold) since() time.Duration {
	return max(h.dated, h.router.sleep.Local(h.until)-registrar.Window)
}

// renewed takes a grant that was asked for at that stamp. The dispatcher's clock has come just before it.
func (h *Hold) renewed(l *link, asked time.Duration) {
	if r := h.router; r.sleep.Stamp(r.env.Now()) <= h.until && l.vouches(h.since()) {
		h.until = max(h.until, asked+registrar.Window)
	}
	h.publish()
}
