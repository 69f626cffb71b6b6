package registrar

import (
	"encoding/json"
	"fmt"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
)

// A reserver that reaches no majority tries to reach the registrars through other dispatchers. It still isn't Reachable, so
// callers and machines go elsewhere if they can. Those that can't are served, and open queries keep their IDs.
//
// Each tunnel is one connection to a peer, joined to one from there to a registrar, so the protocol holds from end to end.
// Its first frame holds the registrar's address, and the first that comes back a farEnd. Each later one holds a frame's
// kind and then its body.

// tunnelAfter is how long a reserver goes without a majority before it tries that. It leaves time to renew a Hold.
const tunnelAfter = 500 * time.Millisecond

// farEnd is who answered at a registrar's address.
type farEnd struct {
	Name string `json:"name"`
}

// reviewTunnels opens and closes the reserver that goes through peers.
func (c *Reserver) reviewTunnels(now time.Duration) {
	switch {
	case c.Peers == nil || c.Reached():
		c.reachedAt = now
		if c.indirect != nil && len(c.indirect.sent)+len(c.indirect.filling.reservations) == 0 {
			c.indirect.disconnect()
			c.indirect = nil
		}
	case c.indirect == nil && now-c.reachedAt >= tunnelAfter && len(c.Peers()) > 0:
		c.indirect = NewReserver(&tunnels{c.env, c.Peers, map[string]int{}}, c.lineup.Addrs, c.verdict)
		c.indirect.direct, c.indirect.sleep = c, c.sleep
	}
}

// way returns the reserver that should carry a reservation.
func (c *Reserver) way() *Reserver {
	if c.indirect != nil && !c.Reached() && c.indirect.Reached() {
		return c.indirect
	}
	return c
}

// tunnels is an Env on which each dial goes through the next of the peers.
type tunnels struct {
	node.Env
	peers func() []string
	tries map[string]int // by the registrar's address
}

func (e *tunnels) Dial(addr string, _ node.Role, h node.Handler) node.Conn {
	via, t := "", &nearEnd{handler: h}
	if peers := e.peers(); len(peers) > 0 {
		via = peers[e.tries[addr]%len(peers)]
	}
	e.tries[addr]++
	t.Conn = e.Env.Dial(via, node.Dispatcher, t)
	copy(t.Conn.Reserve(wire.KindTunnel, len(addr), 0), addr)
	return t
}

// nearEnd is a connection to a registrar, over one to a peer.
type nearEnd struct {
	node.Conn
	handler node.Handler
	peer    node.Peer
}

func (t *nearEnd) Peer() node.Peer { return t.peer }

func (t *nearEnd) Reserve(kind byte, size int, hold time.Duration) []byte {
	return wrap(t.Conn, kind, size, hold)
}

func wrap(c node.Conn, kind byte, size int, hold time.Duration) []byte {
	b := c.Reserve(wire.KindTunnel, 1+size, hold)
	b[0] = kind
	return b[1:]
}

func (t *nearEnd) Opened(node.Conn) {}

// Closed leaves a tunnel that never opened to the link's own timeout, so that an outage of the registrars costs few handshakes.
func (t *nearEnd) Closed(_ node.Conn, err error) {
	if t.peer.Role != "" {
		t.handler.Closed(t, err)
	}
}

func (t *nearEnd) Frame(_ node.Conn, kind byte, body []byte) {
	var far farEnd
	switch {
	case kind != wire.KindTunnel || len(body) == 0: // what a dispatcher tells every client
	case t.peer.Role != "":
		t.handler.Frame(t, body[0], body[1:])
	case json.Unmarshal(body, &far) == nil:
		t.peer = node.Peer{Role: node.Registrar, Name: far.Name}
		t.handler.Opened(t)
	}
}

// Tunnel is the peer's part: it joins a connection from another dispatcher to a registrar.
type Tunnel struct {
	from, to node.Conn
	ended    func()
}

// Tunnel takes the first frame of a tunnel. It calls ended if the registrar's connection ends.
func (c *Reserver) Tunnel(from node.Conn, first []byte, ended func()) (*Tunnel, error) {
	addr := string(first)
	if from.Peer().Role != node.Dispatcher || c.linkTo(addr) == nil {
		return nil, fmt.Errorf("a tunnel may lead only from a dispatcher to one of the cluster's registrars, and not to %q", addr)
	}
	t := &Tunnel{from: from, ended: ended}
	t.to = c.env.Dial(addr, node.Registrar, t)
	return t, nil
}

// Pass takes each later frame.
func (t *Tunnel) Pass(body []byte) error {
	if len(body) == 0 {
		return wire.ErrMalformed
	}
	copy(t.to.Reserve(body[0], len(body)-1, 0), body[1:])
	return nil
}

// Close closes the connection to the registrar.
func (t *Tunnel) Close() { t.to.Close() }

// Opened implements node.Handler.
func (t *Tunnel) Opened(c node.Conn) {
	node.SendJSON(t.from, wire.KindTunnel, farEnd{c.Peer().Name})
}

// Frame implements node.Handler.
func (t *Tunnel) Frame(_ node.Conn, kind byte, body []byte) {
	copy(wrap(t.from, kind, len(body), 0), body)
}

// Closed implements node.Handler.
func (t *Tunnel) Closed(node.Conn, error) { t.ended() }
