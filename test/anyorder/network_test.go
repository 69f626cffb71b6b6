package anyorder

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"larkspur/internal/base/node"
)

type disorder int

const (
	// delaysOnly holds connections up and breaks them, but keeps each one's messages in order.
	delaysOnly disorder = iota
	// anyOrder also reorders and loses a connection's messages, and slips in ones that were sent at another time or to another node.
	anyOrder
)

type message struct {
	kind byte
	body []byte
}

// direction is who sends messages to whom, and which of them dialled.
type direction struct {
	from, to node.Role
	dialled  bool
}

// network disturbs what the nodes receive.
type network struct {
	how  disorder
	draw *rand.Rand
	// oneIn is how seldom a message is disturbed, or 0 for never. A node that has just started, and a new connection, get more of it.
	oneIn int
	// heard has a few messages of each kind, so that a rare kind is replayed as often as a common one.
	heard map[direction][][]message
}

func (n *network) remember(d direction, m message) {
	const perKind = 8
	kinds := n.heard[d]
	switch i := slices.IndexFunc(kinds, func(some []message) bool { return some[0].kind == m.kind }); {
	case i < 0:
		n.heard[d] = append(kinds, []message{m})
	case len(kinds[i]) < perKind:
		kinds[i] = append(kinds[i], m)
	default:
		kinds[i][min(n.draw.IntN(perKind), n.draw.IntN(perKind))] = m // the last places keep old ones for longer
	}
}

// disturbedEnv is a node's Env on that network.
type disturbedEnv struct {
	node.Env
	net     *network
	started time.Duration
}

func (e *disturbedEnv) Listen(addr string, accept func(node.Conn) node.Handler) (string, error) {
	return e.Env.Listen(addr, func(inner node.Conn) node.Handler {
		c := e.newConn(false)
		c.Conn = inner
		c.handler = accept(c)
		if c.handler == nil {
			return nil
		}
		return c
	})
}

func (e *disturbedEnv) Dial(addr string, role node.Role, h node.Handler) node.Conn {
	c := e.newConn(true)
	c.handler = h
	c.Conn = e.Env.Dial(addr, role, c)
	return c
}

func (e *disturbedEnv) newConn(dialled bool) *disturbedConn {
	c := &disturbedConn{env: e, dialled: dialled}
	c.resume = e.NewTimer(func() {
		c.held = false
		c.deliver()
	})
	return c
}

// disturbedConn is the role's Conn, and the real Conn's Handler.
type disturbedConn struct {
	node.Conn
	env     *disturbedEnv
	handler node.Handler
	dialled bool

	waiting  []message
	received int
	held     bool
	resume   node.Timer
	ended    error // the role hears of it after the waiting messages
	closed   bool  // the role gets no further call
}

func (c *disturbedConn) Close() {
	c.closed = true
	c.Conn.Close()
}

func (c *disturbedConn) Opened(node.Conn) {
	c.handler.Opened(c)
	c.disturb()
	c.deliver()
}

func (c *disturbedConn) Frame(_ node.Conn, kind byte, body []byte) {
	m := message{kind, bytes.Clone(body)}
	c.env.net.remember(c.direction(), m)
	c.waiting = append(c.waiting, m)
	c.received++
	c.disturb()
	c.deliver()
}

func (c *disturbedConn) Closed(_ node.Conn, err error) {
	c.ended = err
	c.deliver()
}

func (c *disturbedConn) direction() direction {
	return direction{from: c.Peer().Role, to: c.env.Self().Role, dialled: c.dialled}
}

func (c *disturbedConn) disturb() {
	n, odds := c.env.net, c.env.net.oneIn
	if c.received < 4 || c.env.Now() < c.env.started+time.Second {
		odds = min(odds, 8)
	}
	if odds == 0 || !oneIn(n.draw, odds) {
		return
	}
	if n.how == delaysOnly {
		pick(n.draw, c.hold, c.hold, c.hold, c.hold, c.reset)()
	} else {
		pick(n.draw, c.hold, c.hold, c.reset, c.shuffle, c.loseOne, c.replay, c.replay, c.replay)()
	}
}

func (c *disturbedConn) hold() {
	c.held = true
	c.resume.Set(c.env.Now() + pick(c.env.net.draw, time.Millisecond, 20*time.Millisecond, 200*time.Millisecond, 2*time.Second))
}

func (c *disturbedConn) reset() {
	c.Conn.Close()
	c.waiting, c.ended = c.waiting[:c.env.net.draw.IntN(len(c.waiting)+1)], io.EOF
}

// shuffle has the messages of the next moments arrive in any order.
func (c *disturbedConn) shuffle() {
	c.held = true
	c.env.NewTimer(func() {
		c.env.net.draw.Shuffle(len(c.waiting), func(i, j int) { c.waiting[i], c.waiting[j] = c.waiting[j], c.waiting[i] })
		c.resume.Set(c.env.Now())
	}).Set(c.env.Now() + pick(c.env.net.draw, 5*time.Millisecond, 300*time.Millisecond))
}

func (c *disturbedConn) loseOne() { c.waiting = c.waiting[:max(0, len(c.waiting)-1)] }

func (c *disturbedConn) replay() {
	n := c.env.net
	if kinds := n.heard[c.direction()]; len(kinds) > 0 {
		c.waiting = slices.Insert(c.waiting, n.draw.IntN(len(c.waiting)+1), pick(n.draw, pick(n.draw, kinds...)...))
	}
}

func (c *disturbedConn) deliver() {
	for len(c.waiting) > 0 && !c.held && !c.closed {
		m := c.waiting[0]
		c.waiting = c.waiting[1:]
		c.handler.Frame(c, m.kind, bytes.Clone(m.body))
	}
	if c.ended != nil && !c.held && !c.closed {
		c.closed = true
		c.handler.Closed(c, c.ended)
	}
}
