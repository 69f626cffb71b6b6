package place

import (
	"cmp"
	"slices"
)

const (
	// maxSlowed is the share of the pool's capacity that may be loading at once. A machine's calls take longer while it loads, so
	// loading a busy version on all of its machines together would use up the pool's reserve.
	maxSlowed = 0.15
	// cellGroup is how many copies of a version gather in a cell, where they absorb its bursts together.
	cellGroup = 4
)

// meet adds copies until each version's need of some urgency is met, or can't be for now. Large versions go first, since small
// ones fit in what is left. Ample copies go by density, since there may be no room for all.
func (p *pool) meet(u urgency) {
	var lacking []*version
	for _, v := range p.versions {
		if v.spreads() && !v.needs[u].metBy(&v.listed) {
			lacking = append(lacking, v)
		}
	}
	slices.SortStableFunc(lacking, func(a, b *version) int {
		if u == ample {
			return cmp.Compare(b.density(), a.density())
		}
		return cmp.Or(cmp.Compare(b.MemoryGB, a.MemoryGB), cmp.Compare(b.Planned, a.Planned))
	})
	for len(lacking) > 0 { // They take turns, so that no version uses up the loads that may run at once.
		lacking = slices.DeleteFunc(lacking, func(v *version) bool { return !p.addCopy(v, u) || v.needs[u].metBy(&v.listed) })
	}
}

// rescue gives a first copy to each version that is sent queries and has no other way to one, at the cost of others' safety.
func (p *pool) rescue() {
	for _, v := range p.versions {
		if v.spreads() && v.Load > 0 && v.listed.copies == 0 && !v.waiting {
			p.addCopy(v, present)
		}
	}
}

func (v *version) spreads() bool { return v.Planned > 0 && !v.failed }

// addCopy gives a version one more copy, and reports whether it could.
func (p *pool) addCopy(v *version, u urgency) bool {
	n := v.needs[u]
	lacksOnlyZones := need{copies: n.copies, capacity: n.capacity}.metBy(&v.listed)
	helps := func(m *machine) bool { return !lacksOnlyZones || v.listed.byZone[m.zone].copies == 0 }
	if m := p.best(v, u, func(m *machine) bool { return helps(m) && p.mayLoad(m, v) }); m != nil {
		p.load(m, v, u)
		return true
	}
	fitsLater := slices.ContainsFunc(p.staying, func(m *machine) bool { return helps(m) && !v.on[m] && p.fits(m, v, u) })
	if fitsLater || (u == safe && p.makeRoom(v, helps)) {
		v.waiting = true
	}
	return false
}

// mayLoad reports whether a machine may start on a version now. One that serves nothing yet has no calls to slow or to lose.
// Among the others, a version that has never loaded is tried on one alone.
func (p *pool) mayLoad(m *machine, v *version) bool {
	if !m.serves || v.listed.copies == 0 {
		return true
	}
	limit := maxSlowed * p.capacity
	if v.Load > 0 && !v.needs[safe].metBy(&v.listed) { // its queries are at risk, so rollouts and spare copies mustn't hold it up
		limit *= 2
	}
	return v.proven && m.loads == 0 && p.slowed < limit
}

func (p *pool) load(m *machine, v *version, u urgency) {
	unload, _ := p.room(m, v.MemoryGB, u)
	for _, r := range unload {
		p.remove(m, r)
	}
	p.add(m, replica{version: v, fresh: true})
}

// best returns the allowed machine that suits a new copy most, or nil if none has room.
func (p *pool) best(v *version, u urgency, allowed func(*machine) bool) (best *machine) {
	least := 0.0
	for _, m := range p.staying {
		if !allowed(m) || v.on[m] {
			continue
		}
		if cost := p.cost(m, v); (best == nil || cost < least) && p.fits(m, v, u) {
			best, least = m, cost
		}
	}
	return best
}

// cost says how badly a machine suits a new copy. Its unit is the whole of a machine's time.
func (p *pool) cost(m *machine, v *version) float64 {
	const lackedZone, crowdedZone, unloading, queueing, ownCell = -100, 2, 1, 1, -0.3
	cost := 1 - m.freeGB/m.MemoryGB
	for _, r := range m.copies {
		cost += r.busy / max(rounding, r.listed.capacity, r.needs[ample].capacity)
	}
	inZone := v.listed.byZone[m.zone]
	if inZone.copies == 0 && v.listed.zones < v.needs[safe].zones {
		cost += lackedZone
	}
	// Each zone's machines are rented for its callers, so a version's copies follow the zones' capacities.
	if inZone.capacity > v.listed.capacity*p.zoneCapacity[m.zone]/p.capacity+rounding {
		cost += crowdedZone
	}
	if m.freeGB+rounding < v.MemoryGB {
		cost += unloading
	}
	if m.serves {
		cost += queueing * float64(m.loads)
	}
	if v.inCell[m.cell]%cellGroup != 0 {
		cost += ownCell
	}
	return cost
}

// feedMachines gives the densest versions to each machine that isn't fed. Their work then flows to whichever machine is free, and
// away from one whose small versions have a burst.
func (p *pool) feedMachines() {
	// A version that does next to nothing for a machine's hunger isn't worth a load.
	const leastPart = 0.05
	var densest []*version
	for _, m := range p.staying {
		lacks := p.hunger(m)
		if lacks > 0 && densest == nil {
			densest = slices.SortedStableFunc(slices.Values(p.versions), func(a, b *version) int { return cmp.Compare(b.density(), a.density()) })
		}
		for i := 0; lacks > 0 && i < len(densest); i++ {
			switch v := densest[i]; {
			case !v.spreads(), len(m.copies) > 0 && v.busy < leastPart*p.appetite(m):
			case v.on[m], !p.fits(m, v, fed):
			case p.mayLoad(m, v):
				p.load(m, v, fed)
				lacks = p.hunger(m)
			default:
				v.waiting = true
				lacks -= v.busy
			}
		}
	}
}
