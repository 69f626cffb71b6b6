package members_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/control/edits"
	"larkspur/lab/cut"
)

func TestOneStaleDispatcherDoesNotEndARestoresWaitForTheClientToken(t *testing.T) {
	c := &disaster{cluster: newClusterWith(t, 1, 3, 2, newFolders(3))}
	backup := c.controllers[c.leader()].Snapshot()
	c.nodes["d1"].Cut(cut.Rule{})
	c.RunFor(10 * time.Second)
	c.must(c.send(edits.Edit{Tenant: &edits.TenantEdit{Name: "web", Add: true, TokenHash: strings.Repeat("a", 64)}}))
	c.must(c.send(edits.Edit{Tenant: &edits.TenantEdit{Name: config.DefaultTenant, Revoke: true}}))
	c.RunFor(time.Second)
	c.kill(slices.Concat(firstControllers, firstRegistrars, []string{"d0"})...)
	c.nodes["d1"].Heal(0)
	c.restoreAndStart(backup)
	c.expectUnconfirmed()
}
