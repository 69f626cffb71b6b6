package gateway

import (
	"maps"
	"time"

	"larkspur/internal/serve/hostgate"
)

// A query that is admitted or shed is a debt of its tenant's; see shed.go. Overhead is all else that a peer makes a front do: calls that
// aren't queries, queries that fail or are cancelled, and frames that bring no request. It has an owner, which is a tenant, or else the
// peer's host. Those with tokens get 1/overheadDivisor of the front's time, in equal parts. Strangers get as much again, so that
// no number of them makes a tenant's part smaller.
//
// An owner that is over its part has its wasteful connections left unread until it is back within it. One read can bring thousands of
// calls, so if it is far over, those are refused, and its other connections wait too. A stranger's wasteful connection is then
// closed instead, and the others from its host go on: they may be a probe, or a tenant's that has yet to show its token.
//
// By HTTP/1.1 the next request may be another caller's, behind a balancer, or may come on a new connection. So there an owner waits for
// the answer to the request that took the work, and that connection is then read again. So that no burst can use
// that, it holds for only maxBetween at once.

const (
	overheadDivisor = 4
	// An owner is over its part once it has used that for overheadAhead from now, and far over at twice that.
	overheadAhead = 50 * time.Millisecond
	// Nothing is added once an owner is mostAhead, so that a flood's cost to it ends soon after the flood.
	mostAhead  = time.Second
	maxBetween = 256
	// A connection is wasteful once it has used up fullGrace, which comes back at 1/graceDivisor of the time that passes.
	fullGrace, graceDivisor = 2 * time.Millisecond, 10_000
	// otherCallWork is for a call that is no query.
	otherCallWork = 10 * time.Microsecond
	// connectionWork is for accepting and closing one.
	connectionWork = 150 * time.Microsecond
	// Each unit of a query's work allows its connection coverPerQuery of overhead, and up to maxCovered is kept for later.
	coverPerQuery, maxCovered = 20 * time.Microsecond, 2 * time.Millisecond
)

// spender is an owner of overhead.
type spender struct {
	tenant *tenant // if it has a name
	host   uint32  // otherwise
}

// overheads is one front's owners.
type overheads struct {
	usedUntil map[spender]time.Duration // each has had its part of the time until then
	many      int                       // of them, at the last review
	reviewed  time.Duration
	between   int // connections; see overhead
}

func (o *overheads) charge(s spender, work, now time.Duration) {
	if o.usedUntil == nil {
		o.usedUntil = map[spender]time.Duration{}
	}
	if now-o.reviewed >= reviewEvery {
		maps.DeleteFunc(o.usedUntil, func(_ spender, until time.Duration) bool { return until <= now })
		o.many, o.reviewed = len(o.usedUntil), now
	}
	if until := max(o.usedUntil[s], now); until < now+mostAhead {
		o.usedUntil[s] = until + work*time.Duration(overheadDivisor*max(o.many, 1))
	}
}

// overhead is one connection's. It belongs to its front.
type overhead struct {
	covered  time.Duration // by its queries, and not yet used
	wasted   time.Duration // of fullGrace
	wastedAt time.Duration
	// These are for HTTP/1.1.
	requests int
	closed   bool
	between  bool // its last answer has waited, and nothing has come since
}

// earn has a query of that much work cover its own frames and headers.
func (c *conn) earn(work hostgate.Work) {
	c.overhead.covered += time.Duration(work * hostgate.Work(coverPerQuery))
}

// earnForBytes is earn for a piece of a query's body.
func (c *conn) earnForBytes(size int) { c.earn(hostgate.Query(int64(size), 0) - hostgate.Query(0, 0)) }

func (c *conn) spender() spender {
	if c.owner != nil && c.owner.Name != "" {
		return spender{tenant: c.owner}
	}
	return spender{host: c.host}
}

func (c *conn) overheads() *overheads {
	if c.owner == nil {
		return &c.front.strangersOverheads
	}
	return &c.front.overheads
}

// ahead returns for how long from now the connection's owner has had its part.
func (c *conn) ahead() time.Duration {
	if until, ok := c.overheads().usedUntil[c.spender()]; ok {
		return until - c.front.loop.Now()
	}
	return 0
}

// spend counts work as overhead, as far as no query covers it.
func (c *conn) spend(work time.Duration) {
	o := &c.overhead
	work -= o.covered
	o.covered = min(max(-work, 0), maxCovered)
	if work <= 0 {
		return
	}
	now := c.front.loop.Now()
	if c.ahead() <= 2*overheadAhead {
		o.wasted = max(o.wasted-(now-o.wastedAt)/graceDivisor, 0)
	}
	o.wasted, o.wastedAt = min(o.wasted+work, 2*fullGrace), now
	c.overheads().charge(c.spender(), work, now)
}

// settle spends what reading the connection has taken.
func (c *conn) settle() {
	if c.served == nil {
		return
	}
	work := c.served.TakeWork()
	if work > 0 {
		c.setBetween(false)
	}
	c.spend(work)
}

func (c *conn) setBetween(on bool) {
	switch all := &c.front.overheads; {
	case on == c.overhead.between:
	case !on:
		c.overhead.between, all.between = false, all.between-1
	case all.between < maxBetween && !c.overhead.closed:
		c.overhead.between, all.between = true, all.between+1
	}
}

// changeHands makes an HTTP/1.1 connection's overhead that of its new request's tenant, which is nil for a stranger. A tenant that
// is over its part gets no new grace with a new connection.
func (c *conn) changeHands(t *tenant) {
	changed := c.owner != t
	c.owner = t
	c.overhead.requests++
	if changed && t != nil && c.ahead() > overheadAhead {
		c.overhead.wasted, c.overhead.wastedAt = 2*fullGrace, c.front.loop.Now()
	}
}

// answerDelay returns how long an HTTP/1.1 answer that is no query's response must wait.
func (c *conn) answerDelay() time.Duration {
	if !c.http1 || !c.isWasteful() {
		return 0
	}
	if c.overhead.requests == 1 {
		c.spend(connectionWork)
	}
	return min(c.ahead(), mostAhead) - overheadAhead
}

func (c *conn) isWasteful() bool { return c.overhead.wasted > fullGrace }

// isCutOff reports whether the rest of what has been read of the connection must be refused.
func (c *conn) isCutOff() bool { return c.isWasteful() && c.ahead() > 2*overheadAhead }

// rests reports whether the connection must be left unread for its owner's overhead.
func (c *conn) rests() bool {
	c.settle()
	ahead := c.ahead()
	if c.overhead.between {
		return false
	}
	over := c.isWasteful() && ahead > overheadAhead
	if c.known.Load() {
		return over || ahead > 2*overheadAhead
	}
	if c.isCutOff() {
		c.served.Close()
	}
	return over
}
