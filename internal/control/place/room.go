package place

import (
	"cmp"
	"math"
	"slices"
)

// strainWithout returns the strain that unloading a machine's copy would leave. A stray has none, unless its version may still need it.
func (r replica) strainWithout(m *machine) float64 {
	switch {
	case r.Planned == 0:
		return 0
	case !r.home && r.wide(r.held) && r.Load > 0:
		return safeStrain
	case !r.home:
		return 0
	case r.fresh:
		return r.strain(r.with(r.listed, m, -1))
	}
	strain := r.strain(r.with(r.held, m, -1))
	if r.Load == 0 { // so a rollout yields to queries that are at risk
		return min(strain, safeStrain+rounding)
	}
	return strain
}

// yields reports whether a machine's copy may be unloaded under a right.
func (r replica) yields(m *machine, to right) bool {
	switch {
	case r.state != Held && !r.fresh:
		return false
	case r.model == to.heir && r.state == Held && r.superseded():
		left := r.with(r.held, m, -1)
		return r.wide(left) && left.capacity >= r.load && r.outlasts(m)
	case r.strainWithout(m) > to.strain:
		return false
	case r.fresh:
		return r.version.listed > 1
	case to.rescue || r.Planned == 0:
		copies, _ := r.heldCopies()
		return copies > 1
	}
	return r.outlasts(m)
}

// outlasts reports whether the version has its fewest copies and zones without a machine's loaded copy.
func (v *version) outlasts(m *machine) bool {
	copies, zones := v.heldCopies()
	return copies > SafeCopies && (v.heldInZone[m.cell.zone] > 1 || zones > v.model.zones)
}

// fits reports whether a machine lacks a group's version, and has or can make room for it.
func (m *machine) fits(g *group, r right) bool {
	if m.has(g) || (m.reserved && !r.rescue) {
		return false
	}
	_, lacksGB := m.room(g.MemoryGB, r)
	return lacksGB <= rounding
}

// room returns the copies that a machine would unload to have some memory free, and how much it would still lack.
func (m *machine) room(memoryGB float64, to right) (unload []replica, lacksGB float64) {
	lacksGB = memoryGB - m.freeGB
	if lacksGB <= rounding {
		return nil, lacksGB
	}
	spare, spareGB := make([]replica, 0, 16), 0.0
	for _, r := range m.copies {
		if r.yields(m, to) {
			spare, spareGB = append(spare, r), spareGB+r.MemoryGB
		}
	}
	if spareGB+rounding < lacksGB {
		return nil, lacksGB
	}
	slices.SortStableFunc(spare, func(a, b replica) int { return cmp.Compare(a.strainWithout(m), b.strainWithout(m)) })
	mayLose := cmp.Or(to.food, math.Inf(1))
	if to.appetite {
		mayLose = max(0, m.food()-m.appetite())
	}
	for _, r := range spare {
		if lacksGB > rounding && r.food <= mayLose {
			unload, lacksGB, mayLose = append(unload, r), lacksGB-r.MemoryGB, mayLose-r.food
		}
	}
	for i, r := range slices.Backward(unload) { // a large copy that came late may have made room enough by itself
		if lacksGB+r.MemoryGB <= rounding {
			unload, lacksGB = slices.Delete(unload, i, i+1), lacksGB+r.MemoryGB
		}
	}
	return unload, lacksGB
}

// unloadStrays unloads the copies that are outside their models' homes, once those can do without them.
func (p *pool) unloadStrays() {
	for _, c := range p.cells {
		for _, m := range c.machines {
			for _, r := range slices.Backward(m.copies) {
				stray := !r.home && r.state == Held && r.spreads()
				if stray && r.outlasts(m) && r.safeAtHome() {
					m.remove(r)
				}
			}
		}
	}
}

func (v *version) safeAtHome() bool {
	return !slices.ContainsFunc(v.groups, func(g *group) bool { return g.home && g.strain(g.held) > safeStrain })
}

// makeRoom is for a group that fits nowhere, though its cell may have the memory in pieces. It has some machines' smaller copies
// loaded elsewhere, which makes them spare for a later step. It reports whether room is on its way. Staples move only under a right
// that lets a machine go hungry.
func (g *group) makeRoom(to right) (coming bool) {
	// The machines that lack least are the likeliest, and a full cell must not cost a search of them all.
	const tries = 8
	var hosts []*machine
	free, freeInCell := map[*machine]float64{}, 0.0
	for _, m := range g.cell.machines {
		free[m] = m.soonFreeGB(to)
		freeInCell += free[m]
		if !m.has(g) && !m.reserved && m.MemoryGB+rounding >= g.MemoryGB {
			hosts = append(hosts, m)
		}
	}
	if freeInCell+rounding < g.MemoryGB {
		return false
	}
	slices.SortStableFunc(hosts, func(a, b *machine) int { return cmp.Compare(free[b], free[a]) })
	t := g.listed
	for _, m := range hosts[:min(tries, len(hosts))] {
		helps := t.copies < g.leastCopies || g.strain(g.with(t, m, 1)) < g.strain(t)
		if g.strain(t) > safeStrain && helps && m.moveOff(g.MemoryGB, g.MemoryGB, to) {
			t, coming = g.with(t, m, 1), true
		}
	}
	return coming
}

// makeRoomForStaples is makeRoom for the machines that have no staple, and whose copies are all needed.
func (c *cell) makeRoomForStaples() {
	const tries = 4
	tried := 0
	for _, m := range c.machines {
		if m.food() > 0 || m.reserved || tried == tries {
			continue
		}
		if g := m.bestStaple(func(*group) bool { return true }); g != nil && !m.fits(g, right{strain: safeStrain}) {
			tried++
			m.moveOff(g.MemoryGB, m.MemoryGB, mildRight)
		}
	}
}

// soonSpare reports whether a machine's copy can safely go once the loads under way have ended.
func (r replica) soonSpare(m *machine) bool {
	if !r.home {
		return r.yields(m, right{strain: safeStrain})
	}
	return r.state != Failed && r.strain(r.with(r.listed, m, -1)) <= safeStrain && r.version.listed > SafeCopies
}

// soonFreeGB returns the memory that a machine could safely free once the loads under way have ended.
func (m *machine) soonFreeGB(to right) float64 {
	free := m.freeGB
	for _, r := range m.copies {
		if r.soonSpare(m) && (r.food == 0 || !to.appetite) {
			free += r.MemoryGB
		}
	}
	return free
}

// moveOff has enough of a machine's copies that are under a size loaded elsewhere to free some memory, and reserves that. If it can't,
// it changes nothing.
func (m *machine) moveOff(memoryGB, underGB float64, by right) bool {
	before := map[*machine][]replica{}
	enough := func() bool { return m.soonFreeGB(by)+rounding >= memoryGB }
	for _, r := range m.copies {
		if enough() {
			continue
		}
		movable := r.state == Held && r.home && r.spreads()
		if !movable || r.MemoryGB >= underGB {
			continue
		}
		if (r.food > 0 && by.appetite) || r.soonSpare(m) {
			continue
		}
		standsIn := func(to *machine) bool {
			_, taken := before[to]
			return !taken && r.strain(r.with(r.with(r.listed, to, 1), m, -1)) <= safeStrain
		}
		if to := r.best(by, standsIn); to != nil {
			before[to] = slices.Clone(to.copies)
			to.load(r.group, by)
		}
	}
	if enough() {
		m.reserved = true
		return true
	}
	for _, other := range m.cell.machines {
		if copies, changed := before[other]; changed {
			other.reset(copies)
		}
	}
	return false
}

// reset replaces the machine's list, and keeps the sums right.
func (m *machine) reset(copies []replica) {
	for len(m.copies) > 0 {
		m.remove(m.copies[0])
	}
	for _, r := range copies {
		m.add(r)
	}
}
