package controller

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/provider"
	"larkspur/lab/cloud"
)

// The rig fails if the restored cluster spends the money of the machines that were rented since its backup.
func TestARestoredClusterRentsNothingUntilTheListingsHaveCaughtUp(t *testing.T) {
	r := readyOn(t, settings(30, 300), cloud.Habits{ListLag: 40 * time.Second})
	backup := r.leader().Snapshot()
	r.change(Edit{DemandQPS: new(0.0)})
	r.await("the launches", 5*time.Second, func() bool { return r.billed == 30*catalog.Dollar })
	r.killControllers()
	const epoch = 1 << 40
	restored, err := Renumber(backup, epoch)
	r.must(err)
	r.disks = [3]consensus.MemoryDisk{}
	r.must(r.disks[0].Save(consensus.Found(3, epoch, restored)))
	r.startControllers()
	r.change(Edit{DemandQPS: new(0.0)})
	r.RunFor(20 * time.Second)
	r.leader().member.Yield()
	r.await("the largest pool", 3*time.Minute, func() bool { return r.steady() && r.billed == 30*catalog.Dollar })
	r.expect(!r.leader().Config().Uncounted, "every later leader would wait too")
}

func TestAnotherClustersInstancesUnderTheSameTagAreLeftAlone(t *testing.T) {
	r := ready(t, settings(100, 2000))
	ours := r.store.Entries[0].Request
	r.expect(!r.leader().Config().foreign(ours.Token) && (&Config{Lineage: Lineage{Cluster: "other"}}).foreign(ours.Token), "%s names no cluster", ours.Token)

	r.pool["theirs"], r.asked["theirs"] = Machine{}, true // so that the rig lets it be rented
	theirs := provider.Request{Token: "0123456789ab:v2-0-0", Type: "cheap", MaxPrice: catalog.Dollar, Machines: []provider.Machine{{Name: "theirs"}}}
	r.stranger().Launch(theirs, node.Never, func(provider.Outcome, error) {})
	r.RunFor(time.Minute)
	r.expect(r.live["theirs"] != "" && r.leader().Status().LedgerRate == r.latest().Spend, "it was taken for an orphan")
}
