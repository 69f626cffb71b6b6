package registrar

import (
	"sync/atomic"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
)

// longestHold ends the renewals of a hold that is never answered or released. No query can wait so long for its response.
const longestHold = 2*wire.MaxDeadline + 8*time.Second

// Hold keeps a key for the attempt that has won it, for as long as the query is open.
//
// A grant shuts out the attempts that are sent within Window of it, even if every registrar restarts. So the query may get its
// response until Window after its reservation or its last renewal was asked for, and an attempt that is sent while it is open is a
// duplicate. A renewal counts only if a majority has made it before that time is up.
//
// The zero Hold doesn't stand. A Hold must not be copied or cleared from Reserve until it is released.
type Hold struct {
	// OnRenewal, if set, is called when Until has moved on.
	OnRenewal func()

	reserver *Reserver // nil unless it is among that one's holds
	// index is its place in the reserver's holds.
	index    int
	key      Key
	holder   holder
	outlet   uint64 // as in reservation
	answered bool   // see Answered
	// until is a time on the node's clock. It is atomic for Until's sake.
	until atomic.Int64
	// renewAt is when the next renewal is due.
	renewAt     time.Duration
	end         time.Duration // no renewal starts later
	awaitedTill time.Duration // 0 unless it has been confirmed
	// confirmBy is when a Confirm that is still waiting fails.
	confirmBy time.Duration
	confirmed func(bool)  // set while Confirm waits
	waits     func() bool // set if it lingers
	renewal   *renewal    // nil unless one is under way
}

// renewal is how a verdict finds its hold. A released Hold may be reused on another goroutine, so a late verdict must not read it.
type renewal struct {
	hold *Hold // nil once that has been released, or has asked again
}

// endRenewal parts the hold from the renewal that is under way, if one is.
func (h *Hold) endRenewal() {
	if h.renewal != nil {
		h.renewal.hold = nil
		h.renewal = nil
	}
}

// hold starts to hold a key whose grant was asked for at that time.
func (c *Reserver) hold(h *Hold, won *reservation, asked, now time.Duration) {
	h.Release()
	h.reserver, h.index, c.holds = c, len(c.holds), append(c.holds, h)
	h.key, h.holder, h.outlet, h.end = won.key, won.holder, won.outlet, asked+longestHold
	h.extend(now, asked+Window)
}

// extend renews next when a third of the time is gone. The rest is for more tries, and for a client to notice that its
// dispatcher is lost and end the query.
func (h *Hold) extend(now, until time.Duration) {
	h.until.Store(int64(until))
	h.renewAt = now + (until-now)/3
}

// Stands reports whether the query may get its response now.
func (h *Hold) Stands(now time.Duration) bool { return h.reserver != nil && now <= h.Until() }

// Until is when the hold lapses, unless it is renewed. It may be called from any goroutine.
func (h *Hold) Until() time.Duration { return time.Duration(h.until.Load()) }

// Answered says that the response is on its way to a stock client. The hold is then renewed for however long that takes. If it
// lapsed, the caller's connection would have to be reset, and its library would send the requests that wait on it again as new.
func (h *Hold) Answered() { h.answered, h.end = true, node.Never }

// Confirm is for a response that is about to be written, and may be waited for until awaitedTill. It renews the hold now, which alone
// shows that this host's clock has not stood still since the last renewal.
// It calls done, later, with whether it could by that time.
func (h *Hold) Confirm(awaitedTill, by time.Duration, done func(bool)) {
	c := h.reserver
	now := c.env.Now()
	h.confirmed, h.confirmBy, h.awaitedTill, h.renewAt = done, by, awaitedTill, now
	c.renewHold(h, now)
	c.flushConfirmations.Set(c.renewed + hurryEvery)
}

func (h *Hold) confirm(ok bool) {
	if done := h.confirmed; done != nil {
		h.confirmed = nil
		done(ok)
	}
}

// Linger goes on renewing a confirmed key, though h is released: while its response is waited for, or until waits says that it
// has arrived. That reaches a majority which restarts meanwhile, and in time, since it abstains for longer.
func (h *Hold) Linger(waits func() bool) {
	if c := h.reserver; c != nil && h.awaitedTill != 0 {
		rest := &Hold{waits: waits}
		c.hold(rest, &reservation{key: h.key, holder: h.holder, outlet: h.outlet}, h.Until()-Window, c.env.Now())
		rest.awaitedTill, rest.end = h.awaitedTill, h.awaitedTill
	}
}

// Release ends the hold, if it has begun. The key stays taken until its last grant expires.
func (h *Hold) Release() {
	c := h.reserver
	if c == nil {
		return
	}
	last := len(c.holds) - 1
	moved := c.holds[last]
	c.holds[h.index], moved.index = moved, h.index
	c.holds[last], c.holds = nil, c.holds[:last]
	h.reserver, h.awaitedTill, h.answered = nil, 0, false
	h.endRenewal()
}

// renew asks for the renewals that are due. One that has failed is tried again.
func (c *Reserver) renew(now time.Duration) {
	for i := len(c.holds) - 1; i >= 0; i-- {
		switch h := c.holds[i]; {
		case h.confirmed != nil && now >= min(h.Until(), h.confirmBy):
			h.confirm(false)
		case h.waits != nil && (now >= h.end || !h.waits()):
			h.Release()
		case now >= h.renewAt && h.renewal == nil && h.worthRenewing(now):
			c.renewHold(h, now)
		}
	}
	c.flushRenewals()
}

// worthRenewing is false once the hold has lapsed, since another attempt may have won the key in the gap. A hold that
// lingers is renewed regardless.
func (h *Hold) worthRenewing(now time.Duration) bool {
	return h.waits != nil || now < min(h.Until(), h.end)
}

// renewHold asks for a hold's key again. The new time runs from the asking and not from the verdict, since a grant may
// have been made at any moment between the two.
func (c *Reserver) renewHold(h *Hold, now time.Duration) {
	h.endRenewal()
	this, asked := &renewal{hold: h}, c.sleep.Stamp(now)
	cl := reservation{key: h.key, holder: h.holder, outlet: h.outlet, answered: h.answered}
	cl.sentAfter, cl.by = h.Until()-Window, min(h.Until(), now+Patience)
	if h.waits != nil { // no response rests on it any more, so a gap doesn't matter
		cl.sentAfter, cl.by = node.Never, now+Patience
	}
	cl.tell = func(v Verdict) {
		if this.hold == nil {
			return
		}
		h.endRenewal()
		if v == Won {
			h.extend(c.env.Now(), c.sleep.Local(asked)+Window)
			if h.OnRenewal != nil {
				h.OnRenewal()
			}
			h.confirm(true)
		}
	}
	h.renewal = this
	c.addRenewal(cl)
}

// addRenewal puts a renewal in a batch that has only renewals, since their votes are counted by other rules.
func (c *Reserver) addRenewal(cl reservation) {
	if c.renewing == nil {
		c.renewing = c.newBatch()
		c.renewing.renews = true
	}
	cl.holder, cl.born, cl.contestEnds = cl.holder|shared|renewed, 0, node.Never
	c.renewing.add(cl)
	if len(c.renewing.reservations) == maxBatch {
		c.flushRenewals()
	}
}

func (c *Reserver) flushRenewals() {
	if b := c.renewing; b != nil {
		c.renewing, c.renewed = nil, c.env.Now()
		c.way().sendBatch(b)
	}
}
