package dispatch_test

import (
	"fmt"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
	"larkspur/internal/serve/uplink"
	"larkspur/lab/long"
)

func (h *hosts) publish() {
	h.snapshot.Version++
	h.nodes["controller"].Post(func() {
		for _, d := range h.snapshot.Membership.Dispatchers {
			uplink.SendSnapshot(h.links[d.Name], &h.snapshot)
		}
	})
}

func TestListingALongDeadlineWeakensNoProtection(t *testing.T) {
	long.Test(t)
	// The limits are those of TestAStarvedHostGetsFewerBatchesAndNotMore, which lists none.
	for need, most := range map[float64]float64{0.8: 0.005, 1.3: 0.025} {
		t.Run(fmt.Sprint(need), func(t *testing.T) {
			t.Parallel()
			h := newHosts(t, 1, 3, 0.93)
			usual := h.snapshot.Workload.Classes[0]
			h.snapshot.Workload.Classes = []catalog.Class{usual, {Name: "batch", Share: 0.002, Deadline: time.Second, Sizes: usual.Sizes}}
			h.publish()
			cure := h.starve(need)
			for name, w := range h.all {
				if name != "w1" && name != "w2" {
					w.perFrame = 0
				}
			}
			defer cure()
			h.world.RunFor(time.Second)
			missed := 1 - h.inTime(2*time.Second)
			t.Logf("%.2f%% missed", 100*missed)
			if missed > most {
				t.Fail()
			}
		})
	}
}

func TestOneLongQueryDoesNotHurtTheOthers(t *testing.T) {
	for _, long := range []time.Duration{5 * time.Second, time.Minute} {
		t.Run(long.String(), func(t *testing.T) {
			t.Parallel()
			h, sent, answered := newHosts(t, 1, 1, 1), uint64(0), uint64(0)
			env := h.start(node.Client, "batch")
			router := route.New(env, route.Options{Seeds: []string{h.snapshot.Membership.Dispatchers[0].Addr}, Done: func(res *route.Result) {
				if res.Outcome == wire.Predicted {
					answered++
				}
			}})
			before := h.inTime(2 * time.Second)
			timer := node.Every(env, time.Second, func() {
				sent++
				router.Send(&route.Query{Handle: sent, Key: env.Rand().Uint64(), Due: env.Now(), Deadline: long, Rows: wire.Rows{Count: 10_000}})
			})
			during := h.inTime(4 * time.Second)
			timer.Set(node.Never)
			h.world.RunUntil(h.world.Now()+long, func() bool { return router.Open() == 0 })
			t.Logf("%.3f%% of the others in time, against %.3f%% before; %d of %d long queries answered", 100*during, 100*before, answered, sent)
			if during < before-0.001 || answered != sent {
				t.Fail()
			}
		})
	}
}
