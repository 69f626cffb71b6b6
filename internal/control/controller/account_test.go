package controller

import (
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/provider"
	"larkspur/internal/control/store"
	"larkspur/lab/cloud"
	"larkspur/lab/long"
)

// The rig fails if the restored cluster spends the money of the machines that were rented since its backup.
func TestARestoredClusterRentsNothingUntilTheListingsHaveCaughtUp(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := readyOn(t, settings(30, 300), cloud.Habits{ListLag: 40 * time.Second})
	backup := r.leader().Snapshot()
	r.change(edits.Edit{DemandQPS: new(0.0)})
	r.await("the launches", 5*time.Second, func() bool { return r.billed == 30*catalog.Dollar })
	r.restoreFrom(backup)
	r.change(edits.Edit{DemandQPS: new(0.0)})
	r.RunFor(20 * time.Second)
	r.leader().member.Yield()
	r.await("the largest pool", 3*time.Minute, func() bool { return r.steady() && r.billed == 30*catalog.Dollar })
	r.await("the end of the wait, for every later leader", 45*time.Second, func() bool { return !r.leader().Config().Rebuilding })
}

func TestAnotherClustersInstancesUnderTheSameTagAreLeftAlone(t *testing.T) {
	t.Parallel()
	r := ready(t, settings(100, 2000))
	ours := r.store.Entries[0].Request
	r.expect(!r.leader().Config().Foreign(ours.Token) && (&store.Config{Lineage: store.Lineage{Cluster: "other"}}).Foreign(ours.Token), "%s names no cluster", ours.Token)

	r.pool["theirs"], r.asked["theirs"] = store.Machine{}, true // so that the rig lets it be rented
	theirs := provider.Request{Token: "0123456789ab:v2-0-0", Type: "cheap", MaxPrice: catalog.Dollar, Machines: []provider.Machine{{Name: "theirs"}}}
	r.stranger().Launch(theirs, node.Never, func(provider.Outcome, error) {})
	r.RunFor(time.Minute)
	r.expect(r.live["theirs"] != "" && r.leader().Status().LedgerRate == r.latest().Spend, "it was taken for an orphan")
}

// renumber turns a snapshot into a restored one under a version, which no witness has added to.
func renumber(data []byte, version uint64) ([]byte, error) {
	s, err := store.Open(data)
	if err == nil {
		err = s.Renumber(version, version)
		s.Restoration.Unconfirmed = nil // the rig has no registrars to confirm it
	}
	return s.Snapshot(), err
}

func (r *rig) restoreFrom(backup []byte) {
	r.killControllers()
	const version = 1 << 40
	restored, err := renumber(backup, version)
	r.must(err)
	r.disks = [3]consensus.MemoryDisk{}
	r.must(r.disks[0].Save(consensus.Found(3, version, restored)))
	r.startControllers()
}

func TestARestoredClusterKeepsTheMachinesThatReplacedItsBackups(t *testing.T) {
	t.Parallel()
	for _, dispatchersAway := range []time.Duration{0, 12 * time.Second} {
		restoreBesideReplacements(t, dispatchersAway)
	}
}

func restoreBesideReplacements(t *testing.T, dispatchersAway time.Duration) {
	r := onEC2(t, settings(20, 0))
	backup, old := r.leader().Snapshot(), r.reclaim(1, 0, 0)
	r.RunFor(3 * time.Minute)
	r.await("the replacements", time.Minute, r.steady)
	before := r.latest()
	r.protect(old...) // the cloud has forgotten them, and won't confirm their end
	if dispatchersAway > 0 {
		for _, d := range r.dispatchers {
			d.node.Kill()
			r.At(r.Now()+dispatchersAway, d.boot)
		}
	}
	r.restoreFrom(backup)
	r.RunFor(dispatchersAway + 15*time.Second)
	r.expect(r.count(cloud.Released) == 0 && r.latest().RatedQPS >= 0.95*before.RatedQPS, "%d machines were released", r.count(cloud.Released))
}

func TestACatalogsPricesHoldForEveryModelVersion(t *testing.T) {
	t.Parallel()
	r := ready(t, settings(100, 1000))
	r.change(edits.Edit{Rollout: &edits.RolloutEdit{ModelID: catalog.ModelID{Model: "ranker", Version: "2"}, Weight: config.WholeWeight / 2}})
	next := r.initial.Catalog
	next.Types = slices.Clone(next.Types)
	next.Type("cheap").Price = 2 * catalog.Dollar
	r.change(edits.Edit{Catalog: &next})
	cheap := slices.DeleteFunc(slices.Clone(r.leader().Config().Settings.Catalog.Types), func(t catalog.Type) bool { return store.PlainType(t.Name) != "cheap" })
	r.expect(len(cheap) == 2 && cheap[0].Price == 2*catalog.Dollar && cheap[1].Price == cheap[0].Price, "the types are %+v", cheap)
}

func TestAFixedPoolGivesUpOnlyWhatTheBudgetCannotPayFor(t *testing.T) {
	t.Parallel()
	s := settings(10, 0)
	s.Pool = plan.Pool{"dear": 1, "cheap": 2}
	r := ready(t, s)
	r.change(edits.Edit{Prices: map[string]catalog.Money{"cheap": 3 * catalog.Dollar}})
	r.RunFor(time.Minute)
	r.expect(r.count(cloud.Released) == 0, "a price for new machines released old ones")
	r.change(edits.Edit{Budget: new(9 * catalog.Dollar)})
	r.RunFor(time.Minute)
	r.expect(r.billed == 9*catalog.Dollar, "the pool is %v", r.live)
}

func TestANewInstanceIsToldOfTheDispatchersThatReportFirst(t *testing.T) {
	t.Parallel()
	r := onEC2(t, settings(100, 500))
	first := r.leader().Config().Membership.Dispatchers[0].Name
	r.dispatchers[slices.IndexFunc(r.dispatchers, func(d *standIn) bool { return d.name == first })].node.Kill()
	r.RunFor(5 * time.Second)
	r.change(edits.Edit{DemandQPS: new(1000.0)})
	r.RunFor(time.Second)
	told := r.sent[len(r.sent)-1].Membership.Dispatchers
	r.expect(len(told) == 3 && told[2].Name == first, "it is told of %v", told)
}

func TestACutAfterAPriceRiseKeepsTheMachinesThatFit(t *testing.T) {
	t.Parallel()
	s := settings(60, 500)
	s.Catalog.Types = s.Catalog.Types[1:]
	r := ready(t, withoutReserve(s))
	r.must(r.cloud.SetPrice("cheap", 2*catalog.Dollar))
	r.change(edits.Edit{Prices: map[string]catalog.Money{"cheap": 2 * catalog.Dollar}})
	r.change(edits.Edit{DemandQPS: new(2500.0)})
	r.await("the larger pool", time.Minute, r.steady)
	r.change(edits.Edit{Budget: new(18 * catalog.Dollar)})
	r.RunFor(time.Minute)
	r.expect(r.latest().Spend > 16*catalog.Dollar, "the pool costs %d", r.latest().Spend)
}
