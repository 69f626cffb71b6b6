package members_test

import (
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/control/edits"
	"larkspur/internal/serve/registrar"
)

func TestRegistrarsWitnessVersionsThatEveryOtherNodeHasLost(t *testing.T) {
	t.Run("at once", func(t *testing.T) { loseVersions(t, nil, func(c *cluster) { c.start(firstControllers...) }) })
	t.Run("late", func(t *testing.T) {
		loseVersions(t, nil, func(c *cluster) {
			c.nodes["r2"].Pause()
			c.start("r0", "r1", "c0", "c1", "c2", "d0")
			c.RunFor(15 * time.Second)
			c.nodes["r2"].Resume()
		})
	})
}

func TestRegistrarsFoldersWitnessVersionsAfterEveryNodeHasRestarted(t *testing.T) {
	t.Run("at once", func(t *testing.T) {
		loseVersions(t, newFolders(3), func(c *cluster) { c.start("r0", "r1", "r2", "c0", "c1", "c2", "d0") })
	})
	t.Run("late", func(t *testing.T) {
		loseVersions(t, newFolders(3), func(c *cluster) {
			c.kill(firstRegistrars...)
			c.start("c0", "c1", "c2", "d0")
			c.RunFor(15 * time.Second)
			c.start(firstRegistrars...)
		})
	})
}

func loseVersions(t *testing.T, folders map[string]registrar.Disk, startControllers func(*cluster)) {
	c := newClusterWith(t, 1, 3, 1, folders)
	c.must(c.send(edits.Edit{Tenant: &edits.TenantEdit{Name: "web", Add: true, TokenHash: strings.Repeat("a", 64)}}))
	putBack := c.copyDisks(firstControllers...)
	c.must(c.send(edits.Edit{Tenant: &edits.TenantEdit{Name: config.DefaultTenant, Revoke: true}}))
	c.RunFor(20 * time.Millisecond)
	c.kill("c0", "c1", "c2", "d0", "r0")
	putBack()
	c.start("d0")
	startControllers(c)
	c.RunFor(10 * time.Second)
	if why := c.controllers["c0"].Status().Recovering; !strings.Contains(why, "saved versions were lost: registrar r") {
		t.Fatalf("the controllers say %q", why)
	}
	c.kill(firstControllers...)
	putBack()
	c.restore("c0", 3)
	startControllers(c)
	c.RunFor(10 * time.Second)
	if got := c.controllers["c0"].Config().Settings.Tenants; len(got) == 0 || !got[0].Revoked {
		t.Errorf("the tenants are %+v", got)
	}
}
