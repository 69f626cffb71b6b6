package controller

import (
	"reflect"
	"time"

	"larkspur/internal/control/plan"
)

// steering is a steward's memory of its choices of moves.
type steering struct {
	idle     *situation // the latest that called for no move; it isn't planned for again
	choosing int        // choices that ran late, and are still being worked out
	chosen   *moves     // what the last of those gave
	previous *moves     // the latest choice
}

// steer adds to a draft the moves that bring the pool closer to its target, and calls next. If the planner is late, it
// evicts what a cut calls for, or rents a stopgap. A round that serves an operator's edit waits longer for it.
func (l *steward) steer(d *draft, edited bool, next func(target plan.Plan)) {
	able := l.ableToSteer(d)
	if !edited && !able {
		next(plan.Plan{})
		return
	}
	s, m, previous := l.survey(d).forPlanning(), l.chosen, l.previous
	l.chosen = nil
	finish := func() {
		l.evict(d, s, m.target.Pool)
		l.idle = nil
		if able {
			l.carryOut(d, m)
			l.previous = m
			if m.none() && !edited {
				l.idle = s
			}
		}
		next(m.target)
	}
	makeDo := func() {
		l.hurried = true
		if edited {
			l.evict(d, s, s.affordable(s.pool(func(_ int, k stock) int { return k.held() }))) // the mix that works, made smaller
		}
		if able {
			l.carryOut(d, stopgap(s, l.plannedEfficiency(d, s)).within(previous))
		}
		next(plan.Plan{})
	}
	ask := func(timeout time.Duration) {
		l.promptly(timeout, func() { m = choose(s, previous) }, finish,
			func() { l.choosing++; makeDo() },
			func() { l.choosing, l.chosen, l.previous = l.choosing-1, m, m })
	}
	switch {
	case m != nil && reflect.DeepEqual(s, m.situation):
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
func (l *steward) plannedEfficiency(d *draft, s *situation) float64 {
	if reflect.DeepEqual(s.Settings.Workload, d.base.Settings.Workload) {
		return l.efficiency
	}
	if m := l.previous; m != nil && m.target.LimitQPS > 0 {
		return m.target.RatedQPS / m.target.LimitQPS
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

func (l *steward) carryOut(d *draft, m *moves) {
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
		drain(m.dropIdle[i]+m.dropServing[i], "not needed", func(x Machine) bool {
			return x.Type == t.Name && l.stays(x) && ((l.state.Counted() && !l.state.Rebuilding) || x.Stage == Requested)
		})
		drain(m.dropExpendable[i], "unwell, and making room for their replacements", func(x Machine) bool {
			return x.Type == t.Name && l.troubles.replacing(x) && l.expendable(d, x.Name) && (l.state.Counted() || l.failed(x.Name))
		})
		drain(m.dropReplaced[i], "unwell, and replaced", func(x Machine) bool { return x.Type == t.Name && l.troubles.replacing(x) })
		drain(m.dropWarned[i], "drained ahead of their reclaim", func(x Machine) bool { return x.Type == t.Name && x.Stage == Warned })
		if m.rent[i] > 0 {
			l.order(d, t, m.rent[i])
		}
	}
	// A new number of cells moves most machines, so it doesn't fall for a pool that is only passing through.
	settled := m.none() && !m.any(func(k stock) bool { return k.Coming+k.Warned+k.Leaving+k.Unwell > 0 })
	cells, was := m.target.Cells, d.membership().Cells
	if m.Shifting {
		cells, settled = m.cellsOnTheWay(was), true
		if cells > was && l.cellsMayDip(d, m) {
			cells = was
		}
	}
	if cells > was || (cells > 0 && cells < was && settled) {
		d.editMembership().Cells = cells
		d.note("cells set to %d", cells)
	}
	m.setHomes(d)
}

// cellsOnTheWay returns the cells for a version that a rollout makes many times larger or smaller. They follow the machines
// that serve and not the target, since the rating assumes that, but a machine that is being replaced changes nothing.
func (m *moves) cellsOnTheWay(was int) int {
	cells := func(with func(stock) int) int {
		return plan.Arrange(m.request(), m.pool(func(i int, k stock) int {
			return k.Serving + k.Warned + k.Own + k.UnwellRated - m.dropServing[i] + with(k)
		})).Cells
	}
	if len(m.healthy()) == 0 {
		return m.target.Cells
	}
	return max(cells(func(stock) int { return 0 }), min(was, cells(func(k stock) int { return k.Coming + k.Missing })))
}

// cellsMayDip reports whether more cells might rate a version under what its weight rests on. Smaller cells are less
// efficient, so a pool that has only just outgrown its cells keeps them until its rating has made up for that.
func (l *steward) cellsMayDip(d *draft, m *moves) bool {
	const littleGrowth = 1.1
	old, now := &d.base.Rating, Rating{Healthy: m.healthy(), Degraded: d.base.Rating.Degraded}
	return m.Growing && now.includes(old) && m.limit(now.Healthy) < littleGrowth*old.LimitQPS &&
		(l.propped || plan.Arrange(m.request(), old.Healthy).Cells <= d.membership().Cells)
}
