package gateway

import (
	"time"

	"larkspur/internal/serve/hostgate"
)

// Even a refusal takes CPU, so a large enough flood would leave none for answers, and every refusal would be late too. So once a
// front's gate has no room for a party's refusals, the front leaves the flood's HTTP/2 connections unread.

// flooding is what a front knows of one connection's part in a flood.
type flooding struct {
	deadline time.Duration // of its last query that was admitted
	// backloggedSince is when the connection's queries began to queue out of sight, or 0.
	backloggedSince time.Duration
	refused         *tenant       // whose query was refused, unless one has been admitted since
	readAt          time.Duration // when it was last read, while it had a refusal
	// credit goes up with each query that is admitted, to fullCredit, and down with each refusal. A connection that has some is
	// a bystander's, so a stray refusal doesn't leave it unread, which would make all its next queries stale.
	credit int
}

const fullCredit = 32

func (f *flooding) admit(deadline time.Duration) {
	f.deadline, f.refused, f.credit = deadline, nil, min(f.credit+1, fullCredit)
}

// backloggedFor returns for how long the connection has had more to send than the front takes. Its queries then wait in the sockets or
// in the client, where no timestamp shows it. A client that only sends in bursts fills its windows too, so some thread must also be full.
func (c *conn) backloggedFor() time.Duration {
	since := &c.flooding.backloggedSince
	if c.http1 || !c.front.g.threads.strained.Load() || !c.served.Backlogged() {
		*since = 0
		return 0
	}
	now := c.front.loop.Now()
	if *since == 0 {
		*since = now
	}
	return now - *since
}

// noteRefusal counts the work of refusing a query, of which that many bytes have been read.
func (c *conn) noteRefusal(t *tenant, size int64) {
	g, work := c.front.g, hostgate.Refusal(size)
	c.earn(hostgate.Query(0, 0))
	c.front.gate.ChargeRefusal(t.party(), work)
	g.gate.ChargeRefusal(t.party(), work)
	switch {
	case c.http1: // its client waits for each answer
	case c.flooding.credit > 0:
		c.flooding.credit--
	default:
		c.flooding.refused = t
	}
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
	now, flooder := f.loop.Now(), c.flooding.refused.party()
	mayRefuse := f.gate.MayRefuse(flooder) && f.g.gate.MayRefuse(flooder)
	if !mayRefuse && now-c.flooding.readAt < f.g.state.Load().usualDeadline() {
		return true
	}
	c.flooding.readAt = now
	return false
}
