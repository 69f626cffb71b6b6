package judge

import "time"

const grace = 10 * time.Second

// money checks promise 4, and that the operator was told the truth about each budget.
func (e *Evidence) money(r *Report) {
	for i := range e.Versions {
		v := &e.Versions[i]
		var spend int64
		for _, g := range v.Pool {
			spend += g.Price * int64(len(g.Machines))
		}
		if spend > v.Budget {
			r.Add(Violation, "4.version", "version %d spends %d of %d", v.Version, spend, v.Budget)
		}
		// Only a version's first sighting tells when it was saved.
		if (i == 0 || e.Versions[i-1].Version != v.Version) && !e.ordered(v.Budget, v.At) {
			r.Add(Violation, "4.operator", "version %d, saved at %v, has a budget of %d, which isn't the operator's", v.Version, v.At, v.Budget)
		}
	}
	if last := e.latest(Never); !e.ordered(last.Budget, Never-e.Slack) {
		r.Add(Violation, "4.operator", "the run ends on a budget of %d, which isn't the operator's", last.Budget)
	}
	rented := map[string]bool{}
	for _, m := range e.Ledger {
		if rented[m.Machine] {
			r.Add(Violation, "4.rented-twice", "%s", m.Machine)
		}
		rented[m.Machine] = true
		if budget := e.budgetAround(m.Rented); e.spend(m.Rented) > budget {
			r.Add(Violation, "4.ledger", "renting %s at %v takes the ledger to %d, of %d", m.Machine, m.Rented, e.spend(m.Rented), budget)
		}
	}
	var over time.Duration
	var budget int64
	orphaned := map[string]time.Duration{}
	for at := e.Start; at < e.End; at += step {
		if e.cloudAway(at) {
			continue
		}
		v := e.latest(at)
		if over += step; e.spend(at) <= v.Budget || v.Budget < budget {
			over = 0
		} else if over == grace+2*step {
			r.Add(Violation, "4.cut", "at %v the ledger is %d, and has been over the budget of %d for 10 s", at, e.spend(at), v.Budget)
		}
		budget = v.Budget
		for _, m := range e.Ledger {
			if m.Rented <= at && at < m.Ended && v.state(m.Machine) == "" {
				if orphaned[m.Machine] += step; orphaned[m.Machine] == grace+2*step {
					r.Add(Violation, "4.orphan", "at %v %s has been out of the pool for 10 s", at, m.Machine)
				}
			}
		}
	}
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

// ordered reports whether a version saved at that time may have that budget: the last that was acknowledged, or one
// asked for since and not refused.
func (e *Evidence) ordered(budget int64, at time.Duration) bool {
	ok := budget == e.Budget
	for _, f := range e.Faults {
		switch {
		case f.Kind != "budget" || f.Unsaved || f.At > at+e.Slack:
		case !f.Unsure && f.Until < at-e.Slack:
			ok = budget == f.Amount
		default:
			ok = ok || budget == f.Amount
		}
	}
	return ok
}

func (e *Evidence) spend(at time.Duration) (sum int64) {
	for _, m := range e.Ledger {
		if m.Rented <= at && at < m.Ended {
			sum += m.Price
		}
	}
	return sum
}

func (e *Evidence) cloudAway(at time.Duration) bool {
	return e.anyFault(func(f *Fault) bool { return f.Role == "cloud" && f.cuts("controller") && f.during(at, at) })
}
