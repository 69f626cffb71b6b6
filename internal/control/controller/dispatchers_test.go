package controller

import (
	"math"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/plan"
)

func TestTheRatingIsTheLesserOfTheMachinesAndTheDispatchers(t *testing.T) {
	t.Parallel()
	const demand = 160_000
	s := settings(2000, demand)
	s.Catalog.Types = s.Catalog.Types[:1]
	s.Catalog.Types[0].Slots = 8
	r := ready(t, s)
	machines := r.latest()
	expectRating := func(what string, want float64) {
		t.Helper()
		r.await(what, 8*time.Second, func() bool { return math.Abs(r.latest().RatedQPS/want-1) < 0.01 })
		r.expect(r.latest().Machines == machines.Machines, "%s: %d machines, of %d", what, r.latest().Machines, machines.Machines)
	}
	r.expect(machines.RatedQPS >= demand, "rated for %v by the native protocol", machines.RatedQPS)

	byJSON := func(dispatchers int) float64 {
		return plan.Relay{Protocol: catalog.REST}.Rating(plan.Layout{Dispatchers: dispatchers}, &s.Catalog, &s.Workload)
	}
	o := r.change(edits.Edit{Protocol: new(catalog.REST)})
	r.expect(o.Version.RatedQPS == byJSON(3) && o.Plan.RatedQPS == byJSON(3), "by JSON: %+v", o)

	r.dispatchers[2].node.Kill()
	expectRating("a lost dispatcher", byJSON(2))
	r.dispatchers[2].boot()
	expectRating("its return", byJSON(3))

	capacity := plan.Relay{Protocol: catalog.REST}.Capacity(&s.Catalog, &s.Workload)
	r.edit = func(s *config.Summary) {
		assumed := capacity * s.Span.Seconds()
		s.Busy, s.Outcomes[wire.Predicted], s.Outcomes[wire.Overloaded] = 1, uint64(0.4*assumed), uint64(0.2*assumed)
	}
	expectRating("dispatchers that carry half", byJSON(3)/2)

	r.edit = nil
	r.change(edits.Edit{Protocol: new(catalog.Native)})
	expectRating("the native protocol again", machines.RatedQPS)
}
