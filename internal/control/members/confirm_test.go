package members_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/store"
	"larkspur/lab/cut"
)

// disaster is a cluster whose nodes are all down. After its backup, the operator cut the budget from $10 to $3, and revoked one of two tenants.
type disaster struct {
	*cluster
	backup   []byte
	confirms bool // the operator restores with --confirm
	// putBackDisks gives the controllers their disks as they were at the backup.
	putBackDisks func()
	// early has each registrar's keepsakes from before the backup.
	early map[string]map[string][]byte
}

func newDisaster(t *testing.T) *disaster {
	c := &disaster{cluster: newClusterWith(t, 1, 3, 1, newFolders(3)), early: map[string]map[string][]byte{}}
	for name, disk := range c.folders {
		c.early[name] = maps.Clone(disk.(*folder).keepsakes)
	}
	c.must(c.send(edits.Edit{Budget: new(10 * catalog.Dollar)}))
	c.must(c.send(edits.Edit{Tenant: &edits.TenantEdit{Name: "kept", Add: true, TokenHash: strings.Repeat("a", 64)}}))
	c.must(c.send(edits.Edit{Tenant: &edits.TenantEdit{Name: "revoked", Add: true, TokenHash: strings.Repeat("b", 64)}}))
	c.backup = c.controllers[c.leader()].Snapshot()
	c.putBackDisks = c.copyDisks(firstControllers...)
	c.must(c.send(edits.Edit{Budget: new(3 * catalog.Dollar)}))
	c.must(c.send(edits.Edit{Tenant: &edits.TenantEdit{Name: "revoked", Revoke: true}}))
	c.RunFor(time.Second)
	c.kill(slices.Concat(firstControllers, firstRegistrars, []string{"d0"})...)
	return c
}

// restoreAndStart restores a backup onto empty disks, and starts the controllers and the dispatcher.
func (c *disaster) restoreAndStart(backup []byte) {
	c.kill(firstControllers...)
	restored, err := store.Restore(backup, store.NewState().Snapshot(), time.Unix(1000, 0).Add(c.Now()))
	c.must(err)
	if c.confirms {
		c.must(restored.Confirm())
	}
	c.disks = map[string]*consensus.MemoryDisk{"c0": {}}
	c.must(c.disks["c0"].Save(consensus.Refound(3, restored.Version.Number, restored.Snapshot)))
	c.start("c0", "c1", "c2", "d0")
}

// accepted returns the tenants whose tokens the dispatcher accepts.
func (c *disaster) accepted() (names []string) {
	v := c.dispatchers["d0"].snapshot
	if v == nil {
		return nil
	}
	if len(v.Tenants) == 0 {
		return []string{config.DefaultTenant}
	}
	for _, t := range v.Tenants {
		if t.TokenHash != "" || (t.Name == config.DefaultTenant && !t.Revoked) {
			names = append(names, t.Name)
		}
	}
	return names
}

// expectTokens runs for 10 s, and checks whose tokens the dispatcher accepts at the end, and that it never accepts another's.
func (c *disaster) expectTokens(want ...string) {
	c.t.Helper()
	c.RunUntil(c.Now()+10*time.Second, func() bool { return len(c.accepted()) > 0 && !slices.Equal(c.accepted(), want) })
	waits := c.controllers[c.leader()].Status().Unconfirmed
	if c.dispatchers["d0"].snapshot == nil || !slices.Equal(c.accepted(), want) || (waits == "") != (len(want) > 0) {
		c.t.Fatalf("at %v the dispatcher accepts %v, and not %v. The status says %q", c.Now(), c.accepted(), want, waits)
	}
}

func (c *disaster) expectUnconfirmed() {
	c.t.Helper()
	c.expectTokens()
}

func (c *disaster) expectConfirmed() {
	c.t.Helper()
	c.expectTokens(config.DefaultTenant, "kept")
	if got := c.saved.Settings.Budget; got != 3*catalog.Dollar {
		c.t.Fatalf("the budget is $%v", got.USD())
	}
}

func TestRegistrarsThatStartFirstConfirmARestoreBeforeAnyDispatcherHearsOfIt(t *testing.T) {
	c := newDisaster(t)
	c.start(firstRegistrars...)
	c.restoreAndStart(c.backup)
	c.await("published", 10*time.Second, func() bool { return c.dispatchers["d0"].snapshot != nil })
	if got := c.dispatchers["d0"].snapshot.Tenants; got[got.Index("kept")].TokenHash == "" {
		t.Error("a good token was refused at first")
	}
	c.expectConfirmed()
}

func TestARestoreThatTheOperatorHasConfirmedWaitsForNoRegistrar(t *testing.T) {
	c := newDisaster(t)
	c.confirms = true
	c.restoreAndStart(c.backup)
	c.RunFor(5 * time.Second)
	c.expectTokens(config.DefaultTenant, "kept", "revoked")
	c.start("r0")
	c.RunFor(5 * time.Second)
	c.expectConfirmed()
}

func TestARestoreWaitsForEveryRegistrar(t *testing.T) {
	for name, meanwhile := range map[string]func(*disaster){
		"with one leader":          func(*disaster) {},
		"through a restart":        func(c *disaster) { c.start(firstControllers...) },
		"and a backup of the wait": func(c *disaster) { c.restoreAndStart(c.controllers[c.leader()].Snapshot()) },
		"and a second restore":     func(c *disaster) { c.restoreAndStart(c.backup) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newDisaster(t)
			c.restoreAndStart(c.backup)
			c.expectUnconfirmed()
			c.start("r0")
			c.expectUnconfirmed()
			meanwhile(c)
			c.expectUnconfirmed()
			c.start("r1")
			c.expectUnconfirmed()
			c.start("r2")
			c.expectConfirmed()
		})
	}
}

func TestTheRegistrarsThatARestoreHasReplacedCanStillConfirmIt(t *testing.T) {
	defer func(flags []string) { firstRegistrars = flags }(firstRegistrars)
	c := newDisaster(t)
	firstRegistrars = []string{"r3", "r4", "r5"}
	c.start(firstRegistrars...)
	c.restoreAndStart(c.backup)
	c.expectUnconfirmed()
	c.start("r0", "r1", "r2")
	c.expectConfirmed()
}

// The disks are from before the cut and the revocation, so to the controllers this looks just like a power cut.
func TestControllersOnOldDisksAcceptNoTokenBeforeTheRegistrarsAnswer(t *testing.T) {
	c := newDisaster(t)
	c.putBackDisks()
	for range 2 {
		c.start("c0", "c1", "c2", "d0")
		c.expectUnconfirmed()
	}
	c.start(firstRegistrars...)
	c.RunFor(10 * time.Second)
	if why := c.controllers["c0"].Status().Recovering; !strings.Contains(why, "saved versions were lost") {
		t.Errorf("the controllers say %q", why)
	}
	if tenants := c.dispatchers["d0"].snapshot.Tenants; tenants[tenants.Index("revoked")].TokenHash != "" {
		t.Error("the revoked token is good again")
	}
}

// d1 is cut off before the revocation, so the old disks have all that it knows.
func TestOneStaleDispatcherDoesNotVouchForOldDisks(t *testing.T) {
	c := &disaster{cluster: newClusterWith(t, 1, 3, 2, newFolders(3))}
	c.must(c.send(edits.Edit{Tenant: &edits.TenantEdit{Name: "revoked", Add: true, TokenHash: strings.Repeat("b", 64)}}))
	c.RunFor(time.Second)
	c.nodes["d1"].Cut(cut.Rule{})
	c.RunFor(10 * time.Second)
	putBackDisks := c.copyDisks(firstControllers...)
	c.must(c.send(edits.Edit{Tenant: &edits.TenantEdit{Name: "revoked", Revoke: true}}))
	c.RunFor(time.Second)
	c.kill(slices.Concat(firstControllers, firstRegistrars, []string{"d0"})...)
	putBackDisks()
	c.nodes["d1"].Heal(0)
	c.start("c0", "c1", "c2", "d0")
	c.expectUnconfirmed()
}

func TestAPowerCutNeedsNoOperatorThoughTheRegistrarsComeLastAndOneIsLost(t *testing.T) {
	c := newDisaster(t)
	c.folders["r2"] = newFolders(1)["r0"]
	c.start("c0", "c1", "c2", "d0", "r0", "r2")
	c.expectUnconfirmed()
	c.start("r1")
	c.expectConfirmed()
}

// The controllers go on saving versions for a while, so their disks are ahead of every keepsake.
func TestAPowerCutNeedsNoOperatorThoughItTookTheRegistrarsFirst(t *testing.T) {
	for _, restores := range []bool{false, true} {
		c := newDisaster(t)
		c.start("c0", "c1", "c2", "d0", "r0", "r1", "r2")
		c.expectConfirmed()
		c.must(c.send(edits.Edit{DemandQPS: new(6.0)}))
		c.kill(firstRegistrars...)
		c.must(c.send(edits.Edit{DemandQPS: new(7.0)}))
		c.must(c.send(edits.Edit{Budget: new(3 * catalog.Dollar)}))
		if restores {
			c.restoreAndStart(c.controllers[c.leader()].Snapshot())
		} else {
			c.start("c0", "c1", "c2", "d0")
		}
		c.expectUnconfirmed()
		c.start(firstRegistrars...)
		c.expectConfirmed()
	}
}

func TestAPowerCutThatLeavesTheRegistrarsBlankEndsWithTheOperatorsWord(t *testing.T) {
	c := newDisaster(t)
	c.folders = nil
	for range 2 { // the second time, they hold the first wait's keepsakes
		c.start("c0", "c1", "c2", "d0")
		if !c.nodes["r0"].Alive() {
			c.start(firstRegistrars...)
		}
		c.expectUnconfirmed()
	}
	const accepts = "a budget of $3.00 an hour, and the tokens of default, kept"
	if waits := c.controllers[c.leader()].Status().Unconfirmed; !strings.Contains(waits, "'larkspur confirm-restore'. That accepts "+accepts) {
		t.Errorf("the status says %q", waits)
	}
	c.must(c.send(edits.Edit{ConfirmRestore: true}))
	if reason := c.saved.Version.Reason; !strings.Contains(reason, accepts) {
		t.Errorf("the word says %q", reason)
	}
	c.expectConfirmed()
}

// The backup has no tenants, so the cluster's client token is the only one that it admits.
func TestARestoreWithholdsAClientTokenUntilItIsConfirmed(t *testing.T) {
	for folders, want := range map[string][]string{"kept": nil, "lost": {config.DefaultTenant}} {
		t.Run(folders, func(t *testing.T) {
			c := revokedClientToken(t)
			c.restoreAndStart(c.backup)
			c.expectUnconfirmed()
			if folders == "lost" {
				c.folders = nil
			}
			c.start(firstRegistrars...)
			if folders == "lost" {
				c.expectUnconfirmed()
				c.must(c.send(edits.Edit{ConfirmRestore: true}))
			}
			c.RunFor(10 * time.Second)
			if got := c.accepted(); !slices.Equal(got, want) || c.dispatchers["d0"].snapshot.Tenants.AnyWithheld() {
				t.Errorf("the dispatcher accepts %v, of %+v", got, c.dispatchers["d0"].snapshot.Tenants)
			}
		})
	}
}

// Queries with no ID need no registrar, so a cluster can do without.
func TestAClusterWhoseRegistrarsHaveNeverRunComesBackFromAPowerCut(t *testing.T) {
	c := &disaster{cluster: newClusterWith(t, 1, 0, 1, nil)}
	c.must(c.send(edits.Edit{Tenant: &edits.TenantEdit{Name: "kept", Add: true, TokenHash: strings.Repeat("a", 64)}}))
	c.start("c0", "c1", "c2", "d0")
	c.expectTokens(config.DefaultTenant, "kept")
}

// The restored leader leaves its own keepsake with each, which they show to the next.
func TestRegistrarsThatKnowNothingSinceTheBackupConfirmNothing(t *testing.T) {
	for _, folders := range []string{"blank", "older than the backup"} {
		t.Run(folders, func(t *testing.T) {
			c := newDisaster(t)
			for _, name := range []string{"r0", "r1"} {
				f := c.folders[name].(*folder)
				f.keepsakes = c.early[name]
				if folders == "blank" {
					clear(f.keepsakes)
				}
			}
			c.start(firstRegistrars...)
			c.restoreAndStart(c.backup)
			c.expectUnconfirmed()
			c.start(slices.Concat(firstRegistrars, firstControllers)...)
			c.expectUnconfirmed()
			c.restoreAndStart(c.backup)
			c.expectUnconfirmed()
			c.must(c.send(edits.Edit{ConfirmRestore: true}))
			c.expectConfirmed() // r2 alone has told of the cut and the revocation
		})
	}
}
