package plan

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"

	"larkspur/internal/base/catalog"
	"larkspur/internal/serve/policy"
)

const (
	// minCellMachines is the size at which cutting a pool finer starts to cost capacity, because a small cell can't absorb bursts.
	minCellMachines = 30
	// A dispatcher that freezes loses its cell's load meanwhile, which no spare machine makes up for. With spreadCells, a
	// window can take two freezes of 200 ms within the 1% that it may miss. So a pool that is large enough gets that many.
	spreadCells = 6
	// minCellDepth is the same in work: how many of the largest queries a cell should serve within one deadline.
	minCellDepth = 40
	// A shallower cell keeps the capacity for about idleDepth of those queries idle, to absorb bursts. A zone gets such a cell
	// if that costs less than the traffic. Under minZoneDepth it would be rated for under MinShare of its limit, as only a small pool may be.
	idleDepth, minZoneDepth = 1.5, 5.5
	// leastCellDepth leaves half of a cell idle. No reason is good enough to cut a pool finer.
	leastCellDepth = 2 * idleDepth
	// A type matters to the layout if it holds majorShare of the capacity. A cell's traffic should fill its best batch
	// within gatherShare of a deadline, since the time that a batch spends filling is lost to running it.
	majorShare, gatherShare = 0.05, 0.125
	// largestBaselineCell is in slots. It keeps KAIROS's assignment, whose cost grows steeply with them, quick enough for real time.
	largestBaselineCell = 50
)

// Arrange returns the dispatchers and cells for a pool. It keeps the request's number of dispatchers, if there is one.
func Arrange(r Request, pool Pool) Layout { return r.arrange(pool.counts(r.Catalog)) }

func (r *Request) arrange(n counts) Layout {
	r, n = r.byFamily(n)
	limit, relay, anchors := r.ideal().estimate(n), r.relay(n), r.mostCells(n)
	cells := r.cellsFor(relay, limit, r.plannedShare())
	spare, spread := 1, spreadCells // one spare, so that the others can carry the load of one that is lost
	if r.Protocol != catalog.Native || r.unspread {
		spread = 0 // stock callers don't steer by what a cell has to spare, so small cells refuse more of their queries
	}
	if r.isBaseline() {
		spare, spread = 0, 0
		cells = max(cells, (r.slots(n)+largestBaselineCell-1)/largestBaselineCell)
		// The cell with the fewest base machines sets the rating, so give all the same number.
		if base := n[r.kairos().base()]; base > cells && cells > 0 {
			cells = base / int(math.Round(float64(base)/float64(cells)))
		}
	}
	cells = max(cells, r.cellsFor(relay, limit, dispatcherRatedShare), r.cellsForWholeMachines(relay, n))
	most := max(1, min(anchors, max(cells, min(n.machines()/minCellMachines, int(r.maxCuts(n))))))
	dispatchers := max(2, min(cells+spare, anchors), min(spread, most), r.gateways(relay, limit))
	if r.zoned != nil {
		return r.arrangeInZones(n, Layout{dispatchers, most}, cells, anchors)
	}
	dispatchers = cmp.Or(r.Dispatchers, dispatchers)
	return Layout{dispatchers, min(most, dispatchers)}
}

// mostCells returns the most cells that a pool can be cut into, so that the weakest of them can still serve every query.
//
// With k cells, a type that has fewer than k machines is missing from some. So only the other types can justify k cells. For
// example, 1 GPU and 5 slow CPUs make one cell, however busy they keep its dispatcher, since a second cell would have only CPUs.
func (r *Request) mostCells(n counts) int {
	anchors := 1 // every cell needs one machine that meets every deadline
	for t, count := range n {
		if r.servesAll(t) {
			anchors = max(anchors, count)
		}
	}
	if r.isBaseline() {
		return anchors // it never splits a query, so one such machine is enough
	}
	most := 1
	for _, k := range n {
		if k > most {
			most = max(most, min(k, anchors, int(r.depth(n.inEvery(k))/leastCellDepth)))
		}
	}
	return most
}

// inEvery leaves out the types that have too few machines for one in each of so many cells.
func (n counts) inEvery(cells int) counts {
	common := slices.Clone(n)
	for t, count := range n {
		if count < cells {
			common[t] = 0
		}
	}
	return common
}

// arrangeInZones adapts to the zones a layout that has the most cells which cost no capacity. The dispatchers need at least
// fewest cells, and the machines allow at most anchors.
func (r *Request) arrangeInZones(n counts, l Layout, fewest, anchors int) Layout {
	zones, limit := len(r.zoned.Catalog.Zones()), r.ideal().estimate(n)
	if r.Dispatchers > 0 {
		l.Dispatchers = r.Dispatchers
	} else {
		evenly := min(l.Cells, (l.Dispatchers+zones-1)/zones*zones)
		l.Dispatchers = max(l.Dispatchers, evenly)
		if !r.unspread {
			l.Dispatchers = max(l.Dispatchers, r.zoned.dispatchersToLoseAZone(r.relay(n), limit))
		}
	}
	l.Cells = min(l.Cells, l.Dispatchers)
	if r.ClientZones != nil {
		// Zones take turns at the cells, so each gets as many as the busiest needs.
		zones = len(r.zoned.dispatcherZones())
		busiest := slices.Max(slices.Collect(maps.Values(r.ClientZones))) / r.ClientZones.Total()
		if wanted := zones * int(math.Ceil(busiest*float64(fewest))); l.Cells >= zones || r.repaysCells(n, zones) {
			l.Cells = max(l.Cells, min(wanted, l.Dispatchers, anchors))
		}
	} else if even := l.Cells / zones * zones; even >= max(1, fewest) {
		l.Cells = even // each zone gets as many as the next, if the pool is large enough
	} else if fewest > 1 && even+zones <= min(l.Dispatchers, anchors) {
		l.Cells = even + zones // or if it must be cut anyway
	}
	return l
}

// repaysCells reports whether a cell in each zone saves a small pool more in traffic than it costs in capacity.
func (r *Request) repaysCells(n counts, zones int) bool {
	depth := r.depth(n) / float64(zones)
	tooShallow := depth < leastCellDepth || (n.machines() >= minMachines && depth < minZoneDepth)
	// A rehearsal leaves out the types that some cell lacks, so those must be the lesser part.
	if tooShallow || 2*r.profileLimit(n.inEvery(zones)) < r.profileLimit(n) {
		return false
	}
	traffic := r.profileLimit(n) * r.Workload.MeanSize() * r.usdPerProductRate()
	return traffic > n.pool(r.Catalog).Price(r.Catalog).USD()*idleDepth/depth
}

// depth returns how many of its largest queries a pool serves within their deadline, for arrivals as even as Poisson's.
func (r *Request) depth(n counts) float64 {
	products, burstiness := r.profileLimit(n)*r.Workload.MeanSize(), max(1, r.Workload.GapCV*r.Workload.GapCV)
	depth := unlimited
	for _, c := range r.Workload.Classes {
		largest := float64(c.Sizes[len(c.Sizes)-1].Products)
		depth = min(depth, products*c.Deadline.Seconds()/(largest*burstiness))
	}
	return depth
}

// majorTypes lists the types that hold majorShare of a pool's capacity.
func (r *Request) majorTypes(n counts) (types []int) {
	products := r.profileLimit(n) * r.Workload.MeanSize()
	for t, count := range n {
		if count > 0 && float64(count)*r.limitOf(t, r.Workload.ShortestDeadline()) > majorShare*products {
			types = append(types, t)
		}
	}
	return types
}

// batches returns how many batches a second the machines make at their limit.
func (r *Request) batches(n counts) (batches float64) {
	if r.Catalog.Whole() {
		return r.profileLimit(n)
	}
	for i, count := range n {
		batches += float64(count) * r.limitOf(i, r.Workload.ShortestDeadline()) / float64(r.fullBatch(i))
	}
	return batches
}

// maxCuts returns into how many parts a pool can be cut before its largest queries, batches or machines are too big for a part.
func (r *Request) maxCuts(n counts) float64 {
	cuts := min(float64(n.machines()), r.depth(n)/minCellDepth)
	if r.isBaseline() {
		return cuts
	}
	products, deadline := r.profileLimit(n)*r.Workload.MeanSize(), r.Workload.ShortestDeadline()
	for _, t := range r.majorTypes(n) {
		// A part that lacked the type would be rehearsed without it, however much of the pool it is.
		cuts = min(cuts, float64(n[t]))
		if !r.Catalog.Whole() {
			cuts = min(cuts, products*deadline.Seconds()*gatherShare/float64(r.Catalog.Types[t].CurveFor(r.Workload.MeanSize()).Best(deadline)))
		}
	}
	return cuts
}

// servesAll reports whether the type's machines could serve every query by themselves.
func (r *Request) servesAll(typeIndex int) bool {
	if r.isBaseline() {
		return r.beyond(typeIndex) == 0
	}
	return meets(&r.Catalog.Types[typeIndex], r.Workload.ShortestDeadline(), r.Workload.Delay)
}

func (r *Request) policy() string { return cmp.Or(r.Policy, policy.Default) }

func (r *Request) isBaseline() bool { return IsBaseline(r.policy()) }

// IsBaseline reports whether a policy is one of those kept for comparison, rather than pack or a variant of it.
func IsBaseline(policyName string) bool { return !strings.HasPrefix(policyName, "pack") }
