// Package uplink is a dispatcher's link to the leading controller: summaries go up, and config snapshots come down.
package uplink

import (
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/node/checked"
)

// Frame kinds between a dispatcher and a controller. The dispatcher dials. Those with a body are checked frames.
const (
	KindJoin    byte = iota + 48 // dispatcher: Join as JSON
	KindSummary                  // dispatcher: config.Summary as JSON, from the first config snapshot on
	// KindSnapshot holds a config.Snapshot as JSON. A leader sends the first one only after a majority has confirmed, later
	// than the Join, that it still leads. So a restarted dispatcher never gets an older version than it used before.
	KindSnapshot
	KindAck       // controller, empty: answers each summary
	KindNotLeader // controller, empty: try another
)

// Join asks for a place in the membership.
type Join struct {
	config.Dispatcher
	// Used is zero while the process has had no config snapshot. A dispatcher that was removed gets back in only then.
	Used Used `json:"used,omitzero"`
}

// Used names the latest version that a dispatcher has acted on, which the controllers must not have lost.
type Used struct {
	Version uint64 `json:"version"`
	Hash    string `json:"hash"`
	// Cluster and Epoch are the version's, as in config.Snapshot.
	Cluster string `json:"cluster,omitempty"`
	Epoch   uint64 `json:"epoch,omitempty"`
}

// SendSnapshot writes a config snapshot to a dispatcher.
func SendSnapshot(c node.Conn, v *config.Snapshot) { checked.SendJSON(c, KindSnapshot, v) }

// ReadSummary decodes the body of a KindSummary frame.
func ReadSummary(body []byte, s *config.Summary) error { return checked.ReadJSON(KindSummary, body, s) }

// SummaryEvery is the time between summaries.
const SummaryEvery = 250 * time.Millisecond

const (
	patience = 1500 * time.Millisecond // with a controller that says nothing
	redial   = 30 * time.Millisecond
)

// Options configure a Link.
type Options struct {
	Controllers []string // addresses
	Self        config.Dispatcher
	// OnSnapshot gets each new version, in rising order. It may keep the config snapshot.
	OnSnapshot func(*config.Snapshot)
	// Summarize returns what happened since its last call. It isn't called before the first config snapshot.
	Summarize func(full bool) config.Summary
}

// Link keeps one connection, to whichever controller leads.
type Link struct {
	env    node.Env
	opts   Options
	conn   node.Conn
	next   int // index of the controller to dial next
	joined bool
	used   Used
	// silence gives up on the connection, or if there is none, dials.
	silence, report node.Timer
	relay           *relay
}

// New starts looking for the leader. Controllers must not be empty.
func New(env node.Env, opts Options) *Link {
	l := &Link{env: env, opts: opts}
	l.silence = env.NewTimer(l.dial)
	l.report = env.NewTimer(func() { l.summarize(false) })
	l.silence.Set(env.Now())
	l.relay = newRelay(l)
	return l
}

// Connected reports whether a leader is listening.
func (l *Link) Connected() bool { return l.joined }

// Close ends the link. The dispatcher stays in the membership, so that it gets its cell back after a restart.
func (l *Link) Close() {
	l.hangUp()
	l.silence.Set(node.Never)
	l.relay.close()
}

func (l *Link) hangUp() {
	if l.conn != nil {
		l.conn.Close()
	}
	l.conn, l.joined = nil, false
	l.report.Set(node.Never)
	l.silence.Set(l.env.Now() + redial)
}

func (l *Link) dial() {
	l.hangUp()
	l.conn = l.env.Dial(l.opts.Controllers[l.next], node.Controller, l)
	l.next = (l.next + 1) % len(l.opts.Controllers)
	checked.SendJSON(l.conn, KindJoin, Join{l.opts.Self, l.used})
	l.silence.Set(l.env.Now() + patience)
}

func (l *Link) summarize(full bool) {
	s := l.opts.Summarize(full)
	s.Full = full
	checked.SendJSON(l.conn, KindSummary, s)
	l.report.Set(l.env.Now() + SummaryEvery)
}

// Opened implements node.Handler.
func (l *Link) Opened(node.Conn) {}

// Closed implements node.Handler.
func (l *Link) Closed(node.Conn, error) { l.hangUp() }

// Frame implements node.Handler.
func (l *Link) Frame(_ node.Conn, kind byte, body []byte) {
	l.silence.Set(l.env.Now() + patience)
	switch {
	case kind == KindAck && len(body) == 0: // with a body it is a config snapshot whose kind was damaged
	case kind == KindSnapshot:
		l.snapshot(body)
	default:
		l.hangUp()
	}
}

func (l *Link) snapshot(body []byte) {
	v := new(config.Snapshot)
	if err := checked.ReadJSON(KindSnapshot, body, v); err != nil {
		l.env.Log().Warn("bad config snapshot from a controller", "err", err)
		l.hangUp()
		return
	}
	if config.OtherCluster(v.Cluster, l.used.Cluster) {
		l.env.Log().Warn("a controller of another cluster offered a version: restart this dispatcher to join that one", "offered", v.Cluster, "using", l.used.Cluster)
		l.hangUp()
		return
	}
	if v.Version < l.used.Version || v.Version == l.used.Version && v.Hash != l.used.Hash {
		l.env.Log().Warn("a controller offered an older version, or another content", "offered", v.Version, "using", l.used.Version)
		l.hangUp()
		return
	}
	if v.Version > l.used.Version {
		l.used, l.relay.membership = Used{v.Version, v.Hash, v.Cluster, v.Epoch}, v.Membership.Dispatchers
		l.opts.OnSnapshot(v)
	}
	if !l.joined && l.conn != nil { // OnSnapshot may have closed the link
		l.joined = true
		l.summarize(true)
	}
}
