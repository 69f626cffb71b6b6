package check

import (
	"reflect"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/plan"
	"larkspur/lab/record"
)

const (
	// reaction is how long the controllers may take to rent replacements.
	reaction = 20 * time.Second
	// Whether the demand is ruled out is asked once a second, or maxLooks times in a longer run.
	maxLooks = 1000
	// mixSlack allows for another mix of types being rated at a slightly lower share of its limit than the present one.
	mixSlack = 0.98
)

// fixedDemand returns the rate that the operator asked for, or 0 without a fixed one.
func (j *judge) fixedDemand() float64 {
	if demand := j.run.Scenario.Demand(); !demand.Auto {
		return demand.QPS
	}
	return 0
}

// demandOwed returns when load up to a fixed demand counts as at or below the rating, whatever the rating was.
func (j *judge) demandOwed() spans {
	demand := j.fixedDemand()
	// One of several models may be short of its share of the demand, though the ratings' sum isn't.
	mayBeShort := func(v record.Version) bool { return v.RatedQPS < demand || j.run.Scenario.ModelCount() > 1 }
	if demand == 0 || !slices.ContainsFunc(j.Versions, mayBeShort) {
		return nil
	}
	return j.settled(j.ruledOut(demand))
}

// settled returns the run's time outside some setbacks, every event, and the times when nothing could be rented. The pool
// takes a while to recover from each.
func (j *judge) settled(others []Span) spans {
	setbacks := slices.Concat(others, j.reach.cloudSilent().or(j.outOfRentTokens()))
	for _, f := range j.facts.Faults {
		harmless := f.Kind == record.Restart || f.Kind == record.Price || f.Kind == record.SpotPrice
		if !harmless && (f.Kind != record.Noise || opensWindow(&f)) {
			setbacks = append(setbacks, Span{f.At, f.At})
		}
	}
	for _, p := range j.run.Phases()[1:] {
		setbacks = append(setbacks, Span{p.At, p.At})
	}
	for i, s := range setbacks {
		setbacks[i] = Span{s.From - j.run.ClockError, j.recovered(s.To)}
	}
	return spans{{0, j.run.End()}}.minus(union(setbacks))
}

// recovered returns when the replacements for something that happened at t should serve. Their boot time is the
// catalog's, for the slowest type that was booting then, or was rented in time.
func (j *judge) recovered(t time.Duration) time.Duration {
	rented := map[string]bool{}
	for _, r := range j.facts.Ledger {
		if min(r.Booted, r.Ended) >= t-j.run.ClockError-j.lookEvery() && r.Rented <= later(t, reaction) {
			rented[r.Type] = true
		}
	}
	var boot time.Duration
	for _, machineType := range j.fleet.actual.Types {
		if rented[machineType.Name] {
			boot = max(boot, machineType.Boot)
		}
	}
	return later(t, reaction+boot)
}

func (j *judge) lookEvery() time.Duration { return max(time.Second, j.run.End()/maxLooks) }

// ruledOut returns when the budget, the quotas, sold-out types, lost zones or the surviving dispatchers ruled the demand out.
//
// No pool reaches its limit, so the best pool on offer is taken to be rated at the share of its limit that the present
// pool is. To keep a low rating from excusing itself, that share is at least the promise's minRating, or the first pool's.
func (j *judge) ruledOut(demand float64) (out spans) {
	s, dispatchers, every := j.run.Scenario, j.dispatchersLimit(), j.lookEvery()
	first := j.marketAt(0)
	firstShare, firstBest := j.run.RatedQPS/j.fleet.limit(first.working, s.Workload.Classes), first.best(0, s.Workload.Classes)
	for t := time.Duration(0); t < j.run.End(); t += every {
		m, v, classes := j.marketAt(t), j.Versions.At(t), j.run.ClassesAt(t)
		share := min(1, firstShare)
		if limit := j.fleet.limit(m.working, v.Workload.Classes); limit > 0 {
			share = min(share, v.RatedQPS/limit)
			if share < usualMinRating {
				share = min(firstShare, max(share, minRating(m.best(0, classes), classes)))
			}
		}
		// The first pool shows what can be had while nothing has got worse, even if that takes the last cent.
		firstSufficed := j.run.RatedQPS >= demand && firstShare <= 1
		firstApplies := firstSufficed && !m.noisy && reflect.DeepEqual(classes, s.Workload.Classes)
		shown := firstApplies && m.best(0, classes) >= firstBest*(1-1e-9)
		// Machines come whole, so the price of one may go unspent.
		if dispatchers(t, demand, classes) < demand || !shown && mixSlack*share*(m.best(m.dearest, classes)+j.fleet.limit(m.slowed, classes)*m.speed) < demand {
			out = out.extend(Span{t - every, t + every})
		}
	}
	return out
}

// market is what could be rented or kept at one moment.
type market struct {
	fleet   *fleet
	types   []catalog.Type // with the prices and quotas of that moment
	budget  catalog.Money
	dearest catalog.Money
	noisy   bool
	delay   time.Duration // the most on any machine's path
	working census
	// Slowed machines keep their part of the budget and the quota, and have at least this share of their speed.
	slowed census
	speed  float64
}

// best returns the limit of the best pool that leaves some of the budget unspent.
func (m *market) best(unspent catalog.Money, classes []catalog.Class) float64 {
	if len(m.types) == 0 || m.budget <= unspent {
		return 0
	}
	if m.fleet.pools != nil {
		return m.bestForPipeline(unspent, classes)
	}
	return plan.BudgetLimit(&catalog.Catalog{Types: m.types}, shortened(classes, m.delay), m.budget-unspent)
}

// marketAt returns what the controllers had to choose from at t. Machines that are slowed, about to be reclaimed, or
// still billed after their end tie up their part of the budget.
func (j *judge) marketAt(t time.Duration) *market {
	fl := j.fleet
	m := &market{fleet: fl, budget: j.Versions.At(t).Budget, delay: fl.maxDelay("", t), working: census{}, slowed: census{}, speed: 1}
	m.noisy = slices.ContainsFunc(fl.noise, func(n noise) bool { return n.At <= t && t < later(n.Until, Window) })
	kept, tied, paid := map[string]int{}, map[string]int{}, map[string]catalog.Money{}
	for i := range j.facts.Ledger {
		r := &j.facts.Ledger[i]
		if t >= r.Ended && t < r.BilledUntil() {
			m.budget -= r.MaxPrice()
		}
		if t < r.Rented || t >= r.Ended {
			continue
		}
		k := kind{r.Type, fl.maxDelay(r.Machine, t), fl.models[r.Machine]}
		m.delay = max(m.delay, k.delay)
		switch f := fl.faultAt(r.Machine, t); {
		case f == nil:
			kept[r.Type]++
			if r.Booted <= t && fl.wanted[r.Machine].has(t) {
				m.working[k]++
			}
			paid[r.Type] = max(paid[r.Type], r.MaxPrice())
		case f.Kind == record.Slow:
			m.slowed[k], m.speed = m.slowed[k]+1, min(m.speed, 1/f.Factor)
			fallthrough
		case f.Kind == record.Reclaim:
			tied[r.Type], m.budget = tied[r.Type]+1, m.budget-r.MaxPrice()
		} // any other victim can be released at once
	}
	lost := lostAt(j.run.Scenario, t)
	for _, machineType := range fl.actual.Types {
		if slices.Contains(lost, machineType.Zone) {
			continue
		}
		price, soldOut := j.offer(&machineType, t)
		machineType.Price = max(price, paid[machineType.Name])
		limited := soldOut || machineType.MaxCount > 0
		machineType.MaxCount = max(0, machineType.MaxCount-tied[machineType.Name])
		if soldOut {
			machineType.MaxCount = kept[machineType.Name]
		}
		if !limited || machineType.MaxCount > 0 {
			m.types, m.dearest = append(m.types, machineType), max(m.dearest, machineType.Price)
		}
	}
	return m
}

// faultAt returns a fault that a machine suffered at t, if any. A notice counts for its last window, when the machine's
// replacement must be paid for beside it.
func (fl *fleet) faultAt(machine string, t time.Duration) *record.Fault {
	for _, f := range fl.hit[machine] {
		reclaimed := f.Kind == record.Reclaim && t >= max(f.At, f.Until-Window)
		unannounced := f.Kind != record.Reclaim && f.Kind != record.Restart
		underWay := f.At <= t && t < f.Until
		if reclaimed || unannounced && underWay {
			return f
		}
	}
	return nil
}

// offer returns what the scenario has made of a type by t.
func (j *judge) offer(machineType *catalog.Type, t time.Duration) (price catalog.Money, soldOut bool) {
	price = machineType.Price
	var market catalog.Money
	for _, e := range j.run.Scenario.Events {
		switch {
		case e.At > t:
		case e.Price != nil && e.Price.Type == machineType.Name:
			price = e.Price.Price
		case e.SpotPrice != nil && e.SpotPrice.Type == machineType.Name:
			market = e.SpotPrice.Price
		case e.Reclaim != nil && e.Reclaim.Type == machineType.Name:
			// A reclaim waits for a cloud that is down.
			down := j.reach.all(node.Cloud, func(cloud node.Peer) spans { return j.reach.apart(cloud, cloud) })
			soldOut = soldOut || t < later(down.after(e.At, 1), e.Reclaim.SoldOutFor)
		}
	}
	return price, soldOut || market > price
}
