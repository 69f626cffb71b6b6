package plan

import (
	"slices"

	"larkspur/internal/base/catalog"
)

// A machine belongs to a cell in its own zone, unless that would make the cells too unlike. A rating assumes that every
// cell has a like share of each kind of machine, and a dispatcher has CPU for only so many.
const (
	// maxCellLoad and minCellLoad bound what a cell has of one kind, as multiples of an equal share. At the most, a dispatcher
	// that was planned to be maxBusy stays under half busy. At the least, a cell of minCellMachines still absorbs most bursts.
	maxCellLoad, minCellLoad = 1.2, 0.6
	// A type's list of homes has at least minTurns entries, and minCellTurns for each cell. Seats move an entry
	// at a time, so these keep a move to 5% of the type's machines, and 20% of a cell's share.
	minTurns, minCellTurns = 20, 5
	// likeBatches is the factor within which the largest batches that two types run in time must be for the types to be of one kind.
	likeBatches = 2
)

// Homes returns where a pool's machines belong among so many cells, as a config.Homes, or nil if no type is in a cell's zone.
func Homes(r Request, pool Pool, cells int) map[string][]int {
	homes, _ := r.homes(pool.counts(r.Catalog), cells)
	return homes
}

// DispatcherZone returns the zone that a plan assumes for the dispatcher with that index, if the request doesn't say. They
// take the catalog's zones in turn.
func DispatcherZone(c *catalog.Catalog, index int) string {
	if zones := c.Zones(); len(zones) > 0 {
		return zones[index%len(zones)]
	}
	return ""
}

func (r *Request) cellZones(cells int) []string {
	if len(r.Zones) > 0 {
		return r.Zones[:min(cells, len(r.Zones))]
	}
	zones := make([]string, cells)
	for i := range zones {
		zones[i] = DispatcherZone(r.Catalog, i)
	}
	return zones
}

// kinds numbers each type by the first one that can stand in for it: one that meets the same deadlines, with batches of
// about the same size.
func (r *Request) kinds() []int {
	types, kinds := r.Catalog.Types, make([]int, len(r.Catalog.Types))
	for i := range types {
		kinds[i] = i
		for j := range i {
			if kinds[j] == j && !slices.ContainsFunc(r.Workload.Classes, func(c catalog.Class) bool {
				a, b := types[i].Curve.Largest(c.Deadline), types[j].Curve.Largest(c.Deadline)
				return max(a, b) > likeBatches*min(a, b) || meets(&types[i], c.Deadline, r.Workload.Delay) != meets(&types[j], c.Deadline, r.Workload.Delay)
			}) {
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

// homes also returns the share of the pool's capacity that is known to be in another zone than its cell.
func (r *Request) homes(n counts, cells int) (homes map[string][]int, crossing float64) {
	zones, kinds := r.cellZones(cells), r.kinds()
	turns, everywhere, total := make([][]turn, len(n)), make([]float64, len(n)), 0.0 // by kind
	for i, t := range r.Catalog.Types {
		products := float64(n[i]) * r.products(i)
		total += products
		var local []int
		for cell, zone := range zones {
			if zone == t.Zone && zone != "" {
				local = append(local, cell)
			}
		}
		if len(local) == 0 {
			everywhere[kinds[i]] += products
			if t.Zone != "" && !slices.Contains(zones, "") {
				crossing += products
			}
			continue
		}
		// Each type starts at another cell, so that the odd machines of many don't add up in the first.
		first := i % len(local)
		list := slices.Repeat(slices.Concat(local[first:], local[:first]), (max(minTurns, minCellTurns*len(zones))+len(local)-1)/len(local))
		for j := range min(len(list), n[i]) {
			seats := (n[i] - j + len(list) - 1) / len(list)
			turns[kinds[i]] = append(turns[kinds[i]], turn{&list[j], t.Zone, float64(seats) * r.products(i)})
		}
		if homes == nil {
			homes = map[string][]int{}
		}
		homes[t.Name] = list
	}
	for kind, list := range turns {
		level(list, zones, everywhere[kind])
		for _, t := range list {
			if zones[*t.cell] != t.zone {
				crossing += t.products
			}
		}
	}
	for name, list := range homes {
		homes[name] = shortestCycle(list)
	}
	return homes, crossing / max(1, total)
}

// level moves turns from the fullest cell until all cells are within bounds, or no move helps. It keeps them in their
// zone where it can. Besides the turns, the cells share so many products a second equally.
func level(turns []turn, zones []string, shared float64) {
	loads, equal := slices.Repeat([]float64{shared / float64(len(zones))}, len(zones)), shared/float64(len(zones))
	for _, t := range turns {
		loads[*t.cell] += t.products
		equal += t.products / float64(len(zones))
	}
	move := func(from, to int) bool {
		for _, t := range slices.Backward(turns) {
			if *t.cell == from && t.products > 0 && 1.001*t.products < loads[from]-loads[to] { // by more than a rounding error
				*t.cell, loads[from], loads[to] = to, loads[from]-t.products, loads[to]+t.products
				return true
			}
		}
		return false
	}
	for len(turns) > 0 && (slices.Max(loads) > maxCellLoad*equal || slices.Min(loads) < minCellLoad*equal) {
		from := slices.Index(loads, slices.Max(loads))
		near := from
		for cell, zone := range zones {
			if zone == zones[from] && loads[cell] < loads[near] {
				near = cell
			}
		}
		if !move(from, near) && !move(from, slices.Index(loads, slices.Min(loads))) {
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
