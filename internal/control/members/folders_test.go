package members_test

import (
	"maps"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/control/members"
	"larkspur/internal/serve/registrar"
)

// folder is a registrar's disk, for one cluster.
type folder struct {
	identity, blocks []byte
	keepsakes        map[string][]byte
}

func newFolders(registrars int) map[string]registrar.Disk {
	folders := map[string]registrar.Disk{}
	for _, name := range names("r", registrars) {
		folders[name] = &folder{keepsakes: map[string][]byte{}}
	}
	return folders
}

func (f *folder) Use(uint64) ([]byte, func() ([]byte, bool)) {
	unread := f.blocks
	return f.identity, func() (file []byte, ok bool) {
		file, unread = unread, nil
		return file, file != nil
	}
}

func (f *folder) KeepIdentity(identity []byte)             { f.identity = identity }
func (f *folder) Append(block []byte)                      { f.blocks = append(f.blocks, block...) }
func (f *folder) KeepKeepsake(cluster string, data []byte) { f.keepsakes[cluster] = data }
func (f *folder) Keepsake(cluster string) []byte           { return f.keepsakes[cluster] }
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

func TestReplacedRegistrarsWaitForAnAbsentDispatcherOrTheOperatorsWord(t *testing.T) {
	c := newClusterWith(t, 1, 3, 2, newFolders(3))
	forget := func() { c.must(c.edit(members.Edit{Forget: true})) }
	for key, settle := range []func(){forget, func() { c.start("d1") }} { // the word doesn't hold for the next replacements
		c.start("d1")
		c.RunFor(registrar.Recent)
		c.nodes["d1"].Pause()
		maps.Copy(c.folders, newFolders(2))
		c.start("r0", "r1")
		c.RunFor(2 * registrar.Recent)
		c.expect("d0", 7, unknown)
		if why := c.waitsFor(); !strings.HasPrefix(why, "d1 ") || !strings.Contains(why, "members forget") {
			t.Fatalf("they wait for %q", why)
		}
		settle()
		c.RunFor(2 * registrar.LookBack)
		c.expect("d0", uint64(key), won)
	}
}

func TestAMoveTakesNoRefusedConnectionForProofThatARegistrarHasStopped(t *testing.T) {
	c := moveBesideABlankRegistrar(t, func(c *cluster) { c.kill("r1") })
	c.RunFor(2 * registrar.Recent)
	c.expect("d0", 7, unknown)
	c.must(c.edit(members.Edit{Forget: true}))
	c.awaitEnd()
	c.expect("d0", 8, won)
}
