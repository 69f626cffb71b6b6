package place

import "math"

// urgency ranks the needs that the package's comment lists.
type urgency int

const (
	present urgency = iota
	safe
	fed
	ample
)

const (
	// SafeCopies is the fewest copies that outlast the loss of a machine.
	SafeCopies = 2
	// safeMargin is the least capacity of a version's machines over its load, since other versions use them too.
	safeMargin = 1.5
	// ampleMemory is the share of the pool's memory that ample copies are planned to fill. The rest is lost between copies, or
	// takes the next rollout.
	ampleMemory = 0.85
	// A machine is fed if its versions have fedShare of the pool's load, or would fill fedMachines like it.
	fedShare, fedMachines = 0.15, 16
)

// ampleMargins are the choices for an ample version's capacity over its load. The pool takes the first that its memory allows.
var ampleMargins = []float64{8, 6, 4, 3, 2.5, 2, safeMargin}

// need is what a version's copies must come to.
type need struct {
	copies, zones int
	capacity      float64
}

func (n need) metBy(s *spread) bool {
	return s.copies >= n.copies && s.zones >= n.zones && s.capacity+rounding >= n.capacity
}

// spares reports whether a machine's copy adds nothing that the need lacks without it.
func (n need) spares(s *spread, m *machine) bool {
	keepsZones := s.byZone[m.zone].copies > 1 || s.zones > n.zones
	return s.copies > n.copies && keepsZones && s.capacity-m.Capacity+rounding >= n.capacity
}

func (p *pool) setNeeds() {
	load := rounding
	for _, v := range p.versions {
		load += v.Load
	}
	for _, v := range p.versions {
		v.busy = v.Planned * p.capacity / load
		n := need{copies: 1}
		v.needs[present] = n
		if v.Planned > 0 {
			n.zones = min(v.MinZones, len(p.zoneCapacity))
			n.copies = max(1, n.zones, min(SafeCopies, len(p.staying)))
			n.capacity = min(p.capacity, safeMargin*min(v.Planned, v.busy)+p.usualCapacity())
		}
		v.needs[safe], v.needs[fed], v.needs[ample] = n, n, n
	}
	for _, margin := range ampleMargins {
		if p.setAmple(margin) <= ampleMemory*p.memoryGB {
			return
		}
	}
}

func (p *pool) usualCapacity() float64 { return p.capacity / float64(max(1, len(p.staying))) }

// setAmple sets the ample needs for a margin, and estimates the memory that they take. Half of the pool is enough for any burst.
func (p *pool) setAmple(margin float64) (memoryGB float64) {
	usual := max(rounding, p.usualCapacity())
	for _, v := range p.versions {
		if v.Planned == 0 {
			continue
		}
		n := &v.needs[ample]
		wanted := min(margin*v.busy+usual, max(p.capacity/2, 2*v.busy), p.capacity)
		n.capacity = max(v.needs[safe].capacity, wanted)
		// A rollout's versions count by their weights, so that it leaves the others' margin alone.
		memoryGB += v.MemoryGB * max(float64(n.copies), math.Ceil(n.capacity/usual)) * min(1, v.Load/v.Planned)
	}
	return memoryGB
}

// hunger returns how much busier a machine's versions must be for it to be fed. It is negative if they have some to spare.
func (p *pool) hunger(m *machine) float64 {
	lacks := p.appetite(m)
	for _, r := range m.copies {
		if r.state != Failed {
			lacks -= r.busy
		}
	}
	return lacks
}

// appetite returns how busy a machine's versions must be together for it to be fed.
func (p *pool) appetite(m *machine) float64 { return min(fedShare*p.capacity, fedMachines*m.Capacity) }
