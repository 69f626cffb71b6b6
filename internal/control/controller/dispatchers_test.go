package controller

import (
	"math"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/store"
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

	relay := assumedRelay(store.NewDraft(r.leader().Config()))
	relay.Protocol = catalog.REST
	r.expect(relay.Fanout > 0, "batches and connections cost nothing")
	byJSON := func(dispatchers int) float64 {
		return relay.Rating(plan.Layout{Dispatchers: dispatchers}, &s.Catalog, &s.Workload)
	}
	o := r.change(edits.Edit{Protocol: new(catalog.REST)})
	r.expect(o.Version.RatedQPS == byJSON(3) && o.Plan.RatedQPS == byJSON(3), "by JSON: %+v", o)

	r.dispatchers[2].node.Kill()
	expectRating("a lost dispatcher", byJSON(2))
	r.dispatchers[2].boot()
	expectRating("its return", byJSON(3))

	wanted := r.leader().Wanted().Dispatchers
	r.edit = func(sum *config.Summary) { sum.CPU.Capacity = relay.Capacity(&s.Catalog, &s.Workload) / 2 }
	expectRating("dispatchers that carry half", byJSON(3)/2)
	r.expect(r.leader().Wanted().Dispatchers >= 2*wanted-4, "%d dispatchers are wanted, and %d were", r.leader().Wanted().Dispatchers, wanted)

	r.edit = nil
	r.change(edits.Edit{Protocol: new(catalog.Native)})
	expectRating("the native protocol again", machines.RatedQPS)
}

func TestTheCoresThatASmallClusterAsksForFollowWhatItsDispatchersMeasure(t *testing.T) {
	t.Parallel()
	s := settings(100, 4000)
	r := ready(t, s)
	assumed := r.leader().Cores()
	r.expect(assumed.Dispatcher <= 0.5 && assumed.Quorum <= 0.25, "it asks for %+v", assumed)

	r.edit = func(sum *config.Summary) { sum.CPU = config.CPU{Capacity: 10_000, Cores: 0.3} }
	r.RunFor(5 * time.Second)
	slow := r.leader().Cores()
	r.expect(slow.Dispatcher > assumed.Dispatcher, "on slow hosts it asks for %+v", slow)

	r.edit = func(sum *config.Summary) { sum.CPU = config.CPU{Capacity: 10_000, Cores: 1.6} }
	r.RunFor(3 * time.Second)
	r.expect(r.leader().Cores().Dispatcher == 1.75, "it asks for %+v, where 1.6 cores are in use", r.leader().Cores())
}
