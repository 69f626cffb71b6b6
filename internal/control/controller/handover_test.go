package controller

import (
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/fleet"
	"larkspur/internal/control/store"
	"larkspur/internal/serve/uplink"
	"larkspur/lab/cloud"
	"larkspur/lab/cut"
	"larkspur/lab/long"
)

func TestAChangeOfLeaderDoesNotStartTheWaitForDeadMachinesAgain(t *testing.T) {
	t.Parallel()
	for _, lost := range []int{1, 25} { // a few are dead after DeadAfter, and most after sharedAfter
		r := ready(t, settings(100, 3000))
		rented := r.count(cloud.Rented)
		for _, name := range r.rented("cheap")[:lost] {
			delete(r.running, name)
		}
		for range 3 {
			r.RunFor(6 * time.Second)
			r.leader().member.Yield()
		}
		r.expect(r.count(cloud.Rented) >= rented+lost, "%d of %d were replaced", r.count(cloud.Rented)-rented, lost)
	}
}

func TestAMachineThatIsBackOwesNothingToThePreviousLeader(t *testing.T) {
	r := ready(t, settings(100, 3000))
	name := r.rented("cheap")[0]
	r.frozen[name] = true
	r.RunFor(7 * time.Second)
	r.leader().member.Yield()
	r.frozen[name] = false
	r.RunFor(20 * time.Second)
	r.frozen[name] = true
	r.RunFor(4 * time.Second)
	r.frozen[name] = false
	r.RunFor(10 * time.Second)
	r.expect(r.count(cloud.Released) == 0, "it was released")
}

func TestBootingMachinesThatKnowNoDispatchersAddressAreReplacedAtOnce(t *testing.T) {
	r := ready(t, settings(100, 3000))
	r.change(edits.Edit{DemandQPS: new(4000.0)})
	r.RunFor(2 * time.Second)
	booting := func() (names []string) {
		return slices.DeleteFunc(sets.Sorted(r.pool), func(name string) bool { return r.pool[name].Stage != store.Booting })
	}
	first := booting()
	for _, d := range r.dispatchers {
		r.expect(len(first) > 0 && slices.Equal(booting(), first), "they were given up while %s was still there", d.name)
		d.uplink.Close()
		d.reported, d.uplink = nil, uplink.New(d.node, uplink.Options{
			Controllers: peers, Self: config.Dispatcher{Name: d.name, Addr: d.name + "-moved"},
			OnSnapshot: func(v *config.Snapshot) { d.snapshot = v }, Summarize: d.summarize,
		})
		r.RunFor(2 * time.Second)
	}
	r.RunFor(3 * time.Second)
	now := booting()
	r.expect(len(now) == len(first) && !slices.ContainsFunc(now, func(name string) bool { return slices.Contains(first, name) }), "%v are booting", now)
}

func TestAControllerThatWasStartedWithoutItsCloudHandsOver(t *testing.T) {
	r := ready(t, settings(100, 3000))
	i := (r.leading() + 1) % 3
	r.nodes[i].Kill()
	r.nodes[i] = r.world.Start(node.Peer{Role: node.Controller, Name: peers[i]})
	var err error
	r.controllers[i], err = New(r.nodes[i], Options{Consensus: consensus.Options{Peers: peers, Index: i, Disk: &r.disks[i]}})
	r.must(err)
	r.RunFor(3 * time.Second)
	r.controllers[i].member.AskToLead()
	r.await("its leadership", time.Second, func() bool { return r.leading() == i })
	v := r.change(edits.Edit{Budget: new(10 * catalog.Dollar)}).Version
	r.await("the ledger under the budget", 10*time.Second, func() bool { return r.billed <= v.Budget })

	r.nodes[r.leading()].Cut(cut.Rule{Roles: []node.Role{node.Dispatcher}})
	r.nodes[3-i-r.leading()].Cut(cut.Rule{Roles: []node.Role{node.Dispatcher}})
	term := r.leader().term
	r.RunFor(30 * time.Second)
	r.expect(r.leader().term == term, "it took over for the dispatchers")
}

func TestADrainLastsAsLongAsTheWorkerRuns(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := ready(t, withoutReserve(settings(100, 300)))
	r.startOwn("mine", r.initial.Catalog.Types[1], false)
	r.RunFor(5 * time.Second)
	r.change(edits.Edit{Drain: "mine"})
	drained := func() bool { return slices.Contains(r.dispatchers[0].snapshot.Draining, "mine") }
	r.RunFor(fleet.OwnDrainFor + time.Minute)
	r.expect(drained(), "it is back in service")
	delete(r.running, "mine")
	r.RunFor(fleet.OwnDrainFor - time.Minute)
	r.expect(drained(), "a restart would put it back")
	r.RunFor(2 * time.Minute)
	r.expect(!drained(), "it is listed for ever")
}
