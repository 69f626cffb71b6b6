package plan_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/control/plan"
	"larkspur/lab/long"
)

func dryPools(t testing.TB) plan.Request {
	return request(t, "../../../scenarios/extra/dry-pools.yaml", 0.1)
}

// narrowed keeps the types whose names start in one of these ways, and lifts their quotas.
func narrowed(r plan.Request, prefixes ...string) plan.Request {
	r.Catalog = new(*r.Catalog)
	r.Catalog.Types = slices.DeleteFunc(slices.Clone(r.Catalog.Types), func(t catalog.Type) bool {
		return !slices.ContainsFunc(prefixes, func(p string) bool { return strings.HasPrefix(t.Name, p) })
	})
	for i := range r.Catalog.Types {
		r.Catalog.Types[i].MaxCount = 0
	}
	return r
}

func holding(r plan.Request, pool plan.Pool) plan.Request {
	r.Supply = map[string]plan.Supply{}
	for name, n := range pool {
		r.Supply[name] = plan.Supply{Held: n}
	}
	return r
}

func TestZones(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := dryPools(t)
	calm := solve(t, r)

	t.Run("twelve pools are used and insured, for under 3% more than the cheapest one alone", func(t *testing.T) {
		alone := narrowed(r, "small-1/zone-a")
		alone.Budget = calm.Price // so that it can't be insured
		uninsured := solve(t, alone)
		if len(calm.Pool) != 12 || !calm.Insurance.Covered || calm.Traffic != 0 || calm.Cells != 6 || uninsured.Insurance.Covered ||
			calm.Price.USD() > 1.03*uninsured.Price.USD() || calm.Insurance.Spread == 0 {
			t.Errorf("%+v, against %+v", calm, uninsured)
		}
	})

	t.Run("a dry pool is replaced, and its return swaps nothing within its family", func(t *testing.T) {
		const dry = "small-1/zone-a"
		short := holding(r, calm.Pool)
		short.Supply[dry] = plan.Supply{SoldOut: true}
		p := solve(t, short)
		for name, n := range calm.Pool {
			if (name == dry) != (p.Pool[name] < n) {
				t.Errorf("%s went from %d to %d", name, n, p.Pool[name])
			}
		}
		if back := solve(t, holding(r, p.Pool)); p.Short || p.Pool[dry] > 0 || p.Traffic > 0 || back.Pool["small-1/zone-b"] < p.Pool["small-1/zone-b"] {
			t.Errorf("%+v, and then %+v", p, back)
		}
	})

	t.Run("a pool that the budget couldn't replace is cut down", func(t *testing.T) {
		one := narrowed(r, "small-1/zone-a", "mid/zone-a")
		one.Budget += catalog.Dollar // enough for the demand on mid alone
		p := solve(t, one)
		left := maps.Clone(p.Pool)
		delete(left, "small-1/zone-a")
		left["mid/zone-a"] = int(one.Budget / one.Catalog.Type("mid/zone-a").Price)
		if !p.Insurance.Covered || p.Insurance.Cost == 0 || plan.Rating(one, left) < one.DemandQPS {
			t.Errorf("%+v", p)
		}
	})

	t.Run("a budget that can't insure 30% still insures one pool", func(t *testing.T) {
		tight := r
		tight.Budget = calm.Price * 11 / 10
		if p := solve(t, tight); p.Insurance.Covered || !p.Insurance.OnlyPools || p.Price+p.Insurance.Reserve > tight.Budget {
			t.Errorf("%+v", p)
		}
	})

	t.Run("machines are rented where the dispatchers are, unless crossing is free", func(t *testing.T) {
		local := narrowed(r, "small", "mid")
		local.Zones, local.Dispatchers = []string{"zone-b", "zone-b", "zone-b"}, 3
		p := solve(t, local)
		for name := range p.Pool {
			if !strings.HasSuffix(name, "zone-b") || p.Traffic > 0 {
				t.Errorf("%+v", p)
			}
		}
		local.Catalog.ZoneTraffic = 0
		if solve(t, local).Pool["small-1/zone-a"] == 0 {
			t.Error("free traffic changed nothing")
		}
	})

	t.Run("traffic that can't be helped is priced", func(t *testing.T) {
		far := narrowed(r, "small", "mid")
		far.Zones, far.Dispatchers = []string{"office", "office", "office"}, 3
		if p := solve(t, far); perBillion(p.Traffic, far.DemandQPS) < 54 || perBillion(p.Traffic, far.DemandQPS) > 55 {
			t.Errorf("%+v", p)
		}
	})
}

// However a pool lies over the zones, no cell is left with much more or less than its share of each kind of machine.
func TestHomesKeepTheCellsAlike(t *testing.T) {
	t.Parallel()
	base := dryPools(t)
	rapid.Check(t, func(t *rapid.T) {
		r, pool, even := base, plan.Pool{}, rapid.Bool().Draw(t, "even")
		var m config.Membership
		cells := 3 * rapid.IntRange(1, 4).Draw(t, "cells in a zone")
		for i := range cells {
			zone := plan.DispatcherZones(r.Catalog, nil, cells)[i]
			if !even {
				zone = rapid.SampledFrom(r.Catalog.Zones()).Draw(t, "zone")
			}
			r.Zones, m.Dispatchers = append(r.Zones, zone), append(m.Dispatchers, config.Dispatcher{Name: fmt.Sprint(i), Zone: zone})
		}
		for _, machineType := range r.Catalog.Types {
			pool[machineType.Name] = 100
			if !even {
				pool[machineType.Name] = rapid.SampledFrom([]int{0, 0, 100, 1000}).Draw(t, "machines")
			}
		}
		m.Homes = plan.Homes(r, pool, cells)
		loads, totals := map[bool]map[string]float64{true: {}, false: {}}, map[bool]float64{}
		for name, n := range pool {
			accel, each := strings.HasPrefix(name, "accel"), plan.Limit(r.Catalog, r.Workload, plan.Pool{name: 1})
			for seat := range n {
				home := m.Preference(name, seat)[0]
				loads[accel][home.Name] += each
				totals[accel] += each
				if even && !strings.HasSuffix(name, home.Zone) {
					t.Fatalf("%s is sent to %s for nothing", name, home.Zone)
				}
			}
		}
		for accel, total := range totals {
			for _, d := range m.Dispatchers {
				if share := loads[accel][d.Name] / total * float64(cells); share < 0.5 || share > 1.35 {
					t.Fatalf("cell %s has %.2f of its share", d.Name, share)
				}
			}
		}
	})
}

func TestASmallPoolIsInEveryZone(t *testing.T) {
	t.Parallel()
	for _, scale := range []float64{0.002, 0.005, 0.02} {
		r := request(t, "../../../scenarios/dark-zone.yaml", scale)
		r.DemandQPS = 300_000 * scale
		for _, dispatchers := range [][]string{nil, {"a", "b", "c"}, {"b", "c"}} {
			r.Zones, r.Dispatchers = dispatchers, len(dispatchers)
			p, zones := solve(t, r), map[string]int{}
			for name, n := range p.Pool {
				zones[r.Catalog.Type(name).Zone] += n
			}
			if len(zones) < min(3, p.Pool.Machines()) {
				t.Errorf("with dispatchers in %v, the pool is %v", dispatchers, p.Pool)
			}
		}
	}
}

func TestADrySpotPoolCostsItsOtherZonesNoMachine(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, scale := range []float64{0.005, 0.1} {
		r := request(t, "../../../scenarios/dark-zone.yaml", scale)
		r.DemandQPS = 300_000 * scale
		calm := solve(t, r)
		r = holding(r, calm.Pool)
		r.Supply["small/a"] = plan.Supply{SoldOut: true}
		p := solve(t, r)
		if p.Short || !p.Insurance.Covered || p.Pool["small/b"] < calm.Pool["small/b"] || p.Pool["small/c"] < calm.Pool["small/c"] {
			t.Errorf("%v became %+v", calm.Pool, p)
		}
	}
}
