package controller

import (
	"slices"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/node/checked"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/presence"
	"larkspur/internal/control/store"
	"larkspur/internal/serve/uplink"
)

// link is the controller's end of one dispatcher's uplink.
type link struct {
	controller *Controller
	conn       node.Conn
	leader     *leader // that it joined
	join       uplink.Join
	joined     time.Duration // when that was read
	// confirmed says that a majority has vouched for the leader since the join.
	confirmed     bool
	closed        bool
	sent, version uint64 // the latest version sent, and the one in use
	// relays names the dispatchers whose latest summary came through this one.
	relays []string
}

func (*link) Opened(node.Conn) {}

func (k *link) Closed(node.Conn, error) {
	if k.leader != nil {
		k.leader.presence.HungUp(k.join.Name, k.leader.env.Now())
		k.leader.gauges.linkLost = true
	}
	k.leave()
}

// leave takes the link off its leader's list. It makes a new list, since a caller may be ranging over the old one.
func (k *link) leave() {
	k.closed = true
	if l := k.leader; l != nil {
		l.links = slices.DeleteFunc(slices.Clone(l.links), func(other *link) bool { return other == k })
	}
}

// turnAway tells the dispatcher where else to try, and closes the link.
func (k *link) turnAway() {
	uplink.SendNotLeader(k.conn, k.controller.referral())
	k.conn.Close()
	k.leave()
}

// referral returns the controllers' addresses if a dispatcher's flags may lack some: after a change of them, or a restore.
func (c *Controller) referral() []string {
	if c.state.Restored > 0 {
		return c.member.Roster().Addrs()
	}
	return c.member.Referral()
}

// Frame implements node.Handler. A summary counts only once the dispatcher has been sent a snapshot.
func (k *link) Frame(_ node.Conn, kind byte, body []byte) {
	l := k.controller.leader
	var s config.Summary
	var relayed uplink.Relayed
	switch {
	case kind == uplink.KindJoin && k.leader == nil && k.readJoin(body):
		k.joined = k.controller.env.Now()
		k.controller.noteJoin(&k.join)
		k.controller.greet(k)
	case l == nil:
		k.turnAway()
	case kind == uplink.KindSummary && k.sent > 0 && uplink.ReadSummary(body, &s) == nil:
		k.version = s.Version
		k.conn.Reserve(uplink.KindAck, 0, 0)
		l.route(k.join.Name, k)
		l.hear(k.join.Name, &s)
	case kind == uplink.KindRelayed && k.sent > 0 && checked.ReadJSON(kind, body, &relayed) == nil:
		if c := k.controller; c.vetClaim(relayed.Dispatcher, relayed.Used) && c.vetClaim(relayed.Dispatcher, relayed.Passed) && !l.resigned {
			l.route(relayed.Dispatcher, k)
			l.hearRelayed(&relayed)
		}
	default:
		l.env.Log().Warn("bad frame from a dispatcher", "peer", k.conn.Peer().Name, "kind", kind)
		k.turnAway()
	}
}

// readJoin reads a dispatcher's join, and reports whether it is whole and names the peer that sent it.
func (k *link) readJoin(body []byte) bool {
	return checked.ReadJSON(uplink.KindJoin, body, &k.join) == nil && k.join.Name != "" && k.join.Name == k.conn.Peer().Name
}

// greet checks the version that a joining dispatcher has used, and passes the join on to the leader, if there is one.
func (c *Controller) greet(k *link) {
	switch {
	case !c.inOffice(), !c.vetClaim(k.join.Name, k.join.Used) || !c.vetClaim(k.join.Name, k.join.Passed):
		k.turnAway()
	case c.rollCall != nil:
		c.rollCall.hear(k)
	default:
		c.leader.admit(k)
	}
}

// admit takes a dispatcher's join, in place of any earlier link of that name.
//
// The dispatcher is sent nothing until a majority has confirmed that this controller still leads. A deposed leader
// could otherwise hold the dispatcher, and the real one would hear nothing of its machines.
func (l *leader) admit(k *link) {
	for _, old := range l.links {
		if old.join.Name == k.join.Name {
			old.turnAway()
		}
	}
	k.leader, l.links = l, append(l.links, k)
	held := l.env.Now() - k.joined
	l.member.Confirm(func(err error) {
		if err != nil || l.resigned {
			k.turnAway()
			return
		}
		k.confirmed = true
		if addrs := l.referral(); len(addrs) > 0 {
			checked.SendJSON(k.conn, uplink.KindReferral, addrs)
		}
		// No ID can have been granted yet, so registrars that run by now need not wait. After a restore or a skip, that is unknown.
		neverHadDispatcher := len(l.state.Membership.Dispatchers)+len(l.state.Retired) == 0
		wholeHistory := l.state.Restored == 0 && l.state.Version.Number < store.SkippedVersions
		if neverHadDispatcher && wholeHistory && k.join.Used.Version == 0 {
			wire.SendHeartbeat(k.conn, wire.KindFirstDispatcher, held)
		}
		l.publish()
		l.wake()
	})
}

// enrol puts the dispatchers that have joined in the membership. One that was removed comes back if it still reports.
func (l *leader) enrol(d *store.Draft) {
	for _, k := range l.links {
		newcomer := k.confirmed && !l.listed(k)
		if !newcomer || (k.sent > 0 && !l.presence.Reporting(k.join.Name, l.env.Now())) {
			continue
		}
		r := d.EditMembership()
		if i := slices.IndexFunc(r.Dispatchers, func(x config.Dispatcher) bool { return x.Name == k.join.Name }); i >= 0 {
			r.Dispatchers[i] = k.join.Dispatcher
		} else {
			r.Dispatchers = append(r.Dispatchers, k.join.Dispatcher)
		}
		store.AlternateZones(r.Dispatchers)
		d.Change.Retired = slices.DeleteFunc(d.Change.Retired, func(name string) bool { return name == k.join.Name })
		d.Note("dispatcher %s joined", k.join.Name)
	}
}

// listed reports whether the saved membership has the link's dispatcher.
func (l *leader) listed(k *link) bool {
	return slices.Contains(l.state.Membership.Dispatchers, k.join.Dispatcher)
}

// publish sends the saved version to the dispatchers that lack it.
func (l *leader) publish() {
	for _, k := range l.links {
		if !k.confirmed || k.sent == l.state.Version.Number || !l.listed(k) {
			continue
		}
		if k.conn.Pending() > maxBacklog {
			k.turnAway()
			continue
		}
		if p := &l.published; p.snapshot == nil || p.snapshot.Version != l.state.Version.Number {
			*p = published{snapshot: l.sealed(l.state.Published()), previous: p.snapshot}
		}
		checked.Send(k.conn, uplink.KindSnapshot, l.published.since(k.sent))
		k.sent = l.state.Version.Number
	}
}

// published is the latest config snapshot that was sent, and the one before. Making one reads every machine that is coming or
// going, so a new leader must not do that for each dispatcher that joins.
type published struct {
	snapshot, previous *config.Snapshot
	whole, changes     []byte // each is encoded when it is first needed
}

// since returns the update for a dispatcher that was last sent a version.
func (p *published) since(version uint64) []byte {
	base, encoded := p.previous, &p.changes
	if base == nil || base.Version != version {
		base, encoded = nil, &p.whole
	}
	if *encoded == nil {
		*encoded = store.Encode(p.snapshot.Since(base))
	}
	return *encoded
}

// maxBacklog bounds the bytes of config snapshots that pile up for a frozen dispatcher. It gets the latest when it joins
// again.
const maxBacklog = 4 << 20

// route notes the link that a dispatcher's summary has come by, which its orders then take.
func (l *leader) route(dispatcher string, by *link) {
	for _, k := range l.links {
		k.relays = slices.DeleteFunc(k.relays, func(name string) bool { return name == dispatcher })
	}
	if by.join.Name != dispatcher {
		by.relays = append(by.relays, dispatcher)
	}
}

// hear takes one dispatcher's summary, by whichever path it came.
func (l *leader) hear(dispatcher string, s *config.Summary) {
	if l.opts.OnSummary != nil {
		l.opts.OnSummary(dispatcher, s)
	}
	l.presence.Hear(dispatcher, s, l.env.Now())
	l.holdings.Hear(dispatcher, s, l.env.Now())
	l.members.Hear(dispatcher, s)
	l.hearTraffic(dispatcher, s)
}

// hearRelayed takes a summary that came through a peer. The two paths keep no order between them, so only one is
// followed at a time: the dispatcher's own link while that is lively, and otherwise the link is closed, which makes
// the dispatcher begin its next one with a full summary.
func (l *leader) hearRelayed(r *uplink.Relayed) {
	if i := slices.IndexFunc(l.links, func(k *link) bool { return k.join.Name == r.Dispatcher && k.version > 0 }); i >= 0 {
		if l.presence.HeardWithin(r.Dispatcher, presence.SilentAfter/2, l.env.Now()) {
			return
		}
		l.links[i].turnAway()
	}
	l.hear(r.Dispatcher, &r.Summary)
}
