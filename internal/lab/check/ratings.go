package check

import (
	"slices"
	"time"

	"larkspur/internal/lab/record"
)

const (
	minRating      = 0.8 // of the healthy machines' limit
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
	able, healthy := &timeline{epochs: fl.epochs, delay: fl.minDelay}, &timeline{epochs: fl.epochs, delay: fl.maxDelay}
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
	dispatchers := j.reach.dispatchersLimit()
	j.bound(healthy, UnderRated, "under 80%% of the limit of the %d healthy machines, %.0f", func(v *record.Version, c census, t time.Duration) (float64, bool) {
		limit := min(fl.limit(c, v.Workload.Classes), dispatchers(t))
		return limit, c.machines() >= minMachines && v.RatedQPS < minRating*limit
	})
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
			j.violate(clause, stretch[0].From, "for %v the rating of %.0f queries a second was "+what, d.Round(time.Millisecond), rated, machines, limit)
		}
		stretch = nil
	}
	for span, c := range tl.stretches(j.run.End(), cuts) {
		judged := spans{span}.minus(j.Excused)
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
