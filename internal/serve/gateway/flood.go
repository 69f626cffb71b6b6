package gateway

import "time"

// Even a refusal takes CPU, so a large enough flood would leave none for answers, and every refusal would be late too. The work
// of refusing is therefore a debt of its own, of which each turn writes off as much as it does of admitted work. Past that debt's
// limit, a front leaves the flood's HTTP/2 connections unread. Those that it has kept up with go first, so they stay in time, and
// the others wait for what is left. Each named tenant has its own debt, and all other senders have one together.

// flooding is what a front knows of one connection's part in a flood.
type flooding struct {
	refused *tenant // whose query was refused, unless one has been admitted since
	// catchesUp says that the connection was backlogged at that refusal. The tenant's queries that stand behind it are stale, so
	// all are refused until the backlog is gone.
	catchesUp bool
	readAt    time.Duration // when it was last read, while it had a refusal
	// standing goes up with each query that is admitted, to fullStanding, and down with each refusal. A connection that has some is
	// a bystander's, so a stray refusal doesn't leave it unread, which would make all its next queries stale.
	standing int
}

const fullStanding = 32

// isBacklogged reports whether the connection's queries queue for this process. A client that only sends in bursts fills its
// windows too, so some thread must also be full.
func (c *conn) isBacklogged() bool {
	return !c.http1 && c.front.g.threads.strained.Load() && c.served.Backlogged()
}

// isStale reports whether the tenant's next query stands in a backlog that is being refused.
func (c *conn) isStale(t *tenant) bool {
	return c.flooding.catchesUp && c.flooding.refused == t && c.isBacklogged()
}

// noteRefusal counts the work of refusing a query, of which that many bytes have been read.
func (c *conn) noteRefusal(t *tenant, size int64) {
	c.earn(smallQueryWork)
	if c.http1 { // its client waits for each answer
		return
	}
	if c.flooding.standing > 0 {
		c.flooding.standing--
	} else {
		c.flooding.refused, c.flooding.catchesUp = t, c.isBacklogged()
	}
	c.front.refusing.Charge(c.front.g.tenants.flooder(t), c.workOfRefusal(size))
}

// flooder returns the party that owes for the tenant's refusals.
func (ts *tenants) flooder(t *tenant) *tenant {
	if t.Name == "" {
		return &ts.groups[0]
	}
	return t
}

// Defers implements netloop.Deferrer. A connection is still read once in each usual deadline, so one whose flood has ended catches up.
func (c *conn) Defers() bool {
	if c.rests() {
		return true
	}
	if c.flooding.refused == nil {
		return false
	}
	f := c.front
	now, usual := f.loop.Now(), f.g.state.Load().usualDeadline()
	limit := usual / burstDivisor
	if c.isBacklogged() {
		limit /= 2
	}
	if now-c.flooding.readAt < usual && !f.refusing.HasRoom(f.g.tenants.flooder(c.flooding.refused), limit) {
		c.flooding.catchesUp = true
		return true
	}
	c.flooding.readAt = now
	return false
}
