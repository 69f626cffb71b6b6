package controller

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/provider"
	"larkspur/internal/control/rollout"
	"larkspur/internal/control/store"
	"larkspur/lab/cloud"
	"larkspur/lab/long"
)

// restoreAll restores a backup in the first folder, and leaves the other folders and the dispatchers as they are.
func (r *rig) restoreAll(backup []byte) {
	r.killControllers()
	r.restore(0, backup, time.UnixMilli(1<<40).Add(r.Now()))
	r.startControllers()
	r.RunFor(10 * time.Second)
}

func TestCutsAndRevocationsOutliveARestoreOfAnEarlierBackup(t *testing.T) {
	r := ready(t, settings(10, 500))
	monday := r.leader().Snapshot()
	r.change(edits.Edit{Budget: new(30 * catalog.Dollar), Tenant: &edits.TenantEdit{Name: "web", Add: true, TokenHash: tokenHash(1)}})
	r.change(edits.Edit{Tenant: &edits.TenantEdit{Name: "kept", Add: true, TokenHash: tokenHash(2)}})
	tuesday := r.leader().Snapshot()
	r.change(edits.Edit{Budget: new(15 * catalog.Dollar), Tenant: &edits.TenantEdit{Name: "web", Revoke: true}})
	r.RunFor(10 * time.Second)
	r.cloudNode.Kill()
	r.restoreAll(monday)
	r.restoreAll(monday)
	r.expect(r.saved().Budget == 10*catalog.Dollar, "the first backup has another budget")
	r.restoreAll(tuesday)
	s := r.saved()
	r.expect(s.Budget == 15*catalog.Dollar && !honours(s.Tenants, tokenHash(1)) && honours(s.Tenants, tokenHash(2)), "the tenants are %+v", s.Tenants)
}

func TestACutOrRevocationBackToAnEarlierBackupsOutlivesItsRestore(t *testing.T) {
	r := ready(t, settings(10, 500))
	r.change(edits.Edit{Tenant: &edits.TenantEdit{Name: "web", Add: true, TokenHash: tokenHash(1)}})
	tight := edits.Edit{Budget: new(10 * catalog.Dollar), Tenant: &edits.TenantEdit{Name: config.DefaultTenant, Revoke: true}}
	r.change(tight)
	before := r.leader().Snapshot()
	r.change(edits.Edit{Budget: new(30 * catalog.Dollar), Tenant: &edits.TenantEdit{Name: config.DefaultTenant, Add: true}})
	during := r.leader().Snapshot()
	r.change(tight)
	for _, backup := range [][]byte{before, before, during} {
		r.restoreAll(backup)
		s := r.saved()
		r.expect(s.Budget == 10*catalog.Dollar, "the budget is %d", s.Budget)
		r.expect(defaultRevoked(s.Tenants), "the tenants are %+v", s.Tenants)
	}
}

func TestATokenThatTheLastReleaseRevokedStaysVoidThroughTwoRestores(t *testing.T) {
	r := ready(t, settings(10, 500))
	save := func() []byte { return inFormat4(r.leader().Snapshot()) }
	monday := save()
	r.change(edits.Edit{Tenant: &edits.TenantEdit{Name: "web", Add: true, TokenHash: tokenHash(1)}})
	r.change(edits.Edit{Tenant: &edits.TenantEdit{Name: "kept", Add: true, TokenHash: tokenHash(2)}})
	tuesday := save()
	r.change(edits.Edit{Tenant: &edits.TenantEdit{Name: "web", Revoke: true}})
	folder := save()
	for i, backup := range [][]byte{monday, monday, tuesday} {
		start, err := store.Restore(backup, folder, time.UnixMilli(1<<(40+i)))
		r.must(err)
		folder = start.Snapshot
	}
	s, err := store.Open(folder)
	r.must(err)
	r.expect(!honours(s.Settings.Tenants, tokenHash(1)) && honours(s.Settings.Tenants, tokenHash(2)), "the tenants are %+v", s.Settings.Tenants)
}

func TestAnOldFolderBringsBackNoCutOrRevocationThatAnOperatorHasSinceLifted(t *testing.T) {
	for name, changes := range map[string][2]edits.Edit{
		"budget": {{Budget: new(10 * catalog.Dollar)}, {Budget: new(30 * catalog.Dollar)}},
		"tenant": {{Tenant: &edits.TenantEdit{Name: config.DefaultTenant, Revoke: true}}, {Tenant: &edits.TenantEdit{Name: config.DefaultTenant, Add: true}}},
	} {
		t.Run(name, func(t *testing.T) {
			r := ready(t, settings(30, 500))
			r.change(edits.Edit{Tenant: &edits.TenantEdit{Name: "web", Add: true, TokenHash: tokenHash(1)}})
			first := r.leader().Snapshot()
			r.change(changes[0])
			r.RunFor(time.Second)
			old := r.disks[2].Copy()
			r.restoreAll(first)
			r.change(changes[1])
			for range 2 {
				latest := r.leader().Snapshot()
				r.killControllers()
				r.disks[2] = *old.Copy()
				r.restoreAll(latest)
				r.expect(r.saved().Budget == 30*catalog.Dollar && !defaultRevoked(r.saved().Tenants), "the settings are %+v", r.saved())
			}
		})
	}
}

func TestARevocationThatARestoreRemembersIsNoLaterThanItWas(t *testing.T) {
	r := ready(t, settings(30, 500))
	add, revoke := edits.Edit{Tenant: &edits.TenantEdit{Name: config.DefaultTenant, Add: true}}, edits.Edit{Tenant: &edits.TenantEdit{Name: config.DefaultTenant, Revoke: true}}
	after := func(changes ...edits.Edit) []byte {
		for _, e := range changes {
			r.change(e)
		}
		return r.leader().Snapshot()
	}
	first := after(edits.Edit{Tenant: &edits.TenantEdit{Name: "web", Add: true, TokenHash: tokenHash(1)}}, revoke)
	folder, last := after(add, revoke), after(add)
	start, err := store.Restore(first, folder, time.UnixMilli(1<<40))
	r.must(err)
	start, err = store.Restore(last, start.Snapshot, time.UnixMilli(1<<41))
	r.expect(err == nil && len(start.Kept) == 0, "it kept %q, and ended with %v", start.Kept, err)
}

func TestWhatARestoreKeptFromAnOldFolderGivesWayToABackupThatLiftedIt(t *testing.T) {
	limit := func(budget catalog.Money, revoke bool) edits.Edit {
		return edits.Edit{Budget: new(budget * catalog.Dollar), Tenant: &edits.TenantEdit{Name: config.DefaultTenant, Revoke: revoke, Add: !revoke}}
	}
	for name, c := range map[string]struct {
		afterBackup, afterRestore []edits.Edit
		budget                    catalog.Money
		revoked                   bool
	}{
		"nothing since":                {nil, nil, 30, false},
		"a cut to under the first":     {[]edits.Edit{limit(15, true)}, nil, 15, true},
		"a cut to over the first":      {[]edits.Edit{limit(25, true)}, nil, 25, true},
		"an operator who gave it anew": {nil, []edits.Edit{{Budget: new(10 * catalog.Dollar)}}, 10, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := ready(t, settings(20, 500))
			after := func(changes ...edits.Edit) []byte {
				for _, e := range changes {
					r.change(e)
				}
				r.RunFor(time.Second)
				return r.leader().Snapshot()
			}
			first := after(edits.Edit{Tenant: &edits.TenantEdit{Name: "web", Add: true, TokenHash: tokenHash(1)}})
			after(limit(10, true))
			r.nodes[2].Kill()
			second := after(limit(30, false))
			after(c.afterBackup...)
			r.killControllers()
			latest := r.disks[1].Copy()
			r.disks[0], r.disks[1] = consensus.MemoryDisk{}, consensus.MemoryDisk{} // so only the old folder is heard at first
			r.restartDispatchers(r.dispatchers)
			r.restoreAll(first)
			r.expect(r.saved().Budget == 10*catalog.Dollar && defaultRevoked(r.saved().Tenants), "the old folder wasn't heard")
			after(c.afterRestore...)
			r.killControllers()
			r.disks[1] = *latest
			r.restoreAll(second)
			r.expect(r.saved().Budget == c.budget*catalog.Dollar, "the budget is $%.0f", r.saved().Budget.USD())
			r.expect(defaultRevoked(r.saved().Tenants) == c.revoked, "the tenants are %+v", r.saved().Tenants)
		})
	}
}

func TestAControllerThatMissedTheNamingHasNotLostItsDisk(t *testing.T) {
	r := upgrading(t)
	behind := r.disks[2].Copy()
	r.start(2)
	r.change(edits.Edit{Budget: new(80 * catalog.Dollar)})
	r.killControllers()
	log, err := behind.Load()
	r.must(err)
	r.expect(r.controllers[0].identify(&log).Cluster == "", "it hasn't missed the naming")
	r.disks[1], r.disks[2] = consensus.MemoryDisk{}, *behind
	r.startControllers()
	r.expect(r.saved().Budget == 80*catalog.Dollar, "the cut was lost")
}

func TestAControllerThatCopiesALogKnowsHowOldItsEditsAre(t *testing.T) {
	r := ready(t, settings(100, 3000))
	r.change(edits.Edit{Budget: new(90 * catalog.Dollar)})
	r.killControllers()
	r.disks[2] = consensus.MemoryDisk{}
	r.start(0)
	r.start(1)
	r.RunFor(time.Minute) // they wait for the third
	r.start(2)
	r.RunFor(5 * time.Second)
	ages := r.controllers[2].EditAges()
	r.expect(len(ages) == 1 && ages[0].Age > time.Minute && ages[0].Age <= 65*time.Second, "the ages are %v", ages)
}

func TestARestoreFromBeforeARolloutKeepsServingUntilItCanRent(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, budget := range []catalog.Money{100, 34} {
		r := newRigOn(t, 1, quick(100, 3000), &cloud.Habits{ListLag: 30 * time.Second})
		r.await("the first pool", 10*time.Second, r.steady)
		r.change(edits.Edit{Budget: new(budget * catalog.Dollar)})
		backup := r.leader().Snapshot()
		r.change(edits.Edit{Budget: new(100 * catalog.Dollar)})
		r.change(canaryOf("ranker/2", 0, 0))
		r.awaitPhase(rollout.Done, 2*time.Minute)
		r.RunFor(time.Minute)
		r.change(edits.Edit{Budget: new(budget * catalog.Dollar)})
		r.restoreAll(backup)
		began := r.Now()
		r.expectRefusal(canaryOf("ranker/3", 0, 0), "still being replaced")
		r.await("the backup's version", 5*time.Minute, func() bool { return r.runningAs("ranker/2") == 0 && r.steady() })
		r.expect(r.lowestRating(began) > 2700 && r.latest().RatedQPS >= 3000, "on $%d the rating fell to %.0f", budget, r.lowestRating(began))
	}
}

func TestABackupsOpenRequestIsNeverLaunchedAfterACut(t *testing.T) {
	t.Parallel()
	onHabits := newRigOn(t, 1, settings(100, 500), &cloud.Habits{ListLag: 5 * time.Second})
	for _, r := range []*rig{onHabits, onEC2(t, settings(100, 500)).rig} {
		r.await("the first pool", 10*time.Second, r.steady)
		var backup []byte
		r.around = func(i int, _ rentCall, done rentDone) {
			backup = r.controllers[i].Snapshot()
			r.nodes[i].Post(func() { done(provider.Outcome{}, provider.ErrRejected) })
		}
		r.change(edits.Edit{DemandQPS: new(4000.0)})
		r.RunFor(time.Second)
		r.change(edits.Edit{Budget: new(r.billed)})
		r.RunFor(10 * time.Second)
		r.around = nil
		rented := r.count(cloud.Rented)
		r.expect(backup != nil && !r.cutPending, "the cut isn't met")
		r.restoreAll(backup)
		r.RunFor(testDoubt + time.Minute)
		r.expect(r.count(cloud.Rented) == rented && !r.cutPending, "%d machines were launched", r.count(cloud.Rented)-rented)
	}
}

// The rig fails at a rent beside the request's machines.
func TestABackupsOpenRequestKeepsItsMoneyWhileItsMachinesRun(t *testing.T) {
	for _, habits := range []*cloud.Habits{nil, {ListLag: 5 * time.Second}, {ListLag: 5 * time.Second, Releases: cloud.Limit{Burst: 2, PerSecond: 1}}} {
		r := newRigOn(t, 1, settings(100, 500), habits, func(r *rig) {
			r.wrap = func(_ node.Env, p provider.Provider) provider.Provider { return p.(tapped).Provider } // so names are IDs
		})
		r.await("the first pool", 10*time.Second, r.steady)
		r.cloudNode.Pause()
		r.change(edits.Edit{DemandQPS: new(2000.0)})
		backup := r.leader().Snapshot()
		r.cloudNode.Resume()
		r.RunFor(time.Minute)
		r.change(edits.Edit{Budget: new(14 * catalog.Dollar)})
		r.RunFor(20 * time.Second)
		r.restoreAll(backup)
		r.await("a pool within the cut", 2*time.Minute, func() bool { return r.steady() && r.billed == 14*catalog.Dollar })
	}
}

// The rig fails at a rent beside those machines.
func TestMachinesThatABackupsRequestWasRefusedCountThoughALaterOneLaunchedThem(t *testing.T) {
	s := quick(16, 500)
	r := newRigOn(t, 1, s, &cloud.Habits{ListLag: 5 * time.Second, Rents: cloud.Limit{Burst: 4, PerSecond: 1}}, func(r *rig) {
		r.wrap = func(_ node.Env, p provider.Provider) provider.Provider { return p.(tapped).Provider } // so names are IDs
	})
	r.await("the first pool", 10*time.Second, r.steady)
	r.cloudNode.Pause()
	r.change(edits.Edit{DemandQPS: new(1400.0)})
	backup := r.leader().Snapshot()
	r.cloudNode.Resume()
	r.await("the throttled machines", time.Minute, func() bool { return r.steady() && r.latest().RatedQPS >= 1400 })
	r.killControllers()
	r.restore(0, backup, time.UnixMilli(1<<40))
	r.startControllers()
	r.change(edits.Edit{DemandQPS: new(500.0)})
	r.await("the request's outcome", time.Minute, func() bool { return len(r.leader().Config().Requests) == 0 })
	r.change(edits.Edit{DemandQPS: new(0.0)})
	r.await("the whole budget's pool", time.Minute, func() bool { return r.steady() && r.billed == s.Budget })
}

func TestARestoreFromBeforeALaterRolloutRollsItBack(t *testing.T) {
	t.Parallel()
	// The backup has version 2. A later rollout is lost, and a rollback stands.
	for want, later := range map[string]edits.Edit{"2": canaryOf("ranker/3", 0, 0), "1": {Rollback: &edits.RollbackEdit{}}} {
		r := newRigOn(t, 1, quick(40, 1500), &cloud.Habits{ListLag: 40 * time.Second})
		r.await("the first pool", 10*time.Second, r.steady)
		r.change(canaryOf("ranker/2", 0, 0))
		r.RunFor(30 * time.Second)
		backup := r.leader().Snapshot()
		r.change(later)
		r.RunFor(90 * time.Second)
		r.restoreAll(backup)
		began := r.Now()
		r.RunFor(time.Minute)
		r.await("version "+want, 2*time.Minute, func() bool {
			return r.model("ranker").Aims()[want] == whole && r.weight(want) == whole && r.runningAs("ranker/"+want) == len(r.live)
		})
		r.expect(r.lowestRating(began) >= 1500, "the rating fell to %.0f", r.lowestRating(began))
	}
}
