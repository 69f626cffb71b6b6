package registrar

import (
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

	reserver *Reserver // nil unless it is among that one's holds
	index    int
	key      Key
	holder   holder
	until    time.Duration
	renewAt  time.Duration
	end      time.Duration // no renewal starts later
	renewal  uint64        // the handle of the one under way, or 0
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
	h.until, h.renewAt = until, now+(until-now)/3
}

// Stands reports whether the query may get its response now.
func (h *Hold) Stands(now time.Duration) bool { return h.reserver != nil && now <= h.until }

// Until is when the hold lapses, unless it is renewed.
func (h *Hold) Until() time.Duration { return h.until }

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
	h.reserver, h.renewal = nil, 0
}

// renew asks for the renewals that are due. One that has failed is tried again.
func (c *Reserver) renew(now time.Duration) {
	for a, h := range c.awaited {
		if now > min(h.until, h.end) {
			h.Release()
			delete(c.awaited, a)
		}
	}
	var b *batch
	for _, h := range c.holds {
		if now < h.renewAt || h.renewal != 0 || now >= min(h.until, h.end) {
			continue
		}
		if b == nil {
			b = c.newBatch()
			b.renews = true
		}
		if c.addRenewal(b, h, now); len(b.reservations) == maxBatch {
			c.way().sendRenewals(b)
			b = nil
		}
	}
	if b != nil {
		c.way().sendRenewals(b)
	}
}

func (c *Reserver) addRenewal(b *batch, h *Hold, now time.Duration) {
	c.lastHandle++
	handle, asked := c.lastHandle, c.sleep.Stamp(now)
	h.renewal = handle
	c.forClients[handle] = func(v Verdict) {
		if h.renewal != handle { // it has been released
			return
		}
		if h.renewal = 0; v == Won {
			if h.extend(c.sleep.Local(asked) + Window); h.OnRenewal != nil {
				h.OnRenewal()
			}
		}
	}
	by := min(h.until, now+Patience)
	b.add(reservation{key: h.key, holder: h.holder | shared, handle: handle, by: by, sentAfter: h.until - Window, contestEnds: node.Never})
}

func (c *Reserver) sendRenewals(b *batch) {
	c.stamp(b)
	for _, l := range c.links {
		if c.live&l.bit != 0 && l.conn.Peer().Speaks(1) {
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
		h.OnRenewal, c.awaited[a] = func() { renewed(h.until) }, h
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
	return max(sentAfter, h.until-Window)
}
