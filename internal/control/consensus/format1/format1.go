// Package format1 reads the controllers' logs of format 1, which nothing writes any more. Such a log is never trusted as it
// is read. It has no checksums, so a flipped bit may have left it readable and wrong, and only the other members' copies
// can show that: see Compare.
package format1

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// Log is what a file holds. An empty one has no Snapshot.
type Log struct {
	Hard     Hard
	Snapshot *pb.Snapshot
	Entries  []*pb.Entry
}

// Hard is the record of the member's term and vote.
type Hard struct {
	Term      uint64 `json:"term"`
	Vote      uint64 `json:"vote"`
	Commit    uint64 `json:"commit"`
	Founding  bool   `json:"founding"`
	Restoring bool   `json:"restoring"`
}

// Read reads a bbolt file with two buckets. "meta" holds the format, the term and vote as JSON, and the snapshot as
// protobuf. "log" holds the entries as protobuf, by big-endian index.
func Read(file []byte) (Log, error) {
	buckets, err := readBolt(file)
	if err != nil {
		return Log{}, err
	}
	meta, log := buckets["meta"], buckets["log"]
	if string(meta["format"]) != "1" || log == nil {
		return Log{}, errors.New("its buckets aren't those of format 1")
	}
	if len(meta) == 1 && len(log) == 0 {
		return Log{}, nil
	}
	s := Log{Snapshot: new(pb.Snapshot)}
	hard := json.NewDecoder(bytes.NewReader(meta["hard"]))
	hard.DisallowUnknownFields()
	if err := errors.Join(hard.Decode(&s.Hard), unmarshalExactly(meta["snapshot"], s.Snapshot)); err != nil {
		return Log{}, err
	}
	last := s.Snapshot.GetMetadata().GetIndex()
	for _, key := range slices.Sorted(maps.Keys(log)) {
		e := new(pb.Entry)
		if err := unmarshalExactly(log[key], e); err != nil || key != string(binary.BigEndian.AppendUint64(nil, e.GetIndex())) {
			return Log{}, errors.Join(fmt.Errorf("entry %d is unreadable", last+1), err)
		}
		s.Entries = append(s.Entries, e)
		last = e.GetIndex()
	}
	// The commit index can't be checked, and needn't be kept: the next leader commits the entries again.
	s.Hard.Commit = s.Snapshot.GetMetadata().GetIndex()
	return s, nil
}

// unmarshalExactly refuses unknown fields, which is how a damaged tag shows.
func unmarshalExactly(data []byte, m proto.Message) error {
	if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(data, m); err != nil {
		return err
	}
	if proto.Size(m) != len(data) {
		return errors.New("it has an unknown field")
	}
	return nil
}
