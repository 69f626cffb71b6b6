package gateway

import (
	"slices"

	"larkspur/internal/base/sets"
)

// Off loopback, a connection is a stranger until one of its requests has shown a good token. It may probe, ask for gateways by xDS, and be
// refused. That must take almost nothing from those that have tokens, and yet a balancer's probe must always get through. So each
// connection may have one such call, which nothing displaces. Further ones lodge in a little room of their own, in which the host that
// has most gives up its oldest.

// maxStrangeCalls is for each front. A probe is answered in the turn that brings it, so only watches fill the room.
const maxStrangeCalls = 256

// know notes that the connection has brought a request of that tenant's.
func (c *conn) know(t *tenant) {
	c.owner = t
	if !c.known.Load() {
		c.vouch()
		c.known.Store(true)
		c.served.SetStranger(false)
	}
}

// lodge finds room for an HTTP/2 call that has no good token, until its Done.
func (f *front) lodge(c *call) bool {
	if c.conn.loneCall == nil {
		c.conn.loneCall = c
		return true
	}
	return f.lodgeWithOthers(c)
}

func (f *front) lodgeWithOthers(c *call) bool {
	if f.strange >= 4*maxStrangeCalls { // answers that have yet to leave
		return false
	}
	f.strange++
	c.lodged, f.lodgers = true, append(f.lodgers, c)
	if len(f.lodgers) > maxStrangeCalls {
		c.conn.spend(otherCallWork)
		f.nextToMoveOut().moveOut()
	}
	return true
}

func (f *front) nextToMoveOut() *call {
	return sets.FirstOfCommonest(f.lodgers, func(c *call) origin { return c.conn.origin() })
}

// wouldDisplaceAnEqual reports whether the room is full, and no origin has more of it than that connection's would.
func (f *front) wouldDisplaceAnEqual(c *conn) bool {
	if len(f.lodgers) < maxStrangeCalls {
		return false
	}
	c.spend(otherCallWork)
	most, lead := f.nextToMoveOut().conn.origin(), 0
	for _, lodger := range f.lodgers {
		if lodger.conn.origin() == most {
			lead++
		}
		if lodger.conn.origin() == c.origin() {
			lead--
		}
	}
	return lead <= 1
}

// moveOut cancels the call, unless its connection has shown a token since. Then it is that tenant's.
func (c *call) moveOut() {
	f := c.conn.front
	if owner := c.conn.owner; owner != nil && c.chargeTo(owner, c.bytes) {
		f.dislodge(c)
		return
	}
	f.forget(c)
	c.exchange.Cancel()
}

// dislodge gives up the call's room among the strangers', if it has any.
func (f *front) dislodge(c *call) {
	if c.conn.loneCall == c {
		c.conn.loneCall = nil
	}
	if c.lodged {
		c.lodged = false
		f.strange--
		f.forget(c)
	}
}

func (f *front) forget(c *call) {
	if i := slices.Index(f.lodgers, c); i >= 0 {
		f.lodgers = slices.Delete(f.lodgers, i, i+1)
	}
}
