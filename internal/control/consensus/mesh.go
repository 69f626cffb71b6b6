package consensus

import (
	"encoding/json"
	"fmt"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"larkspur/internal/base/node"
	"larkspur/internal/base/node/checked"
)

// Each member dials every other. It writes on the connection that it dialed, and gets only answers back. Every frame
// has a checksum, and one that fails it ends the connection.
const (
	kindHello   byte = iota + 1 // hello as JSON
	kindWelcome                 // answer, a saveTimeReport: to a hello, and to each ping
	kindPing                    // a saveTimeReport
	kindRaft                    // a Raft message as protobuf
	kindAsk                     // ask as JSON
	kindAnswer                  // answer: answer as JSON
	kindCall                    // envelope as JSON
	kindReply                   // answer: envelope as JSON
)

const (
	// linkCheck is how often a link is pinged, and how long a dial may take. A link is dialed afresh after missedPings,
	// or it would sit out TCP's backoff, many seconds, after a partition heals.
	linkCheck   = time.Second
	missedPings = 2
	// redial is the pause after a refused or closed connection.
	redial = 50 * time.Millisecond
	// maxPending bounds the bytes that wait for a peer that has stopped reading. Raft resends what is dropped.
	maxPending = 32 << 20
)

type hello struct {
	From    int    `json:"from"`
	To      int    `json:"to"`
	Members int    `json:"members"`
	Reads   int    `json:"reads,omitempty"`
	Cluster string `json:"cluster,omitempty"`
}

// mesh is a member's connections to the others.
type mesh struct {
	m      *Member
	out    []*link     // by peer; nil for the member itself
	in     []node.Conn // by peer
	reads  []int       // by peer, as the hello on its inbound connection said
	closed bool
}

func newMesh(m *Member) *mesh {
	h := &mesh{m: m, out: make([]*link, len(m.opts.Peers)), in: make([]node.Conn, len(m.opts.Peers)), reads: make([]int, len(m.opts.Peers))}
	for peer := range h.out {
		if peer != m.opts.Index {
			l := &link{mesh: h, peer: peer}
			l.timer = m.env.NewTimer(l.check)
			l.timer.Set(m.env.Now())
			h.out[peer] = l
		}
	}
	return h
}

func (h *mesh) alive(peer int) bool { return h.out[peer] != nil && h.out[peer].welcomed }

// conn returns the connection to write to a peer on, or nil.
func (h *mesh) conn(peer int) node.Conn {
	if !h.alive(peer) || h.out[peer].conn.Pending() > maxPending {
		return nil
	}
	return h.out[peer].conn
}

func (h *mesh) sendRaft(msg *pb.Message) {
	if c := h.conn(peerIndex(msg.GetTo())); c != nil {
		payload, err := proto.Marshal(msg)
		if err != nil {
			panic(err) // a Raft message has no field that can be invalid
		}
		checked.Send(c, kindRaft, payload)
	}
}

func (h *mesh) pingAll() {
	for peer := range h.out {
		if c := h.conn(peer); c != nil {
			checked.Send(c, kindPing, h.m.saveTimeReport())
		}
	}
}

func (h *mesh) close() {
	h.closed = true
	for peer, l := range h.out {
		if l != nil {
			l.hangUp()
			l.timer.Set(node.Never)
		}
		if c := h.in[peer]; c != nil {
			c.Close()
			h.in[peer] = nil
		}
	}
}

// link is the connection that a member keeps dialed to one peer.
type link struct {
	mesh     *mesh
	peer     int
	timer    node.Timer
	conn     node.Conn
	welcomed bool
	asking   bool     // a question of the recovery awaits its answer
	checks   int      // since the last answer
	slowSave slowSave // as the peer last reported
	failures int      // dials in a row that weren't welcomed
	calls    []call
	lastCall uint64
}

func (l *link) check() {
	m := l.mesh.m
	l.timer.Set(m.env.Now() + linkCheck)
	patience := int(m.Slack() / linkCheck)
	if l.welcomed {
		patience += missedPings
	}
	if l.conn != nil && l.checks < patience {
		l.checks++
		checked.Send(l.conn, kindPing, m.saveTimeReport())
		return
	}
	l.hangUp()
	l.conn = m.env.Dial(m.opts.Peers[l.peer], node.Controller, l)
	checked.SendJSON(l.conn, kindHello, hello{From: m.opts.Index, To: l.peer, Members: len(m.opts.Peers), Reads: m.opts.Reads, Cluster: m.cluster()})
}

func (l *link) hangUp() {
	if l.conn != nil {
		l.conn.Close()
	}
	l.conn, l.welcomed, l.asking, l.checks = nil, false, false, 0
	l.failCalls()
}

func (l *link) Opened(node.Conn) {}

func (l *link) Frame(c node.Conn, kind byte, body []byte) {
	if err := l.frame(kind, body); err != nil {
		l.mesh.m.env.Log().Warn("bad answer from a controller", "peer", l.peer, "err", err)
		c.Close()
		l.Closed(c, err)
	}
}

func (l *link) frame(kind byte, body []byte) error {
	body, err := checked.Read(kind, body)
	if err != nil {
		return err
	}
	first, r := !l.welcomed, l.mesh.m.recovery
	l.welcomed, l.checks, l.failures = true, 0, 0
	if kind == kindWelcome {
		l.readSaveTime(body)
	}
	switch {
	case kind == kindReply:
		var e envelope
		err = json.Unmarshal(body, &e)
		if err == nil {
			l.onReply(e)
		}
	case r != nil && first:
		r.newRound()
	case r != nil && kind == kindAnswer:
		var a answer
		l.asking = false
		err = json.Unmarshal(body, &a)
		if err == nil {
			r.onAnswer(l.peer, a)
		}
	}
	return err
}

func (l *link) Closed(node.Conn, error) {
	l.conn = nil
	l.hangUp()
	l.failures++
	l.timer.Set(l.mesh.m.env.Now() + min(time.Duration(l.failures)*redial, linkCheck))
}

// inbound handles a connection that a peer dialed.
type inbound struct {
	mesh    *mesh
	peer    int
	greeted bool
	// cluster is the peer's, as it dialed. One of another cluster is told whose this member is, and is never obeyed.
	cluster  string
	stranger bool
}

func (in *inbound) Opened(node.Conn) {}

func (in *inbound) Frame(c node.Conn, kind byte, body []byte) {
	if in.mesh.closed {
		c.Close()
	} else if err := in.frame(c, kind, body); err != nil {
		in.mesh.m.env.Log().Warn("hanging up on a controller", "peer", c.Peer().Name, "err", err)
		c.Close()
	}
}

func (in *inbound) frame(c node.Conn, kind byte, body []byte) error {
	m := in.mesh.m
	body, err := checked.Read(kind, body)
	switch {
	case err != nil:
		return err
	case !in.greeted:
		return in.greet(c, body)
	case kind != kindPing && kind != kindAsk && (in.stranger || otherCluster(in.cluster, m.named)):
		return fmt.Errorf("it belongs to another cluster, %s", in.cluster)
	case kind == kindPing:
		in.mesh.out[in.peer].readSaveTime(body)
		checked.Send(c, kindWelcome, m.saveTimeReport())
	case kind == kindRaft:
		msg := new(pb.Message)
		if err := proto.Unmarshal(body, msg); err != nil {
			return err
		}
		m.step(msg)
	case kind == kindAsk:
		var a ask
		if err := json.Unmarshal(body, &a); err != nil {
			return err
		}
		checked.SendJSON(c, kindAnswer, m.answer(a))
	case kind == kindCall && m.opts.Serve != nil:
		var e envelope
		if err := json.Unmarshal(body, &e); err != nil {
			return err
		}
		m.opts.Serve(e.Body, func(reply json.RawMessage) { checked.SendJSON(c, kindReply, envelope{e.ID, reply}) })
	default:
		return fmt.Errorf("unknown frame kind %d", kind)
	}
	return nil
}

func (in *inbound) greet(c node.Conn, body []byte) error {
	var h hello
	if err := json.Unmarshal(body, &h); err != nil {
		return err
	}
	mesh, opts := in.mesh, &in.mesh.m.opts
	if h.Members != len(opts.Peers) || h.To != opts.Index || h.From < 0 || h.From >= h.Members || h.From == h.To {
		return fmt.Errorf("the lists of controllers differ: number %d of %d took number %d of %d for number %d",
			h.From, h.Members, opts.Index, len(opts.Peers), h.To)
	}
	in.peer, in.greeted, in.cluster, in.stranger = h.From, true, h.Cluster, otherCluster(h.Cluster, mesh.m.named)
	checked.Send(c, kindWelcome, mesh.m.saveTimeReport())
	if in.stranger {
		return nil
	}
	// The old connection may still hold a vote or an acknowledgement from the peer's previous life. Read after our
	// answer to its recovery, that would be a promise which the peer doesn't know that it made.
	if old := mesh.in[h.From]; old != nil {
		old.Close()
	}
	mesh.in[h.From], mesh.reads[h.From] = c, h.Reads
	if back := mesh.out[h.From]; back.conn == nil {
		back.timer.Set(mesh.m.env.Now())
	}
	return nil
}

func (in *inbound) Closed(node.Conn, error) {
	if in.greeted && !in.stranger {
		in.mesh.in[in.peer], in.mesh.reads[in.peer] = nil, 0
		in.mesh.m.peerLost(in.peer)
	}
}
