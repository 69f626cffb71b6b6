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
	if s.Members() == 0 || meta.GetConfState().Equivalent(voters(s.Members())) != nil || last.Index == 0 || last.Term == 0 {
		return errors.New("its snapshot is unreadable")
	}
	for _, e := range s.Entries {
		if e.GetIndex() != last.Index+1 || e.GetTerm() < last.Term || e.GetType() != pb.EntryNormal {
			return fmt.Errorf("entry %d is missing or unreadable", last.Index+1)
		}
		last = position{e.GetTerm(), e.GetIndex()}
	}
	if s.Term < last.Term || s.Commit < meta.GetIndex() || s.Commit > last.Index {
		return errors.New("its term or commit index doesn't fit its entries")
	}
	return nil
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
	if err != nil || s.Empty() || s.Unverified || m.opts.Audit == nil || s.bytesUpTo(s.Commit) < maxLogBytes {
		return s, err
	}
	return m.shorten(&s, s.Commit) // an earlier release's log may be too long to send
}

// shorten returns a log with a snapshot in place of the entries up to an index.
func (m *Member) shorten(log *State, index uint64) (State, error) {
	short, start := *log, log.upTo(index)
	data, err := m.audit(&start)
	end := start.end()
	short.Snapshot = &pb.Snapshot{Data: data, Metadata: &pb.SnapshotMetadata{Term: &end.Term, Index: &end.Index, ConfState: voters(log.Members())}}
	short.Commit, short.Entries = end.Index, slices.Clone(log.Entries[len(start.Entries):])
	return short, err
}

func (s *State) bytesUpTo(index uint64) (n int) {
	for _, e := range s.upTo(index).Entries {
		n += len(e.GetData())
	}
	return n
}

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
