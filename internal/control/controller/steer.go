package controller

import (
	"reflect"
	"time"

	"larkspur/internal/control/plan"
	"larkspur/internal/control/pool"
)

// steering is a steward's memory of its choices of moves.
type steering struct {
	idle     *pool.Situation // the latest that called for no move; it isn't planned for again
	choosing int             // choices that ran late, and are still being worked out
	chosen   *pool.Moves     // what the last of those gave
	previous *pool.Moves     // the latest choice
}

// steer adds to a draft the moves that bring the pool closer to its target, and calls next. If the planner is late, it
// evicts what a cut calls for, or rents a stopgap. A round that serves an operator's edit waits longer for it.
func (l *steward) steer(d *draft, edited bool, next func(target plan.Plan)) {
	able := l.ableToSteer(d)
	if !edited && !able {
		next(plan.Plan{})
		return
	}
	s, m, previous := l.survey(d).ForPlanning(), l.chosen, l.previous
	l.chosen = nil
	finish := func() {
		l.evict(d, s, m.Target.Pool)
		l.idle = nil
		if able {
			l.carryOut(d, m)
			l.previous = m
			if m.None() && !edited {
				l.idle = s
			}
		}
		next(m.Target)
	}
	makeDo := func() {
		l.hurried = true
		if edited {
			l.evict(d, s, s.Affordable(s.Count(func(_ int, k pool.Stock) int { return k.Held() }))) // the mix that works, made smaller
		}
		if able {
			l.carryOut(d, pool.Stopgap(s, l.plannedEfficiency(d, s)).Within(previous))
		}
		next(plan.Plan{})
	}
	ask := func(timeout time.Duration) {
		l.promptly(timeout, func() { m = pool.Choose(s, previous) }, finish,
			func() { l.choosing++; makeDo() },
			func() { l.choosing, l.chosen, l.previous = l.choosing-1, m, m })
	}
	switch {
	case m != nil && reflect.DeepEqual(s, m.Situation):
		finish()
	case edited:
		ask(l.patience())
	case l.choosing > 0:
		makeDo()
	case reflect.DeepEqual(s, l.idle):
		next(plan.Plan{})
	default:
		ask(plannerTimeout)
	}
}

// plannedEfficiency returns the share of its limit that a pool is likely to be rated for in the planned workload, or 0
// if that isn't known. The latest rating tells only if it was for the same workload.
func (l *steward) plannedEfficiency(d *draft, s *pool.Situation) float64 {
	if reflect.DeepEqual(s.Settings.Workload, d.base.Settings.Workload) {
		return l.efficiency
	}
	if m := l.previous; m != nil && m.Target.LimitQPS > 0 {
		return m.Target.RatedQPS / m.Target.LimitQPS
	}
	return 0
}

// ableToSteer reports whether the leader knows enough to change the pool.
func (l *leader) ableToSteer(d *draft) bool {
	now, joined := l.env.Now(), len(d.membership().Dispatchers)
	if joined == 0 {
		return false
	}
	if l.gathered == 0 {
		l.gathered = now + gatherFor
	}
	if joined < l.opts.Dispatchers && l.state.Version.Machines == 0 && now < l.gathered {
		return false
	}
	return l.health.informed(now) && (l.opts.Provider == nil || l.ledger.Listed())
}

func (l *steward) carryOut(d *draft, m *pool.Moves) {
	drain := func(n int, cause string, match func(Machine) bool) {
		if n > 0 {
			victims := l.victims(d, match)
			for _, v := range victims[:min(n, len(victims))] {
				d.move(v, Draining, cause)
			}
		}
	}
	for i := range m.Stock {
		t := &m.Settings.Catalog.Types[i]
		// Until the cloud has been counted, nothing could be rented in the place of a machine that looks spare.
		drain(m.DropIdle[i]+m.DropServing[i], "not needed", func(x Machine) bool {
			return x.Type == t.Name && l.stays(x) && ((l.state.Counted() && !l.state.Rebuilding) || x.Stage == Requested)
		})
		drain(m.DropExpendable[i], "unwell, and making room for their replacements", func(x Machine) bool {
			return x.Type == t.Name && l.troubles.replacing(x) && l.expendable(d, x.Name) && (l.state.Counted() || l.failed(x.Name))
		})
		drain(m.DropReplaced[i], "unwell, and replaced", func(x Machine) bool { return x.Type == t.Name && l.troubles.replacing(x) })
		drain(m.DropWarned[i], "drained ahead of their reclaim", func(x Machine) bool { return x.Type == t.Name && x.Stage == Warned })
		if m.Rent[i] > 0 {
			l.order(d, t, m.Rent[i])
		}
	}
	// A new number of cells moves most machines, so it doesn't fall for a pool that is only passing through.
	settled := m.None() && !m.Any(func(k pool.Stock) bool { return k.Coming+k.Warned+k.Leaving+k.Unwell > 0 })
	cells, was := m.Target.Cells, d.membership().Cells
	if m.Shifting {
		cells, settled = m.CellsOnTheWay(was), true
		if cells > was && l.cellsMayDip(d, m) {
			cells = was
		}
	}
	if cells > was || (cells > 0 && cells < was && settled) {
		d.editMembership().Cells = cells
		d.note("cells set to %d", cells)
	}
	if homes, ok := m.Homes(d.membership().CellCount()); ok && !reflect.DeepEqual(homes, d.membership().Homes) {
		d.editMembership().Homes = homes
		d.note("zones dealt out to the cells")
	}
}

// cellsMayDip reports whether more cells might rate a version under what its weight rests on. Smaller cells are less
// efficient, so a pool that has only just outgrown its cells keeps them until its rating has made up for that.
func (l *steward) cellsMayDip(d *draft, m *pool.Moves) bool {
	const littleGrowth = 1.1
	old, now := &d.base.Rating, Rating{Healthy: m.Healthy(), Degraded: d.base.Rating.Degraded}
	return m.Growing && now.Includes(old) && m.Limit(now.Healthy) < littleGrowth*old.LimitQPS &&
		(l.propped || plan.Arrange(m.Request(), old.Healthy).Cells <= d.membership().Cells)
}
