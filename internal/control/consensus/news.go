package consensus

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"larkspur/internal/base/node"
	"larkspur/internal/base/node/checked"
)

// A member's log may be too old to name the leader, or to show that the member was removed. So members tell each other the latest
// committed roster that they know, as they connect and when it changes. The leader also keeps dialing the former members. Were
// all of those to come back with disks from before their removal, nothing else could tell them that they aren't the cluster.

// About is what a member says of itself.
type About struct {
	Addr  string `json:"addr,omitempty"` // its own entry in Options.Peers
	Name  string `json:"name,omitempty"`
	Zone  string `json:"zone,omitempty"`
	Admin string `json:"admin,omitempty"` // where operators call it
}

// news is what each end of a connection tells the other.
type news struct {
	About
	Cluster string `json:"cluster,omitempty"`
	Roster  Roster `json:"roster,omitzero"`
}

func (m *Member) news() news { return news{m.about, m.cluster(), m.latest} }

// Describe sets what the others are told of this member. Call it in the turn that made the member.
func (m *Member) Describe(zone, admin string) { m.about.Zone, m.about.Admin = zone, admin }

// Roster returns the latest roster that this member knows to be committed.
func (m *Member) Roster() Roster {
	if m.latest.saved() {
		return m.latest
	}
	return m.given
}

// Referral returns the members' addresses if those have ever been changed, and otherwise nil.
func (m *Member) Referral() []string { return m.latest.Addrs() }

// Removed reports whether the member knows that it isn't in the roster.
func (m *Member) Removed() bool { return !m.Roster().has(m.about.Addr) }

// hear takes a peer's roster, unless that is old news, another cluster's, or was given up by a restore.
func (m *Member) hear(r Roster) {
	if r.Index <= m.latest.Index || otherCluster(r.Cluster, m.cluster()) || r.Index <= m.restoredAt() {
		return
	}
	if m.mayHaveForked(r) {
		m.stray("the controllers have been changed, and this one's log lacks that")
	}
	m.learn(r)
	if m.recovery != nil {
		m.recovery.newRound() // the answers so far don't say whose logs lack it
	}
}

// restoredAt returns the index at which the member's log was last restored, or a lower one.
func (m *Member) restoredAt() uint64 {
	switch r := m.recovery; {
	case r == nil:
		return m.identify(nil).Restored
	case r.disk.Founding:
		return max(r.disk.start(), r.givenUp)
	default:
		return max(r.identity.Restored, r.givenUp)
	}
}

// learn takes a committed roster, unless it knows a later one.
func (m *Member) learn(r Roster) {
	if r.Index <= m.latest.Index {
		return
	}
	m.latest = r
	m.mesh.sendNews()
	m.work.Set(m.env.Now())
}

// followRoster keeps the links to the members, and goes back to recovering if this one is no longer among them.
func (m *Member) followRoster() {
	r := m.Roster()
	switch {
	case m.raft == nil:
	case r.at(m.about.Addr).ID != m.id:
		m.recoverAgain(notListed(m.about.Addr, r))
	case m.astray != "":
		m.recoverAgain(m.astray)
	case m.status.Leading:
		m.mesh.keep(slices.Concat(r.Addrs(), r.Former[max(0, len(r.Former)-dialedFormer):]))
	default:
		m.mesh.keep(r.Addrs())
	}
}

// recoverAgain leaves Raft, as if the member had restarted.
func (m *Member) recoverAgain(why string) {
	m.mesh.keep(nil) // an answer on an old link could be to the last recovery's question
	m.recovery = newRecovery(m, m.state())
	m.raft, m.astray = nil, ""
	m.pulse.Set(node.Never)
	m.setStatus(Status{Term: m.stored.Term, Leader: NoLeader, Recovering: why})
}

// probeTimeout is how long a controller that is to be added may take to answer.
const probeTimeout = 2 * linkCheck

// Probe finds out whether the controller at an address could join. It calls done with nil, or with the reason why not.
func (m *Member) Probe(addr string, done func(error)) {
	p := &probe{m: m, addr: addr, done: done}
	p.timer = m.env.NewTimer(func() { p.end(fmt.Errorf("no controller has answered there in %v", probeTimeout)) })
	p.timer.Set(m.env.Now() + probeTimeout)
	p.conn = m.env.Dial(addr, node.Controller, p)
	checked.SendJSON(p.conn, kindHello, hello{Probe: true})
}

// probe is one call of Probe.
type probe struct {
	m     *Member
	addr  string
	conn  node.Conn
	timer node.Timer
	done  func(error)
}

func (p *probe) end(err error) {
	p.conn.Close()
	p.timer.Set(node.Never)
	p.done(err)
}

func (*probe) Opened(node.Conn) {}

func (p *probe) Closed(_ node.Conn, err error) {
	p.end(fmt.Errorf("no controller answers there: %w", err))
}

func (p *probe) Frame(_ node.Conn, kind byte, body []byte) {
	var n news
	err := checked.ReadJSON(kind, body, &n)
	switch {
	case err != nil:
	case n.Addr != p.addr:
		err = fmt.Errorf("the controller there has %s as its own address", n.Addr)
	case otherCluster(n.Cluster, p.m.named):
		err = errors.New("the controller there has the folder of another cluster: empty it, and start it without --new-cluster")
	}
	p.end(err)
}

func (m *Member) readNews(body []byte) (news, error) {
	var n news
	err := json.Unmarshal(body, &n)
	if err == nil {
		m.hear(n.Roster)
	}
	return n, err
}
