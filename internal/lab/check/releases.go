package check

import (
	"math"
	"slices"
	"sort"
	"time"

	"larkspur/internal/lab/record"
)

// swapTime is how long a machine may stay after its replacement has booted, and still count as replaced by it.
const swapTime = 3 * Window

// level is the limit of the working machines during a stretch, for the declared workload.
type level struct {
	Span
	limit float64
}

// releases checks that a machine which the declared workload needs leaves the pool only when replaced, failed or cut from
// the budget. It was needed if the limit of the rest is under the demand, and a fixed pool needs all of its machines.
// It was replaced if that limit is no lower than the pool's was at some time shortly before.
func (j *judge) releases() {
	s, fl, need := j.run.Scenario, j.fleet, j.fixedDemand()
	if s.Pool != nil {
		need = math.Inf(1)
	}
	if need == 0 || len(j.Versions) == 0 {
		return
	}
	working := &timeline{epochs: fl.epochs, delay: func(string, time.Duration) time.Duration { return 0 }}
	for i := range j.facts.Ledger {
		r := &j.facts.Ledger[i]
		fl.addAble(working, r, fl.ableSpans(r).within(fl.wanted[r.Machine]))
	}
	var levels []level
	for span, c := range working.stretches(j.run.End(), nil) {
		levels = append(levels, level{span, fl.limit(c, s.Workload.Classes)})
	}
	cuts, recovered := j.budgetCuts(), memo(j.recovered)
	for i := range j.facts.Ledger {
		r := &j.facts.Ledger[i]
		served := spans{{r.Booted, r.Ended}}.within(fl.wanted[r.Machine])
		if len(served) == 0 || r.Ended >= j.run.End() {
			continue
		}
		left := served[len(served)-1].To
		if left <= 0 || cuts.has(left) || j.failed(r.Machine, left, recovered) {
			continue
		}
		now := sort.Search(len(levels), func(i int) bool { return levels[i].To > left })
		lowest := need
		for k := now - 1; k >= 0 && levels[k].To > left-swapTime; k-- {
			lowest = min(lowest, levels[k].limit)
		}
		if after := levels[now].limit; after < lowest*(1-1e-6) {
			j.violate(Released, left, "machine %s was let go, though it was not replaced, failed or cut from the budget: "+
				"the rest have a limit of %.0f queries a second for the declared workload, which needs %.0f", r.Machine, after, lowest)
		}
	}
}

// budgetCuts returns when the pool was being fitted to a budget that its ledger was over.
func (j *judge) budgetCuts() spans {
	var list []Span
	spend := record.NewSpend(j.facts.Ledger)
	for i := 1; i < len(j.Versions); i++ {
		v, before := &j.Versions[i], &j.Versions[i-1]
		if v.Budget < before.Budget && max(before.Price(), spend.At(v.At)) > v.Budget {
			list = append(list, Span{v.At - j.newsSlack(v.At), j.recovered(v.At)})
		}
	}
	return union(list)
}

// failed reports whether a machine was warned or harmed by t, and the controllers may still have been replacing it.
func (j *judge) failed(machine string, t time.Duration, recovered func(time.Duration) time.Duration) bool {
	blames := func(f *record.Fault) bool {
		return f.Kind != record.Restart && f.At <= t+j.run.ClockError && (f.Kind == record.Reclaim || t <= recovered(f.Until))
	}
	return slices.ContainsFunc(j.fleet.hit[machine], blames) ||
		slices.ContainsFunc(j.fleet.noise, func(n noise) bool { return n.victims[machine] && blames(n.Fault) })
}
