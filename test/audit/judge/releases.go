package judge

import (
	"slices"
	"strings"
	"time"
)

// overlap is how long a machine may stay beside its replacement, and still count as replaced by it.
const overlap = 30 * time.Second

func inService(state string) bool {
	return !slices.Contains([]string{"", "requested", "booting", "draining"}, state)
}

// releases checks that a machine which a fixed demand or pool needs leaves service only if it was replaced, failed or cut
// from the budget, or has to make room for its replacement.
func (e *Evidence) releases(r *Report) {
	demand := e.Demand
	if e.FixedPool {
		demand = e.servingLimit(e.latest(e.Start))
	}
	versions := e.versionsWithPools()
	for i := 1; i < len(versions); i++ {
		before, v := &versions[i-1], &versions[i]
		needed, wasCut := min(demand, e.servingLimit(before)), false
		for k := i; k > 0 && versions[k].At > v.At-overlap; k-- {
			older, newer := &versions[k-1], &versions[k]
			if newer.At > e.Start {
				needed = min(needed, e.servingLimit(older))
			}
			wasCut = wasCut || newer.Budget < older.Budget && newer.Budget < max(older.price(), e.spend(newer.At))
		}
		if v.At < e.Start || e.servingLimit(v) >= needed*(1-1e-9) {
			continue
		}
		states := v.states()
		for machine, was := range before.states() {
			released := inService(was) && !inService(states[machine])
			if !released || wasCut && !e.fitsAgain(machine, v) {
				continue
			}
			if !e.failed(machine, v.At) && !e.makesRoom(machine, before, v) {
				r.Add(Violation, "2.released", "at %v version %d (%s) lets %s go, which still answers, and leaves a limit of %.0f where %.0f is needed",
					v.At, v.Version, v.Reason, machine, e.servingLimit(v), needed)
			}
		}
	}
}

// versionsWithPools leaves out the versions between a restore and the cloud's first listing, if that comes in time. A restore takes
// its pool from the listings, so these versions have no machines, although all go on serving. The first pool is then held to the last.
func (e *Evidence) versionsWithPools() (versions []Version) {
	for rest := e.Versions; len(rest) > 0; rest = rest[1:] {
		if strings.HasPrefix(rest[0].Reason, "restored from") {
			found := slices.IndexFunc(rest, func(v Version) bool { return len(v.Pool) > 0 })
			if found > 0 && rest[found].At <= rest[0].At+excuse+e.Lag {
				rest = rest[found:]
			}
		}
		versions = append(versions, rest[0])
	}
	return versions
}

// fitsAgain reports whether a version, and each that follows it while the pool is fitted to a cut, has room for a machine.
func (e *Evidence) fitsAgain(machine string, v *Version) bool {
	k := slices.IndexFunc(e.Ledger, func(m Rental) bool { return m.Machine == machine })
	return k < 0 || !slices.ContainsFunc(e.Versions, func(next Version) bool {
		return next.Version >= v.Version && next.At <= v.At+overlap+e.Lag && next.price()+e.Ledger[k].Price > next.Budget
	})
}

// failed reports whether a machine had lately stopped answering, was drained by the operator, or was reclaimed or about to be.
func (e *Evidence) failed(machine string, at time.Duration) bool {
	return e.anyFault(func(f *Fault) bool {
		if f.Kind == "reclaim" {
			taken := slices.ContainsFunc(e.Ledger, func(m Rental) bool { return m.Machine == machine && m.Ended < at && m.Ended >= f.Until-e.Slack })
			warned := f.warns(machine) && f.At <= at+e.Slack
			return warned && (taken || (at-f.Until).Abs() <= excuse+e.Slack)
		}
		removes := f.cuts("dispatcher") || f.Kind == "restart" || f.Kind == "drain"
		return removes && f.hits(machine) && f.during(at-excuse, at+e.Slack)
	})
}

// warns reports whether a notice may be for a machine. One that names none may be for any.
func (f *Fault) warns(machine string) bool {
	return f.Kind == "reclaim" && (f.Nodes == nil || f.hits(machine))
}

// makesRoom reports whether a machine that still answers may go early. The budget can't pay for another beside it, and
// over half of the pool is well. And either something ails it, or it is swapped because the pool is short of the demand.
func (e *Evidence) makesRoom(machine string, before, v *Version) bool {
	var price int64
	var swapped bool
	for _, m := range e.Ledger {
		if follows := v.At-e.Slack <= m.Rented && m.Rented <= v.At+recovery; follows || m.Machine == machine {
			price, swapped = max(price, m.Price, v.Prices[m.Type]), swapped || follows
		}
	}
	spend := max(before.price(), v.price())
	for at := v.At; at <= v.At+recovery; at += time.Second {
		spend = max(spend, e.spend(at))
	}
	if spend+price <= v.Budget {
		return false
	}
	if swapped && before.RatedQPS < e.Demand && e.mostAreWell(before, v.At, &Fault{}) {
		return true
	}
	return e.anyFault(func(f *Fault) bool {
		ails := f.during(v.At-overlap, v.At+e.Slack) && (f.warns(machine) || slices.Contains(f.Nodes, machine))
		return ails && e.mostAreWell(before, min(v.At, f.Until), f)
	})
}

// mostAreWell reports whether over half of a version's machines are unharmed, and don't share a trouble that is noise.
func (e *Evidence) mostAreWell(v *Version, at time.Duration, trouble *Fault) bool {
	var all, well int
	for machine, state := range v.states() {
		if !inService(state) {
			continue
		}
		all++
		if !e.harmed(machine, at, at) && (trouble.Kind != "noise" || !trouble.hits(machine)) {
			well++
		}
	}
	return 2*well > all
}
