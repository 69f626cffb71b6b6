package plan

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/lab/long"
)

var unequalPools = flag.Uint64("unequal-pools", 10, "how many random pools TestAddingMachinesNeverLowersARating rehearses")

// lineType returns a type whose call takes a fixed time, and then scores so many products a second.
func lineType(name string, fixed time.Duration, rate float64, largest int) catalog.Type {
	last := catalog.Point{Products: largest, Time: fixed + time.Duration(float64(largest)/rate*float64(time.Second))}
	return catalog.Type{Name: name, Price: catalog.Dollar, Slots: 1, Curve: catalog.Curve{{Products: 1, Time: fixed}, last}}
}

func rankingOn(types ...catalog.Type) Request {
	sizes := []catalog.Size{{Products: 50, Weight: 0.4}, {Products: 250, Weight: 0.5}, {Products: 1000, Weight: 0.1}}
	return Request{
		Catalog:  &catalog.Catalog{Types: types},
		Workload: &catalog.Workload{GapCV: 1, Classes: []catalog.Class{{Share: 1, Deadline: 60 * time.Millisecond, Sizes: sizes}}},
	}
}

// unequalPool draws a pool of a fast type and one or two others, which are up to 1,000 times slower. The fast type alone has room for
// several of the largest queries within a deadline.
func unequalPool(seed uint64) (Request, Pool) {
	random := rand.New(rand.NewPCG(seed, 1))
	between := func(low, high float64) float64 { return low * math.Pow(high/low, random.Float64()) }
	r, pool, fastest := rankingOn(), Pool{}, between(2e5, 1e7)
	r.Catalog.Features = []int{0, 32, 128}[random.IntN(3)]
	for i := range 2 + random.IntN(2) {
		slower := 1.0
		if i > 0 {
			slower = between(1, 1000)
		}
		rate := fastest / slower
		t := lineType(fmt.Sprint("type", i), time.Duration(between(0.5e6, 15e6)), rate, int(min(16384, rate*between(0.03, 0.15))))
		t.Slots, t.NoiseCV, t.SpeedSpread = 1+random.IntN(2), between(0.01, 0.17), between(0.01, 0.2)
		r.Catalog.Types, pool[t.Name] = append(r.Catalog.Types, t), int(between(1, max(3, min(100, slower))))
	}
	return r, pool
}

// clusterRating is the lesser of the machines' rating and their dispatchers'.
func clusterRating(r Request, pool Pool, ofMachines func(Request, Pool) float64) float64 {
	return min(ofMachines(r, pool), RelayFor(r, pool).Rating(Arrange(r, pool), r.Catalog, r.Workload))
}

// wantNoLowerThanItsParts compares a pool with those that lack one machine, or all of one type but the first.
func wantNoLowerThanItsParts(t *testing.T, r Request, pool Pool, tolerance float64, ofMachines func(Request, Pool) float64) {
	t.Helper()
	whole := clusterRating(r, pool, ofMachines)
	for _, name := range r.Catalog.TypeNames()[1:] {
		for _, left := range []int{0, pool[name] - 1} {
			part := maps.Clone(pool)
			part[name] = left
			if rated := clusterRating(r, part, ofMachines); whole+1 < (1-tolerance)*rated {
				t.Errorf("%v in %+v is rated for %.0f, and %v in %+v for %.0f: %+v", pool, Arrange(r, pool), whole, part, Arrange(r, part), rated, r.Catalog)
			}
		}
	}
}

// Two pools' rehearsals differ by luck, so the larger may come out lower by that much.
func TestAddingMachinesNeverLowersARating(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for seed := range *unequalPools {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			r, pool := unequalPool(seed)
			wantNoLowerThanItsParts(t, r, pool, tieShare, Rating)
		})
	}
}

// This needs no rehearsal, so it is exact, and can try many more pools.
func TestAddingMachinesNeverMakesAWorseLayout(t *testing.T) {
	t.Parallel()
	for seed := range uint64(1000) {
		r, pool := unequalPool(seed)
		wantNoLowerThanItsParts(t, r, pool, 1e-9, func(r Request, p Pool) float64 { return Limit(r.Catalog, r.Workload, p) })
		cells := Arrange(r, pool).Cells
		if depth := r.depth(pool.counts(r.Catalog).inEvery(cells)) / float64(cells); cells > 1 && depth < leastCellDepth {
			t.Errorf("seed %d: the weakest of %d cells of %v has room for %.2f of the largest queries", seed, cells, pool, depth)
		}
	}
}

func TestAFewSlowMachinesGetNoCellOfTheirOwn(t *testing.T) {
	t.Parallel()
	r := rankingOn(lineType("fast", 600*time.Microsecond, 9e6, 16384), lineType("slow", 11*time.Millisecond, 1500, 200))
	r.Catalog.Features = 32
	wantNoLowerThanItsParts(t, r, Pool{"fast": 1, "slow": 5}, 0.001, Rating)
}

func TestASlowSecondServerOfARealModelLowersNoRating(t *testing.T) {
	t.Parallel()
	r := rankingOn(lineType("fast", 13*time.Millisecond, 1e6, 16384), lineType("slow", time.Millisecond, 6e4, 4000))
	r.Catalog.Real = true
	wantNoLowerThanItsParts(t, r, Pool{"fast": 1, "slow": 1}, tieShare, Rating)
}
