package pool

import (
	"cmp"
	"reflect"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/plan"
)

// Reconciler keeps one pool true to its situation, from round to round. All that it holds only saves work or steadies the pool,
// so its zero value is ready, and a new leader starts from that.
type Reconciler struct {
	idle       *Situation // the latest that called for no move; it isn't planned for again
	choosing   int        // choices that ran late, and are still being worked out
	chosen     *Moves     // what the last of those gave
	previous   *Moves     // the latest choice
	passedOver int        // as in a job

	rater
	trimmer trimmer
	limits  typeLimits
}

// Copy returns a reconciler for a dry run, which starts from the same target.
func (r *Reconciler) Copy() *Reconciler {
	return &Reconciler{previous: r.previous, idle: r.idle, limits: r.limits, rater: rater{efficiency: r.efficiency}}
}

// Latest returns the latest choice, or nil. The caller must not change it.
func (r *Reconciler) Latest() *Moves { return r.previous }

// Sleep forgets the target of a pool that has no machines and wants none.
func (r *Reconciler) Sleep() { r.previous, r.idle = nil, nil }

// Choice is what one round is to do for a pool.
type Choice struct {
	Situation *Situation // as it was planned for
	// Moves is nil if the pool is idle. If the planner was Late, they are a stopgap or a trim.
	Moves  *Moves
	Late   bool
	Target plan.Plan
}

// Choose asks the planner for the moves that bring a pool closer to its target, unless they are known. Call the result once the
// planner has been awaited. A round that serves an operator's edit waits longer.
func (r *Reconciler) Choose(p *Planner, rated *Situation, edited bool) func() Choice {
	s, m, previous := rated.forPlanning(), r.chosen, r.previous
	r.chosen = nil
	trims, trimmed := r.trimmer.made, func() *Moves { return nil }
	j := &job{
		work: func() { m = choose(s, previous) }, patient: edited, passedOver: &r.passedOver,
		late: func() { r.choosing++ },
		finally: func() {
			r.choosing--
			if r.trimmer.made == trims {
				r.chosen, r.previous = m, m
			}
		},
	}
	switch {
	case m != nil && reflect.DeepEqual(s, m.Situation):
		j.done = true
	case r.choosing == 0 && reflect.DeepEqual(s, r.idle):
		r.idle = s // whose slices the next situation is likelier to share, which makes it quicker to compare
		return func() Choice { return Choice{Situation: s, Target: previous.Target} }
	case r.choosing == 0 || edited:
		p.ask(j)
	case !previous.settles(s):
		trimmed = r.trimmer.ask(p, s)
	}
	r.idle = nil
	return func() Choice {
		if j.done {
			return Choice{Situation: s, Moves: m, Target: m.Target}
		}
		if moves := trimmed(); moves != nil {
			return Choice{Situation: s, Late: true, Moves: moves}
		}
		return Choice{Situation: s, Late: true, Moves: stopgap(s, r.plannedEfficiency(s, rated)).within(previous)}
	}
}

// Adopt makes a choice the one that the next starts from.
func (r *Reconciler) Adopt(c Choice, edited bool) {
	if c.Moves == nil || c.Late {
		return
	}
	r.previous = c.Moves
	if c.Moves.None() && !edited {
		r.idle = c.Situation
	}
}

// Kept returns the machines that a budget cut should leave. Without a target, that is the mix that works, made smaller.
func (c Choice) Kept() plan.Pool {
	if s := c.Situation; c.Late {
		return s.affordable(s.Count(func(_ int, k Stock) int { return k.Held() }))
	}
	return c.Target.Pool
}

// Taken is what other pools have rented since a round's situations were made.
type Taken struct {
	Machines int
	ByType   map[string]int // by plain name, since pools share the cloud's quotas
}

// Take counts the moves' rentals as taken, and reports true, unless they rest on money, a quota or launches that other pools have
// taken meanwhile. The pool must then be planned again.
func (t *Taken) Take(m *Moves, spare catalog.Money) bool {
	machines, price, overQuota := 0, money(0), false
	for i, n := range m.Rent {
		machineType, k := &m.Settings.Catalog.Types[i], m.Stock[i]
		plain, _ := catalog.Untagged(machineType.Name)
		k.Others += t.ByType[plain]
		overQuota = overQuota || n > k.Room(machineType, m.Free)
		machines += n
		price += money(n) * machineType.Price
	}
	overRation := m.Ration != nil && machines <= m.Ration.Launches && machines+t.Machines > m.Ration.Launches
	contested := machines > 0 && t.Machines > 0
	overLimit := price > spare || overQuota || overRation
	if contested && overLimit {
		return false
	}
	for i, n := range m.Rent {
		plain, _ := catalog.Untagged(m.Settings.Catalog.Types[i].Name)
		t.ByType[plain] += n
	}
	t.Machines += machines
	return true
}

// plannedEfficiency returns the share of its limit that a pool is likely to be rated for in the planned workload, or 0
// if that isn't known. The latest rating tells only if it was for the same workload.
func (r *Reconciler) plannedEfficiency(planned, rated *Situation) float64 {
	if reflect.DeepEqual(&planned.Settings.Workload, cmp.Or(r.ratedFor, &rated.Settings.Workload)) {
		return r.efficiency
	}
	if m := r.previous; m != nil && m.Target.LimitQPS > 0 {
		return m.Target.RatedQPS / m.Target.LimitQPS
	}
	return 0
}

// Cost estimates what it costs to hold a rate, from the latest target. It is at most limit, and is that without a target.
func (r *Reconciler) Cost(qps float64, limit catalog.Money) catalog.Money {
	switch p := r.previous; {
	case qps == 0:
		return 0
	case p == nil || p.Target.RatedQPS == 0:
		return limit
	case !p.Target.Short && qps >= p.Settings.DemandQPS:
		return min(limit, p.Target.Price)
	default:
		return catalog.Money(min(float64(limit), float64(p.Target.Price)*qps/p.Target.RatedQPS))
	}
}

// SteadyBudget returns the budget to plan with, for a pool whose allowance moves with what the others spend. A new budget makes
// the planner choose again, so a target that still fits keeps the one that it was chosen for.
func (r *Reconciler) SteadyBudget(allowance, spent catalog.Money, demandQPS float64) catalog.Money {
	p := r.previous
	if p == nil || p.Target.Short || p.Settings.Budget == 0 {
		return allowance
	}
	sameDemand := demandQPS > 0 && demandQPS == p.Settings.DemandQPS
	if sameDemand && max(p.Target.Price, spent) <= min(allowance, p.Settings.Budget) {
		return p.Settings.Budget
	}
	return allowance
}

// typeLimits remembers the result of Limits, and what it was for.
type typeLimits struct {
	catalog  *catalog.Catalog
	workload *catalog.Workload
	qps      []float64
}

// Limits returns the limit of one machine of each type, in the planned workload.
func (r *Reconciler) Limits(s *Settings) []float64 {
	l := typeLimits{new(s.Catalog), new(*s.PlannedWorkload()), r.limits.qps}
	if !reflect.DeepEqual(l.catalog, r.limits.catalog) || !reflect.DeepEqual(l.workload, r.limits.workload) {
		l.qps = nil
		limit := plan.Limiter(l.catalog, l.workload)
		for _, t := range s.Catalog.Types {
			l.qps = append(l.qps, limit(plan.Pool{t.Name: 1}))
		}
	}
	r.limits = l
	return l.qps
}

// Cells returns how many cells a pool should have once some moves are made, given its present cells and its saved rating.
func (r *Reconciler) Cells(m *Moves, was int, saved *Rating) int {
	// A new number of cells moves most machines, so it doesn't fall for a pool that is only passing through.
	settled := m.None() && !m.Any(func(k Stock) bool { return k.Coming+k.Warned+k.Leaving+k.Unwell > 0 })
	cells := m.Target.Cells
	if m.Shifting {
		cells, settled = m.cellsOnTheWay(was), true
		if cells > was && r.cellsMayDip(m, was, saved) {
			return was
		}
	}
	// A shared pool's copies are gathered by cell, so it keeps its cells until they are far off.
	if nearly := 3*cells >= 2*was && 3*cells <= 4*was; nearly && m.Settings.Sharing.Models > 1 {
		return was
	}
	if cells > was || (cells > 0 && settled) {
		return cells
	}
	return was
}

// cellsMayDip reports whether more cells might rate a version under what its weight rests on. Smaller cells are less
// efficient, so a pool that has only just outgrown its cells keeps them until its rating has made up for that.
func (r *Reconciler) cellsMayDip(m *Moves, cells int, old *Rating) bool {
	const littleGrowth = 1.1
	now := Rating{Healthy: m.Healthy(), Degraded: old.Degraded}
	barelyGrown := m.Growing && now.includes(old) && m.Limit(now.Healthy) < littleGrowth*old.LimitQPS
	return barelyGrown && (r.propped || plan.Arrange(m.Request(), old.Healthy).Cells <= cells)
}
