package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// Only a leader ticks Raft. Followers time out here instead, because Raft draws its own timeouts from a source that
// can't be seeded, and because an idle follower then does no work between heartbeats.
const (
	// heartbeat is how often the leader writes to each follower. The timeouts below are multiples of it, so that a silent
	// leader is replaced in about a second.
	heartbeat = 200 * time.Millisecond
	// leaderLease is how long after hearing its leader a follower refuses to help depose it.
	leaderLease = 3 * heartbeat
	// A follower campaigns after electionTimeout of silence, plus up to electionJitter.
	electionTimeout = 4 * heartbeat
	electionJitter  = 2 * heartbeat
	// quorumCheck is how often a leader checks that it has heard from a majority, and steps down if not.
	quorumCheck = 5 * heartbeat
	// ballotLife is how long a candidate counts the votes that it asked for. Recovery relies on it: see ballot.
	ballotLife = electionTimeout + electionJitter
	// handoverTimeout is how long a stopping leader waits for a successor, so that Stop ends within a second.
	handoverTimeout = 4 * heartbeat
)

// onPulse sends a leader's heartbeats, or has a follower campaign once its timeout and any slack have passed.
func (m *Member) onPulse() {
	now, slack := m.env.Now(), m.Slack()
	switch due := max(m.timeout, m.savedAt) + slack; {
	case m.raft.BasicStatus().RaftState == raft.StateLeader:
		// The check of the quorum gets the whole slack. The followers' first slow save may be under way, so the leader's own counts.
		slack = max(slack, min(savesPerWait*m.slowSave.at(now), maxSlack))
		m.pulse.Set(now + heartbeat + slack/(quorumCheck/heartbeat))
		m.showedLife = now
		m.raft.Tick()
		if m.raft.BasicStatus().RaftState != raft.StateLeader {
			m.electSoon() // its followers may only be in a slow save, and would then wait for it
		}
	case !slices.Contains(m.conf.GetVoters(), m.id): // a learner
		m.electAfter(electionTimeout)
	case slack > 0 && now < due:
		m.pulse.Set(due + m.jitter())
	case m.suspectsDisks && m.slowSave.at(now) == 0:
		m.tryDisk()
	default:
		m.electAfter(electionTimeout)
		_ = m.raft.Campaign() // fails only on messages that Campaign doesn't send
	}
	m.advance()
}

// jitter keeps two followers from campaigning at the same moment, and splitting the vote.
func (m *Member) jitter() time.Duration {
	return time.Duration(m.env.Rand().Int64N(int64(electionJitter)))
}

// electAfter starts a follower's wait for its leader again.
func (m *Member) electAfter(wait time.Duration) {
	m.timeout = m.env.Now() + wait
	m.pulse.Set(m.timeout + m.jitter())
}

func (m *Member) heardLeader() {
	m.heard, m.suspectsDisks = m.env.Now(), true
	m.electAfter(electionTimeout)
}

// electSoon skips the wait when there is no sign of a leader. The pre-vote keeps that from deposing a healthy one.
func (m *Member) electSoon() {
	m.electAfter(0)
	m.heard = m.env.Now() - leaderLease - maxSlack
	m.timeout, m.savedAt, m.suspectsDisks = m.heard, m.heard, false
}

// peerLost is told when a peer's connection closes, which is how a crash shows long before any timeout.
func (m *Member) peerLost(addr string) {
	if m.raft != nil && addr == m.leaderAddr() {
		m.electSoon()
	}
}

// step hands Raft a message from a peer.
func (m *Member) step(msg *pb.Message) {
	if m.raft == nil {
		return
	}
	now := m.env.Now()
	switch msg.GetType() {
	case pb.MsgPreVote, pb.MsgVote:
		m.asked = msg.GetCommit()
		if now-m.heard >= leaderLease+m.Slack() || peerIndex(msg.GetFrom()) == m.status.Leader { // which has stepped down
			_ = m.raft.ForgetLeader() // as for Campaign
		}
	case pb.MsgVoteResp:
		m.readLossTerm(msg)
		if !msg.GetReject() {
			m.countVote(msg)
			return
		}
	case pb.MsgHeartbeat, pb.MsgApp, pb.MsgSnap:
		if msg.GetTerm() >= m.stored.Term {
			m.heardLeader()
		}
	default:
	}
	m.stepRaft(msg)
}

// stepRaft hands Raft a message that needs no more checks.
func (m *Member) stepRaft(msg *pb.Message) {
	if m.raft == nil { // a save has failed
		return
	}
	if err := m.raft.Step(msg); err != nil {
		m.env.Log().Warn("Raft refused a message", "type", msg.GetType(), "err", err)
	}
	m.advance()
}

// Yield hands the leadership to another member, if this one has it and reaches one. Proposals fail with ErrNotLeader
// until that is done, or for a second if it doesn't succeed.
func (m *Member) Yield() {
	m.work.Set(m.env.Now())
	if m.raft == nil || m.raft.BasicStatus().RaftState != raft.StateLeader {
		return
	}
	// The longest log wins, and among equals the next in the list. Two members that both yield would otherwise pass
	// the leadership back and forth, and never try the third.
	progress, successor := m.raft.Status().Progress, raft.None
	voters := m.conf.GetVoters()
	own := max(slices.Index(voters, m.id), 0)
	for _, id := range slices.Concat(voters[own:], voters[:own]) {
		if m.mesh.alive(m.Roster().withID(id).Addr) && (successor == raft.None || progress[id].Match > progress[successor].Match) {
			successor = id
		}
	}
	if successor != raft.None {
		m.raft.TransferLeader(successor)
	}
}
