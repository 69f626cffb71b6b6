package consensus

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// The file has two buckets. "meta" holds the format, the term and vote as JSON, and the snapshot as protobuf.
// "log" holds the entries as protobuf, by big-endian index.
const (
	fileName   = "raft.db"
	fileFormat = "1"
)

var (
	metaBucket, logBucket           = []byte("meta"), []byte("log")
	formatKey, hardKey, snapshotKey = []byte("format"), []byte("hard"), []byte("snapshot")
)

// FileDisk is a Disk in a folder. Every Save is synced.
type FileDisk struct{ db *bolt.DB }

// OpenDisk opens the log in a folder, and creates both if need be.
func OpenDisk(dir string) (*FileDisk, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	path := filepath.Join(dir, fileName)
	db, err := bolt.Open(path, 0o600, &bolt.Options{Timeout: time.Second})
	if errors.Is(err, bolterrors.ErrTimeout) {
		return nil, fmt.Errorf("%s is in use by a running controller", path)
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	// Without the two folders synced, a power loss could take the new file's name with it.
	if err := errors.Join(db.Update(checkFormat), syncDir(dir), syncDir(filepath.Dir(filepath.Clean(dir)))); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), db.Close())
	}
	return &FileDisk{db}, nil
}

func checkFormat(tx *bolt.Tx) error {
	if meta := tx.Bucket(metaBucket); meta != nil {
		if format := meta.Get(formatKey); string(format) != fileFormat {
			return fmt.Errorf("its format is %q, and this version of larkspur reads format %s", format, fileFormat)
		}
		return nil
	}
	meta, err := tx.CreateBucket(metaBucket)
	if err != nil {
		return err
	}
	_, err = tx.CreateBucket(logBucket)
	return errors.Join(err, meta.Put(formatKey, []byte(fileFormat)))
}

func syncDir(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// Close releases the file.
func (d *FileDisk) Close() error { return d.db.Close() }

// Load implements Disk.
func (d *FileDisk) Load() (State, error) {
	var s State
	err := d.db.View(func(tx *bolt.Tx) error {
		meta := tx.Bucket(metaBucket)
		if meta.Get(hardKey) == nil {
			return nil
		}
		s.Snapshot = new(pb.Snapshot)
		if err := errors.Join(json.Unmarshal(meta.Get(hardKey), &s), proto.Unmarshal(meta.Get(snapshotKey), s.Snapshot)); err != nil {
			return err
		}
		return tx.Bucket(logBucket).ForEach(func(_, value []byte) error {
			e, want := new(pb.Entry), s.end().Index+1
			if err := proto.Unmarshal(value, e); err != nil || e.GetIndex() != want {
				return errors.Join(fmt.Errorf("entry %d is missing or unreadable", want), err)
			}
			s.Entries = append(s.Entries, e)
			return nil
		})
	})
	if err != nil {
		return State{}, fmt.Errorf("%s is damaged; move it away, and this controller will copy the others' log: %w", d.db.Path(), err)
	}
	return s, nil
}

// Save implements Disk.
func (d *FileDisk) Save(change State) error {
	return d.db.Update(func(tx *bolt.Tx) error {
		meta, log := tx.Bucket(metaBucket), tx.Bucket(logBucket)
		hard, err := json.Marshal(State{Term: change.Term, Vote: change.Vote, Commit: change.Commit, Founding: change.Founding})
		err = errors.Join(err, meta.Put(hardKey, hard))
		if change.Snapshot != nil {
			err = errors.Join(err, put(meta, snapshotKey, change.Snapshot), truncate(log, 0))
		} else if len(change.Entries) > 0 {
			err = errors.Join(err, truncate(log, change.Entries[0].GetIndex()))
		}
		for _, e := range change.Entries {
			err = errors.Join(err, put(log, indexKey(e.GetIndex()), e))
		}
		return err
	})
}

func indexKey(index uint64) []byte { return binary.BigEndian.AppendUint64(nil, index) }

func put(b *bolt.Bucket, key []byte, m proto.Message) error {
	value, err := proto.Marshal(m)
	if err != nil {
		return err
	}
	return b.Put(key, value)
}

// truncate deletes the entries from an index on.
func truncate(log *bolt.Bucket, from uint64) error {
	c := log.Cursor()
	for key, _ := c.Seek(indexKey(from)); key != nil; key, _ = c.Seek(key) {
		if err := c.Delete(); err != nil {
			return err
		}
	}
	return nil
}
