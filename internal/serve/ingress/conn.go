package ingress

import (
	"errors"
	"fmt"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/registrar"
)

// Cell is the dispatcher as one Conn sees it.
type Cell interface {
	// Open returns a call that has yet to start, for a query whose deadline began to run at due. shed is as in Terms. The rows
	// are lent until the call is started, deferred or refused. An error turns the query away: as invalid, unless it is a NotNow.
	Open(now, due time.Duration, in *wire.Query) (call ConnCall, shed []byte, err error)
	// OpenBundle returns the call for some kept-back queries that have that in common, or nil if each must be opened.
	OpenBundle(common *wire.Query) BundleCall
	// TurnedAway counts a query that was never opened.
	TurnedAway(wire.Outcome)
	// HasMachines reports whether a query that started now would be scored here, and not passed on.
	HasMachines() bool
	// Tenant returns whose connection it is, which is nil where no tenants are declared, and whether its token is revoked.
	Tenant() (t *config.Tenant, revoked bool)
	// Close closes the connection.
	Close()
}

// NotNow is why a valid query can't be opened at present.
type NotNow string

func (n NotNow) Error() string { return string(n) }

// Conn is the stage's part of one connection that brings queries by the node protocol: from a Go client, a proxy, or a dispatcher.
// It reads the queries, maps the peer's clock onto this one, and writes the replies.
type Conn struct {
	stage *Stage
	conn  node.Conn
	cell  Cell
	// fromDispatcher says that the peer is a dispatcher, whose own stage holds the IDs of the queries that it sends.
	fromDispatcher bool
	closed         bool
	hungUp         bool // the connection has ended at the peer's end too, so nothing more can reach it
	// opened is when it connected, and heard when its latest frame, or part of one, came.
	opened, heard time.Duration
	clock         clock
	arriving      wire.Query // the one that is being admitted
	replies       replies
	won           wire.Won // its queries whose IDs are won, and which it hasn't been told of

	proxy       *registrar.Proxy  // nil unless it passes its answers on to stock clients
	toRegistrar *registrar.Tunnel // nil unless the connection is one
}

// Open starts to serve a connection.
func (c *Conn) Open(s *Stage, conn node.Conn, cell Cell) {
	now := s.env.Now()
	*c = Conn{stage: s, conn: conn, cell: cell, fromDispatcher: conn.Peer().Role == node.Dispatcher, opened: now, heard: now}
	c.replies.gap = holdDivisor * maxHold
}

// Closed takes the end of the connection. err is nil if this end has closed it.
func (c *Conn) Closed(err error) {
	if c.toRegistrar != nil {
		c.toRegistrar.Close()
	}
	c.closed, c.hungUp = true, c.hungUp || err != nil
}

// IsClosed reports whether nothing more may be written.
func (c *Conn) IsClosed() bool { return c.closed }

// Heard is when the peer's latest frame, or part of one, came.
func (c *Conn) Heard() time.Duration { return c.heard }

// Receiving notes that part of a frame has come.
func (c *Conn) Receiving(now time.Duration) { c.heard = now }

// Hear must be told of each frame before it is handled. It reports false, and closes the connection, if this host has slept for long
// since that opened. What the peer sent meanwhile may arrive at any time, and its pings would make it look new.
func (c *Conn) Hear(now time.Duration) bool {
	c.heard = now
	if r := c.stage.reserver; !c.fromDispatcher && r != nil && r.Sleep().LongSince(c.opened) {
		c.cell.Close()
		return false
	}
	return true
}

// Frame handles any frame that is the stage's, other than a ping. Only a query's may have later pieces. An error should close the connection.
func (c *Conn) Frame(now time.Duration, kind byte, body []byte, later [][]byte) error {
	switch kind {
	case wire.KindQuery:
		c.query(now, body, later)
		return nil
	case wire.KindBundle:
		return c.takeBundle(now, body)
	case wire.KindReservation:
		return c.reserveForClient(body)
	case wire.KindProxy:
		return c.hearProxy(body)
	case wire.KindTunnel:
		return c.tunnel(body)
	}
	return fmt.Errorf("unknown frame kind %d", kind)
}

// query admits a query, or turns it away with no reservation of its ID.
func (c *Conn) query(now time.Duration, body []byte, later [][]byte) {
	in := &c.arriving
	err := in.Parse(body, later...)
	if err == nil {
		in.Rows.Borrow(c.conn)
		err = c.admit(now, in)
	}
	if err != nil {
		c.turnAway(in, err)
	}
	*in = wire.Query{}
}

func (c *Conn) admit(now time.Duration, in *wire.Query) error {
	switch {
	case !c.KnowsClock():
		return errors.New("a ping must come before the first query")
	case in.Reserved && !c.fromDispatcher:
		return errors.New("only a dispatcher may reserve an ID itself")
	}
	due := c.dueOf(now, in)
	in.Back = in.Back.Within(in.Deadline)
	call, shed, err := c.cell.Open(now, due, in)
	if err != nil {
		return err
	}
	r := call.Request()
	r.conn, r.tag, r.call = c, in.Tag, call
	r.query.Open(Terms{Due: due, Deadline: in.Deadline, Back: in.Back, Shed: shed}, (*connCaller)(r), call)
	if c.stage.Log.Samples(in.Key, &in.Digest) && !c.fromDispatcher {
		r.entry = c.openEntry(now, in, &r.query.Terms)
	}
	c.replies.owed++
	if !in.NeedsID() {
		c.stage.Admit(now, &r.query, nil)
		return nil
	}
	id := ID{Request: c.request(in.Key, in.Digest, in.Attempt, in.Sent, r.reserveBy(now))}
	id.Moved = in.Attempt&wire.SecondAttempt != 0
	id.Doubtful = id.Moved && c.cell.HasMachines()
	c.stage.Admit(now, &r.query, &id)
	return nil
}

// dueOf returns when a query's deadline began to run.
//
// The peer's clock tells how long the query has been on its way, in a buffer or behind a pause. But that is only its word.
// Unbounded, it could overflow into a deadline centuries away, and the query would stay in the queue and have all others refused.
func (c *Conn) dueOf(now time.Duration, in *wire.Query) time.Duration {
	return min(max(c.clock.local(in.Due), now-4*wire.MaxDeadline), now)
}

// request describes an attempt that the peer may have sent as early as sent, on its own clock.
func (c *Conn) request(key uint64, digest wire.Digest, attempt uint32, sent, by time.Duration) registrar.Request {
	tenant, _ := c.cell.Tenant()
	sender := uint32(c.opened) // without tenants, it tells the connections apart
	if tenant != nil {
		sender = tenant.Sender()
	}
	return registrar.Request{
		Key: registrar.KeyOf(tenant, key, digest), Born: digest.Born(), Attempt: attempt, Sender: sender,
		SentAfter: min(c.heard, c.clock.local(sent)) - wire.MaxFirstTrip, By: by, Stock: c.proxy != nil, Proxy: c.proxy,
	}
}

// turnAway tells the peer that a query wasn't accepted. That must not be the ID's one response, which would need a reservation.
// So a query that may be retried is unavailable, and overloaded only if its ID was generated.
func (c *Conn) turnAway(in *wire.Query, why error) {
	r := wire.Reply{Tag: in.Tag, Outcome: wire.Invalid, Body: []byte(why.Error())}
	if _, temporary := errors.AsType[NotNow](why); temporary && in.Generated {
		r.Outcome = wire.Overloaded
	} else if temporary {
		r.Outcome = wire.Unavailable
	}
	if s := c.stage.snapshot; s != nil {
		r.Version = s.Version
	}
	r.Send(c.conn, 0)
	c.cell.TurnedAway(r.Outcome)
}

// tunnel takes a frame from a dispatcher that reaches the registrars through this one.
func (c *Conn) tunnel(body []byte) (err error) {
	switch {
	case c.toRegistrar != nil:
		return c.toRegistrar.Pass(body)
	case c.stage.reserver == nil:
		c.cell.Close()
	default:
		c.toRegistrar, err = c.stage.reserver.Tunnel(c.conn, body, c.cell.Close)
	}
	return err
}
