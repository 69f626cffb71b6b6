package gateway

import "slices"

// Off loopback, a connection is a stranger until one of its requests has shown a good token. It may probe, and be refused.
// That must take almost nothing from those that have tokens, and yet a balancer's probe must always get through. So such
// calls have a little room of their own, in which a new one takes the place of the oldest.
const (
	// strangerDivisor is for connections. See listener.
	strangerDivisor = 16
	// maxStrangeCalls is for each front. A probe is answered in the turn that brings it, so only watches fill the room.
	maxStrangeCalls = 256
)

// know notes that the connection has brought a request of that tenant's.
func (c *conn) know(t *tenant) {
	c.owner = t
	if c.known.Load() {
		return
	}
	l := c.listener
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, listed := l.conns[c]; listed {
		l.known++
	}
	c.known.Store(true)
	c.served.SetStranger(false)
}

// lodge finds room for an HTTP/2 call that has no good token, until its Done.
func (f *front) lodge(c *call) bool {
	if f.strange >= 4*maxStrangeCalls { // answers that have yet to leave
		return false
	}
	f.strange++
	c.lodged, f.lodgers = true, append(f.lodgers, c)
	if len(f.lodgers) > maxStrangeCalls {
		f.lodgers[0].moveOut()
	}
	return true
}

// moveOut cancels the call, unless its connection has shown a token since. Then it is that tenant's.
func (c *call) moveOut() {
	f := c.conn.front
	f.forget(c)
	if owner := c.conn.owner; owner == nil || !c.chargeTo(owner, c.bytes) {
		c.exchange.Cancel()
		return
	}
	c.lodged = false
	f.strange--
}

func (f *front) forget(c *call) {
	if i := slices.Index(f.lodgers, c); i >= 0 {
		f.lodgers = slices.Delete(f.lodgers, i, i+1)
	}
}
