package controller

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/edits"
	"larkspur/lab/cut"
)

func TestALeaderThatIsCutOffStepsAside(t *testing.T) {
	for _, from := range []node.Role{node.Cloud, node.Dispatcher} {
		r := ready(t, settings(100, 3000))
		before := r.latest().RatedQPS
		r.nodes[r.leading()].Cut(cut.Rule{Roles: []node.Role{from}})
		delete(r.running, r.rented("cheap")[0])
		r.await("a lower rating", 10*time.Second, func() bool { return r.latest().RatedQPS < before })
		r.await("the replacement", 45*time.Second, func() bool { return r.latest().RatedQPS == before })
	}
}

// cutOff cuts every controller off from a role, and returns a function that heals one.
func (r *rig) cutOff(from node.Role) (heal func(controller int)) {
	for _, n := range r.nodes {
		n.Cut(cut.Rule{Roles: []node.Role{from}})
	}
	return func(controller int) { r.nodes[controller].Heal(0) }
}

func TestACutIsMetIfAnyControllerReachesTheCloudAfterAnOutage(t *testing.T) {
	for _, lucky := range []int{1, 2} {
		r := ready(t, settings(100, 3000))
		r.reclaim(0.2, 2*time.Minute, 0) // a leader that knows of a notice must hand over too
		r.RunFor(time.Second)
		heal, leader := r.cutOff(node.Cloud), r.leading()
		r.RunFor(30 * time.Second)
		r.expect(r.leading() == leader, "the leader changed, though no controller reached the cloud")
		v := r.change(edits.Edit{Budget: new(20 * catalog.Dollar)}).Version
		heal((leader + lucky) % len(r.nodes))
		r.await("the ledger under the budget", 8*time.Second, func() bool { return r.billed <= v.Budget })
	}
}

func TestTheOneControllerThatDispatchersReachTakesOver(t *testing.T) {
	for _, lucky := range []int{1, 2} {
		r := ready(t, settings(100, 3000))
		heal, leader := r.cutOff(node.Dispatcher), r.leading()
		r.RunFor(30 * time.Second)
		r.expect(r.leading() == leader, "the leader changed, though dispatchers reached no controller")
		heal((leader + lucky) % len(r.nodes))
		r.await("a leader that they reach", 8*time.Second, func() bool { return r.leading() == (leader+lucky)%len(r.nodes) })
	}
}

func TestTheLedgerRateIsTrueWithoutTheCloud(t *testing.T) {
	r := ready(t, settings(50, 0))
	r.cloudNode.Pause()
	r.change(edits.Edit{Budget: new(10 * catalog.Dollar)})
	for range 5 {
		r.RunFor(8 * time.Second)
		s := r.leader().Status()
		r.expect(s.LedgerRate == r.billed && !s.CloudAnswers, "the leader says %d, and the cloud bills %d", s.LedgerRate, r.billed)
		r.leader().member.Yield()
	}
}

func TestMachinesThatCannotBeReplacedMayComeBack(t *testing.T) {
	r := ready(t, settings(100, 3000))
	before := r.latest().RatedQPS
	r.cloudNode.Kill()
	r.frozen[r.rented("cheap")[0]] = true
	r.RunFor(time.Minute)
	clear(r.frozen)
	r.await("the first rating", time.Second, func() bool { return r.latest().RatedQPS == before })
}
