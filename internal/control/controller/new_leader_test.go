package controller

import (
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/control/edits"
	"larkspur/lab/cut"
)

func TestAChangeInANewLeadersFirstSecondKeepsTheOperatorsWorkersInTheRating(t *testing.T) {
	t.Parallel()
	r := ready(t, settings(100, 300))
	for _, name := range []string{"mine", "yours", "theirs"} {
		r.startOwn(name, r.initial.Catalog.Types[0], false)
	}
	r.RunFor(time.Minute)
	rated, old := r.latest().RatedQPS, r.leading()
	for _, n := range r.nodes {
		n.Cut(cut.Rule{Roles: []node.Role{node.Dispatcher}})
	}
	r.nodes[old].Kill()
	r.await("a new leader", 5*time.Second, func() bool { return r.leading() >= 0 && r.leading() != old })
	v := r.change(edits.Edit{DemandQPS: new(301.0)}).Version
	r.expect(!r.leader().leader.presence.Informed(r.leader().env.Now()), "the leader wasn't new")
	r.expect(v.RatedQPS >= 0.97*rated, "the rating went from %.0f to %.0f", rated, v.RatedQPS)
}
