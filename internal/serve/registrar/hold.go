package registrar

import (
	"sync/atomic"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
)

// longestHold ends the renewals of a hold that is never released. No query can be open for so long.
const longestHold = 2*wire.MaxDeadline + Keep

// Hold keeps a key for the attempt that has won it, for as long as the query is open.
//
// A grant shuts out the attempts that are sent within Window of it. So the query may get its response until Window after it
// was sent, or after the last renewal, and an attempt that is sent while it is open is a duplicate. A renewal counts only if
// a majority has made it before that time is up, since the key may have had another winner in any gap. Only a registrar whose
// clock has run on with this host's since the last one can tell, so no hold outlasts a restart of a majority.
//
// The zero Hold doesn't stand. A Hold must not be copied or cleared until it is released.
type Hold struct {
	// OnRenewal, if set, is called when Until has moved on.
	OnRenewal func()

	reserver   *Reserver // nil unless it is among that one's holds
	index      int
	key        Key
	holder     holder
	until      atomic.Int64
	renewAt    time.Duration
	end        time.Duration // no renewal starts later
	pinnedTill time.Duration // 0 unless its renewals pin the key
	confirmBy  time.Duration
	confirmed  func(bool)  // set while Confirm waits
	waits      func() bool // set if it lingers
	renewal    uint64      // the handle of the one under way, or 0
}

// Hold starts to hold a key that has just been won, for a query that was sent no earlier than sentAfter.
func (c *Reserver) Hold(h *Hold, key Key, attemptNumber uint32, sentAfter time.Duration) {
	c.hold(h, key, holder(attemptNumber)&attemptMask, sentAfter, sentAfter+longestHold)
}

func (c *Reserver) hold(h *Hold, key Key, by holder, sentAfter, end time.Duration) {
	h.Release()
	h.reserver, h.index, c.holds = c, len(c.holds), append(c.holds, h)
	h.key, h.holder, h.end = key, by, end
	h.extend(c.sleep.Earliest(sentAfter) + Window)
}

// extend renews next when a third of the time is gone. The rest is for more tries, and for a client to notice that its
// dispatcher is lost and end the query.
func (h *Hold) extend(until time.Duration) {
	now := h.reserver.env.Now()
	h.until.Store(int64(until))
	h.renewAt = now + (until-now)/3
}

// Stands reports whether the query may get its response now.
func (h *Hold) Stands(now time.Duration) bool { return h.reserver != nil && now <= h.Until() }

// Until is when the hold lapses, unless it is renewed. It may be called from any goroutine.
func (h *Hold) Until() time.Duration { return time.Duration(h.until.Load()) }

// Confirm is for a response that is about to be written, and may be waited for until pinnedTill. It renews the hold now, which alone
// shows that this host's clock has not stood still since the last renewal, and pins the key. It calls done, later, with whether it
// could by that time.
func (h *Hold) Confirm(pinnedTill, by time.Duration, done func(bool)) {
	c := h.reserver
	now := c.env.Now()
	h.confirmed, h.confirmBy, h.pinnedTill, h.renewAt = done, by, pinnedTill, now
	c.renewHold(h, now)
	c.flushConfirmations.Set(c.renewed + hurryEvery)
}

func (h *Hold) confirm(ok bool) {
	if done := h.confirmed; done != nil {
		h.confirmed = nil
		done(ok)
	}
}

// Linger keeps the pin, if there is one, though h is released: until its end, or until waits says that the response has arrived.
// The pin is made again at registrars that restart meanwhile, which is in time since they abstain for longer.
func (h *Hold) Linger(waits func() bool) {
	if c := h.reserver; c != nil && h.pinnedTill != 0 {
		rest := &Hold{waits: waits}
		c.hold(rest, h.key, h.holder, 0, h.pinnedTill)
		rest.extend(h.Until())
		rest.pinnedTill, h.pinnedTill = h.pinnedTill, 0
	}
}

// Release ends the hold, if it has begun. The key stays taken until its last grant expires.
func (h *Hold) Release() {
	c := h.reserver
	if c == nil {
		return
	}
	if h.pinnedTill != 0 && h.pinnedTill > c.env.Now() {
		c.addRenewal(reservation{key: h.key, holder: h.holder, pin: unpin, sentAfter: node.Never, by: c.env.Now() + Patience}, func(Verdict) {})
	}
	last := len(c.holds) - 1
	moved := c.holds[last]
	c.holds[h.index], moved.index = moved, h.index
	c.holds[last], c.holds = nil, c.holds[:last]
	h.reserver, h.renewal, h.pinnedTill = nil, 0, 0
}

// renew asks for the renewals that are due. One that has failed is tried again.
func (c *Reserver) renew(now time.Duration) {
	for a, h := range c.awaited {
		if now > min(h.Until(), h.end) {
			h.Release()
			delete(c.awaited, a)
		}
	}
	for i := len(c.holds) - 1; i >= 0; i-- {
		switch h := c.holds[i]; {
		case h.confirmed != nil && now >= min(h.Until(), h.confirmBy):
			h.confirm(false)
		case h.waits != nil && (now >= h.end || !h.waits()):
			h.Release()
		case now >= h.renewAt && h.renewal == 0 && (h.waits != nil || now < min(h.Until(), h.end)):
			c.renewHold(h, now)
		}
	}
	c.flushRenewals()
}

func (c *Reserver) renewHold(h *Hold, now time.Duration) {
	var handle uint64
	asked := c.sleep.Stamp(now)
	cl := reservation{key: h.key, holder: h.holder, sentAfter: h.Until() - Window, by: min(h.Until(), now+Patience)}
	if h.waits != nil { // no response rests on it any more, so a gap doesn't matter
		cl.sentAfter, cl.by = node.Never, now+Patience
	}
	if h.pinnedTill != 0 {
		cl.pin = pinFor(h.pinnedTill - now)
	}
	handle = c.addRenewal(cl, func(v Verdict) {
		if h.renewal != handle { // it has been released, or has asked again
			return
		}
		h.renewal = 0
		if v == Won {
			h.extend(c.sleep.Local(asked) + Window)
			if h.OnRenewal != nil {
				h.OnRenewal()
			}
			h.confirm(true)
		}
	})
	h.renewal = handle
}

// RenewForClient makes one renewal of a hold that a client keeps. That must see to it that the verdict reaches it while its hold
// stands. Either of its attempts may have been the winner.
func (c *Reserver) RenewForClient(key Key, attemptNumber uint32, tell func(Verdict)) {
	now := c.env.Now()
	c.addRenewal(reservation{key: key, holder: holder(attemptNumber) & attemptMask, sentAfter: now - Window, by: now + Patience}, tell)
}

// addRenewal returns the handle that it gives the renewal.
func (c *Reserver) addRenewal(cl reservation, tell func(Verdict)) uint64 {
	if c.renewing == nil {
		c.renewing = c.newBatch()
		c.renewing.renews = true
	}
	c.lastHandle++
	c.forClients[c.lastHandle] = tell
	cl.holder, cl.handle, cl.contestEnds = cl.holder|shared, c.lastHandle, node.Never
	c.renewing.add(cl)
	if len(c.renewing.reservations) == maxBatch {
		c.flushRenewals()
	}
	return c.lastHandle
}

func (c *Reserver) flushRenewals() {
	if b := c.renewing; b != nil {
		c.renewing, c.renewed = nil, c.env.Now()
		c.way().sendRenewals(b)
	}
}

func (c *Reserver) sendRenewals(b *batch) {
	c.stamp(b)
	for _, l := range c.links {
		if c.live&l.bit != 0 {
			l.send(b)
		}
	}
	c.await(b)
}

// attempt names one attempt of one ID.
type attempt struct {
	key    Key
	holder holder
}

// Await holds a key that ReserveForClient has just won, for a query that is still on its way here, until end at the latest.
// It calls renewed with each new Hold.Until.
func (c *Reserver) Await(key Key, attemptNumber uint32, sentAfter, end time.Duration, renewed func(until time.Duration)) {
	a := attempt{key, holder(attemptNumber) & attemptMask}
	if c.awaited[a] == nil {
		h := new(Hold)
		h.OnRenewal, c.awaited[a] = func() { renewed(h.Until()) }, h
		c.hold(h, key, a.holder|byClient, sentAfter, min(end, sentAfter+longestHold))
	}
}

// Arrived ends an Await, if there is one, and returns the sentAfter with which to reserve and hold the key. A query whose ID
// has been held all along counts as sent at the last renewal.
func (c *Reserver) Arrived(key Key, attemptNumber uint32, sentAfter time.Duration) time.Duration {
	a := attempt{key, holder(attemptNumber) & attemptMask}
	h := c.awaited[a]
	if h == nil {
		return sentAfter
	}
	h.Release()
	delete(c.awaited, a)
	return max(sentAfter, h.Until()-Window)
}
