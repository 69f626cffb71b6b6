package place

// Division says whose each machine's time is. Its slices are in the order of the arguments to Divide.
type Division struct {
	// Shares has the part of each machine's time that each version which it holds may count on, by ID. A version that is gaining weight
	// has the part for its planned load, which it takes over from its model's other versions. Otherwise a machine's parts sum to at most 1.
	Shares []map[string]float64
	// Capacity has the load that each version can be sent while all the others are sent theirs.
	Capacity []float64
}

// balancingPasses brings the machines within about 1% of the most even use that their copies allow.
const balancingPasses = 100

// Divide spreads each version's load over the machines that hold it, so that they are as evenly used as can be. Each machine's whole
// time is then divided in proportion to those loads.
func Divide(machines []Machine, versions []Version) Division {
	// A version that has yet to get its weight is spread as if it had a trace of it.
	const trace = 1e-3
	type flow struct {
		machine, version int
		load             float64
	}
	index, loads := make(map[string]int, len(versions)), make([]float64, len(versions))
	for i, v := range versions {
		index[v.ID], loads[i] = i, max(v.Load, trace*v.Planned)
	}
	d := Division{make([]map[string]float64, len(machines)), make([]float64, len(versions))}
	var flows []flow
	for i, m := range machines {
		d.Shares[i] = make(map[string]float64, len(m.Copies))
		for _, c := range m.Copies {
			if v, wanted := index[c.ID]; wanted && c.State == Held && loads[v] > 0 && m.Capacity > 0 {
				flows = append(flows, flow{i, v, m.Capacity})
			}
		}
	}
	// This is iterative proportional fitting: the flows are scaled to the versions' loads and to the machines' capacities in turn.
	used := make([]float64, len(machines))
	for _, f := range flows {
		d.Capacity[f.version] += f.load
	}
	for range balancingPasses {
		clear(used)
		for i := range flows {
			f := &flows[i]
			f.load *= loads[f.version] / d.Capacity[f.version]
			used[f.machine] += f.load
		}
		clear(d.Capacity)
		for i := range flows {
			f := &flows[i]
			f.load *= machines[f.machine].Capacity / used[f.machine]
			d.Capacity[f.version] += f.load
		}
	}
	for _, f := range flows {
		v := &versions[f.version]
		growth := max(1, v.Planned/loads[f.version])
		d.Shares[f.machine][v.ID] = min(1, growth*f.load/machines[f.machine].Capacity)
	}
	return d
}
