package virtual

import (
	"fmt"
	"io"
	"os"
	"syscall"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/node/alarm"
	"larkspur/internal/base/node/frame"
	"larkspur/internal/base/payload"
	"larkspur/lab/cost"
)

// DialTimeout is how long a dial to a frozen or cut-off node hangs.
const DialTimeout = 5 * time.Second

// socketBuffer is how many unread bytes the two hosts take before Pending grows. Between lanes they take any amount.
const socketBuffer = 1 << 20

type state uint8

const (
	open state = iota
	dialing
	accepting
	closed
)

// conn is one end of a connection.
type conn struct {
	node       *Node
	other      *conn
	otherLane  int
	handler    node.Handler
	out        []byte
	shared     []sharedPiece // of out
	drafted    int           // the bytes at the end of out that a node.Draft has yet to fill
	counted    int           // the bytes of out that Flush has counted a write for
	held       []packet      // sent to this end, and held back by a cut
	unread     int           // bytes sent from this end and not yet delivered
	alarm      alarm.Alarm   // the dial's timeout, and afterwards the end of a hold
	state      state
	dirty      bool
	dozing     bool
	crosses    bool          // its ends are in two zones
	waited     time.Duration // by the frames being delivered
	delivering payload.Ref   // the frame that the handler has, if it is large
	lastRead   uint64        // the lane's turn in which it was last read

	delay        time.Duration // of packets to this end, as of the world's delayVersion
	delayVersion int
	lastArrival  time.Duration // of the latest delayed packet

	peer     node.Peer // a copy, as its node is in another core's cache
	index    int       // in node.conns
	wantRole node.Role
	accept   func(node.Conn) node.Handler
}

func newConn(n, peer *Node, s state) *conn {
	c := &conn{node: n, otherLane: peer.lane.index, peer: peer.self, state: s, crosses: crosses(n, peer)}
	c.alarm.Fire = func() {
		if c.state == dialing {
			c.fail(os.ErrDeadlineExceeded)
		} else {
			c.markDirty()
		}
	}
	return c
}

func (c *conn) join() {
	c.index = len(c.node.conns)
	c.node.conns = append(c.node.conns, c)
}

func (c *conn) isCut() bool {
	a, b := c.node.main, c.other.node.main
	return a.cuts.Blocks(a.self, b.self) || b.cuts.Blocks(b.self, a.self)
}

// send puts a packet on the wire, once the true time has caught up with the node's clock.
func (c *conn) send(kind packetKind, data []byte) {
	if t := c.node.thread(); t.cpu != nil && t.awake && t.cpu.holdsCore {
		t.later(action{at: c.node.Now() - c.node.origin, from: c, kind: kind, data: data})
	} else {
		c.node.lane.send(c.otherLane, c.other, kind, data)
	}
}

func (c *conn) Peer() node.Peer { return c.peer }

func (c *conn) Pending() int {
	if c.state == closed {
		return 0
	}
	return len(c.out) + max(0, c.unread-socketBuffer)
}

func (c *conn) Reserve(kind byte, size int, hold time.Duration) (body []byte) {
	n := c.node
	if c.state == closed {
		return make([]byte, size)
	}
	if c.out == nil {
		c.out = n.lane.buffer()
	}
	n.chargeFrame()
	c.out, body = frame.Append(c.out, kind, size)
	switch {
	case c.dirty || c.state == dialing:
	case hold <= 0:
		c.markDirty()
	case hold < n.timers.When(&c.alarm)-n.Now():
		n.set(&c.alarm, n.Now()+hold)
	}
	return body
}

func (c *conn) markDirty() {
	if n := c.node; !c.dirty {
		c.dirty = true
		n.dirty = append(n.dirty, c)
		if !n.awake {
			n.wake()
		}
	}
}

// Flush serves node.Flush. If work takes no time, the frames still leave at the end of the turn, which is the same instant. But
// real sockets would take one write for them, and another for any that follow.
func (c *conn) Flush() {
	switch {
	case !c.dirty || c.state != open:
	case c.node.cpu != nil:
		c.flush()
	default:
		c.countWrite()
	}
}

func (c *conn) countWrite() {
	if len(c.out) > c.counted {
		c.chargeWrite(c.out[c.counted:])
		c.counted = len(c.out)
	}
}

func (c *conn) flush() {
	c.dirty = false
	if c.state != open || len(c.out) == 0 {
		return
	}
	c.gather()
	if !c.alarm.Stopped() {
		c.node.timers.Set(&c.alarm, node.Never)
	}
	if c.otherLane == c.node.lane.index {
		c.unread += len(c.out)
	}
	c.countWrite()
	c.send(packetData, c.out)
	c.out, c.counted = nil, 0
}

func (c *conn) Close() {
	if c.state != closed {
		c.flush()
		c.hangUp()
	}
}

func (c *conn) hangUp() {
	n := c.node
	c.gather()
	c.state, c.out = closed, nil
	n.timers.Set(&c.alarm, node.Never)
	last := n.conns[len(n.conns)-1]
	n.conns[c.index], last.index = last, c.index
	n.conns = n.conns[:len(n.conns)-1]
	c.send(packetClose, nil)
}

func (c *conn) fail(err error) {
	c.hangUp()
	c.handler.Closed(c, err)
}

func (c *conn) receive(p *packet) {
	switch {
	case p.kind == packetData:
		if c.otherLane == c.node.lane.index {
			c.other.unread -= len(p.data)
		}
		n := c.node
		if c.lastRead != n.lane.turns {
			c.lastRead = n.lane.turns
			n.Charge(cost.Read, 1)
		}
		for rest := p.data; len(rest) > 0 && c.state == open; {
			kind, body, after := frame.Cut(rest)
			c.chargeArrival(kind, body)
			c.waited = 0
			if p.dozed {
				c.waited = n.busyUntil - p.at
			}
			if c.crosses {
				n.lane.countCrossing(kind, body)
			}
			c.deliver(kind, body)
			rest = after
		}
		c.node.lane.recycle(p.data)
	case c.state == closed:
	case p.kind == packetDial:
		c.state = open
		c.send(packetAccept, nil)
		c.handler = c.accept(c)
		if c.handler == nil {
			c.Close()
		} else if c.state == open {
			c.handler.Opened(c)
		}
	case p.kind == packetAccept && c.Peer().Role != c.wantRole:
		c.fail(fmt.Errorf("the peer is a %s, not a %s", c.Peer().Role, c.wantRole))
	case p.kind == packetAccept:
		c.state = open
		c.node.timers.Set(&c.alarm, node.Never)
		c.markDirty()
		c.handler.Opened(c)
	case c.state == dialing:
		c.fail(syscall.ECONNREFUSED)
	default:
		c.fail(io.EOF)
	}
}
