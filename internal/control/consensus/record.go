package consensus

import (
	"encoding/json"

	pb "go.etcd.io/raft/v3/raftpb"
)

// stateRecord is a State as JSON: a line of a log of format 2, and the log that one member sends to another. The record
// types are our own, so that no change to the Raft library's structs can change the format. Their names, order and
// omitted fields are the format, and a field that may be absent is a pointer.
type stateRecord struct {
	Term      uint64          `json:"term"`
	Vote      uint64          `json:"vote"`
	Commit    uint64          `json:"commit"`
	Founding  bool            `json:"founding,omitempty"`
	Restoring bool            `json:"restoring,omitempty"`
	Snapshot  *snapshotRecord `json:"snapshot,omitempty"`
	Entries   []entryRecord   `json:"entries,omitempty"`
}

type snapshotRecord struct {
	Data     []byte `json:"data,omitempty"`
	Metadata struct {
		Members struct {
			Voters    []uint64 `json:"voters,omitempty"`
			Learners  []uint64 `json:"learners,omitempty"`
			AutoLeave *bool    `json:"auto_leave,omitempty"` // never true
		} `json:"conf_state"`
		Index uint64 `json:"index"`
		Term  uint64 `json:"term"`
	} `json:"metadata"`
}

type entryRecord struct {
	Term  uint64 `json:"Term"`
	Index uint64 `json:"Index"`
	Type  *int32 `json:"Type,omitempty"` // 0 for a command, and 1 for a change of the roster
	Data  []byte `json:"Data,omitempty"`
}

// MarshalJSON implements json.Marshaler.
func (s State) MarshalJSON() ([]byte, error) {
	r := stateRecord{Term: s.Term, Vote: s.Vote, Commit: s.Commit, Founding: s.Founding, Restoring: s.Restoring}
	if s.Snapshot != nil {
		r.Snapshot = &snapshotRecord{Data: s.Snapshot.GetData()}
		from, to := s.Snapshot.GetMetadata(), &r.Snapshot.Metadata
		to.Index, to.Term = from.GetIndex(), from.GetTerm()
		if members := from.GetConfState(); members != nil {
			to.Members.Voters, to.Members.Learners, to.Members.AutoLeave = members.Voters, members.Learners, members.AutoLeave
		}
	}
	for _, e := range s.Entries {
		r.Entries = append(r.Entries, entryRecord{e.GetTerm(), e.GetIndex(), (*int32)(e.Type), e.GetData()})
	}
	return json.Marshal(r)
}

// UnmarshalJSON implements json.Unmarshaler.
func (s *State) UnmarshalJSON(data []byte) error {
	var r stateRecord
	if err := json.Unmarshal(data, &r); err != nil {
		return err
	}
	*s = r.state()
	return nil
}

func (r *stateRecord) state() State {
	s := State{Term: r.Term, Vote: r.Vote, Commit: r.Commit, Founding: r.Founding, Restoring: r.Restoring}
	if r.Snapshot != nil {
		meta := r.Snapshot.Metadata
		s.Snapshot = &pb.Snapshot{Data: r.Snapshot.Data, Metadata: &pb.SnapshotMetadata{
			Index: &meta.Index, Term: &meta.Term,
			ConfState: &pb.ConfState{Voters: meta.Members.Voters, Learners: meta.Members.Learners, AutoLeave: meta.Members.AutoLeave},
		}}
	}
	for _, e := range r.Entries {
		s.Entries = append(s.Entries, &pb.Entry{Term: &e.Term, Index: &e.Index, Type: (*pb.EntryType)(e.Type), Data: e.Data})
	}
	return s
}
