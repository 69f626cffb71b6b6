package place

import (
	"cmp"
	"slices"
)

// rounding is what sums of sizes or of capacities may be off by.
const rounding = 1e-6

// pool is the working state of one call. Its cells, regions and sums count only the machines that stay.
type pool struct {
	machines []*machine
	versions []*version
	models   []*model
	cells    []*cell
	regions  []*region
	zones    int
	capacity float64
}

// region is the cells that answer one part of every load. See Machine.Region.
type region struct {
	index    int
	cells    []*cell
	capacity float64
}

// cell is a dispatcher's machines in one zone. A small pool has one dispatcher for several zones, and so a cell for each of them.
type cell struct {
	index, zone int
	region      *region
	machines    []*machine
	kinds       []kind
	// groups are busiest first, once setNeeds has run.
	groups             []*group
	capacity, memoryGB float64
	// spans is the number of cells that its dispatcher has.
	spans    int
	founding bool // no machine of the whole pool serves yet

	homeLoad, homeGB float64 // what the models whose home it is are expected to take
	slowed           float64 // the capacity of the machines that serve while they load
	freeGB           float64
}

// kind counts a cell's machines that score alike.
type kind struct {
	Batches
	machines           int
	memoryGB, capacity float64
}

// machine is a Machine while its list is being changed. Only add and remove may change the list, since they keep the
// sums.
type machine struct {
	*Machine
	cell   *cell // nil if it is leaving
	copies []replica
	freeGB float64
	serves bool // it held something when the call began
	loads  int  // its copies that are Loading
	// reserved says that a group which isn't safe waits for its room, so that no other may take that.
	reserved bool
	taste
}

// replica is a Copy, tied to its group.
type replica struct {
	*group
	state   State
	overdue bool
	fresh   bool // this call added it
}

type version struct {
	*Version
	model      *model
	groups     []*group
	holders    []*machine // that list it, or did earlier in this call
	leaving    group      // stands for its copies on leaving machines, which count for nothing
	listed     int        // its copies on the machines that stay
	heldInZone []int      // those of them that are loaded
	proven     bool       // some machine holds it
	failed     bool       // some machine couldn't
}

// group is a version's copies in one cell.
type group struct {
	*version
	cell *cell
	// listed sums up its copies, and held those of them that are loaded.
	listed, held tally
	// A group is at home if its cell is one of its model's homes. Any other is a stray.
	home        bool
	leastCopies int
	load        float64 // that it must be ready for
	busy        float64 // the capacity that this would take in a full pool
	food        float64 // the same if it is one of its cell's staples, and otherwise 0
	lodger      bool    // see chooseLodgers
	waiting     bool    // it lacks a copy that a later step can add
}

func newPool(machines []Machine, versions []Version) *pool {
	p := new(pool)
	p.addMachines(machines)
	byID, failures := p.addVersions(versions), map[*version]int{}
	for _, m := range p.machines {
		for _, c := range m.Copies {
			if v := byID[c.ID]; v != nil {
				v.proven = v.proven || c.State == Held
				if c.State == Failed && !c.Absent {
					failures[v]++
				}
				m.add(replica{group: v.groupIn(m.cell), state: c.State, overdue: c.Overdue})
			}
		}
	}
	for v, n := range failures {
		copies, _ := v.heldCopies()
		deservesMore := v.Load > 0 && copies < SafeCopies && n < maxFailures
		v.failed = v.failed || !deservesMore
	}
	return p
}

// One failure stops a version from spreading. One that is sent queries and lacks copies is tried until it has maxFailures, since
// the fault may be the machine's.
const maxFailures = 3

func (p *pool) addMachines(machines []Machine) {
	zones, regions, cells, spans := numbering[string]{}, numbering[string]{}, numbering[[2]string]{}, map[string]int{}
	for i := range machines {
		m := &machine{Machine: &machines[i], freeGB: machines[i].MemoryGB}
		m.serves = slices.ContainsFunc(m.Copies, func(c Copy) bool { return c.State == Held })
		p.machines = append(p.machines, m)
		if m.Leaving {
			continue
		}
		if regions.of(m.Region) == len(p.regions) {
			p.regions = append(p.regions, &region{index: len(p.regions)})
		}
		r, index := p.regions[regions.of(m.Region)], cells.of([2]string{m.Cell, m.Zone})
		if index == len(p.cells) {
			c := &cell{index: index, zone: zones.of(m.Zone), region: r}
			p.cells, r.cells = append(p.cells, c), append(r.cells, c)
			spans[m.Cell]++
		}
		m.cell = p.cells[index]
		m.cell.add(m)
		r.capacity += m.Capacity
		p.capacity += m.Capacity
	}
	founding := !slices.ContainsFunc(p.machines, func(m *machine) bool { return m.serves })
	for _, c := range p.cells {
		c.spans, c.founding = spans[c.machines[0].Cell], founding
	}
	p.zones = len(zones)
}

func (c *cell) add(m *machine) {
	c.machines, c.memoryGB, c.capacity = append(c.machines, m), c.memoryGB+m.MemoryGB, c.capacity+m.Capacity
	i := slices.IndexFunc(c.kinds, func(k kind) bool { return k.Batches == m.Batches })
	if i < 0 {
		i, c.kinds = len(c.kinds), append(c.kinds, kind{Batches: m.Batches})
	}
	c.kinds[i].machines++
	c.kinds[i].memoryGB += m.MemoryGB
	c.kinds[i].capacity += m.Capacity
	c.freeGB += m.MemoryGB
}

func (p *pool) addVersions(versions []Version) map[string]*version {
	byID, models := make(map[string]*version, len(versions)), numbering[string]{}
	for i := range versions {
		v := &version{Version: &versions[i], failed: versions[i].Barred, heldInZone: make([]int, p.zones)}
		index := models.of(cmp.Or(v.Model, v.ID))
		if index == len(p.models) {
			p.models = append(p.models, new(model))
		}
		v.model, v.leaving.version = p.models[index], v
		v.model.add(v, p.zones)
		p.versions, byID[v.ID] = append(p.versions, v), v
	}
	return byID
}

// numbering gives keys numbers from 0, in the order in which they come.
type numbering[K comparable] map[K]int

func (n numbering[K]) of(key K) int {
	number, known := n[key]
	if !known {
		number = len(n)
		n[key] = number
	}
	return number
}

// groupIn returns the version's group in a cell, which may be a new and empty one.
func (v *version) groupIn(c *cell) *group {
	if c == nil {
		return &v.leaving
	}
	for _, g := range v.groups {
		if g.cell == c {
			return g
		}
	}
	g := &group{version: v, cell: c, leastCopies: 1}
	v.groups, c.groups = append(v.groups, g), append(c.groups, g)
	return g
}

func (m *machine) has(g *group) bool {
	return slices.ContainsFunc(m.copies, func(r replica) bool { return r.group == g })
}

func (m *machine) add(r replica) {
	m.copies, r.holders = append(m.copies, r), append(r.holders, m)
	m.count(r, 1)
}

func (m *machine) remove(r replica) {
	m.copies = slices.DeleteFunc(m.copies, func(other replica) bool { return other.group == r.group })
	m.count(r, -1)
}

// count adds a copy to every sum, or with a sign of -1 takes it out.
func (m *machine) count(r replica, sign int) {
	if r.state == Failed || m.Leaving {
		return
	}
	m.freeGB -= float64(sign) * r.MemoryGB
	m.cell.freeGB -= float64(sign) * r.MemoryGB
	r.version.listed += sign
	r.listed = r.with(r.listed, m, sign)
	if r.state == Held {
		r.heldInZone[m.cell.zone] += sign
		r.held = r.with(r.held, m, sign)
		return
	}
	if r.overdue {
		return
	}
	before := min(1, m.loads)
	m.loads += sign
	if m.serves {
		m.cell.slowed += float64(min(1, m.loads)-before) * m.Capacity
	}
}

// spreads reports whether the version may get new copies.
func (v *version) spreads() bool { return v.Planned > 0 && !v.failed }

// superseded reports whether another version is about to take all of this one's load. Spare copies would then be wasted on it.
func (v *version) superseded() bool {
	return slices.ContainsFunc(v.model.versions, func(next *version) bool {
		takesOver := next != v && next.spreads() && next.Planned-next.Load >= (1-trace)*v.Load
		return takesOver && v.Load >= (1-trace)*v.Planned
	})
}

// density is the load that a group brings for the memory of a copy.
func (g *group) density() float64 { return g.busy / max(g.MemoryGB, rounding) }

// list puts the new copies that bring most work for their size first, so that a new machine soon has work.
func (m *machine) list() []Copy {
	if first := slices.IndexFunc(m.copies, func(r replica) bool { return r.fresh }); first >= 0 {
		slices.SortStableFunc(m.copies[first:], func(a, b replica) int {
			return cmp.Compare(b.density()/b.listed.capacity, a.density()/a.listed.capacity)
		})
	}
	list := make([]Copy, len(m.copies))
	for i, r := range m.copies {
		list[i] = Copy{ID: r.ID, State: r.state, Overdue: r.overdue}
	}
	return list
}

// releasable lets a machine go once each of its versions is housed without it.
func (m *machine) releasable() bool {
	return m.Leaving && !slices.ContainsFunc(m.copies, func(r replica) bool {
		return r.state == Held && r.Planned > 0 && !r.housed(safeStrain)
	})
}

// housed reports whether the version is loaded in its fewest zones, and each of its homes is within a strain or can get no better.
func (v *version) housed(strain float64) bool {
	copies, zones := v.heldCopies()
	return copies > 0 && zones >= v.model.zones && !slices.ContainsFunc(v.groups, func(g *group) bool {
		improving := g.waiting || g.listed.copies > g.held.copies
		return g.home && improving && g.strain(g.held) > strain
	})
}

// heldCopies counts the version's loaded copies, and the zones that they are in.
func (v *version) heldCopies() (copies, zones int) {
	for _, n := range v.heldInZone {
		copies, zones = copies+n, zones+min(1, n)
	}
	return copies, zones
}

// ready returns the load that the version may be given. Memory may have no room for a margin, which is no reason to hold a rollout
// up for good.
func (v *version) ready() float64 {
	capacity := 0.0
	for _, g := range v.groups {
		capacity += g.held.capacity
	}
	if capacity < rounding {
		return 0
	}
	carries := min(v.Planned, (capacity+rounding)/min(1, v.model.fullness))
	wanted := easyStrain
	if v.Impatient {
		wanted = safeStrain
	}
	if v.failed || !v.housed(wanted) {
		return min(v.Load, carries)
	}
	return carries
}
