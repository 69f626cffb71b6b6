package plan

import (
	"cmp"
	"slices"

	"larkspur/internal/base/catalog"
)

// A machine belongs to a cell in its own zone, unless that would put a cell too far from its due part of the pool. Where callers
// have no zones, the parts are equal. Where they have, a zone's cells share that zone's machines, as far as their dispatchers
// have the CPU.
const (
	// maxCellLoad and minCellLoad bound what a cell has of one kind, as multiples of its due part. At the most, a dispatcher
	// stays within its rating. At the least, a cell of minCellMachines still absorbs most bursts.
	maxCellLoad, minCellLoad = 1.2, 0.6
	// A type's list of homes has at least minTurns entries, and minCellTurns for each cell. Seats move an entry
	// at a time, so these keep a move to 5% of the type's machines, and 20% of a cell's share.
	minTurns, minCellTurns = 20, 5
	// likeBatches is the factor within which the largest batches that two types run in time must be for the types to be of one kind.
	likeBatches = 2
)

// Homes returns where a pool's machines belong among so many cells, as a config.Homes, or nil if no type is in a cell's zone.
func Homes(r Request, pool Pool, cells int) map[string][]int {
	return r.seat(pool.counts(r.Catalog), cells).homes
}

// kinds numbers each type by the first one that can stand in for it: one that meets the same deadlines and, if byBatches is
// set, does so with batches of about the same size.
func (r *Request) kinds(byBatches bool) []int {
	types, kinds := r.Catalog.Types, make([]int, len(r.Catalog.Types))
	differ := func(x, y *catalog.Type) bool {
		return slices.ContainsFunc(r.Workload.Classes, func(c catalog.Class) bool {
			a, b := x.CurveFor(c.MeanSize()).Largest(c.Deadline), y.CurveFor(c.MeanSize()).Largest(c.Deadline)
			unlikeBatches := max(a, b) > likeBatches*min(a, b)
			return (byBatches && unlikeBatches) || meets(x, c.Deadline, r.Workload.Delay) != meets(y, c.Deadline, r.Workload.Delay)
		})
	}
	for i := range types {
		kinds[i] = i
		for j := range i {
			if kinds[j] == j && !differ(&types[i], &types[j]) {
				kinds[i] = j
				break
			}
		}
	}
	return kinds
}

// turn is one entry of a type's list of homes.
type turn struct {
	cell     *int
	zone     string  // of the machines
	products float64 // a second, of the seats that take this entry
}

// seating says how a pool lies in its cells.
type seating struct {
	homes map[string][]int
	// capacity has the share of the pool that each zone's cells hold. crossing is the share that is known to be in another
	// zone than its cell.
	capacity catalog.ZoneShares
	crossing float64
}

func (r *Request) seat(n counts, cells int) seating {
	zones, local := r.cellZones(cells), r.localShares(cells) != nil
	kinds, dues := r.kinds(!local), r.dues(n, zones, local)
	s := seating{capacity: catalog.ZoneShares{}}
	turns, everywhere := make([][]turn, len(n)), make([]float64, len(n)) // by kind
	for i, t := range r.Catalog.Types {
		list := firstHomes(i, t.Zone, zones, dues)
		if list == nil {
			products := float64(n[i]) * r.products(i)
			everywhere[kinds[i]] += products
			for _, zone := range zones {
				s.count(t.Zone, zone, products/float64(len(zones)))
			}
			continue
		}
		for j := range min(len(list), n[i]) {
			seats := (n[i] - j + len(list) - 1) / len(list)
			turns[kinds[i]] = append(turns[kinds[i]], turn{&list[j], t.Zone, float64(seats) * r.products(i)})
		}
		if s.homes == nil {
			s.homes = map[string][]int{}
		}
		s.homes[t.Name] = list
	}
	for kind, list := range turns {
		level(list, zones, dues, everywhere[kind])
		for _, t := range list {
			s.count(t.zone, zones[*t.cell], t.products)
		}
	}
	for name, list := range s.homes {
		s.homes[name] = shortestCycle(list)
	}
	s.crossing /= max(1, s.capacity.Total())
	s.capacity.ScaleTo(1, s.capacity.Zones())
	return s
}

func (s *seating) count(machinesZone, cellsZone string, products float64) {
	s.capacity[cellsZone] += products
	if machinesZone != cellsZone && machinesZone != "" && cellsZone != "" {
		s.crossing += products
	}
}

// dues returns each cell's due part of a pool, as a multiple of an equal one. A lost zone's cells have none. If local is set,
// the parts follow the machines, and a cell with too few to be worth having has none either.
func (r *Request) dues(n counts, zones []string, local bool) []float64 {
	cells, lost := float64(len(zones)), r.lostZones()
	dues, inZone := make([]float64, len(zones)), map[string]float64{}
	for _, zone := range zones {
		inZone[zone]++
	}
	capacity, depth := r.capacityShares(n), r.depth(n)
	most := max(maxCellLoad, cells*dispatcherRatedShare*r.relay(n).perCell(r.Catalog, r.Workload)/r.ideal().estimate(n))
	open, left := 0.0, cells
	for cell, zone := range zones {
		share := capacity[zone] / inZone[zone]
		tooSmall := share*cells < minCellLoad && share*depth < idleDepth
		switch {
		case lost[zone] || (local && tooSmall):
			continue
		case local:
			dues[cell] = min(most, share*cells)
		default:
			dues[cell] = 1
		}
		open++
		left -= dues[cell]
	}
	if open == 0 || open*most < cells {
		return slices.Repeat([]float64{1}, len(zones)) // the open cells couldn't carry the pool, so any dispatcher that is left must help
	}
	for cell, due := range dues {
		if due > 0 {
			dues[cell] += left / open
		}
	}
	return dues
}

// firstHomes returns a type's list of homes before any is moved: the cells in its zone that have a part of the pool, or
// else all that do. It is nil if the type can simply be spread over every cell.
func firstHomes(typeIndex int, zone string, zones []string, dues []float64) []int {
	var open, near []int
	for cell, due := range dues {
		if due == 0 {
			continue
		}
		open = append(open, cell)
		if zones[cell] == zone && zone != "" {
			near = append(near, cell)
		}
	}
	if near == nil && len(open) == len(zones) {
		return nil
	}
	if near == nil {
		near = open
	}
	// Each type starts at another cell, so that the odd machines of many don't add up in the first.
	first, entries := typeIndex%len(near), max(minTurns, minCellTurns*len(zones))
	return slices.Repeat(slices.Concat(near[first:], near[:first]), (entries+len(near)-1)/len(near))
}

// level moves turns from the fullest cell until all cells are within bounds, or no move helps. It keeps them in their
// zone where it can. Besides the turns, the cells share so many products a second equally.
func level(turns []turn, zones []string, dues []float64, shared float64) {
	cells := float64(len(zones))
	excess, equal := slices.Repeat([]float64{shared / cells}, len(zones)), shared/cells
	for _, t := range turns {
		excess[*t.cell] += t.products
		equal += t.products / cells
	}
	var open []int
	for cell, due := range dues {
		excess[cell] -= due * equal
		if due > 0 {
			open = append(open, cell)
		}
	}
	move := func(from, to int) bool {
		for _, t := range slices.Backward(turns) {
			if *t.cell == from && t.products > 0 && 1.001*t.products < excess[from]-excess[to] { // by more than a rounding error
				*t.cell = to
				excess[from] -= t.products
				excess[to] += t.products
				return true
			}
		}
		return false
	}
	outOfBounds := func(cell int) bool {
		due := dues[cell] * equal
		return due+excess[cell] > maxCellLoad*due || due+excess[cell] < minCellLoad*due
	}
	byExcess := func(a, b int) int { return cmp.Compare(excess[a], excess[b]) }
	for len(turns) > 0 && slices.ContainsFunc(open, outOfBounds) {
		from := slices.MaxFunc(open, byExcess)
		near := slices.DeleteFunc(slices.Clone(open), func(cell int) bool { return zones[cell] != zones[from] })
		if !move(from, slices.MinFunc(near, byExcess)) && !move(from, slices.MinFunc(open, byExcess)) {
			return
		}
	}
}

// shortestCycle returns the shortest start of a list that, repeated, makes the list.
func shortestCycle(list []int) []int {
	for n := 1; n < len(list); n++ {
		if len(list)%n == 0 && slices.Equal(list[n:], list[:len(list)-n]) {
			return list[:n]
		}
	}
	return list
}
