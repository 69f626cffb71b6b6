package gateway

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"larkspur/internal/base/httploop"
)

// A listener has a limited number of places. A connection is bound to a tenant by its first request that needs a token, if that tenant
// and its host have a share for it. Only bound connections count towards the shares, and only they can have queries open.
//
// At the limit a new connection takes another's place. While over 1/unboundDivisor of the places are unbound, the origin that has most
// of those gives up its oldest. Otherwise the one that has gone longest without a query makes way, so idle ones can't lock out a client
// or a probe. If none can, the new one is closed at once: left in the backlog, it would make its client wait.

// Off loopback, 1/newcomerDivisor of the places are never bound, so that a probe gets in.
const unboundDivisor, newcomerDivisor = 16, 64

// origin is where an unbound connection comes from. One that has shown a token or the discovery key is vouched for, and doesn't
// count with the strangers at its address.
type origin struct {
	host    uint32
	vouched bool
}

func (c *conn) origin() origin { return origin{c.host, c.vouched} }

// minIdle is time enough for a connection to bring its first request, or to write its last answer.
const minIdle = 50 * time.Millisecond

// add reports whether there is a place for a new connection.
func (l *listener) add(c *conn) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conns.Len() >= l.limit {
		leaver := l.makesWayFor(c)
		if leaver == nil {
			return false
		}
		l.evict(leaver)
	}
	c.known.Store(l.tls == nil)
	c.firstUsed = int64(l.g.uptime())
	c.used.Store(c.firstUsed)
	l.conns.Add(c)
	l.listUnbound(c)
	return true
}

// makesWayFor returns the connection whose place a new one takes, or nil. The lock is held.
func (l *listener) makesWayFor(c *conn) *conn {
	var leaver *conn
	if l.conns.Len()-l.bound > l.limit/unboundDivisor && l.tls != nil {
		most := l.mostUnbound()
		if len(most) > len(l.unbound[c.origin()])+1 {
			return most[0]
		}
		leaver = most[0]
	} else {
		leaver = l.idlest()
	}
	if leaver == nil || l.g.uptime()-time.Duration(leaver.used.Load()) < minIdle {
		return nil
	}
	return leaver
}

// mostUnbound returns the unbound connections of the origin that has most. Of equals, it takes strangers first, and then the oldest.
func (l *listener) mostUnbound() (most []*conn) {
	for from, conns := range l.unbound {
		switch {
		case len(conns) < len(most):
		case len(conns) > len(most), most[0].vouched && !from.vouched:
			most = conns
		case most[0].vouched == from.vouched && cmp.Or(cmp.Compare(conns[0].firstUsed, most[0].firstUsed), conns[0].remote.Compare(most[0].remote)) < 0:
			most = conns
		}
	}
	return most
}

func (l *listener) listUnbound(c *conn) {
	if l.unbound == nil {
		l.unbound = map[origin][]*conn{}
	}
	l.unbound[c.origin()] = append(l.unbound[c.origin()], c)
}

func (l *listener) unlistUnbound(c *conn) {
	from := c.origin()
	conns := l.unbound[from]
	if i := slices.Index(conns, c); len(conns) > 1 {
		l.unbound[from] = slices.Delete(conns, i, i+1)
	} else {
		delete(l.unbound, from)
	}
}

// vouch runs on the connection's front.
func (c *conn) vouch() {
	if c.vouched {
		return
	}
	l := c.listener
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conns.Has(c) && c.tenant.Load() == nil {
		l.unlistUnbound(c)
		defer l.listUnbound(c)
	}
	c.vouched = true
	c.served.SetHost(^c.host)
}

// bind counts the connection as a tenant's. While connections are short, one that there is no share for takes an idle one's.
// Failing that it gets no query in, and is the first to make way for a new one.
func (c *conn) bind(t *tenant) *failure {
	l := c.listener
	if c.tenant.Load() != nil {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.hasShare(account{t, c.sender}) && !c.replacesIdle(t) {
		if c.used.Swap(0) != 0 {
			l.idle = nil
		}
		t.refused.Add(1)
		return unavailable.because("connections are short, and this caller has its share of them")
	}
	if l.conns.Has(c) {
		l.unlistUnbound(c)
		l.countBound(c, 1)
		c.tenant.Store(t)
		account{t, c.sender}.add(l.resource, 1)
	}
	return nil
}

// countBound needs the lock.
func (l *listener) countBound(c *conn, more int) {
	if l.boundFrom == nil {
		l.boundFrom = map[netip.Addr]int{}
	}
	l.bound += more
	l.boundFrom[c.remote.Addr()] += more
	if l.boundFrom[c.remote.Addr()] == 0 {
		delete(l.boundFrom, c.remote.Addr())
	}
}

// hostHasToken reports whether some connection from the same address is bound.
func (c *conn) hostHasToken() bool {
	c.listener.mu.Lock()
	defer c.listener.mu.Unlock()
	return c.listener.boundFrom[c.remote.Addr()] > 0
}

// replacesIdle ends the idlest bound connection whose share this one may take, if there is any. The lock is held.
func (c *conn) replacesIdle(t *tenant) bool {
	const lookWork = 20 * time.Nanosecond
	l, newcomer := c.listener, account{t, c.sender}
	if !l.conns.Has(c) {
		return false
	}
	c.overhead.covered -= time.Duration(l.conns.Len()) * lookWork
	var leaver *conn
	since := int64(l.g.uptime() - minIdle)
	for other := range l.conns.All {
		owner, used := other.tenant.Load(), other.used.Load()
		isIdler := used < since && other.open.Load() == 0
		if isIdler && owner != nil && l.yields(account{owner, other.sender}, newcomer) {
			leaver, since = other, used
		}
	}
	if leaver != nil {
		l.evict(leaver)
	}
	return leaver != nil
}

// yields reports whether a holder gives up an idle connection for a newcomer. Nobody can gather a large share that way.
func (l *listener) yields(holder, newcomer account) bool {
	held := func(h *holdings) int64 { return h[l.resource].Load() }
	limit := int64(l.limit)
	if t := holder.tenant; t.Name != newcomer.tenant.Name {
		return !t.fits(&t.holdings[l.resource], limit-1, limit) && held(&t.holdings) > held(&newcomer.tenant.holdings)
	}
	return held(&newcomer.host().holdings) <= max(held(&holder.host().holdings), limit/newcomerDivisor)
}

func (l *listener) evict(c *conn) {
	l.drop(c)
	l.g.process.Go(func() { c.hangUp((*httploop.Conn).End) })
}

// hasShare needs the lock. On loopback all connections come from one host, so only tenants have shares.
func (l *listener) hasShare(a account) bool {
	bound, limit := int64(l.bound), int64(l.limit)
	if l.tls == nil {
		return a.tenant.fits(&a.tenant.holdings[l.resource], bound, limit)
	}
	return bound < limit-limit/newcomerDivisor && a.fits(l.resource, 1, bound, limit)
}

// idleConn is a connection that had no query open, and its used at that time.
type idleConn struct {
	*conn
	since int64
}

// idlest returns the connection that has gone longest without a query, or nil if all have one. One look at them all serves
// many calls, since a flood brings thousands of new connections a second. The lock is held.
func (l *listener) idlest() *conn {
	eligible := func(c *conn) bool { return c.open.Load() == 0 }
	for ; len(l.idle) > 0; l.idle = l.idle[1:] {
		c := l.idle[0]
		if l.conns.Has(c.conn) && eligible(c.conn) && c.used.Load() == c.since {
			return c.conn
		}
	}
	for c := range l.conns.All {
		if eligible(c) {
			l.idle = append(l.idle, idleConn{c, c.used.Load()})
		}
	}
	if len(l.idle) == 0 {
		return nil
	}
	slices.SortFunc(l.idle, func(a, b idleConn) int { return cmp.Compare(a.since, b.since) })
	return l.idle[0].conn
}

func (l *listener) remove(c *conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.drop(c)
	if l.conns.Len() < l.limit/2 {
		l.idle = nil // it would keep closed connections in memory
	}
}

// drop needs the lock.
func (l *listener) drop(c *conn) {
	if !l.conns.Has(c) {
		return
	}
	l.conns.Remove(c)
	if t := c.tenant.Load(); t != nil {
		l.countBound(c, -1)
		account{t, c.sender}.add(l.resource, -1)
	} else {
		l.unlistUnbound(c)
	}
}
