package consensus

import (
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"larkspur/internal/base/durable"
)

// ErrDamaged is wrapped by the error of a disk that doesn't hold what was saved on it.
var ErrDamaged = durable.ErrDamaged

// Disk is a member's stable storage.
type Disk interface {
	// Load returns what is stored. An empty disk gives the zero State.
	Load() (State, error)
	// Save makes a change durable, all of it or none. A change with a snapshot replaces everything that is stored.
	// Otherwise its entries replace those at the same and later indexes.
	Save(change State) error
	// Prepare does the slow part of saving a snapshot, ahead of the Save that has it. It runs on another goroutine, beside the other
	// methods but never beside itself, and changes nothing that Load returns.
	Prepare(*pb.Snapshot) error
	// SetAside empties a damaged disk, and says where what it held is kept.
	SetAside() (string, error)
}

// State is what a member stores, or a change to it. The snapshot and the entries are never modified once stored.
type State struct {
	// Term, Vote and Commit are Raft's hard state. Commit may lag on disk, since a change of it alone is seldom worth a
	// sync.
	Term, Vote, Commit uint64
	// Founding marks the disk that starts a new or restored cluster, until that cluster has had a leader.
	Founding bool
	// Restoring marks a disk from Refound, until its member has heard from the others.
	Restoring bool
	// Snapshot stands for the log up to its index, and Entries follow it without a gap.
	Snapshot *pb.Snapshot
	Entries  []*pb.Entry

	// Load sets these, and they aren't stored. Damaged says that the disk is empty because it was set aside.
	// Unverified says that the state was stored without checksums.
	Damaged, Unverified bool
}

// position identifies the end of a log.
type position struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// after reports whether p is the more up to date, as Raft's elections define it.
func (p position) after(q position) bool {
	return p.Term > q.Term || p.Term == q.Term && p.Index > q.Index
}

// end returns the position of the last entry, or of the snapshot if there is none.
func (s *State) end() position {
	if n := len(s.Entries); n > 0 {
		return position{s.Entries[n-1].GetTerm(), s.Entries[n-1].GetIndex()}
	}
	return position{s.Snapshot.GetMetadata().GetTerm(), s.Snapshot.GetMetadata().GetIndex()}
}

// start is the index of the snapshot.
func (s *State) start() uint64 { return s.Snapshot.GetMetadata().GetIndex() }

// upTo returns the log as far as an index, from start to the end.
func (s *State) upTo(index uint64) State {
	return State{Snapshot: s.Snapshot, Entries: s.Entries[:index-s.start()]}
}

// reaches reports whether a position is the snapshot's, or that of one of the entries.
func (s *State) reaches(p position) bool {
	return p.Index >= s.start() && p.Index <= s.end().Index && new(s.upTo(p.Index)).end() == p
}

// Empty reports whether the state has never been part of a cluster.
func (s *State) Empty() bool { return s.Snapshot == nil }

// MemoryDisk is a Disk for simulations. Its zero value is empty.
type MemoryDisk struct{ state State }

// Load implements Disk.
func (d *MemoryDisk) Load() (State, error) { return d.Copy().state, nil }

// Save implements Disk.
func (d *MemoryDisk) Save(change State) error {
	var kept []*pb.Entry
	if change.Snapshot == nil {
		change.Snapshot, kept = d.state.Snapshot, d.state.Entries
		if len(change.Entries) > 0 {
			first := change.Entries[0].GetIndex()
			if first <= d.state.start() || first > d.state.end().Index+1 {
				return fmt.Errorf("entry %d doesn't follow on from the log", first)
			}
			kept = d.state.upTo(first - 1).Entries
		}
	}
	change.Entries = append(kept, change.Entries...)
	d.state = change
	return nil
}

// Prepare implements Disk.
func (*MemoryDisk) Prepare(*pb.Snapshot) error { return nil }

// SetAside implements Disk.
func (d *MemoryDisk) SetAside() (string, error) {
	d.state = State{Damaged: true}
	return "nowhere", nil
}

// Copy returns a disk that holds what this one holds now.
func (d *MemoryDisk) Copy() *MemoryDisk {
	c := *d
	c.state.Entries = slices.Clone(c.state.Entries)
	return &c
}

// Committed returns the log without the entries that aren't known to be.
func (s *State) Committed() *State { return new(s.upTo(min(max(s.Commit, s.start()), s.end().Index))) }

// Replay gives a machine the snapshot and every entry, those not known to be committed too. It is for the last
// survivor of a cluster, who can no longer learn which of them were.
func (s *State) Replay(machine StateMachine) error {
	_, data, err := splitSnapshot(s.Snapshot)
	if err == nil && len(data) > 0 {
		err = machine.Restore(data)
	}
	if err != nil {
		return err
	}
	for _, e := range s.Entries {
		if len(e.GetData()) > 0 && !changesRoster(e) {
			machine.Apply(e.GetData())
		}
	}
	return nil
}
