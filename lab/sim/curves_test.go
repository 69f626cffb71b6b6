package sim_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"larkspur/lab/known"
	"larkspur/lab/long"
	"larkspur/lab/report"
)

// Each model has the keys of a type, and the sizes of its queries.
const (
	sequenceTimes = "curve: [[1, 1.911], [4000, 45.9]], query_time: 1.9ms"
	sequenceSizes = "[[20, 6], [50, 3], [100, 1]]"
	fastTimes     = "slots: 2, curve: [[1, 2.4], [16384, 14.4]]"
	fastSizes     = "[[500, 3], [2000, 2], [5000, 1]]"
)

// playTimes plays two machines whose catalog lists some times, and which really take others.
func playTimes(t *testing.T, listed, actual, sizes, rest string) *report.Result {
	t.Helper()
	r, _ := playText(t, fmt.Sprintf(`{name: times, budget_usd_per_hour: 2, pool: {m: 2}, dispatchers: 2,
  catalog: {name: listed, types: [{name: m, usd_per_hour: 1, noise_cv: 0.05, %s}]},
  actual_catalog: {name: actual, types: [{name: m, usd_per_hour: 1, noise_cv: 0.05, %s}]},
  classes: [{name: all, share: 1, deadline: 60ms, sizes: %s}], %s}`, listed, actual, sizes, rest), 1)
	return r
}

func ratingAt(r *report.Result, second float64) float64 {
	rated := r.RatedQPS
	for _, v := range r.Versions {
		if v.At <= second {
			rated = v.RatedQPS
		}
	}
	return rated
}

func TestAPoolWithATimeForEachQueryHoldsItsRating(t *testing.T) {
	t.Parallel()
	// If every batch ended by splitting a query, the second would be rated for 0.72 of its limit, and not 0.79.
	for _, c := range []struct {
		times, sizes string
		least        float64
	}{
		{sequenceTimes, sequenceSizes, 0.8},
		{"slots: 4, curve: [[1, 1], [2000, 21]], query_time: 10ms", mixedSizes, 0.75},
	} {
		r := playTimes(t, c.times, c.times, c.sizes, "load: [{at: 0s, rated: 1}, {at: 20s, rated: 1}]")
		wantNoViolation(t, r)
		if r.RatedQPS < c.least*r.LimitQPS || ratingAt(r, 20) != r.RatedQPS {
			t.Errorf("%s is rated for %.0f and then %.0f, of a limit of %.0f", c.times, r.RatedQPS, ratingAt(r, 20), r.LimitQPS)
		}
	}
}

// The rating that a right catalog gets is the measure, since the test above and others hold that to what the pool can do.
func TestAWrongCatalogIsRatedAsARightOneUnderLoadAndAfterIt(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for name, c := range map[string]struct{ listed, actual, sizes string }{
		"timed with one history": {"curve: [[1, 3.811], [4000, 47.8]]", sequenceTimes, sequenceSizes},
		"twice as quick":         {"curve: [[1, 0.95], [4000, 23]], query_time: 0.95ms", sequenceTimes, sequenceSizes},
		"small batches too slow": {"slots: 2, curve: [[1, 5.6], [4000, 8.8], [16384, 14.4]]", fastTimes, fastSizes},
		"large ones too quick":   {"slots: 2, curve: [[1, 2.4], [16384, 9]]", fastTimes, fastSizes},
		"large ones too slow":    {"slots: 2, curve: [[1, 2.4], [16384, 28]]", fastTimes, fastSizes},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			right := playTimes(t, c.actual, c.actual, c.sizes, "load: [{at: 0s, qps: 1}, {at: 1s, qps: 1}]").RatedQPS
			r := playTimes(t, c.listed, c.actual, c.sizes, fmt.Sprintf(`load: [{at: 0s, qps: %.0f}, {at: 15s, qps: %.0[1]f},
  {at: 15s, qps: %.0f}, {at: 35s, qps: %.0[2]f}, {at: 35s, qps: %.0[1]f}, {at: 55s, qps: %.0[1]f}]`, right/10, right*0.95))
			for _, second := range []float64{34, 55} {
				if share := ratingAt(r, second) / right; share < 0.88 || share > 1.04 {
					t.Errorf("at %v s it has %.2f of the right rating", second, share)
				}
			}
			if before := ratingAt(r, 14); before > 1.04*max(right, r.RatedQPS) {
				t.Errorf("a light load took the rating from %.0f to %.0f, and the right one is %.0f", r.RatedQPS, before, right)
			}
		})
	}
}

// The machines are slow from the start, so the slowdown is taken for their profile. It ends under a light load.
func TestASlowdownThatWasLearnedAsTheProfileEndsWithItsCause(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := playTimes(t, fastTimes, fastTimes, fastSizes,
		"load: [{at: 0s, qps: 200}, {at: 70s, qps: 200}], events: [{at: 0s, slow: {type: m, share: 1, factor: 2, for: 30s}}]")
	for second, want := range map[float64]float64{29: 0.5, 42: 1, 70: 1} {
		if share := ratingAt(r, second) / r.RatedQPS; share < 0.8*want || share > 1.04*want {
			t.Errorf("at %v s it has %.2f of its first rating, want %v", second, share, want)
		}
	}
}

// By the times that are learned, no machine could answer the later queries, so none would get the batch that shows its recovery.
func TestMeasuredTimesThatLeaveMachinesNoBatchAreDropped(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r, _ := playText(t, `{name: shut, budget_usd_per_hour: 2, pool: {m: 2}, dispatchers: 2,
  catalog: {name: c, types: [{name: m, usd_per_hour: 1, curve: [[1, 10], [1000, 20]]}]},
  classes: [{name: all, share: 1, deadline: 2s, sizes: [[20, 1]]}], load: [{at: 0s, qps: 50}, {at: 70s, qps: 50}],
  events: [{at: 0s, slow: {type: m, share: 1, factor: 15, for: 30s}},
    {at: 30s, classes: [{name: all, share: 1, deadline: 60ms, sizes: [[20, 1]]}]}]}`, 1)
	if !slices.ContainsFunc(r.Versions, func(v report.Version) bool { return v.At < 30 && strings.Contains(v.Reason, "measured times") }) {
		t.Fatal("the slowdown wasn't taken for the profile")
	}
	if r.InTimeShare < 0.9 || ratingAt(r, 70) < 50 {
		t.Errorf("%.0f%% were in time, and it ends rated for %.0f", 100*r.InTimeShare, ratingAt(r, 70))
	}
}

func TestKnownIssueATimeForEachQueryIsFoundUnderALightLoad(t *testing.T) {
	known.Issue(t, "each batch holds one query, so nothing shows what a second would add")
	wantNoViolation(t, playTimes(t, "curve: [[1, 3.811], [4000, 47.8]]", sequenceTimes, sequenceSizes, "load: [{at: 0s, qps: 20}, {at: 30s, qps: 20}]"))
}

// By its products the flood is well within its share. By its queries it would take several such pools.
func TestAFloodOfTinyQueriesPaysForEachQuerysTime(t *testing.T) {
	t.Parallel()
	r := playTimes(t, sequenceTimes, sequenceTimes, sequenceSizes, `tenants: [{name: a, weight: 1, traffic: 1}, {name: b, weight: 1, traffic: 0}],
  load: [{at: 0s, rated: 0.4}, {at: 15s, rated: 0.4}], events: [{at: 2s, flood: {tenant: b, qps: 3000, deadline: 60ms, sizes: [[1, 1]], for: 12s}}]`)
	if share := r.Tenants["a"].InTimeShare; share < 0.99 {
		t.Errorf("the other tenant had %.1f%% in time", 100*share)
	}
}
