package place

import (
	"cmp"
	"math"
	"slices"
)

// A model has a home in each of its fewest zones, whatever that takes. As far as memory allows, it has one in each region too, and
// more where its load is too much for one. Nothing remembers the homes: a cell in which a model has a wide group stays one.
const (
	// homeShare is the most of a cell that one model should take. Each cell then has several busy models, which it has in common
	// with other cells, so that the routers' weights can level the cells with no copy moving.
	homeShare = 0.3
	// A model keeps its homes until it has this many times what its load calls for.
	homeSlack = 1.5
	// A model with under this many homes' worth of load in the pool is dealt out for its memory, and not for its load.
	minorModel = 0.3
	// A cell takes a model on while their safe copies would fill under openMemory of it, and turns models out above fullMemory.
	openMemory, fullMemory = 0.8, 0.95
	// A cell gets another model if it has openGap less of the load than its region's busiest. It keeps it while it would have keepGap less.
	openGap, keepGap = 0.04, 0.01
)

// model is the versions that have their homes in common.
type model struct {
	versions []*version
	Queries
	// memoryGB is its largest version's. Its load is that of all its versions together, and planned is no less than that,
	// nor than any one of them must be ready for.
	memoryGB, load, planned float64
	zones                   int     // the fewest that it must be in
	fullness                float64 // the pool's capacity over its load
	homes                   []home
	// unsteered is as in Version. Such a model is worth a home in every cell of the regions in throughout.
	unsteered  bool
	throughout []*region
}

// home is a cell in which each planned version of a model has a group.
type home struct {
	*cell
	load, memoryGB float64 // what the model is expected to take of it
}

func (m *model) add(v *version, zones int) {
	m.versions = append(m.versions, v)
	if v.Planned == 0 {
		return
	}
	m.load += max(v.Load, trace*v.Planned)
	m.planned, m.unsteered = max(m.planned, m.load, v.Planned), v.Unsteered
	m.Queries, m.memoryGB, m.zones = v.Queries, max(m.memoryGB, v.MemoryGB), min(max(1, m.zones, v.MinZones), zones)
}

// density is the load that the model brings for its memory. Where memory is short, the densest get homes first and
// leave them last.
func (m *model) density() float64 { return m.planned / max(m.memoryGB, rounding) }

func (m *model) livesIn(c *cell) bool {
	return slices.ContainsFunc(m.homes, func(h home) bool { return h.cell == c })
}

func (m *model) homesIn(r *region) (n int) {
	for _, h := range m.homes {
		if h.region == r {
			n++
		}
	}
	return n
}

// lacksZone reports whether the model is in too few zones, and a cell is in another.
func (m *model) lacksZone(c *cell) bool {
	zones := make([]int, 0, 4)
	for _, h := range m.homes {
		if !slices.Contains(zones, h.zone) {
			zones = append(zones, h.zone)
		}
	}
	return len(zones) < m.zones && !slices.Contains(zones, c.zone)
}

// largestIn returns the products of the largest query that fall to one cell.
func (m *model) largestIn(c *cell) float64 { return m.Largest / float64(max(1, min(c.spans, m.zones))) }

// presence returns the capacity of the model's largest group in a cell.
func (m *model) presence(c *cell) (capacity float64) {
	for _, v := range m.versions {
		for _, g := range v.groups {
			if g.cell == c && g.listed.copies > 0 && v.Planned > 0 {
				capacity = max(capacity, g.listed.capacity)
			}
		}
	}
	return capacity
}

// chooseHomes gives each model its homes, and each of its versions a group with a load in every one.
func (p *pool) chooseHomes() {
	models := slices.DeleteFunc(slices.Clone(p.models), func(m *model) bool { return m.planned == 0 })
	load := rounding
	for _, m := range models {
		load += m.load
	}
	for _, m := range p.models {
		m.fullness = p.capacity / load
	}
	if len(models) == 0 || len(p.cells) == 0 {
		return
	}
	slices.SortStableFunc(models, func(a, b *model) int { return cmp.Compare(b.planned, a.planned) })
	densest := slices.SortedStableFunc(slices.Values(models), func(a, b *model) int { return cmp.Compare(b.density(), a.density()) })
	for _, r := range p.regions {
		p.spreadOut(r, densest)
	}
	for _, m := range models {
		p.keepHomes(m)
	}
	for _, m := range slices.Backward(densest) {
		m.leaveFullCells()
	}
	for _, m := range models {
		p.coverZones(m)
		if m.planned*m.fullness*float64(len(p.cells)) > minorModel*homeShare*p.capacity {
			p.coverRegions(m)
		}
	}
	for _, m := range densest {
		p.coverRegions(m)
	}
	for _, c := range p.cells {
		if c.homeLoad < rounding {
			p.settle(densest[0], c)
		}
	}
	p.level(models)
}

// worth returns how many homes the model calls for in a region, as a fraction.
func (p *pool) worth(m *model, r *region) float64 {
	if slices.Contains(m.throughout, r) {
		return float64(len(r.cells))
	}
	return m.planned * m.fullness / p.capacity * float64(len(r.cells)) / homeShare
}

// homeIn estimates what a model would take of a cell.
func (p *pool) homeIn(m *model, c *cell) home {
	homes := min(math.Ceil(p.worth(m, c.region)), float64(len(c.region.cells)))
	part := c.region.capacity / p.capacity / max(homes, float64(m.zones)/float64(len(p.regions)))
	// A copy counts for its part of a quiet group, as it does for the planner.
	groupsGB, groups := 0.0, 0.0
	for _, k := range c.kinds {
		each := 1 / k.SideBySide(Queries{Largest: m.largestIn(c)})
		groupsGB, groups = groupsGB+each*k.memoryGB, groups+each*float64(k.machines)
	}
	takes := min(1+BusyCopies*part*m.planned*min(1, m.fullness)/c.capacity*groups, max(1, groups))
	return home{c, part * m.planned * m.fullness, takes * m.memoryGB * c.memoryGB / groupsGB}
}

// couldSplit reports whether all of a cell's machines together would be a wide group.
func (c *cell) couldSplit(m *model) bool {
	width := rounding
	for _, k := range c.kinds {
		width += float64(k.machines) * k.width(m.Queries)
	}
	return width >= wideShare*m.largestIn(c)
}

// settle makes the cell one of the model's homes. It loads no copy.
func (p *pool) settle(m *model, c *cell) {
	h := p.homeIn(m, c)
	m.homes, c.homeLoad, c.homeGB = append(m.homes, h), c.homeLoad+h.load, c.homeGB+h.memoryGB
}

// hasRoom reports whether a cell could give a model a safe group.
func (p *pool) hasRoom(c *cell, m *model) bool {
	return c.homeGB+p.homeIn(m, c).memoryGB <= openMemory*c.memoryGB && c.couldSplit(m)
}

// keepHomes settles a model where it has wide groups, largest first, up to as many as it may keep.
func (p *pool) keepHomes(m *model) {
	var wide []*group
	for _, v := range m.versions {
		for _, g := range v.groups {
			if v.Planned > 0 && g.wide(g.listed) {
				wide = append(wide, g)
			}
		}
	}
	slices.SortStableFunc(wide, func(a, b *group) int {
		return cmp.Or(cmp.Compare(b.listed.capacity, a.listed.capacity), a.cell.index-b.cell.index)
	})
	for _, g := range wide {
		if m.lacksZone(g.cell) {
			p.settle(m, g.cell)
		}
	}
	for _, g := range wide {
		if r := g.cell.region; !m.livesIn(g.cell) && float64(m.homesIn(r)) < homeSlack*p.worth(m, r) {
			p.settle(m, g.cell)
		}
	}
}

// leaveFullCells gives up the homes that are expected to be over fullMemory. coverZones then gives the model its fewest
// zones again, wherever there is most room.
func (m *model) leaveFullCells() {
	m.homes = slices.DeleteFunc(m.homes, func(h home) bool {
		full := h.homeGB > fullMemory*h.cell.memoryGB
		if full {
			h.homeLoad, h.homeGB = h.homeLoad-h.load, h.homeGB-h.memoryGB
		}
		return full
	})
}

// coverZones gives the model homes until it is in its fewest zones, whether or not the cells have room.
func (p *pool) coverZones(m *model) {
	for c := p.bestCell(m, p.cells, m.lacksZone); c != nil; c = p.bestCell(m, p.cells, m.lacksZone) {
		p.settle(m, c)
	}
}

// coverRegions gives the model as many homes in each region as its load is worth there, as far as the cells have room.
func (p *pool) coverRegions(m *model) {
	for _, r := range p.regions {
		for float64(m.homesIn(r)) < p.worth(m, r) {
			c := p.bestCell(m, r.cells, func(c *cell) bool { return p.hasRoom(c, m) })
			if c == nil {
				break
			}
			p.settle(m, c)
		}
	}
}

// bestCell returns the allowed cell that makes the best new home, or nil. Room counts most, and then copies that are there already.
// Otherwise a model goes where there is most left of what it needs most, be that time or memory.
func (p *pool) bestCell(m *model, among []*cell, allowed func(*cell) bool) (best *cell) {
	var least [3]float64
	for _, c := range among {
		if m.livesIn(c) || !allowed(c) {
			continue
		}
		h := p.homeIn(m, c)
		time, memory := h.load/c.capacity, h.memoryGB/c.memoryGB
		used := (time*(time+c.homeLoad/c.capacity) + memory*(memory+c.homeGB/c.memoryGB)) / (time + memory)
		cost := [3]float64{1, -m.presence(c), used}
		if p.hasRoom(c, m) {
			cost[0] = 0
		}
		if best == nil || slices.Compare(cost[:], least[:]) < 0 {
			best, least = c, cost
		}
	}
	return best
}

// level adds homes until the models' loads can fill each region's cells evenly, and gives the groups those loads.
func (p *pool) level(models []*model) {
	var cells layout
	for _, c := range p.cells {
		cells.addCapacity(c.index, c.region.index, c.capacity)
	}
	var flows []flow
	for added, round := true, 0; added; round++ {
		loads := make([]float64, len(models))
		flows, added = flows[:0], false
		for i, m := range models {
			loads[i] = m.load
			for _, h := range m.homes {
				flows = append(flows, flow{source: i, sink: h.index})
			}
		}
		const regionPasses = 4
		used := cells.spread(flows, loads, regionPasses)
		for _, r := range p.regions {
			added = (round < 2*len(r.cells) && p.relieve(r, models, used)) || added
		}
	}
	for _, m := range models {
		for _, h := range m.homes {
			m.moveIn(h.cell, flows[0].load/m.load)
			flows = flows[1:]
		}
	}
}

// relieve lets a region's idlest cell share a model with a busier one, and reports whether it did.
func (p *pool) relieve(r *region, models []*model, used []float64) bool {
	use := func(c *cell) float64 { return used[c.index] / c.capacity }
	byUse := func(a, b *cell) int { return cmp.Compare(use(a), use(b)) }
	idlest, busiest := slices.MinFunc(r.cells, byUse), slices.MaxFunc(r.cells, byUse)
	gap := 1 - use(idlest)/use(busiest)
	if gap < keepGap {
		return false
	}
	helps := func(m *model) bool {
		return !m.livesIn(idlest) && slices.ContainsFunc(m.homes, func(h home) bool {
			return h.region == r && use(h.cell) > (use(idlest)+use(busiest))/2
		})
	}
	i := slices.IndexFunc(models, func(m *model) bool { return helps(m) && m.presence(idlest) > 0 })
	if i < 0 && gap > openGap {
		i = slices.IndexFunc(models, helps)
	}
	if i >= 0 {
		p.settle(models[i], idlest)
	}
	return i >= 0
}

// moveIn gives each version a group in a home, for a part of its load.
func (m *model) moveIn(c *cell, part float64) {
	for _, v := range m.versions {
		if v.Planned == 0 {
			continue
		}
		g := v.groupIn(c)
		g.home, g.busy = true, part*v.Planned*m.fullness
		g.load = min(g.busy, part*v.Planned)
		if len(m.homes) == 1 {
			g.leastCopies = min(SafeCopies, len(c.machines))
		}
	}
}
