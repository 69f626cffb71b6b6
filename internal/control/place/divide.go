package place

import (
	"math"
	"slices"
)

// Division says whose each machine's time is. Its slices are in the order of the arguments to Divide.
type Division struct {
	// Shares has the part of each machine's time that each version which it holds may count on, by ID. A version that is gaining weight
	// has the part for its planned load, which it takes over from its model's other versions. Otherwise a machine's parts sum to at most 1.
	Shares []map[string]float64
	// Capacity has the load that each version can be sent while all the others are sent theirs.
	Capacity []float64
}

const (
	// These rounds, of so many passes each, bring the machines within about 1% of the most even use that their copies allow.
	rounds, passes = 12, 6
	// A group whose machines are busier than its version's others gets less of the load, by this power of the ratio. The power is
	// highest for a group with bulkShare of its cell. So busy versions level the cells, and quiet ones stay in their callers' zones.
	leastGive, mostGive, bulkShare = 2, 16, 0.15
	// A version that has yet to get its weight is spread as if it had this share of it.
	trace = 1e-3
)

// holders are the machines that hold one version for one dispatcher.
type holders struct {
	version, cell   int
	machines        []int
	capacity, width float64
}

// Divide spreads each version's load over the machines that hold it, so that each region has its own part of that, and the machines are
// as evenly used as can be. Each machine's whole time is then divided in proportion to those loads. Copies that are too few to split a
// large query get none, if their version has better.
func Divide(machines []Machine, versions []Version) Division {
	loads, capacities := make([]float64, len(versions)), make([]float64, len(machines))
	for i, v := range versions {
		loads[i] = max(v.Load, trace*v.Planned)
	}
	d := Division{make([]map[string]float64, len(machines)), make([]float64, len(versions))}
	for i, m := range machines {
		d.Shares[i], capacities[i] = make(map[string]float64, len(m.Copies)), m.presentCapacity()
	}
	all, cells := holdersOf(machines, versions, loads)
	useful := usefulHolders(unlessWarming(all, machines, versions, cells), versions, min(1, sum(cells.capacities)/sum(loads)))
	toCells := make([]flow, len(useful))
	for i, h := range useful {
		toCells[i] = flow{source: h.version, sink: h.cell}
	}
	cells.spread(toCells, loads, 1)
	flows, used := balance(useful, toCells, loads, capacities, cells)
	for _, f := range flows {
		i, share := useful[f.source].version, f.load/used[f.sink]
		growth := max(1, versions[i].Planned/loads[i])
		d.Shares[f.sink][versions[i].ID] = min(1, growth*share)
		d.Capacity[i] += share * capacities[f.sink]
	}
	return d
}

func (m *Machine) presentCapacity() float64 {
	if slices.ContainsFunc(m.Copies, func(c Copy) bool { return c.State == Loading && !c.Overdue }) {
		return loadingSpeed * m.Capacity
	}
	return m.Capacity
}

// balance returns the flows from each of the holders to its machines, and the load on each machine. It starts from the load that each
// would have if its whole cell held every version, and moves away from that as far as the machines turn out uneven.
func balance(all []holders, due []flow, loads, capacities []float64, cells layout) (flows []flow, used []float64) {
	const leastStart = 1e-3 // of a version's load, so that a group that is needed can grow within the rounds
	sent, shifts := make([]float64, len(all)), make([]float64, len(all))
	for i, h := range all {
		for _, m := range h.machines {
			flows = append(flows, flow{i, m, capacities[m]})
		}
	}
	sums, uses := make([]float64, len(loads)), make([]float64, len(all))
	for range rounds {
		clear(sums)
		for i, h := range all {
			sent[i] = max(due[i].load, leastStart*loads[h.version]) * math.Exp(shifts[i])
			sums[h.version] += sent[i]
		}
		for i, h := range all {
			sent[i] *= loads[h.version] / sums[h.version]
		}
		used = fit(flows, sent, capacities, passes)
		clear(uses)
		clear(sums)
		for _, f := range flows {
			use := f.load * used[f.sink] / capacities[f.sink]
			uses[f.source] += use / sent[f.source]
			sums[all[f.source].version] += use
		}
		for i, h := range all {
			// Each round takes only a step towards the shift that is due, since the shift changes the use.
			const step = 1.2
			give := leastGive + (mostGive-leastGive)*min(1, due[i].load/uses[i]/cells.capacities[h.cell]/bulkShare)
			excess := math.Log(uses[i] * loads[h.version] / sums[h.version])
			shifts[i] -= step * (give*excess + shifts[i]) / (1 + give)
		}
	}
	return flows, used
}

// holdersOf sorts the loaded copies of the versions that have a load. It returns the cells of their machines too.
func holdersOf(machines []Machine, versions []Version, loads []float64) (all []holders, l layout) {
	index := make(map[string]int, len(versions))
	for i, v := range versions {
		index[v.ID] = i
	}
	cells, regions, found := numbering[[2]string]{}, numbering[string]{}, numbering[[2]int]{}
	for i, m := range machines {
		cell := -1
		for _, c := range m.Copies {
			v, wanted := index[c.ID]
			held := wanted && c.State == Held
			if !held || loads[v] == 0 || m.Capacity == 0 {
				continue
			}
			if cell < 0 {
				cell = cells.of([2]string{m.Cell, m.Region})
				l.addCapacity(cell, regions.of(m.Region), m.presentCapacity())
			}
			at := found.of([2]int{v, cell})
			if at == len(all) {
				all = append(all, holders{version: v, cell: cell})
			}
			h := &all[at]
			h.machines, h.capacity, h.width = append(h.machines, i), h.capacity+m.Capacity, h.width+m.width(versions[v].Queries)
		}
	}
	return all, l
}

func (l *layout) addCapacity(cell, region int, capacity float64) {
	if cell == len(l.capacities) {
		l.capacities, l.regionOf, l.regions = append(l.capacities, 0), append(l.regionOf, region), max(l.regions, region+1)
	}
	l.capacities[cell] += capacity
}

// unlessWarming leaves out the holders that aren't yet safe, in a region that the others can do without. A zone that returns would
// otherwise get each version's queries as soon as a few machines held it, while all of those were still slow from loading.
// Holders that will get no better are kept, or a zone that is too small ever to be safe would stand idle for good.
func unlessWarming(all []holders, machines []Machine, versions []Version, cells layout) []holders {
	const warmStrain = 0.95
	inRegion, load := make([]float64, cells.regions), 0.0
	for cell, capacity := range cells.capacities {
		inRegion[cells.regionOf[cell]] += capacity
	}
	for _, v := range versions {
		load += v.Load
	}
	capacity, held := sum(inRegion), make([]float64, len(versions)*cells.regions)
	pair := func(h holders) int { return h.version*cells.regions + cells.regionOf[h.cell] }
	for _, h := range all {
		held[pair(h)] += h.capacity
	}
	loads := loadsUnderWay(machines)
	warming := func(h holders) bool {
		v, region, width := &versions[h.version], inRegion[cells.regionOf[h.cell]], rounding
		if capacity-region < load || !loads[machines[h.machines[0]].Region].improve(v) {
			return false
		}
		for _, m := range h.machines {
			width += machines[m].width(v.Queries) * machines[m].presentCapacity() / machines[m].Capacity
		}
		part := max(region/capacity, 1/float64(cells.regions))
		return loadMargin*part*v.Load/held[pair(h)]+v.Largest/width > warmStrain
	}
	warm := make([]float64, len(versions))
	for _, h := range all {
		if !warming(h) {
			warm[h.version] += h.capacity
		}
	}
	return slices.DeleteFunc(all, func(h holders) bool { return warm[h.version] > loadMargin*versions[h.version].Load && warming(h) })
}

// regionLoads sums up what a region's machines are loading.
type regionLoads struct {
	versions          map[string]bool
	loading, capacity float64 // of the machines that load, and of all
}

func loadsUnderWay(machines []Machine) map[string]*regionLoads {
	regions := map[string]*regionLoads{}
	for _, m := range machines {
		r := regions[m.Region]
		if r == nil {
			r = &regionLoads{versions: map[string]bool{}}
			regions[m.Region] = r
		}
		r.capacity += m.Capacity
		if m.presentCapacity() < m.Capacity {
			r.loading += m.Capacity
		}
		for _, c := range m.Copies {
			if c.State == Loading && !c.Overdue {
				r.versions[c.ID] = true
			}
		}
	}
	return regions
}

// improve reports whether a version will be better off in the region once the loads have ended. That takes new copies, or more slowed
// machines than a rollout has.
func (r *regionLoads) improve(v *Version) bool {
	return r.versions[v.ID] || r.loading > 2*maxSlowed*r.capacity
}

// usefulHolders leaves out those that are narrow, if their version's wide ones can carry the part of its load that the pool can.
func usefulHolders(all []holders, versions []Version, carried float64) (useful []holders) {
	wide := func(h holders) bool { return h.width+rounding >= wideShare*versions[h.version].Largest }
	wideCapacity := make([]float64, len(versions))
	for _, h := range all {
		if wide(h) {
			wideCapacity[h.version] += h.capacity
		}
	}
	for _, h := range all {
		if wide(h) || wideCapacity[h.version] <= carried*versions[h.version].Load {
			useful = append(useful, h)
		}
	}
	return useful
}

func sum(values []float64) (total float64) {
	for _, x := range values {
		total += x
	}
	return total
}
