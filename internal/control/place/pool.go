package place

import (
	"cmp"
	"slices"
)

// rounding is what sums of sizes or of capacities may be off by.
const rounding = 1e-6

// pool is the working state of one call.
type pool struct {
	machines []*machine
	versions []*version
	// These count only the machines that stay.
	staying      []*machine
	zoneCapacity []float64
	capacity     float64
	memoryGB     float64

	slowed float64 // the capacity of the machines that serve while they load
	moving bool    // copies are being moved to make room for a version
}

type machine struct {
	*Machine
	zone, cell int
	copies     []replica
	freeGB     float64
	serves     bool // it held something when the call began
	loads      int  // its copies that are Loading
}

type replica struct {
	*version
	state State
	fresh bool // this call added it
}

type version struct {
	*Version
	// listed counts its copies on the machines that stay, and held those of them that are loaded.
	listed, held spread
	on           map[*machine]bool
	inCell       map[int]int
	needs        [ample + 1]need
	busy         float64 // the capacity that its planned load would take in a full pool
	proven       bool    // some machine holds it
	failed       bool    // some machine couldn't
	waiting      bool    // it lacks a copy that a later step can add
}

// spread sums up some copies of one version.
type spread struct {
	copies, zones int
	capacity      float64
	byZone        []zoneCopies
}

type zoneCopies struct {
	copies   int
	capacity float64
}

// count adds a machine's copy, or with a sign of -1 takes it out.
func (s *spread) count(m *machine, sign int) {
	z := &s.byZone[m.zone]
	s.zones -= min(1, z.copies)
	z.copies += sign
	z.capacity += float64(sign) * m.Capacity
	s.zones += min(1, z.copies)
	s.copies += sign
	s.capacity += float64(sign) * m.Capacity
}

func newPool(machines []Machine, versions []Version) *pool {
	p, zones, cells := new(pool), numbering{}, numbering{}
	for i := range machines {
		m := &machine{Machine: &machines[i], freeGB: machines[i].MemoryGB}
		m.serves = slices.ContainsFunc(m.Copies, func(c Copy) bool { return c.State == Held })
		p.machines = append(p.machines, m)
		if !m.Leaving {
			m.zone, m.cell = zones.of(m.Zone), cells.of(m.Cell)
			p.staying = append(p.staying, m)
		}
	}
	p.zoneCapacity = make([]float64, len(zones))
	for _, m := range p.staying {
		p.zoneCapacity[m.zone] += m.Capacity
		p.capacity += m.Capacity
		p.memoryGB += m.MemoryGB
	}
	byID := make(map[string]*version, len(versions))
	for i := range versions {
		v := &version{Version: &versions[i], on: map[*machine]bool{}, inCell: map[int]int{}}
		v.listed.byZone, v.held.byZone = make([]zoneCopies, len(zones)), make([]zoneCopies, len(zones))
		p.versions, byID[v.ID] = append(p.versions, v), v
	}
	for _, m := range p.machines {
		for _, c := range m.Copies {
			if v := byID[c.ID]; v != nil {
				v.proven, v.failed = v.proven || c.State == Held, v.failed || c.State == Failed
				p.add(m, replica{version: v, state: c.State})
			}
		}
	}
	return p
}

// numbering gives names numbers from 0, in the order in which they come.
type numbering map[string]int

func (n numbering) of(name string) int {
	if _, known := n[name]; !known {
		n[name] = len(n)
	}
	return n[name]
}

func (p *pool) add(m *machine, r replica) {
	m.copies, r.on[m] = append(m.copies, r), true
	p.count(m, r, 1)
}

func (p *pool) remove(m *machine, r replica) {
	m.copies = slices.DeleteFunc(m.copies, func(other replica) bool { return other.version == r.version })
	delete(r.on, m)
	p.count(m, r, -1)
}

func (p *pool) count(m *machine, r replica, sign int) {
	if r.state == Failed || m.Leaving {
		return
	}
	m.freeGB -= float64(sign) * r.MemoryGB
	r.listed.count(m, sign)
	r.inCell[m.cell] += sign
	if r.state == Held {
		r.held.count(m, sign)
		return
	}
	before := min(1, m.loads)
	m.loads += sign
	if m.serves {
		p.slowed += float64(min(1, m.loads)-before) * m.Capacity
	}
}

// density is the load that a version brings for its memory.
func (v *version) density() float64 { return v.Planned / max(v.MemoryGB, rounding) }

// list puts the densest of the new copies first, so that a new machine soon has work.
func (m *machine) list() []Copy {
	if first := slices.IndexFunc(m.copies, func(r replica) bool { return r.fresh }); first >= 0 {
		slices.SortStableFunc(m.copies[first:], func(a, b replica) int { return cmp.Compare(b.density(), a.density()) })
	}
	list := make([]Copy, len(m.copies))
	for i, r := range m.copies {
		list[i] = Copy{r.ID, r.state}
	}
	return list
}

// releasable lets a machine go once each of its versions is safe without it, or is held elsewhere and can get no safer.
func (m *machine) releasable() bool {
	return m.Leaving && !slices.ContainsFunc(m.copies, func(r replica) bool {
		atItsBest := r.settled() && r.held.copies > 0 && r.held.zones >= r.needs[safe].zones
		return r.state == Held && r.Planned > 0 && !r.needs[safe].metBy(&r.held) && !atItsBest
	})
}

// settled reports whether no further copy is on its way.
func (v *version) settled() bool { return !v.waiting && v.listed.copies == v.held.copies }

func (v *version) ready() float64 {
	n := v.needs[safe]
	if v.held.copies == 0 || n.capacity == 0 {
		return 0
	}
	carries := v.Planned * min(1, (v.held.capacity+rounding)/n.capacity)
	if !v.settled() || v.failed || v.held.zones < n.zones {
		return min(v.Load, carries)
	}
	if v.held.capacity >= v.Planned { // memory has no room for a margin, which is no reason to hold a rollout up for good
		return v.Planned
	}
	return carries
}
