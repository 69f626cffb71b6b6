package dispatch

import (
	"slices"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/registrar"
	"larkspur/internal/serve/share"
)

// uptimesEvery is how often a client is told the registrars' uptimes. It is well within the time between two restarts in a row.
const uptimesEvery = time.Second

// pinMargin is left of a response's deadline and of its hold, when it stops waiting for a pin.
const pinMargin = time.Second

// idState is how far a query has got with winning its ID.
type idState struct {
	reserving bool // the registrars have yet to answer
	moved     bool // it is a second attempt, and the first may have the ID
	awaitsID  bool // it is kept from the policy and the relay until its ID is won

	// The rest is only for an ID that this dispatcher reserves.
	needsGrant bool
	pinning    bool // that has been asked for
	grant      registrar.Hold
}

// reserve asks the registrars to reserve the query's ID, unless its sender does that, or generated the ID.
func (q *query) reserve(now time.Duration, in *wire.Query) {
	q.idState = idState{reserving: !in.Reserved && !in.Generated}
	if q.reserving {
		q.needsGrant, q.moved = true, in.Attempt&wire.SecondAttempt != 0
		q.d.reserver.Reserve(q.client.request(in.Key, in.Digest, q.party, in.Attempt, in.Sent, q.reserveBy(now)), &q.grant, q.handle)
	}
}

// request returns what to ask the registrars for one of the client's queries, given its ID, and the earliest that it may
// have been sent on the client's clock.
func (c *client) request(key uint64, digest wire.Digest, of *share.Party, attempt uint32, sent, by time.Duration) registrar.Request {
	sender := of.Sender()
	if of.Tenant == nil {
		sender = uint32(c.opened) // it tells the connections apart
	}
	sentAfter := min(c.heard, c.local(sent)) - wire.MaxFirstTrip
	r := registrar.Request{Key: registrar.KeyOf(of.Tenant, key, digest), Attempt: attempt, Sender: sender, SentAfter: sentAfter, By: by, Stock: c.proxy}
	if c.proxy {
		c.asProxy.trail.Add(r.Key)
	}
	return r
}

// fromBeforeSleep reports whether this host has slept for long since the connection opened. What the client sent meanwhile
// may arrive at any time, and its pings would make it look new.
func (c *client) fromBeforeSleep() bool {
	return !c.gateway && c.d.reserver != nil && c.d.reserver.Sleep().LongSince(c.opened)
}

// checkGrant keeps a response from leaving once the ID's grants have lapsed, since another attempt may have had one.
func (q *query) checkGrant(now time.Duration) {
	if q.needsGrant && causes[q.cause].outcome.IsResponse() && !q.grant.Stands(now) {
		q.cause = lapsed
	}
}

// pinID reports whether the query's response waits for its ID to be pinned. It does if the client may wait for longer than a hold
// stands, since the reply can take as long: on a slow link, or if the client is paused. Without a pin it goes all the same, and the
// client takes it only while the hold stands.
func (q *query) pinID(now time.Duration) bool {
	if q.grant.OnRenewal == nil || q.pinning || !causes[q.cause].outcome.IsResponse() {
		return false
	}
	till, by := q.by(2*q.limit), min(q.Deadline, q.grant.Until())-pinMargin
	q.pinning = true
	q.grant.Confirm(till, by, func(pinned bool) {
		q.held--
		if pinned {
			q.client.tellRenewed(q.tag, till, true)
		}
		q.answer(q.d.env.Now())
	})
	q.held++
	return true
}

// releaseID ends the query's hold. A pin is made again until the client has read the reply,
// or has closed the connection.
func (q *query) releaseID() {
	if c := q.client; q.needsGrant {
		if q.pinning && !c.closed {
			echoed := c.echoed
			q.grant.Linger(func() bool { return !c.hungUp && c.mayNotHaveRead(echoed) })
		}
		q.grant.Release()
	}
}

// mayNotHaveRead reports whether the client may lack a frame that was written when its latest Echo was that.
func (c *client) mayNotHaveRead(echoed time.Duration) bool {
	return c.read <= echoed
}

// tellRenewed tells the client how long it may end a query itself.
func (c *client) tellRenewed(tag uint64, until time.Duration, pinned bool) {
	if !c.closed {
		(&wire.Renewed{Tag: tag, Until: until - c.skew.Local(0), Pinned: pinned}).Send(c.conn)
	}
}

// mayBeRepeat reports whether the query is so likely to be a duplicate that it should win its ID before it takes machine
// time, here or in another cell.
func (q *query) mayBeRepeat() bool {
	if !q.reserving {
		return false
	}
	return (q.moved && q.d.readiness.serving > 0) || q.d.repeats.Common(q.d.reserver, q.limit)
}

// reserveBy returns when to stop waiting for the registrars. "Unavailable" should reach the client before it reserves the
// ID itself, which would make its retry a duplicate. A query that came too late for that still gets a short try,
// but not so long that the client would hang up first.
func (q *query) reserveBy(now time.Duration) time.Duration {
	usual, try := q.by(wire.ReserveWithin(q.limit))-q.client.hop, now+wire.ReserveTry(q.limit, q.by(q.limit)-now)
	return min(max(usual, try), q.by(q.limit+q.limit/2))
}

// verdict takes the registrars' word on a query's ID. Any but Won overrules the cause that the query has ended with,
// even if it has its scores.
func (d *Dispatcher) verdict(handle uint64, v registrar.Verdict) {
	q := d.queries.all[handle]
	q.reserving = false
	if !q.moved {
		d.repeats.Note(v)
	}
	why := q.cause
	switch v {
	case registrar.Duplicate:
		why = seenBefore
	case registrar.Unknown:
		why = unreserved
	case registrar.NoRoom:
		why = noRoomForID
	case registrar.Won:
		q.shareHold()
	}
	if why != undecided {
		q.Ended = false
		q.end(d.env.Now(), why)
		return
	}
	q.client.won.Add(q.tag)
	if q.awaitsID {
		q.place(d.env.Now(), q.rows(), false)
	}
}

// shareHold keeps the client told of the hold, if the query may outlast the one that the client counts from its own sending.
func (q *query) shareHold() {
	if wire.GiveUpAfter(q.limit)+wire.MaxFirstTrip > registrar.Window {
		q.grant.OnRenewal = func() { q.client.tellRenewed(q.tag, q.grant.Until(), false) }
		q.grant.OnRenewal()
	}
}

// tellWon tells the client which of its queries have won their IDs. Call it when a write to the client is due anyway.
func (c *client) tellWon() { c.won.Flush(c.conn) }

var holders = [...]wire.Holder{
	registrar.Won: wire.ThisAttempt, registrar.Duplicate: wire.AnotherAttempt, registrar.Unknown: wire.UnknownHolder, registrar.NoRoom: wire.UnknownHolder,
}

// reserve wins or renews an ID that the client holds itself. The clock comes before the verdict, so the client counts none by a
// clock that has stood still.
func (c *client) reserve(m wire.Reservation) {
	tell := func(v registrar.Verdict) {
		c.tellTime(m.Asked)
		(&wire.Verdict{Attempt: m.Attempt, Holder: holders[v], Asked: m.Asked}).Send(c.conn)
	}
	if c.d.snapshot == nil || !c.skew.Known() || c.party.Revoked() {
		tell(registrar.Unknown)
		return
	}
	c.d.reserver.ReserveForClient(c.request(m.Key, m.Digest, c.party, m.Attempt, m.Sent, c.local(m.By)-c.hop), m.Renews, tell)
}

// tellTime answers a frame that the client stamped at asked.
func (c *client) tellTime(asked time.Duration) {
	if c.d.reserver == nil {
		return
	}
	c.echoed = max(c.echoed, asked)
	m := wire.Clock{Echo: asked, Now: c.d.reserver.Uptime(), Deep: c.proxy && c.d.reserver.Deep()}
	if c.heard >= c.uptimesAt {
		m.Registrars = c.d.reserver.Uptimes()
		if m.Registrars != nil {
			c.uptimesAt = c.heard + uptimesEvery
		}
	}
	m.Send(c.conn)
}

// tunnel takes a frame from a dispatcher that reaches the registrars through this one.
func (c *client) tunnel(body []byte) (err error) {
	switch {
	case c.toRegistrar != nil:
		return c.toRegistrar.Pass(body)
	case c.d.reserver == nil:
		c.close()
	default:
		c.toRegistrar, err = c.d.reserver.Tunnel(c.conn, body, c.close)
	}
	return err
}

// peerAddrs lists the other dispatchers, from the one after this one on, so that no single one carries every tunnel.
func (d *Dispatcher) peerAddrs() (addrs []string) {
	all := d.snapshot.Membership.Dispatchers
	self := slices.IndexFunc(all, func(x config.Dispatcher) bool { return x.Name == d.env.Self().Name })
	for _, x := range slices.Concat(all[self+1:], all[:max(self, 0)]) {
		addrs = append(addrs, x.Addr)
	}
	return addrs
}

// othersReachRegistrars reports whether some client knows of a dispatcher that reaches the registrars. One that can't
// reach them has no other way to tell its own partition from their outage. Other dispatchers don't count, since they pass
// their queries on to this cell.
func (d *Dispatcher) othersReachRegistrars(now time.Duration) bool {
	return slices.ContainsFunc(d.clients, func(c *client) bool {
		return !c.gateway && c.seesRegistrars && now-c.heard < cutOffAfter
	})
}
