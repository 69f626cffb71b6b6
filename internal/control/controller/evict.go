package controller

import (
	"larkspur/internal/control/place"
	"larkspur/internal/control/pool"
	"larkspur/internal/control/store"
)

// victimsIn returns a pool's machines that match, as victims orders them.
func (l *leader) victimsIn(d *store.Draft, p *poolRound, match func(store.Machine) bool) []store.Machine {
	return l.fleet.Victims(d.FindIn(p.tag(), match), d.CellCount(store.LayoutOf(d.Membership(), p.model, p.version)))
}

// evict gives up a pool's part of a budget cut. It takes what is going anyway, then what the target has no place
// for, dear types first, and then whatever it must.
func (l *leader) evict(d *store.Draft, p *poolRound, choice pool.Choice) {
	over := -p.free(d)
	if over <= 0 {
		return
	}
	s, target, cut := choice.Situation, choice.Kept(), l.holdings.Cut()
	take := func(most int, match func(store.Machine) bool) {
		if over <= 0 || most <= 0 {
			return
		}
		for m := range leastHarmful(cut, l.victimsIn(d, p, match)) {
			d.Move(m, store.Evicted, "evicted")
			over, most = over-m.Price, most-1
			if over <= 0 || most == 0 {
				return
			}
		}
	}
	all := d.Base.Version.Machines
	take(all, func(m store.Machine) bool { return m.InPool() && m.Stage == store.Draining })
	take(all, func(m store.Machine) bool { return m.Stage == store.Warned })
	take(all, l.fleet.Replacing)
	for _, i := range s.DearFirst() {
		name := s.Settings.Catalog.Types[i].Name
		take(s.Stock[i].Held()-target[name], func(m store.Machine) bool { return m.Type == name && m.Lasting() })
	}
	take(all, store.Machine.InPool)
}

// leastHarmful yields machines in their own order, but for putting off those that some version would miss. Each one that it yields
// counts as given up.
func leastHarmful(cut *place.Cut, machines []store.Machine) func(yield func(store.Machine) bool) {
	return func(yield func(store.Machine) bool) {
		for harm := place.Harmless; len(machines) > 0; harm++ {
			var later []store.Machine
			for _, m := range machines {
				if !cut.Take(m.Name, harm) {
					later = append(later, m)
				} else if !yield(m) {
					return
				}
			}
			machines = later
		}
	}
}
