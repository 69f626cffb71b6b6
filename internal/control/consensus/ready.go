package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// advance does all the work that Raft has ready.
func (m *Member) advance() {
	for {
		if len(m.unsent) > 0 {
			m.sendRequests()
		}
		if m.raft == nil || !m.raft.HasReady() {
			break
		}
		if err := m.handle(m.raft.Ready()); err != nil {
			m.fail(err)
		}
	}
	m.followRoster()
	// A leader that is handing over stays until its successor has won, which may take its vote.
	leaving := m.stopping != nil && !m.status.Leading
	if leaving && (m.raft == nil || m.status.Leader != NoLeader) {
		m.halt()
	}
}

// sendRequests hands Raft the waiting proposals and reads. The reads share one round of heartbeats.
func (m *Member) sendRequests() {
	// A proposal's index is known only while every earlier entry is in the log.
	if m.raft != nil && m.raft.HasReady() {
		return
	}
	requests, appended, reading := m.unsent, uint64(0), false
	m.unsent = nil
	for _, r := range requests {
		switch {
		case !m.status.Leading || r.term != m.status.Term:
			r.done(nil, ErrNotLeader)
		case r.command == nil && r.change == nil:
			r.id, reading = m.lastRead+1, true
			m.reads = append(m.reads, r)
		case m.propose(r, m.lastIndex()+appended+1) != nil: // the leadership is being handed over
			r.done(nil, ErrNotLeader)
		default:
			appended++
			r.id = m.lastIndex() + appended
			m.proposals = append(m.proposals, r)
		}
	}
	if reading {
		m.lastRead++
		m.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, m.lastRead))
	}
	if len(m.unsent) > 0 {
		m.work.Set(m.env.Now())
	}
}

// propose hands Raft a command or a change of the roster, which will have that index.
func (m *Member) propose(r *request, index uint64) error {
	c := r.change
	if c == nil {
		return m.raft.Propose(r.command)
	}
	c.next.Index = index
	return m.raft.ProposeConfChange(&pb.ConfChange{Type: &c.kind, NodeId: &c.id, Context: c.next.encode()})
}

// handle does one batch of Raft's work: it saves, then sends, and then applies.
func (m *Member) handle(rd raft.Ready) error {
	// Nothing leaves before it is on disk: recovery counts on a leader holding every entry that it has sent.
	if err := m.persist(rd); err != nil {
		return fmt.Errorf("writing the log: %w", err)
	}
	var snapshotsSent []uint64
	for _, msg := range rd.Messages {
		switch msg.GetType() {
		case pb.MsgVoteResp:
			m.attachLossTerm(msg)
			if m.asked > 0 {
				msg.Commit = new(m.asked)
			}
		case pb.MsgVote:
			m.noteVoteRequest(msg)
		case pb.MsgSnap:
			snapshotsSent = append(snapshotsSent, msg.GetTo())
		default:
		}
		m.mesh.sendRaft(msg)
	}
	if !raft.IsEmptySnap(rd.Snapshot) {
		if err := m.restore(rd.Snapshot); err != nil {
			return err
		}
	}
	m.raft.Advance(rd)
	for _, to := range snapshotsSent {
		m.raft.ReportSnapshot(to, raft.SnapshotFinish) // if it was lost, the next probe finds that out
	}
	if rd.SoftState != nil && rd.RaftState == raft.StateLeader {
		m.pulse.Set(m.env.Now() + heartbeat)
	}
	m.noteLeadership()
	for _, e := range rd.CommittedEntries {
		if err := m.apply(e); err != nil {
			return err
		}
	}
	for _, read := range rd.ReadStates {
		for id := binary.BigEndian.Uint64(read.RequestCtx); len(m.reads) > 0 && m.reads[0].id <= id; {
			r := m.reads[0]
			m.reads = m.reads[1:]
			r.done(nil, nil)
		}
	}
	return errors.Join(m.noteName(), m.compact())
}

// persist saves what Raft needs on disk before its messages may go. A commit index alone is usually left out, since a
// restarted member learns it again.
func (m *Member) persist(rd raft.Ready) error {
	if !raft.IsEmptyHardState(rd.HardState) {
		m.stored.Term, m.stored.Vote, m.stored.Commit = rd.GetTerm(), rd.GetVote(), rd.GetCommit()
	}
	founded := m.stored.Founding && len(rd.CommittedEntries) > 0
	if founded {
		m.stored.Founding = false
	}
	// After a restart of all, a removal that no disk shows as committed would leave them waiting for the removed member.
	mustSaveCommit := founded || slices.ContainsFunc(rd.CommittedEntries, changesRoster)
	change := m.stored
	change.Entries = rd.Entries
	if !raft.IsEmptySnap(rd.Snapshot) {
		change.Snapshot = rd.Snapshot
		if err := m.log.ApplySnapshot(rd.Snapshot); err != nil {
			return err
		}
	} else if !rd.MustSync && !mustSaveCommit {
		return nil
	}
	return errors.Join(m.save(change), m.log.Append(rd.Entries))
}

// noteLeadership reports Raft's state. A leader counts as Leading only once it has applied an entry of its own term.
// Before that its machine may lack commands that are committed, and it would propose changes to an old state.
func (m *Member) noteLeadership() {
	s := m.raft.BasicStatus()
	m.setStatus(Status{
		Term:    m.stored.Term,
		Leader:  peerIndex(s.Lead),
		Leading: s.RaftState == raft.StateLeader && m.applied.Term == m.stored.Term,
	})
}

// apply runs one committed entry, and answers its proposer if that is this member.
func (m *Member) apply(e *pb.Entry) error {
	m.applied = position{e.GetTerm(), e.GetIndex()}
	m.logBytes += len(e.GetData())
	var result any
	switch {
	case len(e.GetData()) == 0: // the entry that opens a term
		m.noteLeadership()
	case changesRoster(e):
		roster, change, err := rosterIn(e)
		if err != nil {
			return fmt.Errorf("entry %d: %w", e.GetIndex(), err)
		}
		m.conf, m.appliedRoster = m.raft.ApplyConfChange(change), roster
		m.learn(roster)
	default:
		m.commandTerm = e.GetTerm()
		result = m.opts.Machine.Apply(e.GetData())
	}
	if len(m.proposals) > 0 && m.proposals[0].id == e.GetIndex() {
		r := m.proposals[0]
		m.proposals = m.proposals[1:]
		r.done(result, nil)
	}
	return nil
}

// restore sets the machine, the roster and the applied position from a snapshot.
func (m *Member) restore(s *pb.Snapshot) error {
	roster, data, err := splitSnapshot(s)
	if len(data) == 0 && m.applied.Index > 0 {
		data = m.blank
	}
	m.applied = position{s.GetMetadata().GetTerm(), s.GetMetadata().GetIndex()}
	m.logBytes, m.snapshotBytes = 0, len(data)
	if err == nil && len(data) > 0 {
		err = m.opts.Machine.Restore(data)
	}
	if err != nil {
		return fmt.Errorf("restoring the snapshot at index %d: %w", m.applied.Index, err)
	}
	m.conf, m.appliedRoster = s.GetMetadata().GetConfState(), roster
	m.learn(roster)
	return nil
}
