package consensus

import (
	"encoding/json"
	"strings"
	"testing"

	bolt "go.etcd.io/bbolt"
	pb "go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"
)

func TestFileDiskAgreesWithMemoryDisk(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		dir, memory := t.TempDir(), new(MemoryDisk)
		for step := range rapid.Uint64Range(1, 4).Draw(r, "steps") {
			change := State{Term: step, Vote: step % 3, Commit: step}
			var next uint64
			if step == 0 || rapid.Bool().Draw(r, "snapshot") {
				change = Found(3, rapid.Uint64Range(1, 300).Draw(r, "epoch"), []byte("state"))
				next = change.Commit + 1
			} else {
				next = rapid.Uint64Range(memory.state.Snapshot.GetMetadata().GetIndex(), memory.state.end().Index).Draw(r, "kept") + 1
			}
			for i := range rapid.Uint64Range(0, 200).Draw(r, "entries") {
				change.Entries = append(change.Entries, &pb.Entry{Term: &step, Index: new(next + i), Data: make([]byte, 100)})
			}
			file := mustOpen(t, dir)
			check(t, file.Save(change), memory.Save(change), file.Close())

			file = mustOpen(t, dir)
			loaded, err := file.Load()
			got, _ := json.Marshal(loaded)
			want, _ := json.Marshal(memory.state)
			check(t, err, file.Close())
			if string(got) != string(want) {
				r.Fatalf("the file holds\n%s\nwant\n%s", got, want)
			}
		}
	})
}

func TestFileDiskRefusals(t *testing.T) {
	dir := t.TempDir()
	disk := mustOpen(t, dir)
	if s, err := disk.Load(); err != nil || !s.Empty() {
		t.Errorf("a new disk holds %v, %v", s, err)
	}
	_, err := OpenDisk(dir)
	wantError(t, err, "in use")

	gap := Found(3, 1, nil)
	gap.Entries = []*pb.Entry{{Index: new(uint64(3))}}
	check(t, disk.Save(gap))
	_, err = disk.Load()
	wantError(t, err, "entry 2 is missing")

	check(t, disk.db.Update(func(tx *bolt.Tx) error { return tx.Bucket(metaBucket).Put(formatKey, []byte("2")) }), disk.Close())
	_, err = OpenDisk(dir)
	wantError(t, err, `its format is "2"`)
}

func mustOpen(t *testing.T, dir string) *FileDisk {
	t.Helper()
	disk, err := OpenDisk(dir)
	check(t, err)
	return disk
}

func check(t *testing.T, errs ...error) {
	t.Helper()
	for _, err := range errs {
		if err != nil {
			t.Fatal(err)
		}
	}
}

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Errorf("got error %v, want one with %q", err, text)
	}
}
