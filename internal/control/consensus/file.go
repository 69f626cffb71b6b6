package consensus

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"larkspur/internal/base/durable"
	"larkspur/internal/control/consensus/format1"
)

// The file is a durable.File with one stateRecord for each Save. The first has the snapshot, and a later snapshot
// starts the file afresh.
const (
	fileName   = "raft.db"
	fileFormat = 2
)

// FileDisk is a Disk in a folder. Every Save is synced. The first one after OpenDisk must have a snapshot, as a
// recovering member's has. That is also what migrates a file of format 1, which is kept as raft.db.format1.
type FileDisk struct {
	file     *durable.File
	prepared atomic.Pointer[prepared]
}

// prepared is a draft of the file that holds just a snapshot.
type prepared struct {
	snapshot *pb.Snapshot
	draft    *durable.Draft
}

// OpenDisk locks a folder for its log, and creates the folder if need be.
func OpenDisk(dir string) (*FileDisk, error) {
	file, err := durable.Open(dir, fileName, fileFormat)
	if err != nil {
		return nil, err
	}
	return &FileDisk{file: file}, nil
}

// LastWritten returns when a folder's log was last written, if it holds one, whole or not.
func LastWritten(dir string) (at time.Time, ok bool) {
	info, err := os.Stat(filepath.Join(dir, fileName))
	if err != nil {
		return at, false
	}
	return info.ModTime(), true
}

// Close releases the folder.
func (d *FileDisk) Close() error { return errors.Join(d.discardPrepared(), d.file.Close()) }

// Load implements Disk.
func (d *FileDisk) Load() (s State, err error) {
	data, err := durable.ReadFile(d.file.Path())
	switch {
	case errors.Is(err, fs.ErrNotExist):
		s.Damaged, err = d.file.WasSetAside()
		return s, err
	case err != nil:
		return s, err
	}
	s, err = decodeFile(data)
	if err != nil {
		return State{}, fmt.Errorf("%s: %w", d.file.Path(), err)
	}
	if format1.Is(data) {
		d.file.KeepOld(1, data)
	}
	return s, nil
}

// decodeFile reads a log of either format, and checks that Raft could use it.
func decodeFile(data []byte) (State, error) {
	read := readFormat1
	if !format1.Is(data) {
		var err error
		data, err = durable.Content(data, fileFormat)
		if err != nil {
			return State{}, err
		}
		read = readChanges
	}
	s, err := read(data)
	if err == nil {
		err = s.check()
	}
	if err != nil {
		return State{}, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return s, nil
}

func readFormat1(file []byte) (State, error) {
	log, err := format1.Read(file)
	if err != nil || log.Snapshot == nil {
		return State{}, err
	}
	h := log.Hard
	return State{
		Term: h.Term, Vote: h.Vote, Commit: h.Commit, Founding: h.Founding, Restoring: h.Restoring,
		Snapshot: log.Snapshot, Entries: log.Entries, Unverified: true,
	}, nil
}

// readChanges plays a file's records on a MemoryDisk, so that both kinds of disk give a change the same meaning.
func readChanges(content []byte) (State, error) {
	var disk MemoryDisk
	for line := range bytes.Lines(content) {
		var change State
		if err := json.Unmarshal(line, &change); err != nil {
			return State{}, err
		}
		if err := disk.Save(change); err != nil {
			return State{}, err
		}
	}
	return disk.state, nil
}

// Save implements Disk.
func (d *FileDisk) Save(change State) error {
	p := d.prepared.Load()
	isPrepared := p != nil && p.snapshot == change.Snapshot
	if isPrepared {
		change.Snapshot = nil
	}
	line, err := json.Marshal(change)
	if err != nil {
		return err
	}
	line = append(line, '\n')
	if isPrepared {
		d.prepared.Store(nil)
		return d.file.Adopt(p.draft, line)
	}
	if change.Snapshot != nil {
		return d.file.Replace(line)
	}
	return d.file.Append(line)
}

// Prepare implements Disk.
func (d *FileDisk) Prepare(snapshot *pb.Snapshot) error {
	line, err := State{Snapshot: snapshot}.MarshalJSON()
	if err := errors.Join(err, d.discardPrepared()); err != nil {
		return err
	}
	draft, err := d.file.Draft(append(line, '\n'))
	if err == nil {
		d.prepared.Store(&prepared{snapshot, draft})
	}
	return err
}

func (d *FileDisk) discardPrepared() error {
	if p := d.prepared.Swap(nil); p != nil {
		return p.draft.Discard()
	}
	return nil
}

// SetAside implements Disk.
func (d *FileDisk) SetAside() (string, error) { return d.file.SetAside() }
