package host

import (
	"time"

	"larkspur/internal/base/node"
)

// kindHeartbeat is an empty frame that an agent sends every heartbeatEvery, and that the other end answers.
const kindHeartbeat byte = 63

const (
	heartbeatEvery = 250 * time.Millisecond
	// silenceTimeout is how long either end waits on a silent peer.
	silenceTimeout = 3 * time.Second
)

// tether keeps a connection to one address, and dials again whenever it closes or falls silent.
type tether struct {
	env  node.Env
	addr string
	role node.Role
	// opened and frame get the connection's events. lost may be nil; its error is nil if the peer only fell silent.
	opened func(c node.Conn)
	frame  func(kind byte, body []byte)
	lost   func(err error)

	conn  node.Conn
	open  bool
	heard time.Duration
	timer node.Timer
}

func (t *tether) start() {
	t.timer = node.Every(t.env, heartbeatEvery, t.tick)
	t.tick()
}

func (t *tether) stop() {
	t.timer.Set(node.Never)
	if t.conn != nil {
		t.conn.Close()
	}
	t.conn, t.open = nil, false
}

func (t *tether) tick() {
	switch {
	case t.conn == nil:
		t.conn, t.heard = t.env.Dial(t.addr, t.role, t), t.env.Now()
	case t.env.Now()-t.heard > silenceTimeout:
		t.conn.Close()
		t.Closed(t.conn, nil)
	case t.open:
		t.conn.Reserve(kindHeartbeat, 0, 0)
	}
}

func (t *tether) Opened(c node.Conn) {
	t.open, t.heard = true, t.env.Now()
	t.opened(c)
}

func (t *tether) Frame(_ node.Conn, kind byte, body []byte) {
	t.heard = t.env.Now()
	if kind != kindHeartbeat {
		t.frame(kind, body)
	}
}

func (t *tether) Closed(_ node.Conn, err error) {
	t.conn, t.open = nil, false
	if t.lost != nil {
		t.lost(err)
	}
}
