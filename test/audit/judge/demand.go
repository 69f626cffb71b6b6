package judge

import (
	"cmp"
	"slices"
	"time"
)

// recovery is how long after a setback a fixed demand isn't owed, beside the replacements' boot time.
const recovery = 20 * time.Second

// owed says for each step whether load up to a fixed demand counts as within the rating, whatever the rating is.
func (e *Evidence) owed() []bool {
	owed := make([]bool, e.End/step+1)
	if e.Demand == 0 {
		return owed
	}
	quickest := slices.MinFunc(e.Types, func(a, b Type) int { return cmp.Compare(a.Boot, b.Boot) }).Boot
	from := -Never
	for i := range owed {
		at := time.Duration(i) * step
		begins := func(f *Fault) bool { return f.setsBack() && at <= f.At && f.At < at+step }
		if e.anyFault(begins) || at >= e.Start && e.demandOutOfReach(at) {
			from = max(from, at+recovery+e.slowestBoot(at))
		}
		// A delay can make the whole pool useless, and no replacement could have served sooner than the quickest type boots.
		if e.anyFault(func(f *Fault) bool { return begins(f) && f.delaysWorkers() }) {
			from = max(from, at+recovery+quickest)
		}
		owed[i] = at > from
	}
	return owed
}

func (e *Evidence) demandOutOfReach(at time.Duration) bool {
	return e.cloudAway(at) || e.dispatchersLimit(at) < e.Demand || !e.affordable(at)
}

func (f *Fault) delaysWorkers() bool {
	return f.Kind == "noise" && f.Role == "worker" && f.Delay > 0
}

// slowestBoot is that of the machines that were booting at a setback, or were rented in the time to recover from it.
func (e *Evidence) slowestBoot(at time.Duration) (boot time.Duration) {
	for _, m := range e.Ledger {
		if m.Rented > e.Start && m.Rented <= at+recovery && min(m.Booted, m.Ended) >= at-e.Slack {
			boot = max(boot, e.machineType(m.Type).Boot)
		}
	}
	return boot
}

func (f *Fault) setsBack() bool {
	changesBudget := f.Kind == "budget" && !f.Unsaved
	return f.opensWindow() || f.Kind == "reclaim" || changesBudget
}

// declaredLimit is one machine's, in queries a second of the declared workload.
func (e *Evidence) declaredLimit(t *Type) float64 {
	shortest, _ := deadlines(e.Declared)
	return t.limit(shortest) / meanSize(e.Declared)
}

// affordable reports whether the budget and the quotas allow a pool for the demand, if it is rated as the first was.
// Machines that are warned or harmed, and still billed, keep their part of both.
func (e *Evidence) affordable(at time.Duration) bool {
	v := e.latest(at)
	type offer struct {
		price int64
		count int
		limit float64
	}
	var offers []offer
	money, rented, states := v.Budget, map[string]int{}, v.states()
	for _, m := range e.Ledger {
		if m.Rented > at || m.Ended <= at {
			continue
		}
		rented[m.Type]++
		if states[m.Machine] == "warned" || e.harmed(m.Machine, at, at) {
			money -= m.Price
		} else {
			offers = append(offers, offer{m.Price, 1, e.declaredLimit(e.machineType(m.Type))})
		}
	}
	for i := range e.Types {
		t := &e.Types[i]
		if !e.anyFault(func(f *Fault) bool { return f.Kind == "sold-out" && f.Type == t.Name && f.during(at, at) }) {
			offers = append(offers, offer{cmp.Or(v.Prices[t.Name], t.Price), cmp.Or(t.Quota, 1<<30) - rented[t.Name], e.declaredLimit(t)})
		}
	}
	slices.SortFunc(offers, func(a, b offer) int { return cmp.Compare(b.limit/float64(b.price), a.limit/float64(a.price)) })
	var limit float64
	for _, o := range offers {
		count := max(0, min(int64(o.count), money/max(o.price, 1)))
		money, limit = money-count*o.price, limit+float64(count)*o.limit
	}
	return e.ratedShare()*limit >= e.Demand
}

// ratedShare is the part of its limit at which the first pool was rated.
func (e *Evidence) ratedShare() float64 {
	v := e.latest(e.Start)
	return min(1, v.RatedQPS/e.servingLimit(v))
}

func (e *Evidence) servingLimit(v *Version) (limit float64) {
	for _, g := range v.Pool {
		if inService(g.State) {
			limit += float64(len(g.Machines)) * e.declaredLimit(e.machineType(g.Type))
		}
	}
	return limit
}
