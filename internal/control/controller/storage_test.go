package controller

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/consensus/fixture"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/store"
	"larkspur/lab/long"
	"larkspur/lab/virtual"
)

var damageTries = flag.Int("damage-tries", 12, "how many damaged files of each fixture and format to start controllers on")

// stored is controllers in virtual time, on real files. It fails the test if a version ever has two contents.
type stored struct {
	t           *testing.T
	dirs        []string
	contents    map[uint64]string
	controllers []*Controller // of the latest run
}

// newStored gives each controller its file from a fixture.
func newStored(t *testing.T, name string) *stored {
	s := &stored{t: t, contents: map[uint64]string{}}
	for i := range peers {
		s.dirs = append(s.dirs, t.TempDir())
		s.write(i, fixture.Read(t, fmt.Sprintf("%s-%d.db", name, i)))
	}
	return s
}

func (s *stored) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *stored) path(i int) string        { return filepath.Join(s.dirs[i], "raft.db") }
func (s *stored) write(i int, file []byte) { s.must(os.WriteFile(s.path(i), file, 0o600)) }

func (s *stored) read(path string) []byte {
	file, err := os.ReadFile(path)
	s.must(err)
	return file
}

// run starts every controller and lets them recover. It stops before the roll call ends, so they save nothing new.
func (s *stored) run() {
	s.t.Helper()
	world := virtual.NewWorld(1)
	s.controllers = nil
	for i, dir := range s.dirs {
		disk, err := consensus.OpenDisk(dir)
		s.must(err)
		defer func() { s.must(disk.Close()) }()
		c, err := New(world.Start(node.Peer{Role: node.Controller, Name: peers[i]}), Options{
			Consensus: consensus.Options{Peers: peers[:len(s.dirs)], Index: i, Disk: disk, NewCluster: true, OnFailure: s.must},
			Initial:   settings(5, 0), OnSaved: s.onSaved,
		})
		s.must(err)
		s.controllers = append(s.controllers, c)
	}
	world.RunFor(rollCallFor - time.Second)
}

func (s *stored) onSaved(c *store.Config) {
	content := string(store.Encode([]any{c, c.All()}))
	if first, ok := s.contents[c.Version.Number]; ok && first != content {
		s.t.Errorf("version %d is both\n%s\nand\n%s", c.Version.Number, first, content)
	}
	s.contents[c.Version.Number] = content
}

// wantWhole checks that every controller has all that the release said that it had saved.
func (s *stored) wantWhole(name string) {
	s.t.Helper()
	var want []store.Version
	s.must(json.Unmarshal(fixture.Read(s.t, name+"-versions.json"), &want))
	same := func(a, b store.Version) bool { return a.Number == b.Number && a.Hash == b.Hash && a.Reason == b.Reason }
	for i, c := range s.controllers {
		got := c.Config().Settings
		if !slices.EqualFunc(c.History(), want, same) || len(c.Config().Pool()) != 1 ||
			got.Budget != 17*catalog.Dollar || got.DemandQPS != 300 || got.Catalog.Types[0].Price != catalog.FromUSD(0.75) {
			s.t.Fatalf("controller %d has %+v, and says %q", i, c.Config().Version, c.Status().Recovering)
		}
	}
}

func (s *stored) wantWaiting(text string) {
	s.t.Helper()
	for i, c := range s.controllers {
		if why := c.Status().Recovering; !strings.Contains(why, text) || c.Config().Version.Number > 0 {
			s.t.Errorf("controller %d has version %d and says %q, want %q", i, c.Config().Version.Number, why, text)
		}
	}
}

func (s *stored) setAside(i int) []string {
	paths, err := filepath.Glob(s.path(i) + ".damaged-*")
	s.must(err)
	return paths
}

func TestLogsOfFormat1OpenWholeAndAreMigrated(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"entries", "snapshot"} {
		s := newStored(t, name)
		old := s.read(s.path(0))
		// A crash in the middle of the migration leaves the old file, and part of the new one beside it.
		s.must(os.WriteFile(s.path(1)+".new", []byte(`{"format":  2,"len`), 0o600))
		for run := range 3 {
			s.run()
			s.wantWhole(name)
			for i := range s.dirs {
				if !bytes.HasPrefix(s.read(s.path(i)), []byte(`{"format":  2,`)) || len(s.setAside(i)) > 0 {
					t.Errorf("%s, run %d: controller %d's file wasn't migrated", name, run, i)
				}
				if !bytes.Equal(s.read(s.path(i)+".format1"), fixture.Read(t, fmt.Sprintf("%s-%d.db", name, i))) {
					t.Errorf("%s, run %d: controller %d's old file wasn't kept", name, run, i)
				}
			}
			if run == 1 {
				s.write(0, old) // one controller comes back with its disk from before the upgrade
			}
		}
	}
}

func TestLogsOfFormat2OpenWhole(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"format2-entries", "format2-snapshot"} {
		s := newStored(t, name)
		for range 2 { // the second run reads what the first has rewritten
			s.run()
			s.wantWhole(name)
		}
		for i, dir := range s.dirs {
			if files, err := os.ReadDir(dir); len(files) != 1 {
				t.Errorf("%s: controller %d's folder holds %v, %v", name, i, files, err)
			}
		}
	}
}

func TestALogThatCannotBeReadIsNotSetAside(t *testing.T) {
	t.Parallel()
	s := &stored{t: t, dirs: []string{t.TempDir()}}
	s.must(os.Symlink("/proc/self/mem", s.path(0))) // nothing is mapped at address 0, so a read gives EIO
	disk, err := consensus.OpenDisk(s.dirs[0])
	s.must(err)
	defer func() { s.must(disk.Close()) }()
	_, err = New(virtual.NewWorld(1).Start(node.Peer{Role: node.Controller, Name: peers[0]}), Options{
		Consensus: consensus.Options{Peers: peers, Disk: disk}, Initial: settings(5, 0),
	})
	if !errors.Is(err, syscall.EIO) || len(s.setAside(0)) > 0 {
		t.Errorf("the start gave %v, and set aside %q", err, s.setAside(0))
	}
}

func TestOneDamagedDiskCountsAsALostOne(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, name := range []string{"entries", "snapshot"} {
		s, draw := newStored(t, name), rand.New(rand.NewPCG(1, 2))
		files := func() (all [][]byte) {
			for i := range s.dirs {
				all = append(all, s.read(s.path(i)))
			}
			return all
		}
		format1 := files()
		s.run()
		for format, whole := range [][][]byte{format1, files()} {
			noticed := 0
			for try := range *damageTries {
				victim := try % 3
				file := damage(draw, whole[victim], try/3)
				for i := range s.dirs {
					s.write(i, whole[i])
				}
				s.write(victim, file)
				s.run()
				s.wantWhole(name)
				for _, path := range s.setAside(victim) {
					noticed++
					if !bytes.Equal(s.read(path), file) {
						t.Errorf("%s doesn't hold the damaged file", path)
					}
					s.must(os.Remove(path))
				}
			}
			// A file of format 1 has free pages, in which damage harms nothing.
			t.Logf("%s, format %d: %d of %d files were set aside", name, format+1, noticed, *damageTries)
			if noticed < []int{6, *damageTries}[format] {
				t.Error("that is too few")
			}
		}
	}
}

// damage returns a copy of a file that is cut short, has a bit flipped, or if it is of format 1, has a digit changed by one
// bit in every copy of a number, which leaves it readable.
func damage(draw *rand.Rand, whole []byte, kind int) []byte {
	file := slices.Clone(whole)
	switch swap := [][2]string{{`"budget":17000000`, `"budget":97000000`}, {`"price":750000`, `"price":350000`}}[kind%2]; {
	case kind < 2 && bytes.Contains(file, []byte(swap[0])):
		return bytes.ReplaceAll(file, []byte(swap[0]), []byte(swap[1]))
	case kind%10 == 2:
		return file[:draw.IntN(len(file)/2)]
	}
	at := draw.IntN(len(file))
	for file[at] == 0 {
		at = draw.IntN(len(file))
	}
	file[at] ^= 1 << draw.IntN(8)
	return file
}

func TestDamageThatALaterEntryOverwritesIsNoticedToo(t *testing.T) {
	s := newStored(t, "snapshot")
	s.write(0, bytes.ReplaceAll(s.read(s.path(0)), []byte(`"policy":"pack","demand_qps":550`), []byte(`"policy":"rack","demand_qps":550`)))
	s.run()
	s.wantWhole("snapshot")
	if len(s.setAside(0)) != 1 {
		t.Error("the file wasn't set aside")
	}
}

func TestLogsOfFormat1ThatContradictEachOtherWaitForTheOperator(t *testing.T) {
	s := newStored(t, "entries")
	file := damage(nil, s.read(s.path(0)), 1)
	s.write(0, file)
	s.must(os.Remove(s.path(2)))
	s.run()
	s.controllers = s.controllers[:2]
	s.wantWaiting("contradict each other")
	if !bytes.Equal(s.read(s.path(0)), file) || len(s.setAside(1)) > 0 {
		t.Error("a file was changed")
	}
}

func TestDamagedDisksNeverStartANewCluster(t *testing.T) {
	for damaged, want := range map[int]string{2: "2 of 3 disks are empty or damaged", 3: "every controller's disk is empty or damaged"} {
		s := newStored(t, "entries")
		for i := range damaged {
			s.write(i, damage(nil, s.read(s.path(i)), 0))
		}
		for range 2 {
			s.run()
			s.wantWaiting(want)
		}
	}
}

func TestABrokenHashChainIsDamage(t *testing.T) {
	r := ready(t, settings(17, 2000))
	r.change(edits.Edit{DemandQPS: new(1000.0)})
	log, err := r.disks[r.leading()].Load()
	r.must(err)
	_, v, err := store.Replay(&log)
	r.expect(err == nil && v.Number > 2, "the whole log gave %+v, %v", v, err)
	for _, e := range log.Entries {
		e.Data = bytes.Replace(e.Data, []byte(`"budget":17000000`), []byte(`"budget":97000000`), 1)
	}
	_, _, err = store.Replay(&log)
	r.expect(errors.Is(err, consensus.ErrDamaged) && strings.Contains(err.Error(), "hash chain"), "the changed log gave %v", err)
}
