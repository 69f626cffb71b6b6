package members_test

import (
	"slices"
	"testing"
	"time"

	"larkspur/internal/control/consensus"
	"larkspur/internal/control/members"
	"larkspur/internal/control/store"
	"larkspur/internal/serve/registrar"
	"larkspur/lab/known"
)

// The backup and the flags both name the first registrars. Two of those have been replaced, and still run.
func TestARestoreOfAnEarlierBackupKeepsTheRegistrarsThatHaveTheIDs(t *testing.T) {
	for _, witness := range []string{"c0", "c1", "d0"} {
		t.Run(witness, func(t *testing.T) {
			c := newCluster(t, 1, 5, 1)
			backup := c.controllers[c.leader()].Snapshot()
			c.change("r0", "r3")
			c.change("r1", "r4")
			c.RunFor(time.Second)
			c.expect("d0", 7, won)

			folder := backup
			if witness == "c0" {
				folder = c.controllers["c0"].Snapshot()
			}
			c.kill(firstControllers...)
			delete(c.disks, "c2")
			if witness != "c1" {
				delete(c.disks, "c1")
			}
			if witness != "d0" {
				c.start("d0")
			}
			restored, err := store.Restore(backup, folder, time.Unix(1000, 0))
			c.must(err)
			c.must(c.disks["c0"].Save(consensus.Refound(3, restored.Version.Number, restored.Snapshot)))
			c.start(firstControllers...)
			c.RunFor(10 * time.Second)

			c.start("d0")
			c.cut("d0", "r2") // the only one of the first three that has the key
			c.RunFor(10 * time.Second)
			c.expect("d0", 7, duplicate)
			c.expect("d0", 8, won)
			if got := c.saved.Settings.Registrars; !slices.Equal(got, []string{"r3", "r4", "r2"}) {
				t.Errorf("the registrars are %v", got)
			}
		})
	}
}

func TestARestoreThatNamesOtherRegistrarsGrantsNoIDAgain(t *testing.T) {
	defer func(flags []string) { firstRegistrars = flags }(firstRegistrars)
	for _, given := range [][]string{{"r3", "r4", "r5"}, {"r0", "r4", "r5"}, {"r0", "r1", "r5"}} {
		firstRegistrars = names("r", 3)
		c := newCluster(t, 1, 6, 1)
		c.cut("d0", "r1")
		c.expect("d0", 7, won)
		c.kill(firstControllers...)
		c.restore("c0", 3)
		firstRegistrars = given
		c.start("c0", "c1", "c2", "d0")
		c.cut("d0", "r0") // the only one of any new list that has the key
		c.RunFor(3 * time.Second)
		c.expect("d0", 7, duplicate, unknown)
		c.RunFor(registrar.LookBack)
		c.expect("d0", 8, won)
	}
}

func TestARestoreTakesTheOldRegistrarsFromADispatcherThatIsCutOff(t *testing.T) {
	defer func(flags []string) { firstRegistrars = flags }(firstRegistrars)
	c := newCluster(t, 1, 6, 2)
	c.cut("d0", firstControllers...)
	c.kill(firstControllers...)
	c.restore("c0", 3)
	firstRegistrars = []string{"r3", "r4", "r5"}
	c.start("c0", "c1", "c2", "d1")
	c.RunFor(20 * time.Second)
	c.expect("d1", 7, won)
	c.expect("d0", 7, duplicate, unknown)
	if got := c.saved.Settings.Members.Dismissed; len(got) > 0 {
		t.Errorf("the leader still dials %v", got)
	}
}

// No folder and no dispatcher tells the restore of the move. Only the old registrars know, and each of just one step.
func TestARestoreFollowsTheOldRegistrarsToThoseThatReplacedThem(t *testing.T) {
	c := newCluster(t, 1, 7, 2)
	putBack := c.copyDisks(firstControllers...)
	for _, move := range [][2]string{{"r0", "r3"}, {"r1", "r4"}, {"r2", "r5"}, {"r3", "r6"}} {
		c.change(move[0], move[1])
	}
	c.RunFor(time.Second)
	c.cut("d0", firstControllers...)
	c.kill("c0", "c1", "c2", "r0")
	putBack()
	c.restore("c0", 3)
	c.start("c0", "c1", "c2", "d1")
	c.RunFor(20 * time.Second)
	c.expect("d0", 7, won)
	c.expect("d1", 7, duplicate)
	if got := c.saved.Settings.Registrars; !slices.Equal(got, []string{"r6", "r4", "r5"}) {
		t.Errorf("the registrars are %v", got)
	}
}

func TestABackupThatIsTriedOutBesideItsClusterLeavesThatItsRegistrars(t *testing.T) {
	defer func(flags []string) { firstRegistrars = flags }(firstRegistrars)
	c := newCluster(t, 1, 6, 1)
	c.disks["c3"] = c.disks["c0"].Copy()
	c.restore("c3", 1)
	firstRegistrars = []string{"r3", "r4", "r5"}
	c.start("c3")
	c.RunFor(20 * time.Second)
	c.kill("c3", "r3", "r4", "r5")
	c.expect("d0", 7, won)
}

// The removed one tells the others of its roster, at any moment of their restore.
func TestARestoreIntoEmptyFoldersEndsBesideARemovedController(t *testing.T) {
	c := newCluster(t, 1, 3, 1)
	c.start("c3")
	c.change("", "c3")
	c.change("c3", "")
	putBack := c.copyDisks("c0", "c3")
	for delay := time.Duration(0); delay < 3*time.Millisecond; delay += 50 * time.Microsecond {
		c.kill("c0", "c1", "c2", "c3", "d0")
		putBack()
		delete(c.disks, "c1")
		delete(c.disks, "c2")
		c.restore("c0", 3)
		c.start(firstControllers...)
		c.RunFor(delay)
		c.start("c3")
		c.RunFor(3 * time.Second)
		for _, name := range firstControllers {
			if why := c.controllers[name].Status().Recovering; why != "" {
				t.Fatalf("with c3 %v late, %s says %q", delay, name, why)
			}
		}
	}
}

func TestARestoreHandsTheIDsOverToTheRegistrarsThatItNames(t *testing.T) {
	defer func(flags []string) { firstRegistrars = flags }(firstRegistrars)
	c := newCluster(t, 1, 6, 1)
	restoreWith := func(given ...string) {
		c.kill(firstControllers...)
		state := c.controllers["c0"].Snapshot()
		restored, err := store.Restore(state, state, time.Unix(1000, 0).Add(c.Now()))
		c.must(err)
		c.must(c.disks["c0"].Save(consensus.Refound(3, restored.Version.Number, restored.Snapshot)))
		firstRegistrars = given
		c.start(firstControllers...)
		c.RunFor(20 * time.Second)
		if s := c.saved.Settings; !slices.Equal(s.Registrars, given) || s.Members.Changing() {
			t.Fatalf("the registrars are %v, and the members %+v", s.Registrars, s.Members)
		}
	}
	sent := c.Now()
	c.expect("d0", 7, won)
	restoreWith("r3", "r4", "r5")
	c.expect("d0", 7, duplicate)

	// Flags that name only earlier registrars count once the latest have stopped.
	c.change("r3", "r0")
	c.kill("r4", "r5")
	restoreWith("r0", "r3")
	c.must(c.edit(members.Edit{Forget: true}))
	c.start("d0")
	c.RunFor(10 * time.Second)
	again := c.reserveSentAt("d0", 7, sent)
	c.expect("d0", 8, won)
	if again.verdict == won {
		t.Error("a copy won its ID again")
	}
}

// restoreBesideAPartition leaves d0 and the old registrars serving behind it, where they win key 7.
func restoreBesideAPartition(t *testing.T) (c *cluster, behind []string) {
	flags := firstRegistrars
	t.Cleanup(func() { firstRegistrars = flags })
	c = newCluster(t, 1, 6, 2)
	c.kill(firstControllers...)
	c.restore("c0", 3)
	firstRegistrars = []string{"r3", "r4", "r5"}
	c.start("c0", "c1", "c2", "d1")
	behind = []string{"d0", "r0", "r1", "r2"}
	for _, name := range []string{"c0", "c1", "c2", "d1", "r3", "r4", "r5"} {
		c.cut(name, behind...)
	}
	c.RunFor(time.Minute)
	c.expect("d0", 7, won)
	return c, behind
}

func TestKnownIssueAnUntrueForgetGivesNoSecondResponse(t *testing.T) {
	known.Issue(t, "silence can't be told from death")
	c, _ := restoreBesideAPartition(t)
	c.must(c.edit(members.Edit{Forget: true}))
	c.start("d1")
	c.RunFor(20 * time.Second)
	c.expect("d1", 7, duplicate, unknown)
}

func TestARestoreUsesNoOtherRegistrarsWhileTheOldOnesAreOnlySilent(t *testing.T) {
	c, behind := restoreBesideAPartition(t)
	c.expect("d1", 7, duplicate, unknown)
	c.kill(behind...)
	c.must(c.edit(members.Edit{Forget: true}))
	c.start("d1")
	c.RunFor(20 * time.Second)
	c.expect("d1", 8, won)
}

// To the leader this is just like a firewall that refuses it, while d0 and the old registrars serve on.
func TestARestoreTakesNoRefusedConnectionForProofThatTheOldRegistrarsHaveStopped(t *testing.T) {
	c := newCluster(t, 1, 6, 2)
	c.kill("r0", "r1", "r2", "d0")
	c.flagged = []string{"r3", "r4", "r5"}
	for range 2 { // the second restore must keep the wait
		c.kill(firstControllers...)
		c.restore("c0", 3)
		c.start("c0", "c1", "c2", "d0", "d1") // a dispatcher's name shows nothing
		c.RunFor(registrar.Recent)
		c.expect("d1", 6, unknown)
	}
	sent := c.Now() + registrar.Recent
	c.expectNamedWait("d1", "before the restore (r0, r1, r2)", 8)
	again := c.reserveSentAt("d1", 7, sent)
	c.RunFor(time.Second)
	if again.verdict == won {
		t.Error("a copy won an ID that the old registrars may have granted")
	}
}

func TestARestoreTakesTheRegistrarsOfADispatcherThatIsLate(t *testing.T) {
	c := newCluster(t, 1, 6, 1)
	putBack := c.copyDisks(firstControllers...)
	for _, move := range [][2]string{{"r0", "r3"}, {"r1", "r4"}, {"r2", "r5"}} {
		c.change(move[0], move[1])
	}
	c.RunFor(time.Second)
	c.kill("c0", "c1", "c2", "r0", "r1", "r2")
	putBack()
	c.restore("c0", 3)
	c.nodes["d0"].Pause()
	c.start(firstControllers...)
	c.RunFor(10 * time.Second)
	c.nodes["d0"].Resume()
	c.RunFor(10 * time.Second)
	if got := c.saved.Settings.Registrars; !slices.Equal(got, []string{"r3", "r4", "r5"}) {
		t.Fatalf("the registrars are %v", got)
	}
	c.expect("d0", 7, won)
}
