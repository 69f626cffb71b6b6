package consensus

import (
	"fmt"
	"strings"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"larkspur/internal/node"
)

const (
	askEvery = heartbeat
	// ballotWait outlasts every election that was open when the member started, with room for clocks that run apart.
	ballotWait = ballotLife + ballotLife/4
)

// recovery is the start of every member's life. Its disk may be empty or old, so it may have forgotten votes that it
// gave and entries that it acknowledged. It asks the others what they hold, and joins with the highest term and the most
// up-to-date log among them and itself, once the answers are sure to cover all that it can have promised. That is when
//
//   - every other member has answered, recovering or not; or
//   - a majority has answered, all of it taking part, with the leader of the highest term among it.
//
// Taking the leader's own log also makes true again what the leader remembers this member to have acknowledged.
//
// This is safe while fewer than half of the members have lost data at once. A member counts as whole again when it has
// joined, and restarts that lose nothing don't count at all.
type recovery struct {
	m       *Member
	disk    State
	best    State     // the most up-to-date log so far
	answers []*answer // the latest from each peer
	started time.Duration
	timer   node.Timer
}

type ask struct {
	Have position `json:"have"`
	// Settled says that the asker had been up for ballotWait. The answer repeats it.
	Settled bool `json:"settled"`
}

type answer struct {
	Settled    bool   `json:"settled"`
	Term       uint64 `json:"term"`
	Recovering bool   `json:"recovering"`
	Leading    bool   `json:"leading"`
	Empty      bool   `json:"empty"`
	Founding   bool   `json:"founding"`
	Log        *State `json:"log,omitempty"` // only if it is more up to date than the asker's
}

func newRecovery(m *Member, disk State) *recovery {
	r := &recovery{m: m, disk: disk, best: disk, answers: make([]*answer, len(m.opts.Peers)), started: m.env.Now()}
	r.timer = m.env.NewTimer(func() {
		r.timer.Set(m.env.Now() + askEvery)
		for peer := range r.answers {
			r.ask(peer)
		}
		r.decide()
	})
	r.timer.Set(m.env.Now())
	return r
}

func (r *recovery) ask(peer int) {
	if c := r.m.mesh.conn(peer); c != nil {
		node.SendJSON(c, kindAsk, ask{Have: r.best.end(), Settled: r.m.env.Now()-r.started >= ballotWait})
	}
}

func (m *Member) answer(q ask) answer {
	var s State
	if m.recovery != nil {
		s = m.recovery.disk
	} else {
		s = m.state()
	}
	a := answer{
		Settled: q.Settled, Term: s.Term, Empty: s.Empty(), Founding: s.Founding,
		Recovering: m.recovery != nil, Leading: m.status.Leading,
	}
	if s.end().after(q.Have) {
		a.Log = &s
	}
	return a
}

func (r *recovery) onAnswer(peer int, a answer) {
	if a.Log != nil && a.Log.end().after(r.best.end()) {
		r.best = *a.Log
	}
	a.Log = nil
	if old := r.answers[peer]; old != nil && old.Term > a.Term { // the peer has lost its disk since
		a.Term, a.Leading = old.Term, false
	}
	r.answers[peer] = &a
	r.decide()
}

// term is the highest term that anyone has reported.
func (r *recovery) term() uint64 {
	term := r.disk.Term
	for _, a := range r.answers {
		if a != nil {
			term = max(term, a.Term)
		}
	}
	return term
}

// vouched reports whether a working majority, with its leader, has answered.
//
// The answers must be settled. Of five members, one that hasn't answered may be a candidate that holds our forgotten
// vote, and could complete its majority with a member that has just told us of no such term. After ballotWait that
// election is either dead, or won and so known to someone in every majority.
func (r *recovery) vouched() bool {
	working, led, term := 0, false, r.term()
	for _, a := range r.answers {
		if a != nil && a.Settled && !a.Recovering {
			working++
			led = led || a.Leading && a.Term == term
		}
	}
	return led && working > len(r.answers)/2
}

// obstacle says why the member can't join yet, or returns "".
func (r *recovery) obstacle() string {
	if r.vouched() || r.m.opts.unguarded && !r.best.Empty() {
		return ""
	}
	var silent []string
	members, empty, founding := len(r.answers), 0, false
	for peer, a := range r.answers {
		if peer == r.m.opts.Index {
			a = &answer{Empty: r.disk.Empty(), Founding: r.disk.Founding}
		}
		if a == nil {
			silent = append(silent, r.m.opts.Peers[peer])
			continue
		}
		if a.Empty {
			empty++
		}
		founding = founding || a.Founding
	}
	switch {
	case len(silent) > 0:
		return "waiting to hear from " + strings.Join(silent, ", ")
	case r.best.Empty() && !r.m.opts.NewCluster:
		return "every controller's disk is empty: restore a backup, or start one of them as a new cluster"
	case !r.best.Empty() && !founding && empty > members/2:
		return fmt.Sprintf("%d of %d disks are empty, so saved versions may be gone: restore a backup", empty, members)
	}
	return ""
}

func (r *recovery) decide() {
	m := r.m
	if why := r.obstacle(); why != "" {
		m.setStatus(Status{Term: r.disk.Term, Leader: NoLeader, Recovering: why})
		return
	}
	r.timer.Set(node.Never)
	s := r.best
	if s.Empty() {
		s = Found(len(r.answers), 1, nil)
	}
	// The member may have voted in this term. A vote for itself, which it never asks for, keeps it from voting again.
	s.Term, s.Vote = max(s.Term, r.term()), raftID(m.opts.Index)
	err := m.opts.Disk.Save(s)
	if err == nil {
		err = m.join(s)
	}
	if err != nil {
		m.fail(fmt.Errorf("recovering: %w", err))
	} else if m.raft != nil {
		m.noteLeadership()
	}
}

// Found returns the state that starts a cluster from a snapshot of its state machine. Saved on one member's disk, it is
// copied by all the others as they recover, provided that epoch is above every term and log index that they have seen.
func Found(members int, epoch uint64, snapshot []byte) State {
	return State{Term: epoch, Commit: epoch, Founding: true, Snapshot: &pb.Snapshot{
		Data:     snapshot,
		Metadata: &pb.SnapshotMetadata{Term: &epoch, Index: &epoch, ConfState: voters(members)},
	}}
}
