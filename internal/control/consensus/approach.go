package consensus

import (
	"fmt"
	"slices"
	"strings"

	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	// maxFormer is how many removed members a roster remembers, and dialedFormer how many of those the leader keeps dialing.
	maxFormer    = 256
	dialedFormer = 9
	// caughtUpWithin is how many committed entries a learner may lack when it is promoted.
	caughtUpWithin = 16
)

// rosterChange is one of Raft's membership changes, and the roster that it makes.
type rosterChange struct {
	kind pb.ConfChangeType
	// id is the member that is added, promoted or removed.
	id   uint64
	next Roster
}

// Approach has the leader take the next step towards a roster with just those voters. It returns what the change waits for, or ""
// once it is complete. Each step adds, promotes or removes one member, so any majorities before and after it share a member.
// Nothing but the roster says how far a change has come, so any leader can finish it, or turn it back.
func (m *Member) Approach(wanted []string) (waitsFor string) {
	r := m.Roster()
	unwanted := r.find(func(p Peer) bool { return !slices.Contains(wanted, p.Addr) })
	learner := r.find(func(p Peer) bool { return p.Learner })
	missing := slices.IndexFunc(wanted, func(addr string) bool { return !r.has(addr) })
	switch {
	case !m.status.Leading || m.changing:
		return "the controllers to save a step"
	case learner.ID != 0 && !slices.Contains(wanted, learner.Addr):
		return m.remove(r, learner)
	case learner.ID != 0 && !m.keepsUp(learner):
		return learner.Addr + " to copy the log"
	case learner.ID != 0 && unwanted.ID != 0 && !m.keepsUp(unwanted):
		// A dead voter leaves first. Beside it, the newcomer would be needed for a majority, and after a restart would wait for it.
		return m.remove(r, unwanted)
	case learner.ID != 0:
		return m.promote(r, learner)
	case missing >= 0:
		r.LastID++
		r.Peers = append(slices.Clone(r.Peers), Peer{r.LastID, wanted[missing], true})
		r.Former = slices.DeleteFunc(slices.Clone(r.Former), r.has)
		return m.change(rosterChange{pb.ConfChangeAddLearnerNode, r.LastID, r})
	case unwanted.ID != 0:
		return m.remove(r, unwanted)
	}
	return ""
}

// keepsUp reports whether a member takes part, and has nearly all of the log. A voter that doesn't raises the size of a
// majority without helping to make one.
func (m *Member) keepsUp(p Peer) bool {
	has := m.raft.Status().Progress[p.ID].Match
	return has >= m.Roster().Index && has+caughtUpWithin >= m.stored.Commit && m.takesPart(p.Addr)
}

// promote makes a learner a voter.
func (m *Member) promote(r Roster, learner Peer) (waitsFor string) {
	r.Peers = slices.Clone(r.Peers)
	r.Peers[slices.Index(r.Peers, learner)].Learner = false
	return m.change(rosterChange{pb.ConfChangeAddNode, learner.ID, r})
}

// remove takes a member out. A leader never removes itself: it hands over, and its successor takes the step.
func (m *Member) remove(r Roster, leaver Peer) (waitsFor string) {
	r.Peers = slices.DeleteFunc(slices.Clone(r.Peers), func(p Peer) bool { return p == leaver })
	r.Former = slices.Concat(r.Former[max(0, len(r.Former)+1-maxFormer):], []string{leaver.Addr})
	if leaver.ID == m.id && m.CheckMajority(r.Voters()) == nil {
		m.Yield()
		return "another controller to lead"
	}
	return m.change(rosterChange{pb.ConfChangeRemoveNode, leaver.ID, r})
}

// change proposes one step, unless the voters after it would have no working majority. Such a cluster couldn't even
// save the step back.
func (m *Member) change(c rosterChange) (waitsFor string) {
	if err := m.CheckMajority(c.next.Voters()); err != nil {
		return "a majority, since " + err.Error()
	}
	m.changing, c.next.Cluster, c.next.Epoch = true, m.named, m.identify(nil).Epoch
	m.submit(&request{change: &c, done: func(any, error) { m.changing = false }})
	return "the controllers to save a step"
}

// CheckMajority says why those voters would have no majority, as the leader sees them. A newcomer counts as taking part, since it
// is promoted only once it does.
func (m *Member) CheckMajority(voters []string) error {
	absent := slices.DeleteFunc(slices.Clone(voters), func(addr string) bool { return m.takesPart(addr) || !m.Roster().has(addr) })
	if 2*len(absent) < len(voters) {
		return nil
	}
	return fmt.Errorf("%d controllers would have no majority without %s, which takes no part", len(voters), strings.Join(absent, " and "))
}

// CheckAddrs says why the addresses in Options.Peers can't be saved. A member finds itself in a saved roster by its address, and
// would take itself for removed if that were spelt otherwise.
func (m *Member) CheckAddrs() error {
	for _, addr := range m.Roster().Addrs() {
		if own := m.Standing(addr).Addr; own != "" && own != addr {
			return fmt.Errorf("the controller at %s has %s as its own address: give every controller the same --controllers", addr, own)
		}
	}
	return nil
}

// takesPart reports whether a member has lately answered the leader.
func (m *Member) takesPart(addr string) bool {
	return addr == m.about.Addr || (m.mesh.alive(addr) && m.env.Now() < m.mesh.link(addr).takesPartUntil)
}

// Standing is how the leader sees a member.
type Standing struct {
	About // as it last said
	// Answers says that it runs, and TakesPart that it has recovered too.
	Answers, TakesPart, Leads bool
}

// Standing describes the member at an address.
func (m *Member) Standing(addr string) Standing {
	if addr == m.about.Addr {
		return Standing{m.about, true, true, m.status.Leading}
	}
	if l := m.mesh.link(addr); l != nil {
		return Standing{l.about, l.welcomed, m.takesPart(addr), false}
	}
	return Standing{}
}
