package consensus

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	bolt "go.etcd.io/bbolt"
	pb "go.etcd.io/raft/v3/raftpb"

	"larkspur/internal/base/durable"
	"larkspur/internal/base/node"
	"larkspur/internal/control/consensus/fixture"
	"larkspur/lab/long"
)

// smallFile returns a log of format 2 with a snapshot, entries and an overwritten entry.
func smallFile(t testing.TB) []byte {
	disk, err := OpenDisk(t.TempDir())
	entry := func(term, index uint64) State {
		return State{Term: term, Commit: 1, Entries: []*pb.Entry{{Term: &term, Index: &index, Data: []byte("budget 17")}}}
	}
	check(t, err, disk.Save(Found(3, 1, []byte("state"))), disk.Save(entry(2, 2)), disk.Save(entry(2, 3)), disk.Save(entry(3, 3)), disk.Close())
	file, err := os.ReadFile(disk.file.Path())
	check(t, err)
	return file
}

// eachFlip calls try with each bit of a file flipped in turn.
func eachFlip(file []byte, try func(bit int)) {
	for bit := range 8 * len(file) {
		file[bit/8] ^= 1 << (bit % 8)
		try(bit)
		file[bit/8] ^= 1 << (bit % 8)
	}
}

func TestEveryFlipAndCutOfALogIsNoticed(t *testing.T) {
	file := smallFile(t)
	if s, err := decodeFile(file); err != nil || s.end() != (position{3, 3}) {
		t.Fatalf("the whole file ends at %v, %v", s.end(), err)
	}
	eachFlip(file, func(bit int) {
		if _, err := decodeFile(file); !errors.Is(err, ErrDamaged) {
			t.Errorf("bit %d flipped: %v", bit, err)
		}
	})
	for end := range file {
		if _, err := decodeFile(file[:end]); !errors.Is(err, ErrDamaged) {
			t.Errorf("cut at %d: %v", end, err)
		}
	}
}

// Format 1 has no checksums, so a flip may pass here, but only as a log that is marked to be checked against the others.
func TestNoFlipOrCutOfFormat1CrashesOrIsTrusted(t *testing.T) {
	long.Test(t)
	t.Parallel()
	file := fixture.Read(t, "entries-0.db")
	whole, err := decodeFile(file)
	check(t, err)
	used := len(bytes.TrimRight(file, "\x00"))
	eachFlip(file[:used], func(bit int) {
		if from := max(0, bit/8-32); bytes.Count(file[from:bit/8], []byte{0}) == 32 && bit%8 > 0 {
			return // in a page's unused part, one bit of each byte will do
		}
		if s, err := decodeFile(file); !errors.Is(err, ErrDamaged) && !s.Unverified && !s.Empty() {
			t.Errorf("bit %d flipped: %v", bit, err)
		}
	})
	for end := range file {
		if s, err := decodeFile(file[:end]); !errors.Is(err, ErrDamaged) && (end < used || s.end() != whole.end()) {
			t.Errorf("cut at %d of %d: it ends at %v, %v", end, used, s.end(), err)
		}
	}
}

func FuzzDecodeFile(f *testing.F) {
	f.Add(smallFile(f))
	f.Add(fixture.Read(f, "entries-0.db"))
	f.Fuzz(func(t *testing.T, file []byte) {
		if s, err := decodeFile(file); err == nil {
			check(t, s.check())
		}
	})
}

func TestFileDiskRefusals(t *testing.T) {
	dir := t.TempDir()
	disk := mustOpen(t, dir)
	if s, err := disk.Load(); err != nil || !s.Empty() || s.Damaged {
		t.Errorf("a new disk holds %v, %v", s, err)
	}
	_, err := OpenDisk(dir)
	wantError(t, err, "in use")

	gap := Found(3, 1, nil)
	gap.Entries = []*pb.Entry{{Index: new(uint64(3))}}
	check(t, disk.Save(gap))
	_, err = disk.Load()
	wantError(t, err, "entry 2 is missing")
	check(t, disk.Close())

	later, err := durable.Open(dir, fileName, fileFormat+1)
	check(t, err, later.Replace(nil), later.Close())
	disk = mustOpen(t, dir)
	_, err = disk.Load()
	if errors.Is(err, ErrDamaged) {
		t.Error("a later format would be set aside as damaged")
	}
	wantError(t, err, "it has format 3")
	check(t, disk.Close())

	check(t, os.WriteFile(disk.file.Path(), fixture.Read(t, "entries-0.db"), 0o600))
	running, err := bolt.Open(disk.file.Path(), 0o600, nil) // as a controller of the first release does
	check(t, err)
	_, err = OpenDisk(dir)
	wantError(t, err, "in use")
	check(t, running.Close())
}

// flipper is an Env on which a share of the frames that arrive have a bit flipped.
type flipper struct {
	node.Env
	flips *int
}

type flipped struct {
	node.Handler
	flipper
}

func (f flipper) Dial(addr string, role node.Role, h node.Handler) node.Conn {
	return f.Env.Dial(addr, role, flipped{h, f})
}

func (f flipper) Listen(addr string, accept func(node.Conn) node.Handler) (string, error) {
	return f.Env.Listen(addr, func(c node.Conn) node.Handler { return flipped{accept(c), f} })
}

func (f flipped) Frame(c node.Conn, kind byte, body []byte) {
	frame := append([]byte{kind}, body...)
	if f.Rand().IntN(200) == 0 {
		frame[f.Rand().IntN(len(frame))] ^= 1 << f.Rand().IntN(8)
		*f.flips++
	}
	f.Handler.Frame(c, frame[0], frame[1:])
}

func TestFlippedFramesChangeNoVersion(t *testing.T) {
	flips := 0
	for seed := range uint64(5) {
		c := newCluster(t, seed, 3)
		c.wrap = func(env node.Env) node.Env { return flipper{env, &flips} }
		for i := range c.seats {
			c.launch(i, true)
		}
		for round := range 3 * snapshotEvery {
			_ = c.save(c.awaitLeader()) // a damaged frame may cost the leader its term
			if i := round % 3; round%50 == 0 {
				c.awaitAgreement()
				c.kill(i)
				c.seats[i].disk = new(MemoryDisk)
				c.start(i)
			}
		}
		c.world.RunFor(time.Second)
		c.awaitAgreement()
		if i := slices.IndexFunc(c.history, func(s string) bool { return !strings.HasPrefix(s, "content ") }); i >= 0 {
			t.Errorf("version %d is %q", i+1, c.history[i])
		}
	}
	if flips < 100 {
		t.Errorf("only %d frames were damaged", flips)
	}
}
