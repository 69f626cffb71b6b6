package control

import (
	"reflect"

	"larkspur/internal/plan"
)

// steering is the leader's memory of its choices.
type steering struct {
	idle     *situation // the latest that called for no move; it isn't planned for again
	choosing bool       // in the background
	chosen   *moves     // what that gave
}

// steer adds to a draft the moves that bring the pool closer to its target, and calls next. Only an edit's round is
// sure to get the target.
//
// A plan for a new kind of pool can take seconds, and a rating that must fall can't wait that long. So a routine round
// starts the choice in the background, and a later round carries it out.
func (l *leader) steer(d *draft, edited bool, next func(target plan.Plan)) {
	able := l.ableToSteer(d)
	if !edited && (!able || l.choosing) {
		next(plan.Plan{})
		return
	}
	s, m := l.survey(d), l.chosen
	l.chosen = nil
	finish := func() {
		l.evict(d, s, m.target.Pool)
		if l.idle = nil; able {
			l.carryOut(d, m)
			if m.none() && !edited {
				l.idle = s
			}
		}
		next(m.target)
	}
	switch {
	case m != nil && reflect.DeepEqual(s, m.situation):
		finish()
	case edited || m != nil:
		// Where things moved on meanwhile, the round waits, or it might never catch up. A second plan is quick.
		l.offLoop(func() { m = choose(s) }, finish)
	case reflect.DeepEqual(s, l.idle):
		next(plan.Plan{})
	default:
		l.choosing = true
		l.offLoop(func() { m = choose(s) }, func() {
			l.choosing, l.chosen = false, m
			l.wake()
		})
		next(plan.Plan{})
	}
}

// ableToSteer reports whether the leader knows enough to change the pool.
func (l *leader) ableToSteer(d *draft) bool {
	now, joined := l.env.Now(), len(d.roster().Dispatchers)
	if joined == 0 {
		return false
	}
	if l.gathered == 0 {
		l.gathered = now + gatherFor
	}
	if joined < l.opts.Dispatchers && l.state.Version.Machines == 0 && now < l.gathered {
		return false
	}
	return l.health.informed(now) && (l.opts.Provider == nil || l.account.listed)
}

func (l *leader) carryOut(d *draft, m *moves) {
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
		drain(m.dropIdle[i]+m.dropServing[i], "not needed", func(x Machine) bool { return x.Type == t.Name && x.lasting() })
		drain(m.dropWarned[i], "drained ahead of their reclaim", func(x Machine) bool { return x.Type == t.Name && x.Stage == Warned })
		if m.rent[i] > 0 {
			order(d, t, m.rent[i])
		}
	}
	// A new number of cells moves most machines, so it doesn't fall for a pool that is only passing through.
	settled := m.none() && !m.any(func(k stock) bool { return k.Coming+k.Warned+k.Leaving > 0 })
	if cells, was := m.target.Cells, d.roster().Cells; cells > was || (cells > 0 && cells < was && settled) {
		d.editRoster().Cells = cells
		d.note("cells set to %d", cells)
	}
}
