package members_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/members"
	"larkspur/internal/serve/registrar"
)

// folder is a registrar's disk, for one cluster.
type folder struct {
	identity, blocks []byte
	outlets          []byte
	keepsakes        map[string][]byte
	host             string // that it is mounted on
	reboots          uint64 // of that host
}

// copy returns a snapshot of the folder, which has yet to be mounted.
func (f *folder) copy() *folder {
	return &folder{identity: f.identity, outlets: f.outlets, blocks: slices.Clone(f.blocks), keepsakes: maps.Clone(f.keepsakes)}
}

func newFolders(registrars int) map[string]registrar.Disk {
	folders := map[string]registrar.Disk{}
	for _, name := range names("r", registrars) {
		folders[name] = &folder{keepsakes: map[string][]byte{}}
	}
	return folders
}

func (f *folder) Use(uint64) ([]byte, func() []registrar.File) {
	var files []registrar.File
	if blocks := f.blocks; blocks != nil {
		files = append(files, registrar.File{Size: int64(len(blocks)), Read: func([]byte) []byte { return blocks }})
	}
	return f.identity, func() []registrar.File { return files }
}

func (f *folder) KeepIdentity(identity []byte)             { f.identity = identity }
func (f *folder) Append(block []byte)                      { f.blocks = append(f.blocks, block...) }
func (f *folder) KeepKeepsake(cluster string, data []byte) { f.keepsakes[cluster] = data }
func (f *folder) Keepsake(cluster string) []byte           { return f.keepsakes[cluster] }
func (f *folder) KeepOutlets(list []byte)                  { f.outlets = list }
func (f *folder) Outlets() []byte                          { return f.outlets }
func (*folder) FailedUntil() time.Duration                 { return 0 }
func (*folder) IsCopy() bool                               { return false }

// moveBesideABlankRegistrar starts to move r1, which lose has taken away, once r0 has restarted without its folder.
func moveBesideABlankRegistrar(t *testing.T, lose func(*cluster)) *cluster {
	c := newClusterWith(t, 1, 4, 1, newFolders(4))
	lose(c)
	maps.Copy(c.folders, newFolders(1))
	c.start("r0")
	c.RunFor(10 * time.Second)
	c.must(c.edit(members.Edit{Role: node.Registrar, Remove: "r1", Add: "r3"}))
	return c
}

// To the leader this is just like a partition behind which the old r0 and r1 serve on.
func TestAMoveWaitsWhileTheOldRegistrarsMayHaveAMajorityUnheard(t *testing.T) {
	for name, settle := range map[string]func(*cluster){
		"it answers":          func(c *cluster) { c.nodes["r1"].Resume() },
		"the operator's word": func(c *cluster) { c.must(c.edit(members.Edit{Forget: true})) },
	} {
		t.Run(name, func(t *testing.T) {
			c := moveBesideABlankRegistrar(t, func(c *cluster) { c.nodes["r1"].Pause() })
			c.RunFor(2 * registrar.Recent)
			c.expect("d0", 7, unknown)
			if why := c.waitsFor(); !strings.HasPrefix(why, "r0, r1 ") || !strings.Contains(why, "members forget") {
				t.Fatalf("the move waits for %q", why)
			}
			settle(c)
			c.awaitEnd()
			c.expect("d0", 8, won)
			if c.saved.Settings.Members.SilentStopped {
				t.Error("the word outlasts its handover")
			}
		})
	}
}

// expectNamedWait fails unless the leader soon asks for the operator's word about those registrars, and no ID is won until it is given.
func (c *cluster) expectNamedWait(by, about string, key uint64) {
	c.t.Helper()
	c.await("asking for the word", 10*time.Second, func() bool { change := c.underWay(); return change != nil && change.NeedsOperator })
	c.RunFor(registrar.Recent)
	c.expect(by, key, unknown)
	if why := c.waitsFor(); !strings.Contains(why, about) || !strings.Contains(why, "larkspur members forget") {
		c.t.Fatalf("they wait for %q", why)
	}
	c.must(c.edit(members.Edit{Forget: true}))
	c.RunFor(registrar.LookBack + 2*time.Second)
	c.expect(by, key, won)
	if change := c.underWay(); change != nil {
		c.t.Fatalf("after the word, the leader shows %+v", change)
	}
}

func TestReplacedRegistrarsWaitForTheOperatorsWordAndTheLeaderSaysSo(t *testing.T) {
	c := newClusterWith(t, 1, 3, 2, newFolders(3))
	c.must(c.edit(members.Edit{Forget: true})) // which holds for no later replacement, and nor does any below

	maps.Copy(c.folders, newFolders(2))
	c.start("r0", "r1", "d1") // a dispatcher's name shows nothing
	c.expectNamedWait("d0", "at r0, r1 have", 1)

	maps.Copy(c.folders, newFolders(3))
	c.start("r0", "r1", "r2", "c0", "c1", "c2")
	c.expectNamedWait("d0", "at r0, r1, r2 have", 2)

	c.kill("d1")
	c.folders["r1"].(*folder).host, c.folders["r2"].(*folder).host = "another", "another"
	c.start("r1", "r2")
	c.expectNamedWait("d0", "doesn't hear d1", 3)

	c.kill("r2")
	maps.Copy(c.folders, newFolders(1))
	c.start("r0")
	c.expectNamedWait("d0", "or until r2 answers", 4)
}

// None has anything that the others could copy, so they must not wait for the one that dies.
func TestThreeReplacementsServeThoughOneDiesJustAfterTheWord(t *testing.T) {
	c := newClusterWith(t, 1, 3, 1, newFolders(3))
	maps.Copy(c.folders, newFolders(3))
	c.start("r0", "r1", "r2")
	c.RunFor(3 * time.Second)
	c.must(c.edit(members.Edit{Forget: true}))
	c.RunFor(time.Second)
	c.kill("r1")
	c.RunFor(registrar.LookBack + time.Second)
	c.expect("d0", 7, won)
}

func TestAFoundingNeedsNoWordInAnyOrder(t *testing.T) {
	for _, order := range []string{"r0 r1 r2 c0 c1 c2 d0", "c0 c1 c2 d0 d0 r0 c0 r0 r1", "d0 r0 c0 c1 c2 r1 r2 r1"} {
		c := newStoppedCluster(t, 1, newFolders(3))
		for name := range strings.FieldsSeq(order) {
			c.start(name)
			c.RunUntil(20*time.Second, func() bool { return c.waitsFor() != "" })
		}
		if why := c.waitsFor(); why != "" {
			t.Fatalf("%s: the leader waits for %s", order, why)
		}
		c.expect("d0", 7, won)
	}
}

// The backup is from before any registrar had an identity.
func TestARestoreIsNoFounding(t *testing.T) {
	c := newStoppedCluster(t, 1, newFolders(3))
	c.start(firstControllers...)
	c.RunFor(10 * time.Second)
	putBack := c.copyDisks(firstControllers...)
	c.start("r0", "r1", "r2", "d0")
	c.RunFor(10 * time.Second)
	c.expect("d0", 7, won)
	c.kill(firstControllers...)
	putBack()
	c.restore("c0", 3)
	maps.Copy(c.folders, newFolders(3))
	c.start("r0", "r1", "r2", "c0", "c1", "c2")
	c.expectNamedWait("d0", "at r0, r1, r2 have", 8)
}

// After the backup, r0's folder is copied at an orderly stop. The original is started and recorded, and then cut off with r2 and d1.
func TestARestoreRecordsNoSecondStartOfACopiedFolder(t *testing.T) {
	c := newClusterWith(t, 1, 3, 2, newFolders(3))
	c.RunFor(5 * time.Second)
	c.kill("r1")
	putBack := c.copyDisks(firstControllers...)
	c.kill("r0")
	c.registrars["r0"].Ended()
	copied := c.folders["r0"].(*folder).copy()
	c.start("r0")
	c.RunFor(2 * registrar.LookBack)
	c.expect("d1", 7, won)

	c.kill("c0", "c1", "c2", "d0", "d1", "r0", "r2") // as the other side sees it
	putBack()
	c.restore("c0", 3)
	c.folders["r0"] = copied
	c.start("r0", "r1", "c0", "c1", "c2", "d0")
	c.RunFor(time.Minute)
	c.expect("d0", 8, unknown)
	c.must(c.send(edits.Edit{ConfirmRestore: true}))
	c.RunFor(2 * registrar.LookBack)
	c.expectNamedWait("d0", "at r0, r1 have", 9)
}

func TestRegistrarsOnTheirOwnFoldersNeedNoWordAfterARestore(t *testing.T) {
	for _, isOrderly := range []bool{false, true} {
		c := newClusterWith(t, 1, 3, 1, newFolders(3))
		c.RunFor(5 * time.Second)
		c.kill(firstControllers...)
		for _, r := range names("r", 3) {
			c.kill(r)
			if isOrderly {
				c.registrars[r].Ended()
			}
		}
		c.restore("c0", 3)
		c.start("r0", "r1", "r2", "c0", "c1", "c2")
		c.RunFor(2 * registrar.LookBack)
		c.expect("d0", 7, won)

		// The leader has now seen every identity, and so is a witness again.
		c.kill("r2")
		c.start("r0")
		c.RunFor(registrar.LookBack + time.Second)
		c.expect("d0", 8, won)
	}
}

// To the leader and r2, this is just like a clone of r0's host, whose original serves on with r1 behind a partition.
func TestARegistrarThatLosesPowerBesideADeadOneWaitsForItOrForTheWord(t *testing.T) {
	for _, returns := range []bool{false, true} {
		c := newClusterWith(t, 1, 3, 1, newFolders(3))
		c.RunFor(5 * time.Second)
		c.kill("r1")
		c.folders["r0"].(*folder).reboots++
		c.start("r0")
		if !returns {
			c.expectNamedWait("d0", "or until r1 answers", 7)
			continue
		}
		c.RunFor(2 * registrar.LookBack)
		c.expect("d0", 7, unknown)
		c.start("r1")
		c.RunFor(time.Second)
		c.expect("d0", 8, unknown, won)
		c.RunFor(registrar.LookBack)
		c.expect("d0", 9, won)
	}
}

func TestARestoreThatOnlyRenamesTheRunningRegistrarsNeedsNoWord(t *testing.T) {
	c := newClusterWith(t, 1, 3, 1, newFolders(3))
	c.expect("d0", 7, won)
	c.resolve = func(_, addr string) string { return strings.TrimSuffix(addr, ".example.com") }
	c.flagged = []string{"r0.example.com", "r1.example.com", "r2.example.com"}
	c.kill(firstControllers...)
	c.restore("c0", 3)
	c.start("c0", "c1", "c2", "d0")
	c.RunFor(20 * time.Second)
	if !slices.Equal(c.saved.Settings.Registrars, c.flagged) {
		t.Fatalf("the registrars are %v", c.saved.Settings.Registrars)
	}
	c.expect("d0", 7, duplicate)
	c.expect("d0", 8, won)
}

func TestAMoveTakesNoRefusedConnectionForProofThatARegistrarHasStopped(t *testing.T) {
	c := moveBesideABlankRegistrar(t, func(c *cluster) { c.kill("r1") })
	c.RunFor(2 * registrar.Recent)
	c.expect("d0", 7, unknown)
	c.must(c.edit(members.Edit{Forget: true}))
	c.awaitEnd()
	c.expect("d0", 8, won)
}

// The IDs that the replaced registrar shared with the dead one are nowhere in reach.
func TestTheLeaderNamesTheWaitWhenARegistrarDiesBeforeAReplacementHasCopiedIt(t *testing.T) {
	for name, replace := range map[string]func(*cluster){
		"one is replaced": func(c *cluster) {
			maps.Copy(c.folders, newFolders(1))
			c.start("r0")
		},
		"two are, on the word": func(c *cluster) {
			maps.Copy(c.folders, newFolders(2))
			c.start("r0", "r1")
			c.RunFor(3 * time.Second)
			c.must(c.edit(members.Edit{Forget: true}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWith(t, 1, 3, 1, newFolders(3))
			replace(c)
			c.RunFor(3 * time.Second)
			if change := c.underWay(); change != nil {
				t.Fatalf("while they only copy, the leader shows %+v", change)
			}
			c.kill("r2")
			c.expectNamedWait("d0", "or until r2 answers", 7)
		})
	}
}
