package members_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/controller"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/store"
	"larkspur/internal/serve/registrar"
	"larkspur/lab/known"
)

// command returns what an operator is told of an edit.
func (c *cluster) command(e edits.Edit) (answer error) {
	c.t.Helper()
	c.await("led", time.Minute, func() bool { return c.leader() != "" })
	answered := false
	c.controllers[c.leader()].Command(e, false, func(_ edits.Outcome, err error) { answer, answered = err, true })
	c.await("answered", time.Minute, func() bool { return answered })
	return answer
}

// expectShutOut runs for 20 s, and checks that the dispatcher never accepts a tenant's token.
func (c *disaster) expectShutOut(tenant string) {
	c.t.Helper()
	if c.RunUntil(c.Now()+20*time.Second, func() bool { return slices.Contains(c.accepted(), tenant) }) {
		c.t.Fatalf("the revoked token of %s is accepted", tenant)
	}
}

// revokedClientToken returns a disaster whose backup and old disks have no tenants. The client token has been revoked since.
func revokedClientToken(t *testing.T) *disaster {
	c := &disaster{cluster: newClusterWith(t, 1, 3, 1, newFolders(3))}
	c.backup, c.putBackDisks = c.controllers[c.leader()].Snapshot(), c.copyDisks(firstControllers...)
	c.must(c.send(edits.Edit{Tenant: &edits.TenantEdit{Name: "web", Add: true, TokenHash: strings.Repeat("a", 64)}}))
	c.must(c.send(edits.Edit{Tenant: &edits.TenantEdit{Name: config.DefaultTenant, Revoke: true}}))
	c.RunFor(time.Second)
	c.kill(slices.Concat(firstControllers, firstRegistrars, []string{"d0"})...)
	return c
}

func TestRegistrarsThatAllMissedARevocationConfirmNoRestore(t *testing.T) {
	c := &disaster{cluster: newClusterWith(t, 1, 3, 1, newFolders(3))}
	c.must(c.send(edits.Edit{Tenant: &edits.TenantEdit{Name: "web", Add: true, TokenHash: strings.Repeat("a", 64)}}))
	c.RunFor(time.Second)
	backup := c.controllers[c.leader()].Snapshot()
	c.kill(firstRegistrars...)
	if c.command(edits.Edit{Tenant: &edits.TenantEdit{Name: "web", Revoke: true}}) != nil {
		return // so it wasn't confirmed
	}
	c.kill("d0", "c0", "c1", "c2")
	c.start(firstRegistrars...)
	c.restoreAndStart(backup)
	c.expectShutOut("web")
}

func TestBlankRegistrarsDoNotVouchForOldDisks(t *testing.T) {
	c := newDisaster(t)
	c.putBackDisks()
	c.folders = nil
	c.start("c0", "c1", "c2", "d0", "r0", "r1")
	c.expectShutOut("revoked")
}

func TestAFolderThatAnEarlierReleaseRestoredWaitsToo(t *testing.T) {
	c := newDisaster(t)
	restored, err := store.Restore(c.backup, store.NewState().Snapshot(), time.Unix(1000, 0))
	c.must(err)
	s, err := store.Open(restored.Snapshot)
	c.must(err)
	s.Restoration.Unconfirmed = nil // as 0.6.0 wrote it
	written := bytes.Replace(s.Snapshot(), fmt.Append(nil, `{"format":`, store.LatestFormat), []byte(`{"format":7`), 1)
	c.disks = map[string]*consensus.MemoryDisk{"c0": {}}
	c.must(c.disks["c0"].Save(consensus.Refound(3, restored.Version.Number, written)))
	c.start("c0", "c1", "c2", "d0")
	c.expectShutOut("revoked")
}

func TestOldDisksWithNoTenantsWithholdTheClientToken(t *testing.T) {
	c := revokedClientToken(t)
	c.putBackDisks()
	c.start("c0", "c1", "c2", "d0")
	c.expectShutOut(config.DefaultTenant)
}

func TestASecondRestoreDuringTheWaitWithholdsTheClientToken(t *testing.T) {
	c := revokedClientToken(t)
	c.restoreAndStart(c.backup)
	c.expectUnconfirmed()
	c.kill(firstControllers...)
	restored, err := store.Restore(c.backup, store.NewState().Snapshot(), time.Unix(1000, 0).Add(c.Now()))
	c.must(err)
	c.disks = map[string]*consensus.MemoryDisk{"c0": {}}
	c.must(c.disks["c0"].Save(consensus.Refound(3, restored.Version.Number, restored.Snapshot)))
	c.start(firstControllers...)
	c.expectShutOut(config.DefaultTenant)
}

// It is cut off before the revocation, so the old disks have all that it knows.
func TestDispatchersThatKeptRunningDoNotVouchForOldDisks(t *testing.T) {
	c := &disaster{cluster: newClusterWith(t, 1, 3, 1, newFolders(3))}
	c.must(c.command(edits.Edit{Tenant: &edits.TenantEdit{Name: "web", Add: true, TokenHash: strings.Repeat("a", 64)}}))
	c.RunFor(time.Second)
	heal := c.cut("d0", firstControllers...)
	c.RunFor(10 * time.Second)
	putBackDisks := c.copyDisks(firstControllers...)
	c.must(c.command(edits.Edit{Tenant: &edits.TenantEdit{Name: "web", Revoke: true}}))
	c.kill(slices.Concat(firstControllers, firstRegistrars)...)
	putBackDisks()
	heal()
	c.start(firstControllers...)
	c.RunFor(10 * time.Second)
	c.expectUnconfirmed()
}

func TestRegistrarsWhoseFoldersAreOlderThanTheOldDisksDoNotVouchForThem(t *testing.T) {
	c := newDisaster(t)
	c.putBackDisks()
	for _, name := range []string{"r0", "r1"} {
		c.folders[name].(*folder).keepsakes = c.early[name]
	}
	c.start("c0", "c1", "c2", "d0", "r0", "r1")
	c.expectShutOut("revoked")
}

// The disks are from a wait that r0 had confirmed. The revocation then reached r0 and r2, and r1 missed it.
func TestOldDisksFromTheMiddleOfAWaitAskEveryWitnessAgain(t *testing.T) {
	c := newDisaster(t)
	c.start("c0", "c1", "c2", "d0", "r0")
	c.expectUnconfirmed()
	putBackDisks := c.copyDisks(firstControllers...)
	c.start("r2")
	c.expectConfirmed()
	c.must(c.command(edits.Edit{Tenant: &edits.TenantEdit{Name: "kept", Revoke: true}}))
	c.kill("c0", "c1", "c2", "d0", "r0", "r2")
	putBackDisks()
	c.start("c0", "c1", "c2", "d0", "r1")
	c.expectShutOut("kept")
}

// stalled is a folder that syncs no keepsake.
type stalled struct {
	*folder
	unsynced int
}

func (s *stalled) KeepKeepsake(string, []byte)  { s.unsynced++ }
func (*stalled) HasOtherKeepsakes(string) bool  { return false }
func (s *stalled) UnsyncedKeepsakes(string) int { return s.unsynced }

func TestACommandThatTightensALimitSucceedsOnceMostRegistrarsHaveSyncedIt(t *testing.T) {
	for name, e := range map[string]edits.Edit{
		"a cut":        {Budget: new(2 * catalog.Dollar)},
		"a revocation": {Tenant: &edits.TenantEdit{Name: "kept", Revoke: true}},
		"a new token":  {Tenant: &edits.TenantEdit{Name: "kept", TokenHash: strings.Repeat("c", 64)}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newDisaster(t)
			slow := &stalled{folder: c.folders["r1"].(*folder)}
			c.start("c0", "c1", "c2", "d0", "r0")
			c.nodes["r1"] = c.Start(peer("r1"))
			_, err := registrar.New(c.nodes["r1"], registrar.Options{Listen: "r1", Disk: slow, MaxKeys: 1 << 22})
			c.must(err)
			c.expectConfirmed()
			slow.unsynced = 0
			c.RunFor(2 * time.Second)
			c.must(c.command(edits.Edit{DemandQPS: new(5.0)})) // which tightens nothing
			c.RunFor(time.Second)
			before := c.dispatchers["d0"].snapshot

			if err := c.command(e); !errors.Is(err, controller.ErrUnwitnessed) || !strings.Contains(err.Error(), "r1, r2") {
				t.Fatalf("the command gave %v", err)
			}
			if v := c.dispatchers["d0"].snapshot; *v.Budget == *before.Budget && slices.Equal(v.Tenants, before.Tenants) {
				t.Error("it isn't in force")
			}
			if c.controllers[c.leader()].Status().Unwitnessed == "" {
				t.Error("the status shows nothing")
			}
			again := edits.Edit{Budget: new(5 * catalog.Dollar)} // a restore would otherwise bring back more than this
			if err := c.command(again); !errors.Is(err, controller.ErrUnwitnessed) {
				t.Fatalf("a later raise gave %v", err)
			}
			c.start("r2")
			c.must(c.command(again))
			if waits := c.controllers[c.leader()].Status().Unwitnessed; waits != "" {
				t.Errorf("the status still says %q", waits)
			}
		})
	}
}

func TestARestoreNeedsNoWordThoughARegistrarWasDownAtTheBackup(t *testing.T) {
	c := newDisaster(t)
	c.folders["r2"].(*folder).keepsakes = c.early["r2"]
	c.start("r2") // first, so that it gets the wait's keepsake
	c.restoreAndStart(c.backup)
	c.expectUnconfirmed()
	c.start("r0", "r1")
	c.expectConfirmed()
}

// The cluster is restored from a backup with $3, and the operator sets $5. Another backup has $10.
func TestARaiseThatIsBelowALostBudgetWaitsForTheRegistrarsToo(t *testing.T) {
	c := newDisaster(t)
	c.start("c0", "c1", "c2", "d0", "r0", "r1", "r2")
	c.expectConfirmed()
	low := c.controllers[c.leader()].Snapshot()
	c.must(c.command(edits.Edit{Budget: new(10 * catalog.Dollar)}))
	high := c.controllers[c.leader()].Snapshot()
	c.restoreAndStart(low)
	c.expectConfirmed()
	c.must(c.send(edits.Edit{DemandQPS: new(5.0)}))
	c.kill(firstRegistrars...)
	if c.command(edits.Edit{Budget: new(5 * catalog.Dollar)}) != nil {
		return // so it wasn't confirmed
	}
	c.kill("c0", "c1", "c2", "d0")
	c.start(firstRegistrars...)
	c.restoreAndStart(high)
	c.RunFor(10 * time.Second)
	if got := c.saved.Settings.Budget; got > 5*catalog.Dollar {
		t.Errorf("the budget is $%v", got.USD())
	}
}

// replacedUnawares returns a disaster in which a restore has replaced r0 to r2 while they were down. So they have never heard of that,
// or that "kept" was then revoked too. Only they run, and the flags name their successors.
func replacedUnawares(t *testing.T) *disaster {
	c, old := newDisaster(t), firstRegistrars
	t.Cleanup(func() { firstRegistrars = old })
	firstRegistrars, c.confirms = []string{"r3", "r4", "r5"}, true
	for _, name := range firstRegistrars {
		c.folders[name] = newFolders(1)["r0"]
	}
	c.start(firstRegistrars...)
	c.restoreAndStart(c.backup)
	c.RunFor(10 * time.Second)
	c.must(c.command(edits.Edit{Tenant: &edits.TenantEdit{Name: "kept", Revoke: true}}))
	c.kill(slices.Concat(firstControllers, firstRegistrars, []string{"d0"})...)
	c.confirms = false
	c.start(old...)
	return c
}

func TestRegistrarsThatWereReplacedUnawaresDoNotConfirmARestoreAlone(t *testing.T) {
	c := replacedUnawares(t)
	for range 2 {
		c.restoreAndStart(c.backup)
		c.expectUnconfirmed()
	}
	c.start(firstRegistrars...)
	c.expectTokens(config.DefaultTenant)
}

func TestKnownIssueReplacedRegistrarsConfirmNoRestoreWhoseFlagsNameThem(t *testing.T) {
	known.Issue(t, "nothing in reach knows that they were replaced")
	c := replacedUnawares(t)
	firstRegistrars = []string{"r0", "r1", "r2"}
	c.restoreAndStart(c.backup)
	c.expectShutOut("kept")
}

func TestBlankRegistrarsInARestoresFlagsNeedOnlyAnswer(t *testing.T) {
	defer func(flags []string) { firstRegistrars = flags }(firstRegistrars)
	c := newDisaster(t)
	c.start(firstRegistrars...)
	firstRegistrars = []string{"r3", "r4", "r5"}
	c.restoreAndStart(c.backup)
	c.expectUnconfirmed()
	c.start(firstRegistrars...)
	c.expectConfirmed()
}
