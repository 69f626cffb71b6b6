package check

import (
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/lab/record"
)

const (
	usualMinRating = 0.8 // of the healthy machines' limit
	// A query is huge if it has over hugeShare of the products that the pool's limit allows in its deadline. A mix with one
	// is held to hugeMinRating, and past maxHugeShare to nothing that a record can show.
	hugeShare, maxHugeShare, hugeMinRating = 0.1, 0.25, 0.6

	minMachines    = 30
	burstiestGapCV = 2
	// maxRating allows for what can lift a pool a little over its limit: the 1% of misses, speed spread and credit.
	maxRating = 1.02
)

// baselines are the policies that the promise exempts from the clause on under-rating. They are named here, and not
// asked of the planner, so that no new policy can become exempt by accident.
var baselines = []string{"kairos", "kairos-guarded", "least-request"}

// ratings holds the rating between the bounds that the machines set, as the ledger and the faults show them.
func (j *judge) ratings() {
	if len(j.Versions) == 0 {
		return
	}
	fl := j.fleet
	able, healthy := &timeline{fleet: fl, delay: fl.minDelay}, &timeline{fleet: fl, delay: fl.maxDelay}
	for i := range j.facts.Ledger {
		r := &j.facts.Ledger[i]
		fl.addAble(able, r, fl.ableSpans(r))
		healthy.add(r, fl.healthySpans(r), 1)
	}
	j.bound(able, OverRated, "above the limit of the %d machines that could serve, %.0f", func(v *record.Version, c census, _ time.Duration) (float64, bool) {
		limit := fl.highLimit(c, v.Workload.Classes)
		return limit, v.RatedQPS > maxRating*limit
	})
	if slices.Contains(baselines, j.run.Policy) || j.run.Scenario.Workload.GapCV > burstiestGapCV {
		return
	}
	dispatchers := j.dispatchersLimit()
	j.bound(healthy, UnderRated, "under 80%% (60%% with huge queries) of the lesser of the limits of the dispatchers and the %d healthy machines, %.0f", func(v *record.Version, c census, t time.Duration) (float64, bool) {
		machines := fl.limit(c, v.Workload.Classes)
		limit := dispatchers(t, machines, v.Workload.Classes)
		return limit, v.RatedQPS < fl.leastRating(c, machines, v.Workload.Classes)*limit
	})
}

// minRating returns the least share of its limit, which is in queries a second, at which a pool may be rated for a mix.
// If the largest query comes with several deadlines, the longest counts, which is the stricter reading.
func minRating(limit float64, classes []catalog.Class) float64 {
	var (
		largest  int
		deadline time.Duration
	)
	for _, c := range classes {
		for _, s := range c.Sizes {
			outranks := s.Products > largest || s.Products == largest && c.Deadline > deadline
			if c.Share*s.Weight > 0 && outranks {
				largest, deadline = s.Products, c.Deadline
			}
		}
	}
	switch allowed := limit * (&catalog.Workload{Classes: classes}).MeanSize() * deadline.Seconds(); {
	case float64(largest) > maxHugeShare*allowed:
		return 0
	case float64(largest) > hugeShare*allowed:
		return hugeMinRating
	}
	return usualMinRating
}

// bound reports each stretch in which the rating broke a bound, if more of it is unexcused than clocks can explain.
func (j *judge) bound(tl *timeline, clause Clause, what string, test func(*record.Version, census, time.Duration) (limit float64, broken bool)) {
	var cuts []time.Duration
	for i := range j.Versions {
		cuts = append(cuts, j.Versions[i].At)
	}
	for _, f := range j.reach.faults {
		cuts = append(cuts, f.At, later(f.Until, Window))
	}
	var (
		stretch      spans
		rated, limit float64 // at the stretch's start
		machines     int
	)
	report := func() {
		if d := stretch.length(); d > j.run.ClockError {
			j.violateOver(clause, stretch[0].From, throughout(stretch[0].From, stretch[len(stretch)-1].To), "for %v the rating of %.0f queries a second was "+what, d.Round(time.Millisecond), rated, machines, limit)
		}
		stretch = nil
	}
	windows := excused(j.run, j.facts.Faults, func(string) bool { return false })
	for span, c := range tl.stretches(j.run.End(), cuts) {
		judged := spans{span}.minus(windows)
		if len(judged) == 0 {
			continue
		}
		v := j.Versions.At(span.From)
		l, broken := test(v, c, span.From)
		if !broken {
			report()
			continue
		}
		if stretch == nil {
			rated, limit, machines = v.RatedQPS, l, c.machines()
		}
		stretch = append(stretch, judged...)
	}
	report()
}
