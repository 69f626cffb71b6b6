package dispatch_test

import (
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
	"larkspur/lab/long"
	"larkspur/lab/virtual"
)

func TestAnOutageOfTheRegistrarsMovesNoWorkerAndSparesGeneratedIDs(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for name, down := range map[string]func(*virtual.Node){"pause": (*virtual.Node).Pause, "kill": (*virtual.Node).Kill} {
		h := newHosts(t, 1, 4, 0.2)
		env, got := h.start(node.Client, "generating"), map[wire.Outcome]int{}
		router := route.New(env, route.Options{Seeds: []string{h.snapshot.Membership.Dispatchers[0].Addr}, Done: func(res *route.Result) { got[res.Outcome]++ }})
		h.world.RunFor(bucket)
		node.Every(env, ms, func() {
			router.Send(&route.Query{Handle: uint64(h.world.Now()), Due: env.Now(), Deadline: deadline, Rows: wire.Rows{Count: 200}, Generated: true})
		})
		from := h.world.Now()
		down(h.nodes["r0"])
		down(h.nodes["r1"])
		h.world.RunFor(3 * time.Second)
		if name == "pause" {
			h.nodes["r0"].Resume()
			h.nodes["r1"].Resume()
			h.world.RunFor(2 * time.Second)
			if after := h.sum(from+3*time.Second+3*bucket, h.world.Now()-bucket); after.missed > 0 {
				t.Errorf("%d of %d queries were missed after the outage", after.missed, after.queries)
			}
		}
		if all := h.sum(from, h.world.Now()); all.handshakes > 0 || all.local > 0 || len(got) != 1 || got[wire.Predicted] < 2900 {
			t.Errorf("%s: %d handshakes and %d local outcomes, and generated IDs ended as %v", name, all.handshakes, all.local, got)
		}
	}
}
