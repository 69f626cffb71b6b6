package check

import (
	"cmp"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/lab/record"
	"larkspur/lab/scenario"
)

// money judges promise 4. Each machine counts at the most that it can be billed.
func (j *judge) money() {
	if len(j.Versions) == 0 {
		return
	}
	for i := range j.Versions {
		v := &j.Versions[i]
		if sum := v.Price(); sum > v.Budget {
			j.violate(VersionBudget, v.At, "version %d commits $%v an hour on a budget of $%v", v.Version, sum.USD(), v.Budget.USD())
		}
		j.obeys(v, v.At)
	}
	for _, f := range j.facts.Faults {
		if f.Kind == record.Budget && f.Until != node.Never {
			j.obeys(j.Versions.At(f.Until+newsDelay), f.Until+newsDelay)
		}
	}
	cuts, due := j.pendingCuts(), j.allowance()
	j.savesCuts()
	j.reservesCaps()
	j.rents(cuts)
	j.meetsCuts(cuts, due)
	j.orphans(due)
}

// obeys checks that a version in force at t has no more budget than the operator had given by then.
func (j *judge) obeys(v *record.Version, t time.Duration) {
	slack := j.run.ClockError
	changes := slices.DeleteFunc(slices.Clone(j.facts.Faults), func(f record.Fault) bool { return f.Kind != record.Budget })
	slices.SortStableFunc(changes, func(a, b record.Fault) int { return cmp.Compare(a.At, b.At) })
	given := j.run.Scenario.Budget
	for _, f := range changes {
		if f.Until <= t-slack {
			given = f.Amount
		} else if f.At <= t+slack { // asked for, and perhaps saved already
			given = max(given, f.Amount)
		}
	}
	if v.Budget > given {
		j.violate(VersionBudget, t, "version %d has a budget of $%v an hour, and the operator gave $%v", v.Version, v.Budget.USD(), given.USD())
	}
}

// savesCuts checks that a budget is saved within 10 s of being asked for, unless the operator asks for another first.
// Those 10 s stand still without a majority of controllers, and for 10 s after that or any other fault of theirs.
// A majority that has lost its disks must save nothing until it is restored.
func (j *judge) savesCuts() {
	stopped := j.leaderless().widen(newsDelay, Window)
	for _, f := range j.facts.Faults {
		losesDisks := slices.ContainsFunc(j.run.Scenario.Events, func(e scenario.Event) bool {
			killsController := e.Kill != nil && e.Kill.Role == node.Controller
			return killsController && e.Kill.Disk != scenario.DiskKept && (e.At-f.At).Abs() <= newsDelay
		})
		if f.Role == node.Controller {
			stopped = stopped.or(spans{{f.At, f.At + Window}})
		}
		killsMajority := f.Role == node.Controller && f.Kind == record.Kill && 2*len(f.Nodes) > j.run.Scenario.Controllers
		if killsMajority && losesDisks {
			stopped = stopped.or(spans{{f.At, node.Never}})
		}
	}
	for _, f := range j.facts.Faults {
		if f.Kind != record.Budget {
			continue
		}
		due := stopped.after(f.At, Window+j.run.ClockError)
		overtaken := slices.ContainsFunc(j.facts.Faults, func(g record.Fault) bool {
			otherBudget := g.Kind == record.Budget && g.Amount != f.Amount
			return otherBudget && g.At >= f.At && g.At <= due
		})
		if v := j.Versions.At(due); due < min(j.run.End(), f.Until) && !overtaken && v.Budget > f.Amount {
			j.violate(BudgetCut, due, "a cut to $%v an hour was asked for at %.3f s, and version %d still has $%v", f.Amount.USD(), f.At.Seconds(), v.Version, v.Budget.USD())
		}
	}
}

// reservesCaps checks that no version counts a machine at less than it can be billed.
func (j *judge) reservesCaps() {
	floating := map[string]catalog.Money{}
	for i := range j.facts.Ledger {
		if r := &j.facts.Ledger[i]; r.MaxPrice() > r.Price {
			floating[r.Machine] = r.MaxPrice()
		}
	}
	for i := 0; i < len(j.Versions) && len(floating) > 0; i++ {
		v := &j.Versions[i]
		for _, g := range v.Pool {
			if k := slices.IndexFunc(g.Machines, func(name string) bool { return floating[name] > g.Price }); k >= 0 {
				j.violate(VersionBudget, v.At, "version %d counts machine %s at $%v an hour, and it can be billed $%v",
					v.Version, g.Machines[k], g.Price.USD(), floating[g.Machines[k]].USD())
			}
		}
	}
}

// rents checks the ledger at every instant. Its highest possible rate rises only at a rent, so those are the instants to
// look at. While a cut is pending on a cloud with habits, the requests that were saved before it may land, and no others.
func (j *judge) rents(cuts []pendingCut) {
	slack, broken := j.run.ClockError, map[time.Duration]bool{}
	for _, r := range j.facts.Ledger {
		rate, budget := j.spend.At(r.Rented), j.highestBudget(r.Rented-slack, r.Rented+slack)
		k := slices.IndexFunc(cuts, func(c pendingCut) bool { return c.From-slack <= r.Rented && r.Rented < later(c.To, slack) })
		pending := k >= 0 && j.run.Scenario.Cloud != nil
		if pending && cuts[k].asked[r.Machine] {
			budget = max(budget, cuts[k].oldBudget)
		}
		switch {
		case broken[r.Rented]:
		case rate > budget:
			broken[r.Rented] = true
			j.violate(LedgerBudget, r.Rented, "a rent took the ledger to $%v an hour on a budget of $%v", rate.USD(), budget.USD())
		case pending && cuts[k].forbids(r.Machine, r.Rented, slack):
			broken[r.Rented] = true
			j.violate(LedgerBudget, r.Rented, "machine %s was asked for while a budget cut was pending", r.Machine)
		}
	}
}

// forbids reports whether a machine was rented well within the cut, and hadn't been asked for before it.
func (c *pendingCut) forbids(machine string, rented, slack time.Duration) bool {
	return !c.asked[machine] && c.From+slack < rented && rented < c.To-slack
}

// meetsCuts checks that each cut is met when it is due. On a cloud with habits, that takes the unsettled requests too, and
// until then the operator must be told that the cut is pending.
func (j *judge) meetsCuts(cuts []pendingCut, due func(time.Duration) time.Duration) {
	habits, slack := j.run.Scenario.Cloud != nil, j.run.ClockError
	for i := 1; i < len(j.Versions); i++ {
		v := &j.Versions[i]
		k := slices.IndexFunc(cuts, func(c pendingCut) bool { return c.From <= v.At && v.At < c.To-slack })
		pending := habits && k >= 0
		if pending && !v.CutPending {
			j.violate(BudgetCut, v.At, "version %d doesn't say that the cut to $%v an hour is pending", v.Version, v.Budget.USD())
		}
		if v.Budget >= j.Versions[i-1].Budget {
			continue
		}
		switch by := due(v.At); {
		case by > j.run.End():
		case j.spend.At(by) > j.highestBudget(v.At, by):
			j.violate(BudgetCut, by, "the ledger stood at $%v an hour, %v after version %d cut the budget to $%v",
				j.spend.At(by).USD(), by-v.At, v.Version, v.Budget.USD())
		case pending && cuts[k].To > by && j.Versions.At(by).Budget >= v.Budget:
			j.violate(BudgetCut, by, "the cut to $%v an hour in version %d was still pending after %v", v.Budget.USD(), v.Version, by-v.At)
		}
	}
}

// highestBudget returns the highest of any version that was in force between two times.
func (j *judge) highestBudget(from, to time.Duration) (budget catalog.Money) {
	for i := j.Versions.index(from); i <= j.Versions.index(to); i++ {
		budget = max(budget, j.Versions[i].Budget)
	}
	return budget
}

// orphans checks that no machine is billed without a place in the saved pool for longer than due allows.
func (j *judge) orphans(due func(time.Duration) time.Duration) {
	pooled := j.Versions.members(func(*record.Group) bool { return true })
	for _, r := range j.facts.Ledger {
		held := spans{{r.Rented, min(r.BilledUntil(), j.run.End())}}
		for _, s := range held.minus(pooled[r.Machine]) {
			if by := due(s.From); by < s.To {
				j.violateOver(Orphan, by, throughout(by, s.To), "machine %s was on the ledger without a place in the saved pool from %.3f s to %.3f s",
					r.Machine, s.From.Seconds(), s.To.Seconds())
			}
		}
		// One place in the pool covers one rental, so a machine that was rented twice leaves an orphan.
		pooled[r.Machine] = pooled[r.Machine].minus(held)
	}
}
