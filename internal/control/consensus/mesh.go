package consensus

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"larkspur/internal/base/node"
	"larkspur/internal/base/node/checked"
)

// Each member dials every other. It writes on the connection that it dialed, and gets only answers back. Every frame
// has a checksum, and one that fails it ends the connection.
const (
	kindHello   byte = iota + 1 // hello as JSON
	kindWelcome                 // answer, a saveTimeReport: to a hello, and to each ping or piece
	kindPing                    // a saveTimeReport
	kindRaft                    // a Raft message as protobuf
	kindAsk                     // ask as JSON
	kindAnswer                  // answer: an encoded answer
	kindCall                    // an envelope
	kindReply                   // answer: an envelope
	kindNews                    // news as JSON, when it changes. It also answers a hello
	kindPiece                   // see pieces.go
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
	news
	// From and To are places in the dialer's Options.Peers, Members is their number, and Dialed is the address at To. They say who
	// the dialer is until a roster has been saved.
	From    int    `json:"from"`
	To      int    `json:"to"`
	Members int    `json:"members"`
	Dialed  string `json:"dialed,omitempty"`
	Reads   int    `json:"reads,omitempty"`
	Leads   bool   `json:"leads,omitempty"`
	// Probe says that the dialer only wants the news.
	Probe bool `json:"probe,omitempty"`
}

// mesh is a member's connections to the others.
type mesh struct {
	m      *Member
	out    []*link
	in     map[string]*inbound // by the peer's address
	closed bool
}

// keep makes the links those to some addresses, of which it skips the member's own.
func (h *mesh) keep(addrs []string) {
	for _, addr := range addrs {
		if addr != h.m.about.Addr && h.link(addr) == nil {
			l := &link{mesh: h, addr: addr}
			l.timer = h.m.env.NewTimer(l.check)
			l.timer.Set(h.m.env.Now())
			h.out = append(h.out, l)
		}
	}
	for i, l := range slices.Backward(h.out) {
		if !slices.Contains(addrs, l.addr) {
			h.out = slices.Delete(h.out, i, i+1)
			l.timer.Set(node.Never)
			l.hangUp()
		}
	}
}

// link returns the link to an address, or nil.
func (h *mesh) link(addr string) *link {
	for _, l := range h.out {
		if l.addr == addr {
			return l
		}
	}
	return nil
}

func (h *mesh) alive(addr string) bool {
	l := h.link(addr)
	return l != nil && l.welcomed
}

// conn returns the connection to write to a peer on, or nil.
func (h *mesh) conn(addr string) node.Conn {
	if l := h.link(addr); l != nil && l.welcomed && l.conn.Pending() <= maxPending {
		return l.conn
	}
	return nil
}

// sendRaft drops a message for a peer that has no working link. Raft sends again whatever it still needs to.
func (h *mesh) sendRaft(msg *pb.Message) {
	if c := h.conn(h.m.Roster().withID(msg.GetTo()).Addr); c != nil && h.m.astray == "" {
		payload, err := proto.Marshal(msg)
		if err != nil {
			panic(err) // a Raft message has no field that can be invalid
		}
		send(c, kindRaft, payload)
	}
}

func (h *mesh) pingAll() {
	for _, l := range h.out {
		if c := h.conn(l.addr); c != nil {
			checked.Send(c, kindPing, h.m.saveTimeReport())
		}
	}
}

func (h *mesh) sendNews() {
	for _, l := range h.out {
		if l.conn != nil {
			checked.SendJSON(l.conn, kindNews, h.m.news())
		}
	}
	for _, addr := range slices.Sorted(maps.Keys(h.in)) {
		checked.SendJSON(h.in[addr].conn, kindNews, h.m.news())
	}
}

func (h *mesh) close() {
	h.closed = true
	h.keep(nil)
	for _, addr := range slices.Sorted(maps.Keys(h.in)) {
		h.in[addr].conn.Close()
	}
	clear(h.in)
}

// link is the connection that a member keeps dialed to one peer.
type link struct {
	mesh  *mesh
	addr  string
	about About // as the peer last said
	// timer runs check.
	timer node.Timer
	// conn is nil between dials.
	conn node.Conn
	assembler
	// welcomed says that the peer has answered on this connection. Until then it is sent no Raft message, question or call.
	welcomed bool
	asking   bool     // a question of the recovery awaits its answer
	checks   int      // since the last answer
	slowSave slowSave // as the peer last reported
	failures int      // dials in a row that weren't welcomed
	// calls are those of CallLeader that await a reply, and lastCall is the latest ID that one was given.
	calls    []call
	lastCall uint64
	// takesPartUntil is a while after the last Raft message from the peer.
	takesPartUntil time.Duration
}

// check pings the peer, or dials it afresh if it has been silent for too long.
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
	l.conn = m.env.Dial(l.addr, node.Controller, l)
	checked.SendJSON(l.conn, kindHello, hello{
		news: m.news(), From: m.opts.Index, To: slices.Index(m.opts.Peers, l.addr), Members: len(m.opts.Peers), Dialed: l.addr, Reads: m.opts.Reads,
		Leads: m.status.Leading,
	})
}

func (l *link) hangUp() {
	if l.conn != nil {
		l.conn.Close()
	}
	l.conn, l.welcomed, l.asking, l.checks = nil, false, false, 0
	l.partial = nil
	l.failCalls()
}

func (l *link) Opened(node.Conn) {}

func (l *link) Frame(c node.Conn, kind byte, body []byte) {
	if err := l.frame(kind, body); err != nil {
		l.mesh.m.env.Log().Warn("bad answer from a controller", "peer", l.addr, "err", err)
		c.Close()
		l.Closed(c, err)
	}
}

// frame takes an answer. The first one on a connection starts a recovery's round again, since the peer may have
// restarted.
func (l *link) frame(kind byte, body []byte) error {
	body, err := l.take(kind, body)
	if err != nil {
		return err
	}
	if kind == kindNews { // which comes ahead of the welcome, so that no Raft message is sent in ignorance of it
		n, err := l.mesh.m.readNews(body)
		l.about = n.About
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
		e, err = decodeEnvelope(body)
		if err == nil {
			l.onReply(e)
		}
	case r != nil && first:
		r.newRound()
	case r != nil && kind == kindAnswer:
		var a answer
		l.asking = false
		a, err = decodeAnswer(body)
		if err == nil {
			r.onAnswer(r.include(l.addr), a)
		}
	}
	return err
}

// Closed dials again after a pause, which grows with each failure up to linkCheck.
func (l *link) Closed(node.Conn, error) {
	l.conn = nil
	l.hangUp()
	l.failures++
	l.timer.Set(l.mesh.m.env.Now() + min(time.Duration(l.failures)*redial, linkCheck))
}

// inbound handles a connection that a peer dialed.
type inbound struct {
	mesh  *mesh
	conn  node.Conn
	addr  string // the peer's
	reads int    // as in Options
	assembler
	// greeted says that its hello has been accepted.
	greeted bool
	// cluster is the peer's, as it dialed. One of another cluster is told whose this member is, and is never obeyed.
	cluster  string
	stranger bool
	// roster is the index of the latest that the peer has told of.
	roster uint64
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
	body, err := in.take(kind, body)
	switch {
	case err != nil:
		return err
	case !in.greeted:
		return in.greet(c, body)
	case kind == kindNews:
		n, err := m.readNews(body)
		in.roster = n.Roster.Index
		return err
	case !openToStrangers(kind) && (in.stranger || otherCluster(in.cluster, m.named)):
		return fmt.Errorf("it belongs to another cluster, %s", in.cluster)
	case kind == kindPing:
		if back := in.mesh.link(in.addr); back != nil {
			back.readSaveTime(body)
		}
		checked.Send(c, kindWelcome, m.saveTimeReport())
	case kind == kindPiece: // the peer's pings and heartbeats wait behind the rest
		checked.Send(c, kindWelcome, m.saveTimeReport())
		if m.raft != nil && in.addr == m.leaderAddr() {
			m.heardLeader()
		}
	case kind == kindRaft:
		msg := new(pb.Message)
		if err := proto.Unmarshal(body, msg); err != nil {
			return err
		}
		in.step(msg)
	case kind == kindAsk:
		var a ask
		if err := json.Unmarshal(body, &a); err != nil {
			return err
		}
		if a.InRestore && m.recovery != nil {
			m.recovery.inRestore = true
		}
		answer, err := new(m.answer(a)).encode()
		if err != nil {
			return err
		}
		send(c, kindAnswer, answer)
	case kind == kindCall && m.opts.Serve != nil:
		e, err := decodeEnvelope(body)
		if err != nil {
			return err
		}
		m.opts.Serve(e.Body, func(reply json.RawMessage) { send(c, kindReply, envelope{e.ID, reply}.encode()) })
	default:
		return fmt.Errorf("unknown frame kind %d", kind)
	}
	return nil
}

// openToStrangers reports whether another cluster's member may send a kind of frame.
func openToStrangers(kind byte) bool { return kind == kindPing || kind == kindAsk }

// step passes on a Raft message, unless it is from or for an ID that has been removed. A peer that hasn't heard of the latest
// roster may have a rival's log, so only its responses count.
func (in *inbound) step(msg *pb.Message) {
	m := in.mesh.m
	if m.Roster().at(in.addr).ID != msg.GetFrom() || msg.GetTo() != m.id || m.astray != "" {
		return
	}
	if in.roster < m.latest.Index && !raft.IsResponseMsg(msg.GetType()) {
		return
	}
	if back := in.mesh.link(in.addr); back != nil && m.status.Leader == peerIndex(m.id) {
		back.takesPartUntil = m.env.Now() + quorumCheck + m.Slack()
	}
	m.step(msg)
}

// greet takes the hello that must come first on a connection.
func (in *inbound) greet(c node.Conn, body []byte) error {
	var h hello
	if err := json.Unmarshal(body, &h); err != nil {
		return err
	}
	mesh, m := in.mesh, in.mesh.m
	if h.Probe {
		checked.SendJSON(c, kindNews, m.news())
		return nil
	}
	m.hear(h.Roster)
	m.noteClaim(&h)
	addr, err := m.dialerOf(&h)
	if err != nil {
		return err
	}
	in.addr, in.reads, in.roster, in.greeted = addr, h.Reads, h.Roster.Index, true
	in.cluster, in.stranger = h.Cluster, otherCluster(h.Cluster, m.named)
	checked.SendJSON(c, kindNews, m.news())
	checked.Send(c, kindWelcome, m.saveTimeReport())
	if in.stranger {
		return nil
	}
	// The old connection may still hold a vote or an acknowledgement from the peer's previous life. Read after our
	// answer to its recovery, that would be a promise which the peer doesn't know that it made.
	if old := mesh.in[addr]; old != nil {
		old.conn.Close()
	}
	mesh.in[addr] = in
	if back := mesh.link(addr); back != nil && back.conn == nil {
		back.timer.Set(m.env.Now())
	}
	return nil
}

// dialerOf returns the address of the member that sent a hello.
func (m *Member) dialerOf(h *hello) (string, error) {
	if h.Roster.saved() || m.latest.saved() {
		return h.Addr, nil
	}
	peers := m.opts.Peers
	fromPeer := h.From >= 0 && h.From < h.Members && h.From != h.To
	fits := h.Members == len(peers) && h.To == m.opts.Index && fromPeer
	// A newcomer may list itself in the place of the member that it is to replace. It must not pass for that one.
	if !fits || (h.Dialed == m.about.Addr && h.Addr != peers[h.From]) {
		return "", fmt.Errorf("the lists of controllers differ: %s, number %d of %d, took number %d of %d for number %d. "+
			"If it is new, add it with 'larkspur members'", h.Addr, h.From, h.Members, m.opts.Index, len(peers), h.To)
	}
	return peers[h.From], nil
}

func (in *inbound) Closed(node.Conn, error) {
	if in.mesh.in[in.addr] == in {
		delete(in.mesh.in, in.addr)
		in.mesh.m.peerLost(in.addr)
	}
}
