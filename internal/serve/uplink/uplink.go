// Package uplink is a dispatcher's link to the leading controller: summaries go up, and config snapshots come down.
package uplink

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/delta"
	"larkspur/internal/base/node"
	"larkspur/internal/base/node/checked"
	"larkspur/internal/base/node/handshake"
	"larkspur/internal/base/wire"
)

// Frame kinds between a dispatcher and a controller. The dispatcher dials. Those with a body are checked frames.
const (
	KindJoin    byte = iota + 48 // dispatcher: Join as JSON
	KindSummary                  // dispatcher: config.Summary as JSON, from the first config snapshot on
	// KindSnapshot holds a config.Update as JSON, which is whole, or has the changes since the previous one on the connection.
	// A leader sends the first one only after a majority has confirmed, later
	// than the Join, that it still leads. So a restarted dispatcher never gets an older version than it used before.
	KindSnapshot
	KindAck       // controller, empty: answers each summary
	KindNotLeader // controller: try another. See SendNotLeader
	KindReferral  // leader: the controllers' addresses as JSON, which a restored cluster's versions lack
)

// Join asks for a place in the membership.
type Join struct {
	config.Dispatcher
	// Used is the latest version that a leader sent it, and is zero until one has. Passed is a later one that it has from a
	// peer, if any. Both are given, since that one doesn't show that the controllers still have the first.
	Used   Used `json:"used,omitzero"`
	Passed Used `json:"passed,omitzero"`
}

// Used names the latest version that a dispatcher has acted on, which the controllers must not have lost.
type Used struct {
	Version uint64 `json:"version"`
	Hash    string `json:"hash"`
	// Cluster, Epoch and Proof are the version's, as in config.Snapshot.
	Cluster string `json:"cluster,omitempty"`
	Epoch   uint64 `json:"epoch,omitempty"`
	Proof   string `json:"proof,omitempty"`
	// Limits is nil if the dispatcher doesn't say them.
	Limits *Limits `json:"limits,omitempty"`
}

// Limits is the part of a version that a restore must not undo.
type Limits struct {
	Budget  *catalog.Money  `json:"budget,omitempty"`
	Tenants config.Tenants  `json:"tenants,omitempty"`
	Origins json.RawMessage `json:"origins,omitempty"`
	// Types let a restore rate machines of a type that its backup lacks.
	Types catalog.Changes `json:"all_types,omitzero"`
	// Running lets it keep the machines of a model version that its backup lacks.
	Running []Running `json:"running,omitempty"`
	// Configs lets it hold each version to the configuration that it has had.
	Configs config.ModelConfigs `json:"configs,omitempty"`
}

// Running is a model version that has machines, or wants some. Its fields are as in config.ModelVersion.
type Running struct {
	catalog.ModelID
	Weight   int                `json:"weight,omitempty"`
	Tag      string             `json:"tag,omitempty"`
	MemoryGB float64            `json:"memory_gb,omitempty"`
	Settings wire.ModelSettings `json:"settings,omitzero"`
	// Features is its model's number. An earlier release gave none.
	Features *int `json:"features,omitempty"`
}

// UsedOf returns what a dispatcher says of a config snapshot that it uses.
func UsedOf(v *config.Snapshot) Used { return new(Describer).UsedOf(v) }

// Describer is UsedOf for one snapshot after another. It reads their types, of which there may be thousands, only when they change.
type Describer struct {
	types  []catalog.Type
	packed catalog.Changes
}

// UsedOf is as the function.
func (d *Describer) UsedOf(v *config.Snapshot) Used {
	if !delta.Same(d.types, v.Catalog.Types) {
		d.types, d.packed = v.Catalog.Types, catalog.Compare(nil, v.Catalog.Types)
	}
	var running []Running
	var configs config.ModelConfigs
	for _, m := range v.Models {
		for _, x := range m.Versions {
			configs = configs.Add(m.Name, x.Configs)
			if !x.Dormant {
				running = append(running, Running{catalog.ModelID{Model: m.Name, Version: x.Version}, x.Weight, x.Tag, x.MemoryGB, x.Settings, new(m.Features)})
			}
		}
	}
	return Used{v.Version, v.Hash, v.Cluster, v.Epoch, v.Proof, &Limits{v.Budget, v.Tenants, v.Origins, d.packed, running, configs}}
}

// SendSnapshot writes a whole config snapshot to a dispatcher, for a leader that keeps no log. One that lists no model gets an
// open one, with the catalog's name for it.
func SendSnapshot(c node.Conn, v *config.Snapshot) {
	v = new(*v)
	v.Models = ModelsOf(v)
	checked.SendJSON(c, KindSnapshot, v.Since(nil))
}

// ModelsOf returns the models that SendSnapshot lists.
func ModelsOf(v *config.Snapshot) []config.Model {
	if len(v.Models) > 0 {
		return v.Models
	}
	open := config.OpenModel(v.Catalog.Model, &v.Catalog)
	open.Deadline, open.Workload, open.Versions[0].RatedPart = v.Defaults().Deadline, &v.Workload, v.RatedPart
	return []config.Model{open}
}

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
	Controllers []string // addresses, which are only seeds
	Self        config.Dispatcher
	// OnSnapshot gets each new version, in rising order. It may keep the config snapshot.
	OnSnapshot func(*config.Snapshot)
	// OnOrders gets the leader's orders for shared machines.
	OnOrders func([]config.Order)
	// Summarize returns what happened since its last call. It isn't called before the first config snapshot.
	Summarize func(full bool) config.Summary
}

// Link keeps one connection, to whichever controller leads.
type Link struct {
	env     node.Env
	opts    Options
	conn    node.Conn
	next    int               // index of the controller to dial next
	refusal handshake.Refusal // the latest that was logged
	joined  bool
	// used is the version in use, and fromLeader the latest that a leader has sent. inUse and sent are their contents.
	used, fromLeader Used
	inUse, sent      *config.Snapshot
	describer        Describer
	snapshotJSON     []byte // inUse as a whole update, once a peer has needed that
	// silence gives up on the connection, or if there is none, dials.
	silence, report node.Timer
	relay           *relay

	// saved has the controllers by the version in use, and referred by the last that turned this dispatcher away.
	saved, referred []string
	ackedAt         time.Duration

	dialed, unusedAt time.Duration
	first            bool // a leader has said that this is the cluster's first dispatcher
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

// UnusedAt returns a time by which the cluster had granted no ID, if this is its first dispatcher.
func (l *Link) UnusedAt() (time.Duration, bool) { return l.unusedAt, l.first }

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
	addrs := l.controllers()
	l.next %= len(addrs)
	l.conn = l.env.Dial(addrs[l.next], node.Controller, l)
	l.next, l.dialed = l.next+1, l.env.Now()
	checked.SendJSON(l.conn, KindJoin, Join{l.opts.Self, l.fromLeader, l.passed()})
	l.silence.Set(l.env.Now() + patience)
}

// passed returns the version in use if only a peer has sent it, or else zero.
func (l *Link) passed() Used {
	if l.used.Version == l.fromLeader.Version {
		return Used{}
	}
	return l.used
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
func (l *Link) Closed(_ node.Conn, err error) {
	if refusal, refused := errors.AsType[handshake.Refusal](err); refused && refusal != l.refusal {
		l.refusal = refusal
		l.env.Log().Warn("can't join the controllers", "reason", refusal)
	}
	l.hangUp()
}

// Frame implements node.Handler.
func (l *Link) Frame(_ node.Conn, kind byte, body []byte) {
	l.silence.Set(l.env.Now() + patience)
	switch {
	case kind == KindAck && len(body) == 0: // with a body it is a config snapshot whose kind was damaged
		l.relay.led, l.ackedAt = l.env.Now(), l.env.Now()
	case kind == KindNotLeader:
		l.readReferral(kind, body)
		l.hangUp()
	case kind == KindReferral:
		if !l.readReferral(kind, body) {
			l.hangUp()
		}
	case kind == wire.KindFirstDispatcher:
		held, _ := wire.ParseHeartbeat(body) // 0 if it is malformed, which is safe
		l.first, l.unusedAt = true, l.dialed+held
	case kind == KindOrders:
		if err := l.readOrders(kind, body); err != nil {
			l.env.Log().Warn("refusing a controller's orders", "err", err)
			l.hangUp()
		}
	case kind == KindSnapshot:
		l.snapshot(body)
	default:
		l.hangUp()
	}
}

func (l *Link) snapshot(body []byte) {
	v, offered, err := l.adopt(KindSnapshot, body, l.sent)
	if err == nil && offered.Version < l.fromLeader.Version {
		err = fmt.Errorf("it is version %d, and %d was sent before", offered.Version, l.fromLeader.Version)
	}
	if err != nil {
		l.env.Log().Warn("refusing a controller's config snapshot", "err", err)
		l.hangUp()
		return
	}
	l.sent, l.fromLeader = v, offered
	if !l.joined && l.conn != nil { // OnSnapshot may have closed the link
		l.joined = true
		l.summarize(true)
	}
}

// adopt reads a frame with a config snapshot, and uses that if it is newer than the one in use.
func (l *Link) adopt(kind byte, body []byte, base *config.Snapshot) (*config.Snapshot, Used, error) {
	var update config.Update
	if err := checked.ReadJSON(kind, body, &update); err != nil {
		return nil, Used{}, err
	}
	v, err := update.Apply(base)
	if err != nil {
		return nil, Used{}, err
	}
	offered := l.describer.UsedOf(v)
	switch {
	case config.OtherCluster(v.Cluster, l.used.Cluster):
		return v, offered, fmt.Errorf("it is of cluster %s, and this dispatcher serves %s until it restarts", v.Cluster, l.used.Cluster)
	case v.Version == l.used.Version && v.Hash != l.used.Hash:
		return v, offered, fmt.Errorf("version %d is in use with another content", v.Version)
	case v.Version > l.used.Version:
		l.useControllers(v.Controllers)
		l.used, l.inUse, l.snapshotJSON, l.relay.membership = offered, v, nil, v.Membership.Dispatchers
		l.opts.OnSnapshot(v)
	}
	return v, offered, nil
}
