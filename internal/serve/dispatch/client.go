package dispatch

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/config"
	"larkspur/internal/base/memory"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/bulletin"
	"larkspur/internal/serve/delay"
	"larkspur/internal/serve/registrar"
	"larkspur/internal/serve/share"
	"larkspur/internal/serve/uplink"
)

const (
	// maxUnread bounds the bytes of replies that wait for clients which have taken none for deafAfter, so that those which
	// stop reading can't use up the dispatcher's memory (journal/deaf-clients.md).
	maxUnread, deafAfter = 64 << 20, time.Second
	// Past maxUnsent bytes for all clients together, a prediction of over largeReply bytes is refused if others wait on its
	// connection. Past half as much again, it is refused in any case.
	maxUnsent, largeReply = 256 << 20, 64 << 10
	// maxRefusing is how many queries a full dispatcher may hold, without their rows, while it wins their IDs to refuse them.
	maxRefusing = maxOpenQueries / 4
)

// client is one connection that brings queries: from the client library, or from a dispatcher's gateway.
type client struct {
	d         *Dispatcher
	conn      node.Conn
	gateway   bool             // it is another dispatcher's router, or this one's own
	relay     bool             // it is the router of a relay, so its queries have been passed on
	zone      string           // that it is in, if it has said
	foreign   bool             // that is another zone than this dispatcher's
	tokenHash string           // of its tenant's token, if it showed one
	edition   bulletin.Edition // of the shares that it has been told
	// party is whose share its own queries count against.
	party *share.Party
	// skew maps the client's clock onto this one. See local.
	skew    node.Skew
	skewHop node.Skew     // the network time that skew includes. Like skew, it falls at once, and rises only as fast as clocks drift
	hop     time.Duration // one way
	pings   delay.Path    // how much later than the quickest they came
	// pinged is when its latest ping came, opened when it connected, and heard when its latest frame, or part of one, came.
	pinged       time.Duration
	opened       time.Duration
	heard        time.Duration
	assured      time.Duration // when it was last sent a sign of life, for a ping or for part of a frame
	echoed, read time.Duration // on its clock: the latest Echo that it has been sent, and that it has read
	uptimesAt    time.Duration // when it is next told the registrars'
	// lastReply is when the latest reply to it was ready.
	lastReply time.Duration
	gap       time.Duration // the mean time between replies
	open      int           // queries without a reply
	replies   []*query      // held until replyBy, to share one write
	replyBy   time.Duration
	urgency   urgency
	closed    bool
	hungUp    bool // the connection has ended at its end too, so nothing more can reach it

	asProxy        proxyState
	proxy          bool              // it passes its answers on to stock clients
	toRegistrar    *registrar.Tunnel // nil unless the connection is one
	won            wire.Won          // its queries whose IDs are won, and which it hasn't been told of
	seesRegistrars bool              // as its last ping said
}

func (c *client) Opened(node.Conn) {
	c.heard, c.gap = c.d.env.Now(), holdDivisor*maxHold
	c.opened, c.d.clients = c.heard, append(c.d.clients, c)
	if err := c.identify(c.conn.Peer().TokenHash); err != nil {
		c.drop(err)
		return
	}
	if c.d.opts.Tracer != nil {
		c.conn.Reserve(wire.KindTrace, 0, 0)
	}
	c.d.sendMembership(c.conn)
}

func (c *client) Closed(_ node.Conn, err error) {
	if c.party != nil && !c.closed {
		c.party.Conns--
	}
	if c.toRegistrar != nil {
		c.toRegistrar.Close()
	}
	c.closed, c.hungUp = true, c.hungUp || err != nil
	c.d.clients = remove(c.d.clients, c)
}

func (c *client) Frame(_ node.Conn, kind byte, body []byte) { c.handle(kind, body, nil) }

// Pieces implements node.PieceHandler, so that a query from this process's own gateway keeps the buffer that it landed in.
func (c *client) Pieces(_ node.Conn, kind byte, pieces [][]byte) {
	if kind == wire.KindQuery {
		c.handle(kind, pieces[0], pieces[1:])
	} else {
		c.handle(kind, slices.Concat(pieces...), nil)
	}
}

// handle takes a frame. Only a query's may have later pieces.
func (c *client) handle(kind byte, body []byte, later [][]byte) {
	now := c.d.env.Now()
	c.heard = now
	if c.fromBeforeSleep() {
		c.close()
		return
	}
	c.noteProxyHeard(now)
	var err error
	switch kind {
	case wire.KindQuery:
		c.query(now, body, later)
	case wire.KindShares:
		if c.gateway {
			err = c.d.shares.intake.Parse(body)
		}
	case wire.KindToken:
		err = c.takeToken(body)
	case wire.KindZone:
		err = c.hearZone(body)
	case wire.KindProxy:
		err = c.hearProxy(body)
	case wire.KindPing:
		var p wire.Ping
		err = cmp.Or(p.Parse(body), c.checkConns())
		if err == nil {
			c.skew.Observe(p.Now, now)
			c.timePing(now, now-c.skew.Local(p.Now))
			c.hop = max(p.RoundTrip, 0) / 2
			if c.hop > 0 {
				c.skewHop.Observe(now-c.hop, now)
			}
			c.seesRegistrars, c.read = p.Registrars, p.Read
			c.tellWon()
			c.assured = now
			c.tellTime(p.Now)
			c.d.sendStatus(c, p.Now)
		}
	case wire.KindReservation:
		var m wire.Reservation
		err = m.Parse(body)
		if err == nil {
			c.reserve(m)
		}
	case wire.KindAskConfig:
		err = c.tellConfig(body)
	case wire.KindDebuts:
		err = c.hearDebuts(now, body)
	case wire.KindCrashes:
		err = c.hearCrashes(now, body)
	case kindRelaying:
		c.relay = c.gateway
	case wire.KindTunnel:
		err = c.tunnel(body)
	case uplink.KindRelay:
		err = c.d.uplink.ServeRelay(c.conn, body)
	default:
		err = fmt.Errorf("unknown frame kind %d", kind)
	}
	if err != nil {
		c.drop(err)
	}
}

// Receiving implements node.Receiver. The client's pings may be stuck behind the frame, so it is told that this end is alive.
func (c *client) Receiving(node.Conn) {
	c.heard = c.d.env.Now()
	if c.heard-c.assured >= wire.ReceivingEvery {
		c.assured = c.heard
		c.conn.Reserve(wire.KindReceiving, 0, 0)
	}
}

func (c *client) close() {
	c.conn.Close()
	c.Closed(c.conn, nil)
}

func (c *client) drop(err error) {
	c.d.env.Log().Warn("dropping a client", "client", c.conn.Peer().Name, "error", err)
	c.close()
}

// dropStuckClients bounds the replies that wait for clients which have stopped reading. Those that hold the most go first.
func (d *Dispatcher) dropStuckClients() {
	for d.sumOverClients((*client).unread) > memory.Bound(maxUnread) {
		c := slices.MaxFunc(d.clients, func(a, b *client) int { return cmp.Compare(a.unread(), b.unread()) })
		c.drop(errors.New("it doesn't read its replies"))
	}
}

func (d *Dispatcher) sumOverClients(of func(*client) int) (sum int) {
	for _, c := range d.clients {
		sum += of(c)
	}
	return sum
}

func (c *client) unsent() int { return c.conn.Pending() }

// unread is unsent, if the client has stopped reading.
func (c *client) unread() int {
	if node.TakenSince(c.conn, c.d.env.Now()-deafAfter) {
		return 0
	}
	return c.unsent()
}

// hasRoomFor reports whether a prediction of that size may be written.
func (c *client) hasRoomFor(size int) bool {
	if size <= largeReply {
		return true
	}
	all := c.d.sumOverClients((*client).unsent) + size
	most := memory.Bound(maxUnsent)
	return all <= most || (c.unsent() == 0 && all <= most+most/2)
}

// local turns a time on the client's clock into one on ours.
func (c *client) local(t time.Duration) time.Duration { return c.skew.Local(t) - c.skewHop.Local(0) }

// query admits a query, or turns it away with no reservation of its ID.
func (c *client) query(now time.Duration, body []byte, later [][]byte) {
	var q wire.Query
	var a assignment
	err := q.Parse(body, later...)
	if err == nil {
		q.Rows.Borrow(c.conn)
		a, err = c.check(&q)
	}
	switch d, party := c.d, c.partyOf(&q); {
	case err != nil:
		c.turnAway(q.Tag, wire.Invalid, err.Error())
	case party.Revoked() && party.Tenant.Withheld:
		c.turnAway(q.Tag, notNow(&q), config.CauseWithheld)
	case party.Revoked():
		c.turnAway(q.Tag, wire.Invalid, auth.ErrNoTenant.Error())
	case d.snapshot == nil:
		c.turnAway(q.Tag, notNow(&q), "this dispatcher has no configuration yet")
	case !d.hasMemory(party) && d.refusesAtOnce(&q):
		party.Count(now, false, true)
		c.turnAway(q.Tag, notNow(&q), "this dispatcher holds as many queries as it can")
	default:
		d.noteOffered(c, &q, a.track)
		c.countOrigin(q.Rows.Count)
		// The client's clock tells how long the query has been on its way, in a buffer or behind a pause.
		d.admit(now, c, party, &q, a, min(now, c.local(q.Due)))
	}
}

// refusesAtOnce reports whether a query for which there is no memory is turned away before it is opened.
func (d *Dispatcher) refusesAtOnce(q *wire.Query) bool {
	return q.Reserved || q.Generated || d.queries.open >= memory.Bound(maxOpenQueries+maxRefusing)
}

// check returns the version that should score a query, or why the query is invalid.
func (c *client) check(q *wire.Query) (assignment, error) {
	switch {
	case !c.skew.Known():
		return assignment{}, errors.New("a ping must come before the first query")
	case q.Reserved && !c.gateway:
		return assignment{}, errors.New("only a dispatcher may reserve an ID itself")
	}
	a, features := assignment{}, 0
	if c.d.listing.table != nil {
		a = c.d.assign(q)
		if a.track == nil {
			return a, fmt.Errorf("%s; it has %q", wire.NoSuchModel, c.d.listing.routes.IDs())
		}
		if a.named && !q.Reserved && c.d.isUnused(a.track) { // a gateway has said "not found" itself
			return a, fmt.Errorf("%s: no machine runs %v", wire.NoSuchModel, a.track.usage.ModelID)
		}
		features = a.track.model.Features
	}
	if err := c.d.opts.CheckFormat(q.Rows.Format, features); err != nil && !q.Unpacked {
		return a, err
	}
	return a, q.Check()
}

// isUnused reports whether a version is listed only for a rollback, and no machine in reach runs it.
func (d *Dispatcher) isUnused(t *track) bool {
	return t.Dormant && !d.listing.open() && d.policy.machinesOf(t) == 0 && !d.relay.reaches(t.target)
}

// notNow returns the outcome of a query that the dispatcher can't take at all. "Overloaded" would be the ID's one response,
// which needs a reservation unless the ID was generated. So other IDs get "unavailable", and may be retried.
func notNow(q *wire.Query) wire.Outcome {
	if q.Generated {
		return wire.Overloaded
	}
	return wire.Unavailable
}

// turnAway tells the client that a query wasn't accepted. That isn't the ID's one response, so it needs no reservation.
func (c *client) turnAway(tag uint64, outcome wire.Outcome, why string) {
	r := wire.Reply{Tag: tag, Outcome: outcome, Body: []byte(why)}
	if c.d.snapshot != nil {
		r.Version = c.d.snapshot.Version
	}
	r.Send(c.conn, 0)
	c.d.CountRefused(outcome, 1)
}
