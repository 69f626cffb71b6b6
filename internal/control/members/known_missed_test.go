package members_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/internal/control/edits"
	"larkspur/lab/known"
)

func TestKnownIssueARevocationOutlivesRegistrarsThatMissedIt(t *testing.T) {
	known.Issue(t, "a registrar can't know what it missed, and a revocation leaves no mark on the cloud")
	c := &disaster{cluster: newClusterWith(t, 1, 3, 1, newFolders(3))}
	c.must(c.send(edits.Edit{Tenant: &edits.TenantEdit{Name: "revoked", Add: true, TokenHash: strings.Repeat("b", 64)}}))
	backup := c.controllers[c.leader()].Snapshot()
	c.RunFor(time.Second)
	c.kill("r1", "r2")
	c.must(c.send(edits.Edit{Tenant: &edits.TenantEdit{Name: "revoked", Revoke: true}}))
	c.RunFor(time.Second)
	c.kill("r0", "d0")
	c.start("r1", "r2")
	c.restoreAndStart(backup)
	c.RunFor(10 * time.Second)
	if got := c.accepted(); slices.Contains(got, "revoked") {
		t.Errorf("the dispatcher accepts %v", got)
	}
}
