package controller

import (
	"fmt"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/members"
)

func TestRemovingTheLeaderLeavesOwnMachinesInTheRating(t *testing.T) {
	t.Parallel()
	s := settings(0, 3000)
	r := newRig(t, 1, s)
	for i := range 30 {
		r.startOwn(fmt.Sprint("own", i), s.Catalog.Types[0], false)
	}
	r.RunFor(20 * time.Second)
	before, since, removed := r.latest().RatedQPS, r.Now(), r.leading()
	r.change(edits.Edit{Members: &members.Edit{Role: node.Controller, Remove: peers[removed]}})
	r.RunFor(10 * time.Second)
	r.expect(r.leading() != removed && len(r.leader().state.Settings.Members.Controllers) == len(peers)-1, "it wasn't removed")
	r.expect(before > 0 && r.lowestRating(since) >= 0.99*before, "the rating fell from %.0f to %.0f", before, r.lowestRating(since))
}
