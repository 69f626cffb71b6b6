package members_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/control/edits"
	"larkspur/lab/cut"
)

// Only r0 hears of the revocation, and it is down at the restore.
func TestARevocationOutlivesRegistrarsThatMissedIt(t *testing.T) {
	for name, lose := range map[string]func(*disaster) (bringBack func()){
		"down": func(c *disaster) func() {
			c.kill("r1", "r2")
			return func() { c.start("r1", "r2") }
		},
		"cut off": func(c *disaster) func() {
			c.nodes["r1"].Cut(cut.Rule{})
			c.nodes["r2"].Cut(cut.Rule{})
			return func() {
				c.nodes["r1"].Heal(0)
				c.nodes["r2"].Heal(0)
			}
		},
	} {
		for _, revoked := range []string{"other", config.DefaultTenant} {
			t.Run(name+"/"+revoked, func(t *testing.T) {
				c := &disaster{cluster: newClusterWith(t, 1, 3, 1, newFolders(3))}
				backup := c.controllers[c.leader()].Snapshot() // with no tenants, so only the client token is at stake
				c.must(c.send(edits.Edit{Tenant: &edits.TenantEdit{Name: "other", Add: true, TokenHash: strings.Repeat("b", 64)}}))
				want := []string(nil)
				if revoked == "other" {
					backup, want = c.controllers[c.leader()].Snapshot(), []string{config.DefaultTenant}
				}
				c.RunFor(time.Second)
				bringBack := lose(c)
				c.RunFor(5 * time.Second)
				c.must(c.send(edits.Edit{Tenant: &edits.TenantEdit{Name: revoked, Revoke: true}}))
				c.RunFor(time.Second)
				c.kill("r0", "d0", "c0", "c1", "c2")
				bringBack()
				c.restoreAndStart(backup)
				c.expectUnconfirmed()
				c.start("r0")
				c.RunFor(10 * time.Second)
				if got, waits := c.accepted(), c.controllers[c.leader()].Status().Unconfirmed; len(got) != len(want) || waits != "" {
					t.Errorf("the dispatcher accepts %v, and not %v. The status says %q", got, want, waits)
				}
			})
		}
	}
}

// The lost history cut the budget to $3. A request for an earlier cut arrives again, and doesn't say when it was sent.
func TestARepeatedCutYieldsToALowerOneThatTheBackupLacks(t *testing.T) {
	repeat := func(c *disaster, usd catalog.Money) {
		c.must(c.send(edits.Edit{Budget: new(usd * catalog.Dollar), Unordered: true}))
	}
	restoreAgain := func(c *disaster) {
		c.restoreAndStart(c.controllers[c.leader()].Snapshot())
		c.expectUnconfirmed()
	}
	for name, meanwhile := range map[string]func(*disaster){
		"once":                    func(c *disaster) { repeat(c, 5) },
		"twice":                   func(c *disaster) { repeat(c, 6); repeat(c, 5) },
		"around a second restore": func(c *disaster) { repeat(c, 6); restoreAgain(c); repeat(c, 5) },
		"before a second restore": func(c *disaster) { repeat(c, 5); restoreAgain(c) },
		"after a confirmation":    func(c *disaster) { c.must(c.send(edits.Edit{ConfirmRestore: true})); repeat(c, 5) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newDisaster(t)
			c.restoreAndStart(c.backup)
			c.expectUnconfirmed()
			meanwhile(c)
			c.start(firstRegistrars...)
			c.RunFor(5 * time.Second)
			c.expectConfirmed()
		})
	}
}

func TestACutDuringTheWaitHoldsIfItIsTheLowerOrSaysWhenItWasSent(t *testing.T) {
	for _, e := range []edits.Edit{{Budget: new(2 * catalog.Dollar), Unordered: true}, {Budget: new(5 * catalog.Dollar)}} {
		c := newDisaster(t)
		c.restoreAndStart(c.backup)
		c.expectUnconfirmed()
		c.must(c.send(e))
		c.start(firstRegistrars...)
		c.RunFor(10 * time.Second)
		if got := c.saved.Settings.Budget; got != *e.Budget {
			t.Errorf("the budget is $%v, and not $%v", got.USD(), e.Budget.USD())
		}
	}
}

func TestOnlyCutsAndRevocationsMayBeOfAnyAgeDuringTheWait(t *testing.T) {
	c := newDisaster(t)
	c.restoreAndStart(c.backup)
	c.expectUnconfirmed()
	add := edits.Edit{Tenant: &edits.TenantEdit{Name: "gone", Add: true, TokenHash: strings.Repeat("c", 64)}}
	for _, e := range []edits.Edit{
		add,
		{Tenant: &edits.TenantEdit{Name: "revoked", TokenHash: strings.Repeat("d", 64)}},
		{Budget: new(5 * catalog.Dollar), DemandQPS: new(7.0)},
	} {
		e.Unordered = true
		if err := c.send(e); !errors.Is(err, edits.ErrInvalid) || !strings.Contains(err.Error(), "has yet to be confirmed") {
			t.Errorf("%+v gave %v", e, err)
		}
	}
	c.must(c.send(edits.Edit{Tenant: &edits.TenantEdit{Name: "revoked", Revoke: true}, Unordered: true, ID: "1"}))
	c.start(firstRegistrars...)
	c.expectConfirmed()
	add.Unordered = true
	c.must(c.send(add))
}
