package members_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/store"
	"larkspur/lab/known"
)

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

func TestKnownIssueRegistrarsThatAllMissedARevocationConfirmNoRestore(t *testing.T) {
	known.Issue(t, "a revocation waits for no registrar")
	c := &disaster{cluster: newClusterWith(t, 1, 3, 1, newFolders(3))}
	c.must(c.send(edits.Edit{Tenant: &edits.TenantEdit{Name: "web", Add: true, TokenHash: strings.Repeat("a", 64)}}))
	c.RunFor(time.Second)
	backup := c.controllers[c.leader()].Snapshot()
	c.kill(firstRegistrars...)
	if c.send(edits.Edit{Tenant: &edits.TenantEdit{Name: "web", Revoke: true}}) != nil {
		return // so it wasn't confirmed
	}
	c.kill("d0", "c0", "c1", "c2")
	c.start(firstRegistrars...)
	c.restoreAndStart(backup)
	c.expectShutOut("web")
}

func TestKnownIssueBlankRegistrarsDoNotVouchForOldDisks(t *testing.T) {
	known.Issue(t, "any answer of most registrars ends the wait after a restart")
	c := newDisaster(t)
	c.putBackDisks()
	c.folders = nil
	c.start("c0", "c1", "c2", "d0", "r0", "r1")
	c.expectShutOut("revoked")
}

func TestKnownIssueAFolderThatAnEarlierReleaseRestoredWaitsToo(t *testing.T) {
	known.Issue(t, "only this release's restore command begins the wait")
	c := newDisaster(t)
	restored, err := store.Restore(c.backup, store.NewState().Snapshot(), time.Unix(1000, 0))
	c.must(err)
	s, err := store.Open(restored.Snapshot)
	c.must(err)
	s.Restoration.Unconfirmed = nil // as 0.6.0 wrote it
	c.disks = map[string]*consensus.MemoryDisk{"c0": {}}
	c.must(c.disks["c0"].Save(consensus.Refound(3, restored.Version.Number, s.Snapshot())))
	c.start("c0", "c1", "c2", "d0")
	c.expectShutOut("revoked")
}

func TestKnownIssueOldDisksWithNoTenantsWithholdTheClientToken(t *testing.T) {
	known.Issue(t, "the wait after a restart covers the client token only if the disks list tenants")
	c := revokedClientToken(t)
	c.putBackDisks()
	c.start("c0", "c1", "c2", "d0")
	c.expectShutOut(config.DefaultTenant)
}

func TestKnownIssueASecondRestoreDuringTheWaitWithholdsTheClientToken(t *testing.T) {
	known.Issue(t, "a dispatcher that has only the first restore's version counts as having kept running")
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
