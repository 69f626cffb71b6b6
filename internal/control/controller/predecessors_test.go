package controller

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/provider"
	"larkspur/internal/control/store"
	"larkspur/lab/cloud"
)

// foundAnew loses every disk, and returns the machines that the lost cluster leaves behind.
func (r *rig) foundAnew() []string {
	r.killControllers()
	r.restartDispatchers(r.dispatchers)
	r.disks, r.versions = [3]consensus.MemoryDisk{}, nil
	r.startControllers()
	return sets.Sorted(r.live)
}

// launchFor changes the demand, and returns as soon as the cloud has launched the machines for it.
func (r *rig) launchFor(qps float64, within time.Duration) {
	before := r.billed
	r.change(edits.Edit{DemandQPS: &qps})
	r.await("the launches", within, func() bool { return r.billed > before && r.billed == r.latest().Spend })
}

// The rig fails at any rent that takes the whole bill over the budget.
func TestAClusterThatIsFoundedAnewRentsOnlyWhatTheLostOneLeaves(t *testing.T) {
	t.Parallel()
	for _, habits := range []*cloud.Habits{nil, {ListLag: 40 * time.Second, MinimumBill: time.Minute}} {
		r := newRigOn(t, 1, settings(50, 2000), habits)
		r.await("the first pool", 10*time.Second, r.steady)
		r.RunFor(time.Minute)
		r.launchFor(3500, time.Second) // so a lagging listing lacks the latest
		lost, bill := r.foundAnew(), r.billed
		r.RunFor(3 * time.Minute)
		r.nodes[r.leading()].Kill()
		r.RunFor(time.Minute)
		c := r.leader()
		r.expect(r.stillRented(lost) == len(lost), "another cluster's machines were ended")
		r.expect(c.Config().Predecessors.Bill == bill && c.Status().LedgerRate == r.billed, "the operator isn't told of $%.0f", bill.USD())
		r.expect(r.latest().RatedQPS > 0 && r.billed == 50*catalog.Dollar, "what is left isn't spent")

		r.stranger().Release(lost, func([]string, error) {})
		r.await("their money", 3*time.Minute, func() bool { return c.Config().Predecessors.Bill == 0 })
		r.await("the demand", time.Minute, func() bool { return r.latest().RatedQPS >= 2000 })
	}
}

func TestACutLeavesRoomForTheLostClustersMachines(t *testing.T) {
	r := ready(t, settings(100, 2000))
	lost, bill := r.foundAnew(), r.billed
	r.await("the second pool", 2*time.Minute, func() bool { return len(r.versions) > 0 && r.latest().RatedQPS >= 2000 })
	r.change(edits.Edit{Budget: new(bill + 5*catalog.Dollar)})
	r.RunFor(10 * time.Second)
	r.expect(r.billed <= bill+5*catalog.Dollar && r.stillRented(lost) == len(lost), "the cloud bills $%.0f", r.billed.USD())
}

func TestARestoredClusterCountsTheMachinesOfOneThatWasFoundedMeanwhile(t *testing.T) {
	t.Parallel()
	r := ready(t, settings(60, 2000))
	backup, first := r.leader().Snapshot(), r.foundAnew()
	r.RunFor(2 * time.Minute)
	second := slices.DeleteFunc(sets.Sorted(r.live), func(name string) bool { return slices.Contains(first, name) })
	r.restartDispatchers(r.dispatchers)
	r.restoreFrom(backup)
	r.change(edits.Edit{DemandQPS: new(0.0)})
	r.RunFor(2 * time.Minute)
	r.expect(len(second) > 0 && r.stillRented(second) == len(second) && r.billed == 60*catalog.Dollar, "the cloud bills $%.0f", r.billed.USD())
}

func TestAClusterThatIsFoundedAnewWaitsForAllThatAnEarlierReleaseLeft(t *testing.T) {
	r := newRigOn(t, 1, settings(40, 0), &cloud.Habits{ListLag: 40 * time.Second})
	r.killControllers()
	r.ceiling, r.pool = r.initial.Budget, map[string]store.Machine{}
	for batch := range 2 {
		left := provider.Request{Token: fmt.Sprint("v", batch), Type: "cheap", MaxPrice: catalog.Dollar}
		for i := range 20 {
			left.Machines = append(left.Machines, provider.Machine{Name: fmt.Sprint("left", batch, "-", i)})
			r.asked[left.Machines[i].Name] = true
		}
		r.RunFor(time.Minute) // so only the first batch is listed
		r.stranger().Launch(left, node.Never, func(provider.Outcome, error) {})
	}
	r.RunFor(time.Second / 10)
	r.startControllers()
	r.await("its own pool", 2*time.Minute, r.steady)
}

// ageless is a provider whose listings are slow, and show no instance's age.
type ageless struct {
	provider.Provider
	env node.Env
}

func (p ageless) List(page string, done func(provider.Page, error)) {
	p.Provider.List(page, func(got provider.Page, err error) {
		for i := range got.Instances {
			got.Instances[i].Age = 0
		}
		p.env.NewTimer(func() { done(got, err) }).Set(p.env.Now() + 300*time.Millisecond)
	})
}

func TestMachinesThatHaveEndedCostALaterClusterOrLeaderNothing(t *testing.T) {
	t.Parallel()
	s := quick(150, 0)
	s.Catalog.Types = s.Catalog.Types[1:]
	s.Catalog.Types[0].MaxCount = 0
	r := newRigOn(t, 1, s, &cloud.Habits{ListLag: 2 * time.Second, LateBy: 10 * time.Second, MinimumBill: 10 * time.Second}, func(r *rig) {
		r.wrap = func(env node.Env, p provider.Provider) provider.Provider { return ageless{p, env} }
	})
	r.await("the first pool", 10*time.Second, r.steady)
	r.change(edits.Edit{Budget: new(catalog.Money(0))})
	r.RunFor(15 * time.Second)
	r.initial.DemandQPS = 1000
	r.foundAnew()
	r.await("the second pool", 20*time.Second, func() bool { return len(r.versions) > 0 && r.latest().RatedQPS >= 1000 })
	r.change(edits.Edit{DemandQPS: new(500.0)})
	r.RunFor(15 * time.Second)
	released := r.count(cloud.Released)
	r.nodes[r.leading()].Kill()
	r.RunFor(5 * time.Second)
	r.expect(r.count(cloud.Released) == released && r.leader().Status().LedgerRate == r.billed, "the bill is said to be %d", r.leader().Status().LedgerRate)
}

// crowded is a provider whose listings show another cluster's instances too.
type crowded struct {
	provider.Provider
	theirs *[]provider.Instance
}

func (p crowded) List(page string, done func(provider.Page, error)) {
	p.Provider.List(page, func(got provider.Page, err error) {
		got.Instances = slices.Concat(got.Instances, *p.theirs)
		done(got, err)
	})
}

// restoreBesideALaterCluster has another cluster rent most of a budget under the same tag, before or after the backup.
func restoreBesideALaterCluster(t *testing.T, beforeBackup bool, loseWitnesses func(*rig)) {
	var theirs []provider.Instance
	r := newRigOn(t, 1, settings(40, 2000), &cloud.Habits{ListLag: 10 * time.Second}, func(r *rig) {
		r.wrap = func(_ node.Env, p provider.Provider) provider.Provider { return crowded{p, &theirs} }
	})
	r.await("the first pool", 10*time.Second, r.steady)
	r.RunFor(time.Minute)
	backup, own := r.leader().Snapshot(), sets.Sorted(r.live)
	for i := range 30 {
		theirs = append(theirs, provider.Instance{ID: fmt.Sprint("theirs", i), Token: "later:v1", Type: "cheap", MaxPrice: catalog.Dollar})
	}
	r.RunFor(time.Minute)
	if beforeBackup {
		backup = r.leader().Snapshot()
	}
	r.expect(r.stillRented(own) == len(own), "a later cluster cost it machines")
	r.killControllers()
	loseWitnesses(r)
	r.restoreAll(backup)
	r.RunFor(time.Minute)
	r.expect(r.stillRented(own) == len(own), "%d of its %d machines are left", r.stillRented(own), len(own))
}

func TestARestoreKeepsItsPoolBesideAClusterThatTheBackupKnew(t *testing.T) {
	restoreBesideALaterCluster(t, true, func(r *rig) {
		r.restartDispatchers(r.dispatchers)
		r.disks = [3]consensus.MemoryDisk{}
	})
}

func TestARestoreKeepsItsPoolBesideALiveClusterThatCameAfterTheBackup(t *testing.T) {
	t.Parallel()
	restoreBesideALaterCluster(t, false, func(*rig) {})
	restoreBesideALaterCluster(t, false, func(r *rig) { r.restartDispatchers(r.dispatchers) })
	restoreBesideALaterCluster(t, false, func(r *rig) { r.disks = [3]consensus.MemoryDisk{} })
}
