package controller

import (
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/control/consensus"
	"larkspur/internal/serve/uplink"
	"larkspur/lab/cloud"
	"larkspur/lab/known"
)

func TestKnownIssueAClusterThatIsFoundedAnewCountsMachinesThatNoListingShowsYet(t *testing.T) {
	known.Issue(t, "it looks just like a first start, which doesn't wait for the listings")
	r := newRigOn(t, 1, settings(40, 0), &cloud.Habits{ListLag: time.Hour})
	r.await("the first pool", 10*time.Second, r.steady)
	r.foundAnew()
	r.RunFor(time.Minute) // the rig fails at a rent over the budget
}

// refused is a node's view of a partition that refuses its connections while it lasts.
type refused struct {
	node.Env
	lasts *bool
}

func (e refused) Dial(addr string, role node.Role, h node.Handler) node.Conn {
	if *e.lasts {
		addr = "nobody"
	}
	return e.Env.Dial(addr, role, h)
}

func TestKnownIssueOldDisksRentNothingAfterAPartitionThatRefusedConnections(t *testing.T) {
	known.Issue(t, "the dispatchers can't tell it from controllers that are down, so the leader doesn't wait for the listings")
	r, partitioned := newRigOn(t, 1, settings(40, 1000), &cloud.Habits{ListLag: time.Hour}), false
	for _, d := range r.dispatchers {
		d.uplink.Close()
		d.uplink = uplink.New(refused{d.node, &partitioned}, uplink.Options{
			Controllers: peers, Self: config.Dispatcher{Name: d.name, Addr: d.name},
			OnSnapshot: func(v *config.Snapshot) { d.snapshot = v }, Summarize: d.summarize,
		})
	}
	r.await("the first pool", 10*time.Second, r.steady)
	var old [3]consensus.MemoryDisk
	for i := range old {
		old[i] = *r.disks[i].Copy()
	}
	partitioned = true
	r.leader().member.Yield()
	r.RunFor(5 * time.Second)
	r.change(Edit{DemandQPS: new(0.0)})
	r.RunFor(time.Second)
	r.killControllers()
	r.disks, partitioned = old, false
	r.startControllers()
	r.change(Edit{DemandQPS: new(0.0)})
	r.RunFor(time.Minute) // the rig fails at a rent over the budget
}
