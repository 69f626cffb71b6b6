package judge

import (
	"maps"
	"slices"
	"time"
)

// money checks promise 4.
func (e *Evidence) money(r *Report) {
	grace := 10*time.Second + e.Lag
	for i := range e.Versions {
		v := &e.Versions[i]
		if spend := v.price(); spend > v.Budget {
			r.Add(Violation, "4.version", "version %d spends %d of %d", v.Version, spend, v.Budget)
		}
	}
	rented := map[string]bool{}
	for _, m := range e.Ledger {
		if rented[m.Machine] {
			r.Add(Violation, "4.rented-twice", "%s", m.Machine)
		}
		rented[m.Machine] = true
		if budget := e.budgetFor(m); e.spend(m.Rented) > budget {
			r.Add(Violation, "4.ledger", "renting %s at %v takes the ledger to %d, of %d", m.Machine, m.Rented, e.spend(m.Rented), budget)
		} else if k := e.asked(m.Machine); k > 0 && e.Versions[k].CutPending {
			r.Add(Violation, "4.ledger", "version %d asks for %s while a cut is pending", e.Versions[k].Version, m.Machine)
		}
	}
	// over says, for each budget that the ledger has yet to meet, how long it has been above it. A further cut doesn't
	// give an earlier one more time.
	over := map[int64]time.Duration{}
	orphaned := map[string]time.Duration{}
	for at := e.Start; at < e.End; at += step {
		if e.cloudAway(at) {
			continue
		}
		v, spend := e.latest(at), e.spend(at)
		next := map[int64]time.Duration{v.Budget: step}
		for budget, span := range over {
			raised := max(budget, v.Budget)
			next[raised] = max(next[raised], span+step)
		}
		maps.DeleteFunc(next, func(budget int64, _ time.Duration) bool { return spend <= budget })
		over = next
		for budget, span := range over {
			if span == grace+2*step {
				r.Add(Violation, "4.cut", "at %v the ledger is %d, and has been over the budget of %d for %v", at, spend, budget, grace)
			}
		}
		if e.Lag > 0 && over[v.Budget] > step && !v.CutPending {
			r.Add(Violation, "4.cut", "at %v the ledger is %d of %d, and version %d doesn't call the cut pending", at, spend, v.Budget, v.Version)
		}
		for _, m := range e.Ledger {
			if m.Rented <= at && at < m.Ended && v.state(m.Machine) == "" {
				orphaned[m.Machine] += step
				if orphaned[m.Machine] == grace+2*step {
					r.Add(Violation, "4.orphan", "at %v %s has been out of the pool for %v", at, m.Machine, grace)
				}
			}
		}
	}
}

func (v *Version) price() (sum int64) {
	for _, g := range v.Pool {
		sum += g.Price * int64(len(g.Machines))
	}
	return sum
}

// budgetFor returns the budget that a rent must fit. On a cloud with habits, a request may land within the budget that
// it was saved under, while a later cut is pending.
func (e *Evidence) budgetFor(m Rental) int64 {
	budget := e.budgetAround(m.Rented)
	if k := e.asked(m.Machine); k >= 0 && e.Lag > 0 && e.latest(m.Rented).CutPending {
		return max(budget, e.Versions[k].Budget)
	}
	return budget
}

// asked returns the index of the first version that holds a machine's request, or -1.
func (e *Evidence) asked(machine string) int {
	for i := range e.Versions {
		for _, request := range e.Versions[i].Requests {
			if slices.Contains(request.Machines, machine) {
				return i
			}
		}
	}
	return -1
}

// budgetAround returns the highest budget that may have been in force at that time, which is known only to within Slack.
func (e *Evidence) budgetAround(at time.Duration) int64 {
	budget := e.latest(at - e.Slack).Budget
	for i := range e.Versions {
		if seen := e.Versions[i].At; (seen - at).Abs() <= e.Slack {
			budget = max(budget, e.latest(seen).Budget)
		}
	}
	return budget
}

func (e *Evidence) spend(at time.Duration) (sum int64) {
	for _, m := range e.Ledger {
		if m.Rented <= at && at < max(m.Ended, m.Rented+e.MinimumBill) {
			sum += m.Price
		}
	}
	return sum
}

// cloudAway reports whether the cloud answers no controller that is in touch with a majority.
func (e *Evidence) cloudAway(at time.Duration) bool {
	cutOff := map[string]bool{}
	for _, f := range e.Faults {
		switch {
		case !f.during(at, at):
		case f.Role == "cloud" && f.cuts("controller") && f.Leader == "":
			return true
		case f.Role == "controller" && f.cuts("cloud"):
			for _, n := range f.Nodes {
				cutOff[n] = true
			}
		}
	}
	return len(cutOff) >= e.Controllers || e.noMajority(at, at)
}
