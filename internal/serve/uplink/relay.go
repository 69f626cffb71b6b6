package uplink

import (
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/node/checked"
)

// A dispatcher that reaches no leader sends its summaries through a peer that does. Without that second path the leader
// could not tell a dispatcher that is cut off from the controllers, and still serving, from one that was lost together
// with its machines. With it, the leader may take lasting silence for loss. Config snapshots come down the same path, from
// any peer that has a newer one, so a revoked token or a drained machine is known wherever the cluster is heard at all.
// Orders for shared machines come through the peer that took the latest summary.

// Frame kinds of the second path. The dispatcher that lacks a leader dials its peers where clients do.
const (
	// KindRelay goes from one dispatcher to another. If empty it asks whether the peer has a leader, and the answer is
	// KindAck or KindNotLeader. Otherwise it holds a config.Summary as JSON: a full one for that leader, or
	// on, one with only a version. From then on too, a peer that has a later version answers either with KindPassed.
	KindRelay byte = iota + 62
	// KindRelayed goes from a dispatcher to the leader, and holds a Relayed as JSON.
	KindRelayed
)

// KindPassed goes from one dispatcher to another, and holds a whole config.Update as JSON.
const KindPassed byte = 90

// Relayed is a summary that came through a peer.
type Relayed struct {
	Dispatcher string         `json:"dispatcher"`
	Summary    config.Summary `json:"summary"`
	// Used and Passed are as in the dispatcher's Join.
	Used   Used `json:"used,omitzero"`
	Passed Used `json:"passed,omitzero"`
}

// report is what a KindRelay frame holds.
type report struct {
	config.Summary
	Used   Used `json:"used,omitzero"`
	Passed Used `json:"passed,omitzero"`
}

const (
	// peersAsked is how many peers are asked in each period until one has a leader. If half of them have none, seven
	// periods in eight find one at once, and an election costs each dispatcher only about ten handshakes.
	peersAsked = 3
	// isolatedAfter is how long no peer may answer: eight periods, or 24 peers.
	isolatedAfter = 8 * SummaryEvery
)

// relay looks for a peer with a leader, while the link has none.
type relay struct {
	link       *Link
	timer      node.Timer
	membership []config.Dispatcher
	peers      []*peer
	turn       int               // index in the membership of the next peer to ask
	helper     string            // the address of the peer that took this period's summary, if one did
	heard      time.Duration     // from a leader or any peer
	led        time.Duration     // when it last had a leader, or a peer with one
	helped     map[string]helped // by name
}

// helped is a peer whose summary has lately been relayed.
type helped struct {
	conn node.Conn
	at   time.Duration
}

// peer is a connection to another dispatcher.
type peer struct {
	relay *relay
	addr  string
	conn  node.Conn
	asked time.Duration // when the oldest unanswered question was sent, or Never
}

func newRelay(l *Link) *relay {
	r := &relay{link: l, turn: l.env.Rand().IntN(1 << 20), heard: l.env.Now(), led: l.env.Now(), helped: map[string]helped{}}
	r.timer = node.Every(l.env, SummaryEvery, r.askPeers)
	return r
}

// Isolated reports whether the dispatcher has peers, and reaches neither one of them nor a leader. If there is a leader,
// it takes this dispatcher for lost, and replaces the machines that stay here.
func (l *Link) Isolated() bool { return l.env.Now()-l.relay.heard > isolatedAfter }

// Leaderless returns for how long no summary has had a way to a leader.
func (l *Link) Leaderless() time.Duration { return l.env.Now() - l.relay.led }

// ServeRelay handles a KindRelay frame from another dispatcher.
func (l *Link) ServeRelay(from node.Conn, body []byte) error {
	switch {
	case from.Peer().Role != node.Dispatcher:
		return errors.New("only a dispatcher may relay a summary")
	case len(body) == 0 && l.joined:
		from.Reserve(KindAck, 0, 0)
	case len(body) == 0:
		from.Reserve(KindNotLeader, 0, 0)
	default:
		var r report
		if err := checked.ReadJSON(KindRelay, body, &r); err != nil {
			return err
		}
		if l.joined && r.Full {
			checked.SendJSON(l.conn, KindRelayed, Relayed{from.Peer().Name, r.Summary, r.Used, r.Passed})
			l.relay.helped[from.Peer().Name] = helped{from, l.env.Now()}
		}
		if r.Version < l.used.Version && from.Pending() < len(l.whole()) {
			checked.Send(from, KindPassed, l.whole())
		}
	}
	return nil
}

func (r *relay) askPeers() {
	l, helper := r.link, r.helper
	r.helper = ""
	maps.DeleteFunc(r.helped, func(_ string, h helped) bool { return l.env.Now()-h.at > patience })
	switch {
	case l.joined || len(r.membership) < 2:
		r.hangUp()
		r.heard = l.env.Now()
	case helper != "":
		r.ask(helper)
	default:
		for range min(peersAsked, len(r.membership)) {
			r.turn = (r.turn + 1) % len(r.membership)
			if r.membership[r.turn].Name != l.opts.Self.Name {
				r.ask(r.membership[r.turn].Addr)
			}
		}
	}
}

func (r *relay) ask(addr string) {
	env := r.link.env
	i := slices.IndexFunc(r.peers, func(p *peer) bool { return p.addr == addr })
	if i < 0 {
		p := &peer{relay: r, addr: addr, asked: node.Never}
		p.conn = env.Dial(addr, node.Dispatcher, p)
		i, r.peers = len(r.peers), append(r.peers, p)
	}
	p := r.peers[i]
	p.asked = min(p.asked, env.Now())
	if env.Now()-p.asked < patience {
		p.conn.Reserve(KindRelay, 0, 0)
		return
	}
	p.conn.Close()
	p.Closed(p.conn, nil)
	r.ask(addr)
}

func (r *relay) hangUp() {
	for _, p := range r.peers {
		p.conn.Close()
	}
	r.peers = nil
}

func (r *relay) close() {
	r.hangUp()
	r.timer.Set(node.Never)
}

func (*peer) Opened(node.Conn) {}

func (p *peer) Closed(node.Conn, error) {
	p.relay.peers = slices.DeleteFunc(p.relay.peers, func(other *peer) bool { return other == p })
}

func (p *peer) Frame(_ node.Conn, kind byte, body []byte) {
	r, l := p.relay, p.relay.link
	if kind == KindPassed {
		if _, _, err := l.adopt(kind, body, nil); err != nil {
			l.env.Log().Warn("refusing a peer's config snapshot", "peer", p.addr, "err", err)
		}
	}
	if kind == KindPassedOrders {
		if err := l.readOrders(kind, body); err != nil {
			l.env.Log().Warn("refusing the orders that a peer passed on", "peer", p.addr, "err", err)
		}
	}
	if kind != KindAck && kind != KindNotLeader {
		return // what a dispatcher tells every client
	}
	p.asked, r.heard = node.Never, l.env.Now()
	switch {
	case l.joined:
	case kind == KindAck && r.helper == "":
		r.helper, r.led = p.addr, l.env.Now()
		s := l.opts.Summarize(true)
		s.Full = true
		checked.SendJSON(p.conn, KindRelay, report{s, l.fromLeader, l.passed()})
	default:
		checked.SendJSON(p.conn, KindRelay, config.Summary{Version: l.used.Version})
	}
}

// whole returns the config snapshot in use, as a peer is sent it.
func (l *Link) whole() []byte {
	if l.snapshotJSON == nil {
		l.snapshotJSON, _ = json.Marshal(l.inUse.Since(nil)) // it came from JSON
	}
	return l.snapshotJSON
}
