package check

import (
	"math"
	"slices"
	"sort"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/control/plan"
	"larkspur/lab/record"
)

// swapTime is how long a machine may stay in the pool after its replacement has booted, and still count as replaced by it.
const swapTime = 3 * Window

// level is the limit of some machines during a stretch, for the declared workload.
type level struct {
	Span
	limit float64
}

type levels []level

func (j *judge) levels(tl *timeline) (list levels) {
	for span, c := range tl.stretches(j.run.End(), nil) {
		list = append(list, level{span, tl.limit(c, j.run.Scenario.Workload.Classes)})
	}
	return list
}

// around returns the limit just after t, and the lowest in the swapTime before it.
func (l levels) around(t time.Duration) (after, lowest float64) {
	now := sort.Search(len(l), func(i int) bool { return l[i].To > t })
	lowest = math.Inf(1)
	for k := now - 1; k >= 0 && l[k].To > t-swapTime; k-- {
		lowest = min(lowest, l[k].limit)
	}
	return l[now].limit, lowest
}

// releases checks that a machine which the declared workload needs leaves the pool only when replaced, failed or cut from
// the budget, or to make room for its replacement. It was needed if the limit of the rest is under the demand. A fixed pool
// needs its whole limit from machines that have no trouble at all. It was replaced if the pool is no smaller than at some
// time shortly before.
func (j *judge) releases() {
	for _, fl := range j.fleet.eachPool() {
		j.releasesFrom(fl)
	}
}

func (j *judge) releasesFrom(fl *fleet) {
	need, fixed := j.fixedDemand(), j.run.Scenario.Pool
	if fixed != nil {
		need = plan.Limit(fl.actual, shortened(j.run.Scenario.Workload.Classes, 0), fixed)
	}
	if need == 0 || len(j.Versions) == 0 {
		return
	}
	// working counts the machines at their real speeds. held counts them at full speed, so that a passing trouble doesn't
	// make the pool look small, and the releases that follow it look like replacements.
	noDelay := func(string, time.Duration) time.Duration { return 0 }
	working, held := &timeline{fleet: fl, delay: noDelay}, &timeline{fleet: fl, delay: noDelay}
	for i := range j.facts.Ledger {
		r := &j.facts.Ledger[i]
		up := fl.ableSpans(r).within(fl.wanted[r.Machine])
		if len(up) > 0 {
			held.add(r, spans{{up[0].From, up[len(up)-1].To}}, 1)
		}
		if fixed != nil {
			up = up.minus(fl.troubledSpans(r.Machine))
		}
		fl.addAble(working, r, up)
	}
	limits, sizes, cuts := j.levels(working), j.levels(held), j.budgetCuts()
	for i := range j.facts.Ledger {
		r := &j.facts.Ledger[i]
		served := spans{{r.Booted, r.Ended}}.within(fl.wanted[r.Machine])
		if len(served) == 0 || !fl.has(r) {
			continue
		}
		left := served[len(served)-1].To
		outsideRun := left <= 0 || left >= j.run.End()
		if outsideRun || j.cutFromBudget(r, left, cuts) || j.failed(r.Machine, left) {
			continue
		}
		limit, _ := limits.around(left)
		if size, smallest := sizes.around(left); limit >= need*(1-1e-6) || size >= smallest*(1-1e-6) {
			continue
		}
		if why := j.whyKeep(r, left); why != "" {
			j.violate(Released, left, "machine %s was let go before a replacement served, though it still returned predictions, and %s: "+
				"the rest have a limit of %.0f queries a second for the declared workload", r.Machine, why, limit)
		}
	}
}

// troubledSpans says when a fault was in force on a machine, or noise that named it or may have delayed its path.
func (fl *fleet) troubledSpans(machine string) spans {
	var list []Span
	for _, f := range fl.hit[machine] {
		list = append(list, Span{f.At, f.Until})
	}
	for _, n := range fl.noise {
		if n.victims[machine] || n.someDispatcher && n.Delay > 0 {
			list = append(list, Span{n.At, n.Until})
		}
	}
	return union(list)
}

// budgetCuts returns when the pool was being fitted to a budget that its ledger was over.
func (j *judge) budgetCuts() spans {
	var list []Span
	for i := 1; i < len(j.Versions); i++ {
		v, before := &j.Versions[i], &j.Versions[i-1]
		if v.Budget < before.Budget && max(before.Price(), j.spend.At(v.At)) > v.Budget {
			list = append(list, Span{v.At - j.newsSlack(v.At), j.recovered(v.At)})
		}
	}
	return union(list)
}

// cutFromBudget reports whether a machine left at t for a cut, and the pool that the cut led to had no room for it.
func (j *judge) cutFromBudget(r *record.Rental, t time.Duration, cuts spans) bool {
	k := slices.IndexFunc(cuts, func(s Span) bool { return s.From <= t && t < s.To })
	return k >= 0 && !j.rentedAgain(r, t, cuts[k]) && slices.ContainsFunc(j.Versions[j.Versions.index(t):j.Versions.index(cuts[k].To)+1], func(v record.Version) bool {
		return v.Price()+r.MaxPrice() > v.Budget
	})
}

// rentedAgain reports whether a machine of the type that left at t for a cut was rented soon after, with only the cut to explain it.
func (j *judge) rentedAgain(r *record.Rental, t time.Duration, cut Span) bool {
	return len(j.facts.Moves) == 0 && slices.ContainsFunc(j.facts.Ledger, func(other record.Rental) bool {
		events := 0
		for _, f := range j.facts.Faults {
			if f.At <= other.Rented && cut.From <= later(f.Until, reaction) {
				events++
			}
		}
		replaces := other.Type == r.Type && t < other.Rented && other.Rented <= cut.To
		return replaces && events == 1 && len(j.run.Phases()) == 1
	})
}

// troubles reports whether a fault was in force at t, or ended so lately that the controllers may not have noticed.
func (j *judge) troubles(f *record.Fault, t time.Duration) bool {
	return f.At <= t+j.run.ClockError && t <= later(f.Until, Window)
}

// failed reports whether a machine returned no predictions at t, or was in the last window of a notice.
func (j *judge) failed(machine string, t time.Duration) bool {
	return slices.ContainsFunc(j.fleet.hit[machine], func(f *record.Fault) bool {
		noticeEnding := f.Kind == record.Reclaim && t >= f.Until-Window
		return j.troubles(f, t) && (f.Cuts(node.Dispatcher) || noticeEnding)
	})
}

// whyKeep says why a machine that is needed, and works, may not go at t to make room for its replacement. It is empty if it may.
func (j *judge) whyKeep(r *record.Rental, t time.Duration) string {
	// A machine that was slow a while ago may be replaced still: the decision can't be taken back once the rent is made.
	ails := func(f *record.Fault) bool { return f.At <= t+j.run.ClockError && t <= j.recovered(f.Until) }
	var troubles []*record.Fault
	for _, f := range j.fleet.hit[r.Machine] {
		if f.Kind != record.Restart && ails(f) {
			troubles = append(troubles, f)
		}
	}
	for _, n := range j.fleet.noise {
		if n.victims[r.Machine] && ails(n.Fault) {
			troubles = append(troubles, n.Fault)
		}
	}
	// A pool that is short of its demand may swap sound machines for a better type. The shortfall is then their trouble.
	rentedSoon := func(other record.Rental) bool { return t <= other.Rented && other.Rented <= later(t, reaction) }
	if j.Versions.At(t-1).RatedQPS < j.fixedDemand() && slices.ContainsFunc(j.facts.Ledger, rentedSoon) {
		troubles = append(troubles, &record.Fault{At: t, Until: t})
	}
	switch {
	case len(troubles) == 0:
		return "nothing was wrong with it"
	case !slices.ContainsFunc(troubles, func(f *record.Fault) bool { return j.majorityIsWell(f, min(t, f.Until)) }):
		return "most machines were unwell"
	case j.hasRoom(r, t):
		return "the budget had room for both"
	}
	return ""
}

// majorityIsWell reports whether over half of the machines that served just before t were free of faults, and of any noise
// as bad as one machine's trouble. A warned machine is well.
func (j *judge) majorityIsWell(trouble *record.Fault, t time.Duration) bool {
	fl, well, all := j.fleet, 0, 0
	harms := func(f *record.Fault) bool {
		harmful := f.Kind == record.Slow || f.Cuts(node.Dispatcher)
		return harmful && f.At <= t && t <= f.Until
	}
	for _, r := range j.facts.Ledger {
		if r.Booted >= t || r.Ended < t || !fl.wanted[r.Machine].has(t-1) {
			continue
		}
		noisy := trouble.Kind == record.Noise && slices.ContainsFunc(fl.noise, func(n noise) bool {
			hits := n.victims[r.Machine] && n.At <= t && t <= n.Until
			return hits && n.Delay >= trouble.Delay && n.Frozen >= trouble.Frozen
		})
		all++
		if !noisy && !slices.ContainsFunc(fl.hit[r.Machine], harms) {
			well++
		}
	}
	return 2*well > all
}

// hasRoom reports whether the budget could have paid for a machine that left at t beside its replacement. That is taken to
// be the dearest one rented in the time to react, or one like itself.
func (j *judge) hasRoom(r *record.Rental, t time.Duration) bool {
	v := j.Versions.At(t)
	price, peak := max(r.MaxPrice(), v.Prices[r.Type]), max(v.Price(), j.Versions.At(t-1).Price(), j.spend.At(t-1))
	for _, other := range j.facts.Ledger {
		if t <= other.Rented && other.Rented <= later(t, reaction) {
			price, peak = max(price, other.MaxPrice()), max(peak, j.spend.At(other.Rented))
		}
	}
	return peak+price <= v.Budget
}
