package controller

import (
	"reflect"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/pool"
	"larkspur/internal/control/store"
	"larkspur/internal/serve/uplink"
	"larkspur/lab/cloud"
	"larkspur/lab/long"
)

// loaded returns a rig whose first pool is up, with a steady load of the declared queries.
func loaded(t *testing.T, s store.Settings, qps float64) *rig {
	t.Helper()
	r := ready(t, s)
	r.qps = func(time.Duration) float64 { return qps }
	r.RunFor(5 * time.Second)
	return r
}

// extra returns what each of the rig's three dispatchers reports of one more client.
func extra(qps float64, size int, deadline time.Duration) []config.Offered {
	n := uint64(qps * uplink.SummaryEvery.Seconds() / 3)
	return []config.Offered{{Deadline: deadline, Queries: n, Products: n * uint64(size)}}
}

func (r *rig) saved() *store.Settings { return &r.leader().Config().Settings }

// keepsItsPool runs a function, and fails if a machine was rented or released meanwhile.
func (r *rig) keepsItsPool(during func()) {
	r.t.Helper()
	rented, released := r.count(cloud.Rented), r.count(cloud.Released)
	during()
	r.expect(r.count(cloud.Rented) == rented && r.count(cloud.Released) == released, "the pool changed")
}

func everywhere(path, jitter time.Duration) func(string) catalog.Delay {
	return func(string) catalog.Delay { return catalog.Delay{Path: path, Jitter: jitter} }
}

func TestDriftChangesTheRatingAndThePlan(t *testing.T) {
	t.Parallel()
	for name, drift := range map[string]func(r *rig){
		"slower machines": func(r *rig) { r.speeds = map[string]float64{"cheap": 0.7} },
		"larger queries":  func(r *rig) { r.size = 150 },
	} {
		t.Run(name, func(t *testing.T) {
			r := loaded(t, settings(100, 3000), 3000)
			before, start := r.latest(), r.Now()
			drift(r)
			r.await("a lower rating and more machines", 7*time.Second, func() bool {
				return r.latest().RatedQPS < 0.75*before.RatedQPS && r.billed > before.Spend
			})
			r.await("the demand met", start+50*time.Second-r.Now(), func() bool { return r.latest().RatedQPS >= 3000 })
		})
	}
}

func TestAFloodOfSmallQueriesReleasesNoMachine(t *testing.T) {
	r := loaded(t, settings(100, 3000), 3000)
	before := r.latest()
	r.odd, r.refusing = []config.Offered{{Deadline: r.deadline, Queries: 100_000, Products: 1_000_000}}, true
	r.RunFor(21 * time.Second)
	r.odd, r.refusing = nil, false
	r.RunFor(30 * time.Second)
	r.expect(r.latest() == before, "it changed the configuration")
}

func TestLighterTrafficRaisesTheRatingAndKeepsTheDeclaredPool(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for name, lighten := range map[string]func(r *rig){
		"smaller queries":  func(r *rig) { r.size /= 2 },
		"longer deadlines": func(r *rig) { r.size, r.deadline = 90, 2*time.Second },
		"tiny ones on top": func(r *rig) { r.odd = extra(6000, 1, r.deadline) },
		"tiny ones alone":  func(r *rig) { r.size = 1 },
	} {
		t.Run(name, func(t *testing.T) {
			r := loaded(t, settings(100, 3000), 2000)
			before := r.latest()
			r.keepsItsPool(func() {
				lighten(r)
				r.RunFor(3 * time.Minute)
			})
			r.expect(r.latest().RatedQPS > 1.05*before.RatedQPS, "the rating didn't follow")
		})
	}
}

func TestThePoolHoldsTheDeclaredWorkloadBesideAnUnlikeOne(t *testing.T) {
	t.Parallel()
	s := settings(100, 3000)
	s.Catalog.Types[1].Curve[0].Time = 10 * time.Millisecond
	r := loaded(t, s, 3000)
	r.size, r.deadline = 10, 13*time.Millisecond
	r.RunFor(3 * time.Minute)
	c := r.leader().Config()
	declared := plan.Rating(plan.Request{Catalog: &s.Catalog, Workload: &s.Workload, Dispatchers: 3}, c.Rating.Healthy)
	r.expect(declared >= 3000 && c.Rating.QPS >= 3000, "%v is rated at %.0f for the declared workload", c.Rating.Healthy, declared)
}

func TestABurstRentsAndReleasesNothing(t *testing.T) {
	t.Parallel()
	for name, burst := range map[string][]config.Offered{
		"huge":   extra(600, 10_000, 100*time.Millisecond),
		"tiny":   extra(60_000, 1, 100*time.Millisecond),
		"urgent": extra(1200, 100, 20*time.Millisecond),
		"lax":    extra(60_000, 1, 5*time.Second),
	} {
		for _, auto := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				s := settings(100, 3000)
				s.Auto = auto
				r := loaded(t, s, 2400)
				before := r.latest()
				r.keepsItsPool(func() {
					for range 3 {
						r.odd = burst
						r.RunFor(7 * time.Second)
						r.odd = nil
						r.RunFor(30300 * time.Millisecond)
					}
				})
				r.expect(r.latest().RatedQPS == before.RatedQPS, "the rating didn't return")
			})
		}
	}
}

func TestAFewHugeQueriesCostOnlyTheirOwnWork(t *testing.T) {
	long.Test(t)
	for name, qps := range map[string]float64{"alone": 0, "beside a light load": 600, "beside the demand": 2988} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := loaded(t, settings(500, 3000), qps)
			before := r.billed
			r.odd = extra(12, 10_000, r.deadline) // 40% on top of the demand's products
			for range 180 {
				r.RunFor(time.Second)
				r.expect(r.billed <= 2*before, "the spend went from %d to %d", before, r.billed)
			}
			r.expect(r.latest().RatedQPS >= qps+12, "the load isn't held")
			r.odd = nil
			r.await("the first pool's price", 2*time.Minute, func() bool { return r.billed <= before })
		})
	}
}

func TestAGeneralChangeIsRentedForAtTheWholeDemand(t *testing.T) {
	t.Parallel()
	r := loaded(t, settings(200, 3000), 900)
	r.size = 200
	r.RunFor(time.Minute)
	r.expect(r.saved().Workload.MeanSize() == 200 && r.latest().RatedQPS >= 3000, "the demand isn't met")

	// Another client's flood takes none of that away, however long it lasts, and nor does a new leader.
	r.keepsItsPool(func() {
		r.odd = extra(60_000, 1, r.deadline)
		r.RunFor(90 * time.Second)
		r.nodes[r.leading()].Kill()
		r.RunFor(90 * time.Second)
	})
}

func TestQueriesThatNoPoolHoldsAreLeftOutOfTheRating(t *testing.T) {
	long.Test(t)
	t.Parallel()
	hopeless := config.Offered{Deadline: 5100 * time.Microsecond, Queries: 30, Products: 30}
	r := ready(t, withoutReserve(settings(100, 3000)))
	before := r.latest()
	r.qps, r.odd = func(time.Duration) float64 { return 3000 }, []config.Offered{hopeless}
	r.RunFor(150 * time.Second)
	r.expect(r.latest() == before, "they changed the configuration")

	// They hide no real change, and a short deadline that can be held still gets its class.
	r.odd = append(r.odd, config.Offered{Deadline: 40 * time.Millisecond, Queries: 30, Products: 300})
	r.await("a second class", 7*time.Second, func() bool { return len(r.saved().Workload.Classes) == 2 })
	shortest := r.saved().Workload.Classes[0].Deadline
	r.expect(shortest == 40*time.Millisecond && r.latest().RatedQPS > 0.9*before.RatedQPS, "deadlines start at %v", shortest)
}

func TestAClassThatOnlyOtherMachinesHoldGetsThem(t *testing.T) {
	long.Test(t)
	t.Parallel()
	s := settings(100, 3000)
	s.Catalog.Types[1].Curve[0].Time = 10 * time.Millisecond
	r := ready(t, s)
	r.expect(len(r.rented("dear")) == 0, "it has the quick type already")
	r.qps = func(time.Duration) float64 { return 3000 }
	r.odd = []config.Offered{{Deadline: 13 * time.Millisecond, Queries: 30, Products: 300}}
	r.await("the quick type", 7*time.Second, func() bool { return len(r.rented("dear")) > 0 })
}

func TestLastingDelayChangesTheRatingAndThePlanUntilItGoes(t *testing.T) {
	t.Parallel()
	r := loaded(t, settings(100, 3000), 3000)
	before, start := r.latest(), r.Now()
	r.delay = everywhere(80*time.Millisecond, 0)
	r.await("a lower rating", 6*time.Second, func() bool { return r.latest().RatedQPS < 3000 })
	r.await("the demand met", start+50*time.Second-r.Now(), func() bool { return r.latest().RatedQPS >= 3000 })
	delayed := r.latest()

	r.keepsItsPool(func() {
		r.delay = everywhere(2*time.Millisecond, 0)
		r.await("a higher rating", 8*time.Second, func() bool { return r.latest().RatedQPS > delayed.RatedQPS })
		r.RunFor(50 * time.Second)
	})
	r.await("the first pool's price", 20*time.Second, func() bool { return r.billed <= before.Spend })
}

func TestPassingOrLocalDelayChangesNothing(t *testing.T) {
	r := loaded(t, withoutReserve(settings(100, 3000)), 3000)
	before := r.latest()
	r.delay = func(dispatcher string) catalog.Delay {
		if dispatcher == "d1" || r.Now()%(10*time.Second) < 2*time.Second {
			return catalog.Delay{Path: 80 * time.Millisecond, Jitter: 50 * time.Millisecond}
		}
		return catalog.Delay{Path: 2 * time.Millisecond}
	}
	r.RunFor(2 * time.Minute)
	r.expect(r.latest() == before, "it changed the configuration")
}

func TestAMeasuredDelayExpiresToTheExpectedOne(t *testing.T) {
	t.Parallel()
	s := withoutReserve(settings(100, 3000))
	s.Workload.Delay.Path = 60 * time.Millisecond
	r := loaded(t, s, 3000)
	r.keepsItsPool(func() {
		r.delay = everywhere(time.Millisecond, 0)
		r.RunFor(2 * time.Minute)
		r.expect(r.saved().Workload.Delay.Path == 0, "the rating assumes %v", r.saved().Workload.Delay)
		r.delay = nil
		r.await("the expected delay", 35*time.Second, func() bool { return r.saved().Workload.Delay == s.Workload.Delay })
	})
}

func TestAClassThatTheDelayRulesOutLeavesTheOthersTheirRating(t *testing.T) {
	t.Parallel()
	s := settings(100, 3000)
	s.Workload.Classes = append(s.Workload.Classes, catalog.Class{Share: 0.01, Deadline: 30 * time.Millisecond, Sizes: []catalog.Size{{Products: 100, Weight: 1}}})
	s.Workload.Classes[0].Share = 0.99
	r := loaded(t, s, 3000)
	// The pool changes only if it would without that class: whether the delay costs the other a machine is a matter of rounding.
	start, alone := r.Now(), loaded(t, settings(100, 3000), 3000)
	rented, rentedAlone := r.count(cloud.Rented), alone.count(cloud.Rented)
	r.delay = everywhere(30*time.Millisecond, 0)
	alone.delay = r.delay
	for range 20 {
		r.RunFor(time.Second)
		alone.RunFor(time.Second)
		r.expect(r.count(cloud.Released) == 0 && r.count(cloud.Rented)-rented <= alone.count(cloud.Rented)-rentedAlone && r.billed <= alone.billed,
			"the pool was changed for that class")
		r.expect(len(r.rented("dear")) == 0, "the quick type was rented for that class")
	}
	r.expect(len(r.saved().Workload.Classes) == 1 && r.lowestRating(start) > 2700, "the rating fell to %.0f", r.lowestRating(start))
	r.delay = everywhere(2*time.Millisecond, 0)
	r.await("the declared workload", 8*time.Second, func() bool { return reflect.DeepEqual(r.saved().Workload, s.Workload) })
}

func TestAnOperatorDeclaresAnotherWorkload(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := loaded(t, settings(100, 3000), 3000)
	first := r.billed
	r.size = 50
	r.RunFor(10 * time.Second)
	r.change(edits.Edit{Workload: &edits.Declaration{AcceptMix: true}})
	r.await("half the pool", 5*time.Second, func() bool { return r.billed < first*6/10 })

	half := r.billed
	r.change(edits.Edit{Workload: &edits.Declaration{Path: new(85 * time.Millisecond)}})
	r.await("machines for the delay", 2*time.Second, func() bool { return r.billed > half })
}

func TestTheBudgetCanBeCutWhileTheDelayLeavesNoTime(t *testing.T) {
	r := loaded(t, settings(100, 3000), 3000)
	r.keepsItsPool(func() {
		r.delay = everywhere(time.Second, 0)
		r.RunFor(30 * time.Second)
	})
	r.expect(r.latest().RatedQPS == 0, "it has a rating")
	r.change(edits.Edit{Budget: new(20 * catalog.Dollar)})
	r.await("the cut", 10*time.Second, func() bool { return r.billed <= 20*catalog.Dollar })
	r.expect(r.billed > 15*catalog.Dollar, "the cut left a pool of %d", r.billed)
}

func TestAFewUrgentLargeQueriesCannotMultiplyAnAutomaticPool(t *testing.T) {
	long.Test(t)
	t.Parallel()
	s := settings(500, 1500)
	s.Auto = true
	r := loaded(t, s, 1400)
	before := r.billed
	r.odd = extra(12, 2000, 12*time.Millisecond) // a sixth more products
	r.RunFor(25 * time.Second)
	r.expect(r.billed > before && r.billed.USD() <= 1.25*pool.MaxMarkup*before.USD(), "the spend went from %d to %d", before, r.billed)
}
