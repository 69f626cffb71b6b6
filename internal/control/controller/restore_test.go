package controller

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/provider"
	"larkspur/internal/control/store"
	"larkspur/lab/cut"
)

// restore does on a stopped controller's disk what the command does, on a clock that reads now.
func (r *rig) restore(i int, backup []byte, now time.Time) store.Restored {
	log, err := r.disks[i].Load()
	r.must(err)
	folder, _, err := store.Replay(&log)
	r.must(err)
	start, err := store.Restore(backup, folder, now)
	r.must(err)
	if !r.unconfirmed { // the rig has no registrars, so only the operator can confirm
		r.must(start.Confirm())
	}
	r.must(r.disks[i].Save(consensus.Refound(3, max(start.Version.Number, log.Term+1), start.Snapshot)))
	return start
}

func (r *rig) restartDispatchers(which []*standIn) {
	for _, d := range which {
		d.node.Kill()
		d.boot()
	}
}

func tokenHash(n int) string { return fmt.Sprintf("%04x%060x", n, 0) }

func TestARestoreKeepsCutsAndRevocationsThatAnyWitnessKnows(t *testing.T) {
	for _, witness := range []string{"its folder", "another folder", "a dispatcher", "a late dispatcher"} {
		r := ready(t, settings(100, 3000))
		for i, name := range []string{"kept", "revoked", "rotated"} {
			r.change(edits.Edit{Tenant: &edits.TenantEdit{Name: name, Add: true, TokenHash: tokenHash(i)}})
		}
		backup := r.leader().Snapshot()
		r.change(edits.Edit{Tenant: &edits.TenantEdit{Name: "revoked", Revoke: true}})
		r.change(edits.Edit{Tenant: &edits.TenantEdit{Name: config.DefaultTenant, Revoke: true}})
		r.change(edits.Edit{Tenant: &edits.TenantEdit{Name: "rotated", TokenHash: tokenHash(9)}})
		r.change(edits.Edit{Budget: new(10 * catalog.Dollar), DemandQPS: new(2500.0)})
		r.RunFor(20 * time.Second)
		r.killControllers()
		survivors, late := r.rented("cheap"), r.dispatchers[0]
		for i := range r.disks {
			if (witness != "its folder" || i != 0) && (witness != "another folder" || i != 2) {
				r.disks[i] = consensus.MemoryDisk{}
			}
		}
		r.restartDispatchers(r.dispatchers[sets.OneIf(strings.HasSuffix(witness, "dispatcher")):])
		r.restore(0, backup, time.UnixMilli(1<<40))
		if witness == "a late dispatcher" {
			late.node.Cut(cut.Rule{})
		}
		rented := len(r.store.Entries)
		r.startControllers()
		r.RunFor(15 * time.Second)
		if witness == "a late dispatcher" {
			r.change(edits.Edit{Tenant: &edits.TenantEdit{Name: "new", Add: true, TokenHash: tokenHash(7)}})
			late.node.Heal(0)
			r.RunFor(15 * time.Second)
			r.change(edits.Edit{Tenant: &edits.TenantEdit{Name: "new", Revoke: true}}) // so it was still there
		} else {
			r.expect(len(r.store.Entries) == rented && slices.Equal(r.rented("cheap"), survivors), "%s: the pool was changed", witness)
		}
		s := r.leader().Config().Settings
		var got []string
		for _, tenant := range s.Tenants {
			got = append(got, fmt.Sprint(tenant.Name, " ", tenant.Revoked, " ", tenant.TokenHash != ""))
		}
		r.expect(slices.Equal(got, []string{"default true false", "kept false true", "rotated false false"}), "%s: the tenants are %q", witness, got)
		r.expect(s.Budget == 10*catalog.Dollar && r.billed <= s.Budget && s.DemandQPS == 3000, "%s: the settings are %+v", witness, s)

		r.change(edits.Edit{Budget: new(100 * catalog.Dollar)})
		r.RunFor(time.Second)
		r.expect(r.latest().Budget == 100*catalog.Dollar, "%s: the cut came back", witness)
	}
}

func TestARestoreOnAClockThatIsBehindGoesAboveEveryWitness(t *testing.T) {
	for _, witness := range []string{"the other folders", "the dispatchers", "the cloud"} {
		r := ready(t, settings(100, 3000))
		backup := r.leader().Snapshot()
		r.killControllers()
		r.restore(0, backup, time.UnixMilli(1<<40))
		r.startControllers()
		before := r.change(edits.Edit{DemandQPS: new(1000.0)}).Version.Number
		r.RunFor(10 * time.Second)
		r.killControllers()
		r.disks[1] = (consensus.MemoryDisk{})
		if witness != "the other folders" {
			r.disks = [3]consensus.MemoryDisk{}
		}
		if witness != "the dispatchers" {
			r.restartDispatchers(r.dispatchers)
		}
		if witness != "the cloud" {
			r.cloudNode.Kill()
		}
		r.restore(1, backup, time.UnixMilli(1<<30))
		r.versions = r.versions[:1] // the rig expects them in rising order, and the first that is restored is never used
		r.startControllers()
		r.await("a version above those known to "+witness, 10*time.Second, func() bool {
			v := r.dispatchers[0].snapshot
			return v != nil && v.Version > before+1000
		})
		r.expect(r.leader().Config().Settings.DemandQPS == 3000, "%s overruled the restore", witness)
	}
}

func TestARestoreFromAHaltedFolderEndsTheHaltAndKeepsTheCut(t *testing.T) {
	r := withOldDisks(t, 1)
	r.startControllers()
	r.await("the halt", 3*time.Second, r.halted)
	r.killControllers()
	r.restartDispatchers(r.dispatchers)
	start := r.restore(0, r.controllers[0].Snapshot(), time.UnixMilli(1<<40))
	r.expect(len(start.Kept) == 1 && strings.Contains(start.Kept[0], "$10.00"), "it kept %q", start.Kept)
	r.startControllers()
	r.await("the cut", 10*time.Second, func() bool { return r.latest().Number > 1<<40 && r.latest().Budget == 10*catalog.Dollar })
}

func TestAnOldCopyOfARestoredDiskRestoresNothing(t *testing.T) {
	r := ready(t, settings(100, 3000))
	r.killControllers()
	r.restore(0, r.controllers[0].Snapshot(), time.UnixMilli(1<<40))
	old := r.disks[0].Copy()
	r.startControllers()
	r.change(edits.Edit{DemandQPS: new(1000.0)})
	r.RunFor(time.Second)
	r.killControllers()
	r.disks[0] = *old
	r.startControllers()
	r.expect(r.leader().Config().Settings.DemandQPS == 1000, "the change was undone")
}

func TestTheLaterOfTwoRestoresOverwritesEveryFolder(t *testing.T) {
	trial := trialDisks(t, 0)
	r := ready(t, settings(100, 3000))
	first := r.leader().Snapshot()
	r.change(edits.Edit{DemandQPS: new(1000.0)})
	second := r.leader().Snapshot()
	r.killControllers()
	r.restore(0, second, time.UnixMilli(1<<40))
	r.restore(1, first, time.UnixMilli(1<<41))
	r.disks[2] = trial[2]
	r.initial.Registrars = []string{"new0", "new1", "new2"}
	r.startControllers()
	r.await("one history", 10*time.Second, func() bool {
		return !slices.ContainsFunc(r.controllers[:], func(c *Controller) bool {
			s := c.Config().Settings
			return c.Config().Version.Number < 1<<41 || s.DemandQPS != 3000 || !slices.Equal(s.Registrars, r.initial.Registrars)
		})
	})
}

func TestARestoreEndsAContradictionOnWhicheverControllerItIsRun(t *testing.T) {
	s := newStored(t, "entries")
	disk, err := consensus.OpenDisk(s.dirs[2])
	s.must(err)
	log, err := disk.Load()
	s.must(err)
	backup, _, err := store.Replay(&log)
	s.must(err)
	start, err := store.Restore(backup, backup, time.UnixMilli(1<<40))
	s.must(err)
	s.must(disk.Save(consensus.Refound(3, 1<<40, start.Snapshot)))
	s.must(disk.Close())
	s.write(0, damage(nil, s.read(s.path(0)), 1))
	s.run()
	for i, c := range s.controllers {
		if c.Config().Version != start.Version {
			t.Errorf("controller %d has version %d, and says %q", i, c.Config().Version.Number, c.Status().Recovering)
		}
	}
}

func TestABranchFromBeforeARaiseOrATokenUndoesNeither(t *testing.T) {
	for _, branch := range []string{"an earlier restore", "old disks", "an unsaved entry"} {
		r := ready(t, settings(20, 1000))
		monday, old := r.leader().Snapshot(), r.disks
		for i := range old {
			old[i] = *r.disks[i].Copy()
		}
		first := r.leading()
		if branch == "an unsaved entry" {
			r.nodes[first].Cut(cut.Rule{})
			r.leader().Change(edits.Edit{Budget: new(15 * catalog.Dollar)}, false, func(edits.Outcome, error) {})
			r.RunFor(3 * time.Second)
			r.nodes[first].Kill()
		}
		r.change(edits.Edit{Budget: new(30 * catalog.Dollar), Tenant: &edits.TenantEdit{Name: "web", Add: true, TokenHash: tokenHash(1)}})
		tuesday := r.leader().Snapshot()
		r.killControllers()
		switch branch {
		case "an earlier restore":
			r.restore(first, monday, time.UnixMilli(1<<40))
		case "old disks":
			r.disks = old
			r.restartDispatchers(r.dispatchers)
			r.startControllers()
			r.RunFor(5 * time.Second)
			r.killControllers()
		}
		r.restore(first, tuesday, time.UnixMilli(1<<41))
		r.startControllers()
		r.RunFor(10 * time.Second)
		s := r.leader().Config().Settings
		r.expect(s.Budget == 30*catalog.Dollar && honours(s.Tenants, tokenHash(1)), "after %s, the settings are %+v", branch, s)
	}
}

func TestARestoreTakesOverTheMachinesOfAClusterThatItEnds(t *testing.T) {
	t.Parallel()
	for folders, want := range map[int]bool{1: false, 2: true, 3: true} {
		trial := trialDisks(t, 0)
		log, err := trial[0].Load()
		other, _ := store.StateOf(&log)
		r := ready(t, settings(100, 3000))
		r.must(err)
		backup := r.leader().Snapshot()
		r.killControllers()
		copy(r.disks[:], trial[:folders])
		r.stranger().Launch(provider.Request{
			Token: other.Mark(9) + "-0", Type: "dear", MaxPrice: 8 * catalog.Dollar, Machines: []provider.Machine{{Name: "theirs"}},
		}, node.Never, func(provider.Outcome, error) {})
		r.asked["theirs"], r.pool["theirs"] = true, store.Machine{} // for the rig's checks
		r.RunFor(time.Second)
		r.restore(0, backup, time.UnixMilli(1<<40))
		r.startControllers()
		r.RunFor(2 * time.Minute)
		_, pooled := r.leader().Config().Lookup("theirs")
		r.expect((pooled || !r.cloud.Running("theirs")) == want, "with %d of its folders, its machine is pooled: %v", folders, pooled)

		r.pool["more"], r.asked["more"] = store.Machine{}, true
		r.killControllers()
		r.stranger().Launch(provider.Request{
			Token: other.Mark(9) + "-1", Type: "dear", MaxPrice: 8 * catalog.Dollar, Machines: []provider.Machine{{Name: "more"}},
		}, node.Never, func(provider.Outcome, error) {})
		r.RunFor(time.Second)
		r.restore(0, backup, time.UnixMilli(1<<41))
		r.startControllers()
		r.change(edits.Edit{Budget: new(catalog.Money(0))})
		r.RunFor(10 * time.Second)
		r.expect((r.billed == 0) == want, "with %d of its folders, $%.0f is billed after a second restore and a cut", folders, r.billed.USD())
	}
}

func defaultRevoked(list config.Tenants) bool { return len(list) > 0 && list[0].Revoked }

func honours(list config.Tenants, tokenHash string) bool {
	return slices.ContainsFunc(list, func(t config.Tenant) bool { return t.TokenHash == tokenHash })
}

// The roll call's own skip goes above the version, and the restoration must still say that it was given up.
func TestAVersionThatOnlyTheCloudKnowsHaltsNothingOnceARestoreHasRebuiltThePool(t *testing.T) {
	r := ready(t, settings(100, 1000))
	backup := r.leader().Snapshot()
	r.killControllers()
	r.restore(0, backup, time.UnixMilli(1<<40))
	r.startControllers()
	r.reclaim(0.5, 0, 0)
	r.RunFor(time.Minute) // in which they are replaced
	r.killControllers()
	r.restartDispatchers(r.dispatchers)
	r.disks, r.versions = [3]consensus.MemoryDisk{}, r.versions[:1]
	r.restore(0, backup, time.UnixMilli(1<<40-100))
	r.startControllers()
	r.RunFor(time.Minute)
	r.expect(r.steady(), "the controllers say %q", r.controllers[0].Status().Recovering)
}
