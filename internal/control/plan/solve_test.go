package plan_test

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/plan/rehearsal"
	"larkspur/internal/serve/policy"
	"larkspur/lab/long"
	"larkspur/lab/scenario"
)

func request(t testing.TB, name string, scale float64) plan.Request {
	t.Helper()
	s, err := scenario.ReadScaled(name, scale)
	if err != nil {
		t.Fatal(err)
	}
	return s.Request("pack")
}

func solve(t testing.TB, r plan.Request) plan.Plan {
	t.Helper()
	p, err := plan.Solve(r)
	if err != nil {
		t.Fatal(err)
	}
	if p.Price > r.Budget || p.RatedQPS > p.LimitQPS || p.RatedQPS != plan.Rating(r, p.Pool) || p.Short != (p.RatedQPS < r.DemandQPS) {
		t.Fatalf("%+v doesn't fit its request", p)
	}
	return p
}

func perBillion(price catalog.Money, qps float64) float64 { return price.USD() / qps / 3600 * 1e9 }

func TestReferenceFloorsAndGoals(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for name, want := range map[string]struct{ floor, goal float64 }{"peak": {469, 500}, "tight": {486, 540}, "wide-deep": {203, 215}} {
		for _, scale := range []float64{0.1, 1} {
			r := request(t, name, scale)
			floor, _ := plan.Floor(r.Catalog, r.Workload, r.DemandQPS)
			p, goal := solve(t, r), want.goal
			if scale < 1 {
				goal *= 1.01 // for cells that are smaller than their dispatchers' CPU calls for
			}
			if math.Round(perBillion(floor, r.DemandQPS)) != want.floor || p.Short || perBillion(p.Price, r.DemandQPS) > goal {
				t.Errorf("%s at %v: floor $%v, plan %+v", name, scale, floor.USD(), p)
			}
			if !p.Insurance.Covered || p.Insurance.Cost != 0 || p.Insurance.Reserve == 0 {
				t.Errorf("%s at %v: unspent budget should insure it: %+v", name, scale, p.Insurance)
			}
		}
	}
}

// The rating came from a cut-down cell and one seed. The whole pool must hold it on others.
func TestTheRatingHoldsOnOtherSeeds(t *testing.T) {
	long.Test(t)
	t.Parallel()
	factory, _ := policy.Lookup("pack")
	for _, name := range []string{"peak", "mixed"} {
		r := request(t, name, 0.02)
		r.Dispatchers = 1
		p := solve(t, r)
		cell := rehearsal.Cell{Catalog: r.Catalog, Workload: r.Workload, Policy: factory, Queries: 200_000}
		for _, kind := range r.Catalog.TypeNames() {
			cell.Counts = append(cell.Counts, p.Pool[kind])
		}
		for cell.Seed = 1; cell.Seed <= 3; cell.Seed++ {
			if got := cell.Run(p.RatedQPS); max(got.WorstWindow, got.WorstGroup) > 0.01 || p.RatedQPS < 0.85*p.LimitQPS {
				t.Errorf("%s, seed %d: %+v gave %+v", name, cell.Seed, p, got)
			}
		}
	}
}

func TestInsuranceIsBoughtOnlyWhereTheBudgetHasNoRoom(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := request(t, "peak", 1)
	free := solve(t, r)

	// One wave of replacements takes $72 an hour, so this budget needs two.
	r.Budget = free.Price + 60*catalog.Dollar
	if waves := solve(t, r); !waves.Insurance.Covered || waves.Insurance.Cost != 0 {
		t.Errorf("with room for two waves, got %+v", waves)
	}

	r.Budget, r.Catalog.Type("mid").Boot = 650*catalog.Dollar, 10*time.Minute
	bought := solve(t, r)
	if i := bought.Insurance; !i.Covered || i.Cost <= 0 || i.Cost != bought.Price-free.Price || bought.Price+i.Reserve > r.Budget {
		t.Fatalf("with replacements that boot too slowly, got %+v", bought)
	}
	after := plan.Pool{
		"accel": bought.Pool["accel"] + int(bought.Insurance.Reserve/r.Catalog.Type("accel").Price),
		"mid":   bought.Pool["mid"], "small": int(float64(bought.Pool["small"]) * (1 - plan.ReclaimShare)),
	}
	if got := plan.Rating(r, after); got < 0.99*r.DemandQPS {
		t.Errorf("after a reclaim, %v is rated at %.0f", after, got)
	}

	r.Budget, r.Catalog.Type("mid").Boot = free.Price+catalog.Dollar, 0
	if bare := solve(t, r); bare.Insurance.Covered || bare.Price > free.Price+catalog.Dollar/10 {
		t.Errorf("where no pool can be insured, got %+v", bare)
	}
}

func TestPreemptibleMachinesAloneAreInsuredWithSpares(t *testing.T) {
	t.Parallel()
	r := request(t, "peak", 0.02)
	r.Catalog.Types, r.DemandQPS = r.Catalog.Types[2:], 1200
	p := solve(t, r)
	left := plan.Pool{"small": int(float64(p.Pool["small"]) * (1 - plan.ReclaimShare))}
	if !p.Insurance.Covered || p.Insurance.Cost == 0 || plan.Rating(r, left) < r.DemandQPS {
		t.Errorf("got %+v, of which %v would be left", p, left)
	}
}

func TestARunningCluster(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := request(t, "peak", 1)
	first := solve(t, r)
	supply := func(small plan.Supply) plan.Request {
		running := r
		running.Supply = map[string]plan.Supply{"accel": {Held: first.Pool["accel"]}, "mid": {Held: first.Pool["mid"]}, "small": small}
		return running
	}
	for name, small := range map[string]plan.Supply{"sold out": {Held: 2000, SoldOut: true}, "quota taken": {Held: 2000, Leaving: 1000}} {
		if p := solve(t, supply(small)); p.Short || p.Pool["small"] > 2000 || p.Pool["small"] < 1990 {
			t.Errorf("%s: got %+v", name, p)
		}
	}
	if p := solve(t, supply(plan.Supply{Held: 3000, Speed: 0.9})); p.Short || p.Pool["mid"] < first.Pool["mid"]+40 {
		t.Errorf("with slow small machines, got %+v", p)
	}
	r.Budget = 400 * catalog.Dollar
	if p := solve(t, r); !p.Short || p.Price < r.Budget-catalog.Dollar {
		t.Errorf("after a budget cut, got %+v", p)
	}
}

func TestKairosServesMoreThanGPUsAloneByThePapersCount(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := request(t, "paper-rm2", 1)
	r.Policy = "kairos"
	perDollar := func(p plan.Pool) float64 { return plan.ByQueries(r, p) / p.Price(r.Catalog).USD() }
	if mix := solve(t, r).Pool; perDollar(mix) < 1.7*perDollar(plan.Pool{"g4dn.xlarge": 4}) {
		t.Errorf("%v serves %.1f for a dollar, and four GPUs %.1f", mix, perDollar(mix), perDollar(plan.Pool{"g4dn.xlarge": 4}))
	}
}

func TestQueriesLargerThanAnyBatch(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := request(t, "peak", 0.01)
	r.DemandQPS, r.Workload.Classes[0].Sizes = 10, []catalog.Size{{Products: 10_000, Weight: 1}}
	if p := solve(t, r); p.Short {
		t.Errorf("pack got %+v", p)
	}
	r.Policy = "kairos"
	if _, err := plan.Solve(r); !errors.Is(err, plan.ErrNoPool) || !strings.Contains(err.Error(), "runs each query whole") {
		t.Errorf("kairos got %v", err)
	}
}

func TestArrange(t *testing.T) {
	r := request(t, "peak", 1)
	for _, c := range []struct {
		policy      string
		dispatchers int
		pool        plan.Pool
		want        plan.Layout
	}{
		{"pack", 0, plan.Pool{"accel": 4, "mid": 4, "small": 30}, plan.Layout{Dispatchers: 2, Cells: 1}},
		{"pack", 0, plan.Pool{"accel": 400, "mid": 330, "small": 3000}, plan.Layout{Dispatchers: 9, Cells: 9}},
		{"pack", 16, plan.Pool{"accel": 100}, plan.Layout{Dispatchers: 16, Cells: 3}},
		{"pack", 16, plan.Pool{"small": 100}, plan.Layout{Dispatchers: 16, Cells: 1}}, // too weak to cut, for queries of 1,000
		{"pack", 0, plan.Pool{}, plan.Layout{Dispatchers: 2, Cells: 1}},
		{"kairos", 0, plan.Pool{"accel": 40, "mid": 40, "small": 300}, plan.Layout{Dispatchers: 10, Cells: 10}},
		{"kairos", 8, plan.Pool{"accel": 3, "small": 300}, plan.Layout{Dispatchers: 8, Cells: 3}},
	} {
		r.Policy, r.Dispatchers = c.policy, c.dispatchers
		if got := plan.Arrange(r, c.pool); got != c.want {
			t.Errorf("%+v: got %+v", c, got)
		}
	}
}

// BenchmarkSolve plans about 12,000 machines from 16 types that are close in value, rehearsals included.
func BenchmarkSolve(b *testing.B) {
	cold := time.Duration(0)
	for _, name := range []string{"pack", "kairos-guarded"} {
		for _, workload := range []string{"peak", "mixed"} {
			b.Run(name+"/"+workload, func(b *testing.B) {
				r := request(b, workload, 3.33)
				r.Policy, r.Budget = name, 4000*catalog.Dollar
				reference := r.Catalog.Types
				r.Catalog.Types = nil
				for i := range catalog.MaxTypes {
					t := reference[i%len(reference)]
					t.Name, t.Price, t.MaxCount = fmt.Sprint(t.Name, i), t.Price+t.Price*catalog.Money(i)/97, t.MaxCount/5
					r.Catalog.Types = append(r.Catalog.Types, t)
				}
				for b.Loop() {
					cold++
					r.Catalog.Types[0].Boot = cold // a catalog that no rehearsal has seen
					b.ReportMetric(float64(solve(b, r).Pool.Machines()), "machines")
				}
			})
		}
	}
}

// These pools are small for their largest queries, so they hold about 80% of their limit, or less.
func TestCautionAloneDoesNotUnderRateAPool(t *testing.T) {
	long.Test(t)
	t.Parallel()
	factory, _ := policy.Lookup("pack")
	r := request(t, "peak", 0.01)
	share := func(largest, boxes int) float64 {
		r.Workload = &catalog.Workload{GapCV: 1, Classes: []catalog.Class{{Share: 1, Deadline: 45 * time.Millisecond, Sizes: []catalog.Size{
			{Products: 30, Weight: 0.3}, {Products: 150, Weight: 0.4}, {Products: 400, Weight: 0.2}, {Products: largest, Weight: 0.1},
		}}}}
		pool := plan.Pool{"small": boxes}
		rated := plan.Rating(r, pool)
		cell := rehearsal.Cell{Catalog: r.Catalog, Workload: r.Workload, Policy: factory, Counts: []int{0, 0, boxes}, Seed: 1}
		if got := cell.Run(rated); max(got.WorstWindow, got.WorstGroup) > 0.01 {
			t.Errorf("%d boxes don't hold their rating on another seed: %+v", boxes, got)
		}
		return rated / plan.Limit(r.Catalog, r.Workload, pool)
	}
	if got := share(2000, 30); got < plan.MinShare {
		t.Errorf("a pool that holds 80%% of its limit is rated at %.3f of it", got)
	}
	if got := share(4000, 30); got >= plan.MinShare {
		t.Errorf("a pool that can't hold 80%% of its limit is rated at %.3f of it", got)
	}
}

func TestAPoolForStockCallersGetsOnlyTheDispatchersThatItNeeds(t *testing.T) {
	r, pool := request(t, "peak", 0.1), plan.Pool{"accel": 40, "mid": 38, "small": 295}
	r.Dispatchers = 0
	native := plan.Arrange(r, pool)
	r.Protocol = catalog.GRPC
	if stock := plan.Arrange(r, pool); native.Dispatchers != 6 || stock.Dispatchers != 2 {
		t.Errorf("the Go client gets %+v, and gRPC %+v", native, stock)
	}
}
