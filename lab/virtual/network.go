package virtual

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/cut"
)

type packetKind uint8

const (
	packetData packetKind = iota
	packetDial
	packetAccept
	packetClose
	packetHeal // lets through what a cut held back
)

type packet struct {
	at    time.Duration
	to    *conn
	data  []byte
	kind  packetKind
	dozed bool // it arrived without waking its node
}

// wire holds the packets in flight. Every hop takes the same time, so a ring keeps them in order.
type wire struct {
	ring       []packet // its length is a power of two
	head, tail int
}

func (w *wire) next() time.Duration {
	if w.head == w.tail {
		return node.Never
	}
	return w.ring[w.head&(len(w.ring)-1)].at
}

func (w *wire) pop() packet {
	w.head++
	return w.ring[(w.head-1)&(len(w.ring)-1)]
}

func (w *wire) push(p packet) {
	if w.tail-w.head == len(w.ring) {
		grown := make([]packet, max(64, 2*len(w.ring)))
		for i := w.head; i < w.tail; i++ {
			grown[i&(len(grown)-1)] = w.ring[i&(len(w.ring)-1)]
		}
		w.ring = grown
	}
	w.ring[w.tail&(len(w.ring)-1)] = p
	w.tail++
}

// listener stays after its node's death, so that a cut also hides the refusal.
type listener struct {
	node   *Node
	accept func(node.Conn) node.Handler
}

// arrive brings a packet to its host, unless a cut is in the way.
func (l *Lane) arrive(p packet) {
	c := p.to
	switch {
	case p.kind == packetHeal:
		held := c.held
		c.held = nil
		for _, h := range held {
			l.arrive(h)
		}
	case c.held != nil || l.world.cuts > 0 && c.isCut(): // once one packet waits, the later ones queue behind it
		if c.held == nil {
			l.stalled = append(l.stalled, c)
		}
		buffer := p.data // it may have room for megabytes, and a long cut holds thousands of pings
		p.data = slices.Clone(buffer)
		l.recycle(buffer)
		c.held = append(c.held, p)
	case c.node.dead && p.kind == packetDial:
		c.send(packetClose, nil)
	case c.node.dead || c.state == closed:
		l.recycle(p.data)
	default:
		if p.kind == packetDial {
			c.join() // the host has the connection now, so it is reset if the process dies before accepting
		}
		p.at, p.dozed = l.now, c.dozing
		c.node.inbox = append(c.node.inbox, p)
		if !p.dozed {
			c.node.called = true
			c.node.wake()
		}
	}
}

// Cut silently stops all traffic between the node and the rule's peers. As with TCP, nothing is lost: frames, closes
// and dials arrive in order after Heal.
func (n *Node) Cut(rule cut.Rule) {
	n.main.cuts = append(n.main.cuts, rule)
	n.lane.world.cuts++
}

// Heal lifts the rule with this ID. It works on a dead node too.
func (n *Node) Heal(id int) {
	w, left := n.lane.world, n.main.cuts.Without(id)
	w.cuts -= len(n.main.cuts) - len(left)
	n.main.cuts = left
	for _, l := range w.lanes {
		for _, c := range l.stalled {
			l.send(l.index, c, packetHeal, nil) // one that another rule still cuts stalls again
		}
		l.stalled = nil
	}
}

// Listen implements node.Env. An address is any string. One that is empty or ends in ":0" is replaced by a fresh one.
func (n *Node) Listen(addr string, accept func(node.Conn) node.Handler) (string, error) {
	w := n.lane.world
	if addr == "" || strings.HasSuffix(addr, ":0") {
		addr = fmt.Sprintf("%s:%d", n.self.Name, len(w.listeners)+1)
	}
	if old, ok := w.listeners[addr]; ok && !old.node.dead {
		return "", fmt.Errorf("listen on %s: %w", addr, syscall.EADDRINUSE)
	}
	w.listeners[addr] = listener{n, accept}
	return addr, nil
}

// Dial implements node.Env.
func (n *Node) Dial(addr string, role node.Role, h node.Handler) node.Conn {
	n.Dials++
	l, ok := n.lane.world.listeners[addr]
	if !ok {
		l.node = &Node{lane: n.lane, dead: true}
		l.node.main = l.node
	}
	c := newConn(n, l.node, dialing)
	if n.dead {
		c.state = closed
		return c
	}
	c.handler, c.wantRole = h, role
	c.join()
	c.other = newConn(l.node, n, accepting)
	c.other.other, c.other.accept = c, l.accept
	c.send(packetDial, nil)
	n.set(&c.alarm, n.Now()+DialTimeout)
	return c
}
