package plan_test

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/control/plan"
	"larkspur/lab/long"
)

// wideRows has callers in three zones, with 45%, 35% and 20% of the load, and rows that cost more to send than to score.
func wideRows(t testing.TB) plan.Request {
	r := request(t, "wide-rows", 0.1)
	r.Catalog = new(*r.Catalog)
	r.Catalog.Types = slices.Clone(r.Catalog.Types)
	return r
}

// shareIn returns the share of a pool's limit that one zone has.
func shareIn(r plan.Request, pool plan.Pool, zone string) float64 {
	there := maps.Clone(pool)
	maps.DeleteFunc(there, func(name string, _ int) bool { return !catalog.InZone(name, zone) })
	return plan.Limit(r.Catalog, r.Workload, there) / plan.Limit(r.Catalog, r.Workload, pool)
}

func TestMachinesAreRentedWhereTheLoadIs(t *testing.T) {
	long.Test(t)
	t.Parallel()
	first := solve(t, wideRows(t))
	follows := func(t *testing.T, r plan.Request, p plan.Plan) {
		t.Helper()
		for zone, share := range r.ClientZones {
			if math.Abs(shareIn(r, p.Pool, zone)-share) > 0.03 || p.Traffic > p.Price/50 {
				t.Errorf("for %v, the plan is %+v", r.ClientZones, p)
			}
		}
	}
	follows(t, wideRows(t), first)

	t.Run("a pool that is held follows a move, and ignores a tremor", func(t *testing.T) {
		r := holding(wideRows(t), first.Pool)
		r.ClientZones = catalog.ZoneShares{"a": 0.3, "b": 0.35, "c": 0.35}
		follows(t, r, solve(t, r))
		r.ClientZones = catalog.ZoneShares{"a": 0.447, "b": 0.353, "c": 0.2}
		if p := solve(t, r); !maps.Equal(p.Pool, first.Pool) {
			t.Errorf("%v became %v", first.Pool, p.Pool)
		}
	})

	t.Run("a dear machine near the load is taken only if the traffic costs more", func(t *testing.T) {
		r := wideRows(t)
		r.Budget *= 3
		for _, family := range []string{"small", "mid", "accel"} {
			r.Catalog.Type(family + "/a").Price *= 2
		}
		follows(t, r, solve(t, r))
		r.Catalog.Features, r.Catalog.Bytes = 0, catalog.Bytes{}
		if p := solve(t, r); p.Pool["small/a"] != 1 || p.Traffic == 0 {
			t.Errorf("with IDs only, zone a should keep one machine, and the plan is %+v", p)
		}
	})

	t.Run("a quota is made up for in its own zone", func(t *testing.T) {
		r := wideRows(t)
		r.ClientZones = catalog.ZoneShares{"a": 0.8, "b": 0.1, "c": 0.1}
		follows(t, r, solve(t, r))
	})
}

func TestAnInsuredPoolMeetsTheDemandWithoutAnyZone(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for name, change := range map[string]func(*plan.Request){
		"uneven callers":        func(*plan.Request) {},
		"callers without zones": func(r *plan.Request) { r.ClientZones = nil },
		"a small pool":          func(r *plan.Request) { r.DemandQPS = 1500 },
		"one cheap zone, and free traffic": func(r *plan.Request) {
			r.Catalog.ZoneTraffic, r.Catalog.Type("small/a").MaxCount = 0, 0
			r.Catalog.Type("small/a").Price /= 2
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := wideRows(t)
			r.Budget *= 2
			change(&r)
			plain := solve(t, r)
			r.InsureZone = true
			p := solve(t, r)
			for _, zone := range r.Catalog.Zones() {
				left := maps.Clone(p.Pool)
				maps.DeleteFunc(left, func(name string, _ int) bool { return catalog.InZone(name, zone) })
				if rated := plan.Rating(r, left); rated < r.DemandQPS {
					t.Errorf("without zone %s, %v is rated for %.0f", zone, p.Pool, rated)
				}
			}
			if !p.Insurance.ZoneCovered || p.Insurance.ZoneCost == 0 || p.LimitQPS > 1.7*plain.LimitQPS {
				t.Errorf("%+v, against %+v", p, plain)
			}
		})
	}

	t.Run("a budget that is too small buys what it can", func(t *testing.T) {
		r := wideRows(t)
		r.InsureZone, r.Budget = true, 19*catalog.Dollar
		if p := solve(t, r); p.Short || p.Insurance.ZoneCovered || plan.RatingWithoutZone(r, p.Pool) < 0.8*r.DemandQPS {
			t.Errorf("%+v", p)
		}
	})
}

func TestEachZonesDispatchersCarryItsLoadWhenAnotherIsLost(t *testing.T) {
	t.Parallel()
	base := wideRows(t)
	rapid.Check(t, func(t *rapid.T) {
		r, zones := base, base.Catalog.Zones()
		r.Protocol = rapid.SampledFrom([]catalog.Protocol{catalog.Native, catalog.GRPC}).Draw(t, "protocol")
		r.ClientZones = catalog.ZoneShares{}
		for _, zone := range zones {
			r.ClientZones[zone] = rapid.Float64Range(0.01, 1).Draw(t, "share")
		}
		r.ClientZones.ScaleTo(1, zones)
		pool := plan.Pool{"mid/a": rapid.IntRange(1, 3000).Draw(t, "machines")}
		has := map[string]int{}
		for _, zone := range plan.DispatcherZones(r.Catalog, r.ClientZones, plan.Arrange(r, pool).Dispatchers) {
			has[zone]++
		}
		for _, lost := range zones {
			for _, zone := range zones {
				load := plan.Limit(r.Catalog, r.Workload, pool) * r.ClientZones[zone] / (1 - r.ClientZones[lost])
				if rated := plan.RelayFor(r, pool).Rating(plan.Layout{Dispatchers: has[zone]}, r.Catalog, r.Workload); zone != lost && rated+1 < load {
					t.Fatalf("without %s, the dispatchers %v carry %.0f of %.0f in %s", lost, has, rated, load, zone)
				}
			}
		}
	})
}

func TestADemandThatFollowsTheLoadGetsDispatchersForTheWholeBudget(t *testing.T) {
	t.Parallel()
	r := request(t, "dark-zone", 0.1)
	r.DemandQPS = 1000
	p := solve(t, r)
	if rated, most := p.Relay.Rating(plan.Layout{Dispatchers: p.Dispatchers}, r.Catalog, r.Workload), plan.BudgetLimit(r.Catalog, r.Workload, r.Budget); rated < most {
		t.Errorf("%d dispatchers carry %.0f, and the budget buys %.0f", p.Dispatchers, rated, most)
	}
}

// Where callers have zones, cells may differ in size, so a machine stays in its zone until that has no dispatcher left.
func TestMachinesPreferEveryDispatcherOfTheirOwnZone(t *testing.T) {
	t.Parallel()
	base := wideRows(t)
	base.Catalog.Features, base.Catalog.Bytes = 0, catalog.Bytes{} // so that no dispatcher is full
	rapid.Check(t, func(t *rapid.T) {
		r, pool, perZone := base, plan.Pool{}, rapid.IntRange(1, 4).Draw(t, "dispatchers in a zone")
		m := config.Membership{Cells: rapid.IntRange(3, 3*perZone).Draw(t, "cells")}
		r.Zones = slices.Repeat(r.Catalog.Zones(), perZone)
		for i, zone := range r.Zones {
			m.Dispatchers = append(m.Dispatchers, config.Dispatcher{Name: fmt.Sprint(i), Zone: zone})
			pool["small/"+zone] = rapid.IntRange(100, 1000).Draw(t, "machines")
		}
		m.Homes = plan.Homes(r, pool, m.Cells)
		for name, n := range pool {
			for seat := range n {
				for _, d := range m.Preference(name, seat)[:perZone] {
					if !catalog.InZone(name, d.Zone) {
						t.Fatalf("%s prefers %v", name, m.Preference(name, seat))
					}
				}
			}
		}
	})
}

// Each further dispatcher is a cell, and thin cells take more CPU for the same queries.
func TestALostZoneIsProvidedForOnlyAtTheFirstPoolsLoad(t *testing.T) {
	t.Parallel()
	r := request(t, "market", 0.1)
	r.Pool = plan.Pool{"small/a": 120, "small/b": 120, "small/c": 120, "mid/a": 30, "mid/b": 25, "mid/c": 12}
	first := plan.Arrange(r, r.Pool).Dispatchers
	r.Pool = nil
	if p := solve(t, r); p.Dispatchers < first || p.Dispatchers > 6 {
		t.Errorf("the plan has %d dispatchers, and its first pool needs %d", p.Dispatchers, first)
	}
}

func TestStockCallersDispatchersAreOnlyWithinTheirRatingAtTheBudgetsMost(t *testing.T) {
	t.Parallel()
	r := request(t, "market", 0.2)
	p := solve(t, r)
	most, rated := plan.BudgetLimit(r.Catalog, r.Workload, r.Budget), p.Relay.Rating(p.Layout, r.Catalog, r.Workload)
	if rated < most || rated > 1.3*most {
		t.Errorf("%d dispatchers are rated for %.0f queries a second, and the budget buys %.0f", p.Dispatchers, rated, most)
	}
}
