package controller

import (
	"math"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/presence"
	"larkspur/internal/control/store"
)

func TestMachinesThatAnswerAreNeverRatedAtZeroForWantOfASample(t *testing.T) {
	t.Parallel()
	r := ready(t, fixed(100, 10))
	well, sampled := r.latest().RatedQPS, false
	r.edit = func(s *config.Summary) {
		if sampled {
			s.Types = []config.Usage{{Type: "cheap", Machines: 3, Speed: 0.3, Degraded: 3, DegradedSpeed: 0.3}}
		}
	}
	r.nodes[r.leading()].Kill()
	r.RunFor(time.Second)
	r.leader()
	r.RunFor(1200 * time.Millisecond) // so the new leader has a sample, from before they slow down
	began := r.Now()
	r.ail(10, ailments["degraded"])
	r.RunFor(3 * time.Second)
	r.expect(r.lowestRating(began) > well/4 && r.latest().RatedQPS < well/2, "with no speed known, the rating went from %.0f to %.0f", well, r.lowestRating(began))

	sampled = true
	r.RunFor(3 * time.Second)
	slow := r.latest().RatedQPS
	sampled, began = false, r.Now()
	r.RunFor(3 * time.Second)
	r.expect(slow > 0 && slow < well/3 && r.lowestRating(began) == slow && r.latest().RatedQPS == slow, "a missing sample moved the rating from %.0f", slow)
}

func TestTheDispatchersAreRatedForEveryModelsBytes(t *testing.T) {
	t.Parallel()
	s := quick(200, 3000)
	r, add := ready(t, s), rolloutOf("images/1")
	heavy := s.Catalog
	heavy.Bytes = catalog.Bytes{Row: 18_000, Request: 450_000}
	add.Rollout.Catalog, add.DemandQPS = &heavy, new(3000.0)
	r.change(add)
	r.await("its machines", time.Minute, func() bool { return r.steady() && r.leader().Config().ModelRating(r.model("images")) >= 3000 })
	r.RunFor(2 * time.Second)
	alone := func(c *catalog.Catalog) float64 {
		return assumedRelay(store.NewDraft(r.leader().Config())).Rating(plan.Layout{Dispatchers: len(r.dispatchers)}, c, &s.Workload)
	}
	want := 2 / (1/alone(&s.Catalog) + 1/alone(&heavy))
	r.expect(want < 6000 && math.Abs(r.latest().RatedQPS-want) < 2, "the dispatchers carry %.0f, and the rating is %.0f", want, r.latest().RatedQPS)
}

// The new dispatcher takes the machine for slow from the start, so it never samples it as degraded.
func TestALateReportFromItsOldDispatcherDoesNotLeaveAMachineDegraded(t *testing.T) {
	h := presence.New(new(store.NewConfig()), 0)
	report := func(dispatcher string, changes ...config.Machine) {
		h.Hear(dispatcher, &config.Summary{Machines: changes}, 0)
	}
	report("old", config.Machine{Name: "w", State: config.Serving})
	report("new", config.Machine{Name: "w", State: config.Serving, Slow: true})
	report("old", config.Machine{Name: "w", State: config.Serving, Slow: true, Degraded: true}, config.Machine{Name: "w", State: config.Gone})
	if got := h.Ailment("w"); got.Degraded || !got.Slow {
		t.Errorf("the leader takes it for %+v", got)
	}
}
