package consensus

import (
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// check finds what would make Raft panic: a log that no member can have written.
func (s *State) check() error {
	if s.Empty() {
		if len(s.Entries) > 0 {
			return errors.New("it has entries and no snapshot")
		}
		return nil
	}
	meta := s.Snapshot.GetMetadata()
	last := position{meta.GetTerm(), meta.GetIndex()}
	if !listsMembers(s.Snapshot) || last.Index == 0 || last.Term == 0 {
		return errors.New("its snapshot is unreadable")
	}
	for _, e := range s.Entries {
		if e.GetIndex() != last.Index+1 || e.GetTerm() < last.Term || !readable(e) {
			return fmt.Errorf("entry %d is missing or unreadable", last.Index+1)
		}
		last = position{e.GetTerm(), e.GetIndex()}
	}
	if s.Term < last.Term || s.Commit < meta.GetIndex() || s.Commit > last.Index {
		return errors.New("its term or commit index doesn't fit its entries")
	}
	return nil
}

// listsMembers reports whether Raft's list of members in a snapshot is the one that goes with its roster.
func listsMembers(s *pb.Snapshot) bool {
	roster, _, err := splitSnapshot(s)
	listed := s.GetMetadata().GetConfState()
	want := voters(len(listed.GetVoters()))
	if roster.saved() {
		want = roster.confState()
	}
	return err == nil && len(listed.GetVoters()) > 0 && listed.Equivalent(want) == nil
}

func readable(e *pb.Entry) bool {
	if !changesRoster(e) {
		return e.GetType() == pb.EntryNormal
	}
	roster, _, err := rosterIn(e)
	return err == nil && roster.Index == e.GetIndex()
}

// load reads the disk. One that is damaged is set aside, and is then a lost disk like any other.
func (m *Member) load() (State, error) {
	s, err := m.opts.Disk.Load()
	if err == nil {
		_, err = m.audit(&s)
	}
	if errors.Is(err, ErrDamaged) {
		return m.setAside(err)
	}
	usable := err == nil && !s.Empty() && !s.Unverified
	if !usable || m.opts.Audit == nil || s.bytesUpTo(s.Commit) < maxLogBytes {
		return s, err
	}
	return m.shorten(&s, s.Commit) // an earlier release's log may be far longer than its state
}

// shorten returns a log with a snapshot in place of the entries up to an index.
func (m *Member) shorten(log *State, index uint64) (State, error) {
	short, start := *log, log.upTo(index)
	data, err := m.audit(&start)
	short.Snapshot = log.snapshotAt(index, data)
	short.Commit, short.Entries = index, slices.Clone(log.Entries[len(start.Entries):])
	return short, err
}

func (s *State) bytesUpTo(index uint64) (n int) {
	for _, e := range s.upTo(index).Entries {
		n += len(e.GetData())
	}
	return n
}

// setAside gives up a damaged disk, and returns the empty state that takes its place.
func (m *Member) setAside(cause error) (State, error) {
	path, err := m.opts.Disk.SetAside()
	if err != nil {
		return State{}, errors.Join(cause, err)
	}
	m.env.Log().Error("the log is damaged, so this controller will copy the others'", "err", cause, "moved_to", path)
	return State{Damaged: true}, nil
}

func (m *Member) audit(s *State) ([]byte, error) {
	if m.opts.Audit == nil {
		return nil, nil
	}
	return m.opts.Audit(s)
}
