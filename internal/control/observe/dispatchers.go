package observe

import (
	"cmp"
	"math"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/stats"
)

// DispatcherLoad is what one dispatcher measured of itself in one period.
type DispatcherLoad struct {
	// Queries is how many it ended a second.
	Queries float64
	// Busy, Capacity and Cores are the means of its summaries' figures. Capacity is 0 if it was too idle to tell.
	Busy, Capacity, Cores float64
	HasMachines           bool
}

// likelyCapacity is the geometric mean of two figures. Capacity assumes that a fuller loop takes less for each query, and has been
// up to 3 times too high. Queries / Busy assumes that it doesn't, and has been as much too low.
func (l DispatcherLoad) likelyCapacity() float64 {
	if l.Busy == 0 {
		return l.Capacity
	}
	return math.Sqrt(l.Capacity * min(l.Capacity, l.Queries/l.Busy))
}

const (
	// dispatcherDrift is the least change of capacity, as a share of it, that is worth a new rating.
	dispatcherDrift = 0.05
	// slowSamples is how long a capacity under the assumed one is believed, once its dispatcher is too idle to measure it.
	slowSamples = 60
)

// Dispatchers follows each dispatcher's speed: the capacity that it measures, as a multiple of the planner's starting estimate. A speed
// is 1 until it has been measured, and moves when fallSamples samples in a row are all off to one side, so a stall doesn't move it.
// The zero value is ready.
type Dispatchers struct {
	protocol catalog.Protocol
	byName   map[string]*dispatcher
	// all and cells are what Speeds returns.
	all, cells float64
}

type dispatcher struct {
	speed  float64
	recent []float64 // the speeds of the latest samples in a row that had one
	latest DispatcherLoad
	// It last measured its capacity idleSamples ago, at a load of measuredAt queries a second.
	measuredAt  float64
	idleSamples int
}

// Observe takes one sample of the named dispatchers, with the callers' protocol and the capacity that the planner assumes for it. It
// forgets any other, which may come back on another host.
func (ds *Dispatchers) Observe(names []string, loads map[string]DispatcherLoad, p catalog.Protocol, assumed float64) {
	if p != ds.protocol {
		*ds = Dispatchers{protocol: p}
	}
	var all, cells weightedMean
	kept := make(map[string]*dispatcher, len(names))
	for _, name := range names {
		d := cmp.Or(ds.byName[name], &dispatcher{speed: 1})
		if load, heard := loads[name]; heard {
			d.observe(load, assumed)
		}
		all.add(d.speed, 1+d.latest.Queries)
		if d.latest.HasMachines {
			cells.add(d.speed, 1+d.latest.Queries)
		}
		kept[name] = d
	}
	ds.byName, ds.all, ds.cells = kept, all.unlessNear(ds.all), cells.unlessNear(ds.cells)
}

type weightedMean struct{ sum, weight float64 }

func (m *weightedMean) add(x, weight float64) { m.sum, m.weight = m.sum+x*weight, m.weight+weight }

// unlessNear returns the mean, or the one before if that is as good, since the weights waver from one sample to the next.
func (m *weightedMean) unlessNear(before float64) float64 {
	if m.weight == 0 {
		return before
	}
	if mean := m.sum / m.weight; mean == 1 || math.Abs(mean-before) > before*dispatcherDrift/2 {
		return mean
	}
	return before
}

func (d *dispatcher) observe(l DispatcherLoad, assumed float64) {
	d.latest = l
	if l.Capacity == 0 {
		d.recent, d.idleSamples = nil, d.idleSamples+1
		// To be idle under a load that kept it busy, it must have become quicker.
		if d.idleSamples > slowSamples || l.Queries >= d.measuredAt {
			d.speed = max(d.speed, 1)
		}
		return
	}
	d.measuredAt, d.idleSamples = l.Queries, 0
	d.recent = append(stats.Last(d.recent, fallSamples-1), l.likelyCapacity()/assumed)
	switch lowest, highest := slices.Min(d.recent), slices.Max(d.recent); {
	case len(d.recent) < fallSamples:
	case highest < d.speed*(1-dispatcherDrift):
		d.speed = highest
	case lowest > d.speed*(1+dispatcherDrift):
		d.speed = lowest
	}
}

// Speeds returns the dispatchers' mean speed, and that of those with machines. Each counts for its share of the queries. What was
// measured under another protocol says nothing of this one.
func (ds *Dispatchers) Speeds(p catalog.Protocol) (all, cells float64) {
	if p != ds.protocol {
		return 1, 1
	}
	return cmp.Or(ds.all, 1), cmp.Or(ds.cells, 1)
}

// MostCores returns the most cores that any dispatcher used in its latest sample.
func (ds *Dispatchers) MostCores() (cores float64) {
	for _, d := range ds.byName {
		cores = max(cores, d.latest.Cores)
	}
	return cores
}
