package pool

import (
	"larkspur/internal/base/config"
	"larkspur/internal/control/plan"
)

// cellsOnTheWay returns the cells for a version that a rollout makes many times larger or smaller. They follow the machines
// that serve and not the target, since the rating assumes that, but a machine that is being replaced changes nothing.
func (m *Moves) cellsOnTheWay(was int) int {
	cells := func(with func(Stock) int) int {
		return plan.Arrange(m.Request(), m.Count(func(i int, k Stock) int {
			return k.Serving + k.Warned + k.Own + k.UnwellRated - m.DropServing[i] + with(k)
		})).Cells
	}
	if len(m.Healthy()) == 0 {
		return m.Target.Cells
	}
	return max(cells(func(Stock) int { return 0 }), min(was, cells(func(k Stock) int { return k.Coming + k.Missing })))
}

// Homes returns the cells that the target's machines belong to. It reports false for moves without a target, such as a stopgap.
func (m *Moves) Homes(cells int) (config.Homes, bool) {
	if len(m.Target.Pool) == 0 {
		return nil, false
	}
	pool := m.Count(func(i int, k Stock) int { return m.wanted(i) + k.Own })
	return config.Homes(plan.Homes(m.Request(), pool, cells)), true
}
