package place

// flow is the part of a source's load that goes to a sink.
type flow struct {
	source, sink int
	load         float64
}

// fit scales flows so that each source's add up to its load, and the sinks are as evenly used as they allow. It returns the load
// on each sink. This is iterative proportional fitting: the flows are scaled to the sinks and to the sources in turn.
func fit(flows []flow, loads, capacities []float64, passes int) (used []float64) {
	const tiny = 1e-100 // keeps a flow that isn't needed from vanishing
	sent, used := make([]float64, len(loads)), append(used, capacities...)
	for range passes {
		clear(sent)
		for i := range flows {
			f := &flows[i]
			f.load = max(tiny, f.load*capacities[f.sink]/used[f.sink])
			sent[f.source] += f.load
		}
		clear(used)
		for i := range flows {
			f := &flows[i]
			f.load *= loads[f.source] / sent[f.source]
			used[f.sink] += f.load
		}
	}
	return used
}

// layout is the cells that loads can be spread over.
type layout struct {
	// capacities and regionOf are by cell.
	capacities []float64
	regionOf   []int
	regions    int
}

// spread gives a load to each flow from a source to a cell. A source's load is first divided among the regions, as callers would
// divide it, and then within each. So the flows' sources become pairs of a source and a region. It returns
// the load on each cell. Each pass after the first levels the regions further, by the sources that are in several.
func (l layout) spread(flows []flow, loads []float64, regionPasses int) (used []float64) {
	const cellPasses = 150
	inRegion := make([]float64, l.regions)
	for cell, capacity := range l.capacities {
		inRegion[l.regionOf[cell]] += capacity
	}
	var toRegions []flow
	pairs := make([]int, len(loads)*l.regions) // each one's place in toRegions, from 1
	for i, f := range flows {
		region := l.regionOf[f.sink]
		pair := &pairs[f.source*l.regions+region]
		if *pair == 0 {
			toRegions = append(toRegions, flow{f.source, region, inRegion[region]})
			*pair = len(toRegions)
		}
		flows[i] = flow{*pair - 1, f.sink, l.capacities[f.sink]}
	}
	fit(toRegions, loads, inRegion, regionPasses)
	var regional []float64
	for _, f := range toRegions {
		regional = append(regional, f.load)
	}
	return fit(flows, regional, l.capacities, cellPasses)
}
