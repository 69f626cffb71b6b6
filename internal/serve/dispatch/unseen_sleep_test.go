package dispatch_test

import (
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
	"larkspur/lab/cut"
	"larkspur/lab/known"
)

func TestKnownIssueASleepThatOnlyNewDispatchersCouldShow(t *testing.T) {
	known.Issue(t, "a client that wakes from a suspension, and reaches only a dispatcher that is new to it, takes an old repeat for new")
	const length = 9 * time.Second
	r, table := newRig(t, few), outcomes{}
	r.nodes["b"].Cut(cut.Rule{ID: 1, Peers: []node.Peer{{Role: node.Client, Name: "x"}}})
	x := r.sender("x", table)
	x.send(0, "same", time.Minute, "a")
	r.world.RunFor(4 * time.Second)
	called := x.Now()
	x.Pause()
	r.world.RunFor(length)
	r.nodes["a"].Pause()
	r.nodes["b"].Heal(1)
	x.Wake(length)
	r.world.RunFor(2 * time.Second)
	x.post("same", time.Minute, "b", func(q *route.Query) { q.Due = called })
	r.world.RunFor(5 * time.Second)
	expectKinds(t, table["same"], wire.Predicted, wire.Unavailable)
}
