package controller

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/store"
	"larkspur/lab/cut"
)

func TestTheControllerThatReachesTheCloudKeepsTheLeadership(t *testing.T) {
	r := ready(t, settings(100, 3000))
	lucky := (r.leading() + 1) % 3
	for i, n := range r.nodes {
		if i == lucky {
			n.Cut(cut.Rule{Roles: []node.Role{node.Dispatcher}})
		} else {
			n.Cut(cut.Rule{Roles: []node.Role{node.Cloud}})
		}
	}
	r.RunFor(10 * time.Second)
	term := r.leader().term
	v := r.change(edits.Edit{Budget: new(10 * catalog.Dollar)}).Version
	r.await("the ledger under the budget", 10*time.Second, func() bool { return r.billed <= v.Budget })
	r.RunFor(30 * time.Second)
	r.expect(r.leading() == lucky && r.leader().term == term, "the leadership went round")
}

func TestACutIsMetThroughAControllerThatTheLeaderCannotReach(t *testing.T) {
	for step := 1; step <= 2; step++ {
		r := ready(t, settings(100, 3000))
		leader := r.leading()
		lucky := (leader + step) % 3
		r.cutOff(node.Cloud)(lucky)
		r.nodes[leader].Cut(cut.Rule{ID: 1, Peers: []node.Peer{r.nodes[lucky].Self()}})
		v := r.change(edits.Edit{Budget: new(10 * catalog.Dollar)}).Version
		r.await("the ledger under the budget", 10*time.Second, func() bool { return r.billed <= v.Budget })
	}
}

func TestAFollowerWithTheCloudGoesBeforeOneThatReachesMore(t *testing.T) {
	for seed := range uint64(12) {
		r := newRig(t, seed, settings(100, 3000))
		r.await("the first pool", 10*time.Second, r.steady)
		leader := r.leading()
		lucky, other := (leader+1)%3, (leader+2)%3
		r.cutOff(node.Cloud)(lucky)
		// As with five controllers: both followers hear that the leader lacks one which the unlucky follower reaches.
		r.change(edits.Edit{Budget: new(10 * catalog.Dollar)})
		l := r.leader()
		for _, i := range []int{lucky, other} {
			r.controllers[i].state.Cutoff = store.Cutoff{Term: l.term, Cloud: true, Controllers: 1 << lucky}
			r.controllers[i].takeoverWatch.arm()
		}
		r.await("another leader", 3*time.Second, func() bool { return r.leading() >= 0 && r.leading() != leader })
		r.expect(r.leading() == lucky, "seed %d: the follower without the cloud took over", seed)
	}
}
