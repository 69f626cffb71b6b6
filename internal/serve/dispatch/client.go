package dispatch

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"larkspur/internal/base/memory"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/bulletin"
	"larkspur/internal/serve/dispatch/health"
	"larkspur/internal/serve/ingress"
	"larkspur/internal/serve/ration"
	"larkspur/internal/serve/shadow"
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
	// copies takes the place of party if the connection brings copies for shadow versions, and is otherwise nil.
	copies    *share.Party
	gateID    uint64 // see gateParty
	rations   ration.Holder
	overShare bool // that was the cause of the latest refusal that counted towards them
	// link reads its queries, holds their IDs, and writes the replies.
	link ingress.Conn

	path           health.ClientPath
	assured        time.Duration // when it was last sent a sign of life, for a ping or for part of a frame
	urgency        health.Urgency
	seesRegistrars bool // as its last ping said
}

func (c *client) Opened(node.Conn) {
	c.link.Open(c.d.ingress, c.conn, (*cellOf)(c))
	c.d.clients = append(c.d.clients, c)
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
	if c.party != nil && !c.link.IsClosed() {
		c.party.Conns--
	}
	c.link.Closed(err)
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
	if !c.link.Hear(now) {
		return
	}
	var err error
	switch kind {
	case wire.KindPing:
		err = c.ping(now, body)
	case wire.KindShares:
		if c.gateway {
			err = c.d.shares.intake.Parse(body)
		}
	case wire.KindToken:
		err = c.takeToken(body)
	case wire.KindZone:
		err = c.hearZone(body)
	case wire.KindAskConfig:
		err = c.tellConfig(body)
	case wire.KindDebuts:
		err = c.hearDebuts(now, body)
	case wire.KindCrashes:
		err = c.hearCrashes(now, body)
	case wire.KindCompare:
		err = c.hearComparison(body)
	case kindRelaying:
		c.relay = c.gateway
	case shadow.KindCopies:
		if c.gateway {
			c.copies = share.NewSender()
		}
	case uplink.KindRelay:
		err = c.d.uplink.ServeRelay(c.conn, body)
	default:
		err = c.link.Frame(now, kind, body, later)
	}
	if err != nil {
		c.drop(err)
	}
}

func (c *client) ping(now time.Duration, body []byte) error {
	var p wire.Ping
	if err := cmp.Or(p.Parse(body), c.checkConns()); err != nil {
		return err
	}
	c.timePing(now, c.link.Ping(now, &p))
	c.seesRegistrars, c.assured = p.Registrars, now
	c.d.sendStatus(c, p.Now)
	return nil
}

// Receiving implements node.Receiver. The client's pings may be stuck behind the frame, so it is told that this end is alive.
func (c *client) Receiving(node.Conn) {
	now := c.d.env.Now()
	c.link.Receiving(now)
	if now-c.assured >= wire.ReceivingEvery {
		c.assured = now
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
