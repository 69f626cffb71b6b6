package sim_test

import (
	"fmt"
	"testing"

	"larkspur/lab/check"
	"larkspur/lab/long"
	"larkspur/lab/sim"
)

func TestSchedulesThatOnceBrokeAPromise(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, seed := range []uint64{960786, 970018, 970436, 970529, 970607, 970645, 970688, 970781, 990494, 990624, 990950, 5100129} {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			text, _ := randomScenario(seed, false, false)
			r, _ := playText(t, text, 1)
			wantNoViolation(t, r)
		})
	}
}

func TestARareUrgentClassIsInTimeAtTheRating(t *testing.T) {
	long.Test(t)
	keepsEveryPromiseOnSeeds(t, "testdata/cases/rare-urgent-class.yaml", 3, sim.Hosts{})
}

const mixedSizes = "[[30, 3], [150, 4], [400, 2], [1000, 1]]"

// In each case web sends 90% of its share, and bulk floods from 3 s on.
func TestATenantKeepsItsShareBesideAnyFlood(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		pool, deadline string
		share          float64
		flood          string
	}{
		"a mild one":               {"small: 20", "100ms", 0.5, "qps: 640, deadline: 100ms, sizes: [[250, 1]]"},
		"a mild one on two":        {"mid: 2", "60ms", 0.75, "qps: 600, deadline: 60ms, sizes: [[100, 1]]"},
		"a patient one on two":     {"accel: 2", "60ms", 0.5, "qps: 40, deadline: 10s, sizes: [[10000, 1]]"},
		"an urgent one":            {"small: 8", "1s", 0.25, "qps: 320, deadline: 100ms, sizes: [[250, 1]]"},
		"one of very large ones":   {"small: 80", "45ms", 0.75, "qps: 60, deadline: 45ms, sizes: [[10000, 1]]"},
		"one with a long deadline": {"accel: 8", "1s", 0.25, "qps: 2000, deadline: 1s, sizes: [[1000, 1]]"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, _ := playText(t, fmt.Sprintf(`{name: flood, catalog: larkspur, budget_usd_per_hour: 30, dispatchers: 2, pool: {%s},
  classes: [{name: all, share: 1, deadline: %s, sizes: %s}],
  tenants: [{name: web, weight: %v, traffic: 1}, {name: bulk, weight: %v, traffic: 0}],
  load: [{at: 0s, rated: %v}, {at: 18s, rated: %[6]v}],
  events: [{at: 3s, flood: {tenant: bulk, %s, for: 15s}}, {at: 8s, restart: {role: dispatcher}}]}`,
				c.pool, c.deadline, mixedSizes, c.share, 1-c.share, 0.9*c.share, c.flood), 1)
			wantNoViolation(t, r)
		})
	}
}

// The machines can't score the rated products in such queries beside the other tenant's, so goodput has tests of its own.
func TestAFloodThatWastesMachineTimeCostsOnlyGoodput(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, name := range []string{"tight-cell-flood", "urgent-flood"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, v := range playFrom(t, readScaled(t, "testdata/known/"+name+".yaml", 1), 0).Violations {
				if v.Clause != check.Goodput {
					t.Error(v)
				}
			}
		})
	}
}

func TestTenantsAreServedAfterTheirDeadlinesShrinkAHundredfold(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r, _ := playText(t, `{name: shrink, catalog: larkspur, budget_usd_per_hour: 9, demand_qps: 310, dispatchers: 2,
  classes: [{name: all, share: 1, deadline: 5s, sizes: [[100, 5], [1000, 4], [10000, 1]]}],
  tenants: [{name: web, weight: 3, traffic: 0.75}, {name: app, weight: 1, traffic: 0.25}],
  load: [{at: 0s, rated: 0.9}, {at: 30s, rated: 0.9}],
  events: [{at: 3s, classes: [{name: all, share: 1, deadline: 45ms, sizes: `+mixedSizes+`}]}]}`, 1)
	wantNoViolation(t, r)
}

func TestAnOccasionalHugePatientQueryCostsTheOthersNothing(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, pool := range []string{"mid: 2", "small: 8"} {
		t.Run(pool, func(t *testing.T) {
			t.Parallel()
			r, _ := playText(t, `{name: patient, catalog: larkspur, budget_usd_per_hour: 5, dispatchers: 2, pool: {`+pool+`},
  classes: [{name: all, share: 1, deadline: 60ms, sizes: `+mixedSizes+`}], load: [{at: 0s, rated: 0.65}, {at: 40s, rated: 0.65}],
  events: [{at: 2s, flood: {tenant: default, qps: 0.7, deadline: 10s, sizes: [[10000, 1]], for: 38s}}]}`, 1)
			wantNoViolation(t, r)
		})
	}
}

func keepsEveryPromiseBesideAFlood(t *testing.T, text string) {
	t.Helper()
	r, _ := playText(t, "name: flood\ncatalog: larkspur\nbudget_usd_per_hour: 30\ndispatchers: 2\n"+text, 1)
	wantNoViolation(t, r)
}

func TestTheStartOfALargeTenantsMildFloodCostsNoOtherTenant(t *testing.T) {
	t.Parallel()
	keepsEveryPromiseBesideAFlood(t, `seed: 1041
pool: {mid: 6}
classes: [{name: r, share: 1, deadline: 60ms, sizes: [[30,3],[150,4],[400,2],[1000,1]]}]
tenants: [{name: web, weight: 1, traffic: 1.0}, {name: bulk, weight: 3, traffic: 0.0}]
load: [{at: 0s, rated: 0.125}, {at: 22s, rated: 0.125}]
events:
  - {at: 3s, flood: {tenant: bulk, qps: 3525.0, deadline: 60ms, sizes: [[100,1]], for: 18s}}
`)
}

func TestATenantsSmallUrgentQueriesDontStarveAnothers(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r, _ := playText(t, `{name: starve, catalog: larkspur, budget_usd_per_hour: 30, dispatchers: 2, pool: {accel: 1, small: 8},
  classes: [{name: a, share: 4, deadline: 60ms, sizes: [[100, 1], [400, 1]]}, {name: b, share: 1, deadline: 300ms, sizes: [[500, 1], [2000, 1]]}],
  tenants: [{name: web, weight: 9, traffic: 1}, {name: bulk, weight: 1, traffic: 0}], load: [{at: 0s, qps: 120}, {at: 17s, qps: 120}],
  events: [{at: 3s, flood: {tenant: bulk, qps: 3000, deadline: 15ms, sizes: [[20, 1]], for: 14s}}]}`, 1)
	for _, v := range r.Violations {
		if v.Clause != check.Goodput && v.Clause != check.Shedding { // what the flood itself gets is a known issue
			t.Error(v)
		}
	}
}
