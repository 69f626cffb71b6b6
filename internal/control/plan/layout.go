package plan

import (
	"cmp"
	"math"
	"strings"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/serve/policy"
)

const (
	// A dispatcher's one core spends about this long on a query and on a batch, and should be at most maxBusy.
	// At 0.5, one that the host slowed for a moment fell so far behind that its clients gave up, about once a minute.
	queryCost, batchCost, maxBusy = 4 * time.Microsecond, 18 * time.Microsecond, 0.4
	// Batches are taken to be long if that keeps this share of the best rate, as the policy prefers them then.
	nearlyBest = 0.97
	// minCellMachines is the size at which cutting a pool finer starts to cost capacity, because a small cell can't absorb bursts.
	minCellMachines = 30
	// A dispatcher that freezes loses its cell's load meanwhile, which no spare machine makes up for. With spreadCells, a
	// window can take two freezes of 200 ms within the 1% that it may miss. So a pool that is large enough gets that many.
	spreadCells = 6
	// minCellDepth is the same in work: how many of the largest queries a cell should serve within one deadline.
	minCellDepth = 40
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
	// Every cell must be able to serve every query, so it needs one of these machines.
	anchors := 1
	for t, count := range n {
		if r.servesAll(t) {
			anchors = max(anchors, count)
		}
	}
	limit := r.ideal().estimate(n)
	cores := limit*queryCost.Seconds() + r.batches(n)*batchCost.Seconds()
	cells := int(math.Ceil(cores/maxBusy + limit*Relay{}.byteTime(r.Catalog, r.Workload)/dispatcherPlannedShare))
	spare, spread := 1, spreadCells // one spare, so that the others can carry the load of one that is lost
	if r.Protocol != catalog.Native {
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
	cells = max(cells, r.leastCells(limit))
	most := max(1, min(anchors, max(cells, min(n.machines()/minCellMachines, int(r.maxCuts(n))))))
	dispatchers, zones := max(2, min(cells+spare, anchors), min(spread, most), r.gateways(limit)), max(1, r.zoneCount)
	// Each zone gets as many cells as the next, if the pool is large enough.
	dispatchers = cmp.Or(r.Dispatchers, max(dispatchers, min(most, (dispatchers+zones-1)/zones*zones)))
	most = min(most, dispatchers)
	if most/zones*zones >= max(1, cells) {
		most = most / zones * zones
	}
	return Layout{dispatchers, most}
}

// batches returns how many batches a second the machines make at their limit.
func (r *Request) batches(n counts) (batches float64) {
	if r.Catalog.Whole() {
		return r.profileLimit(n)
	}
	deadline := r.Workload.ShortestDeadline()
	for i, count := range n {
		if t := &r.Catalog.Types[i]; t.Limit(deadline) > 0 {
			size := t.Curve.Best(deadline)
			if long := t.Curve.Largest(deadline * 3 / 4); long > size && t.Curve.Rate(long) > nearlyBest*t.Curve.Rate(size) {
				size = long
			}
			batches += float64(count) * t.Limit(deadline) / float64(size)
		}
	}
	return batches
}

// maxCuts returns into how many parts a pool can be cut before its largest queries, batches or machines are too big for a part.
func (r *Request) maxCuts(n counts) float64 {
	products, burstiness := r.profileLimit(n)*r.Workload.MeanSize(), max(1, r.Workload.GapCV*r.Workload.GapCV)
	cuts := float64(n.machines())
	for _, c := range r.Workload.Classes {
		largest := float64(c.Sizes[len(c.Sizes)-1].Products)
		cuts = min(cuts, products*c.Deadline.Seconds()/(largest*minCellDepth*burstiness))
	}
	deadline := r.Workload.ShortestDeadline()
	for i, count := range n {
		if t := &r.Catalog.Types[i]; count > 0 && float64(count)*t.Limit(deadline) > majorShare*products && !r.isBaseline() {
			// A part that lacked the type would be rehearsed without it, however much of the pool it is.
			cuts = min(cuts, float64(count))
			if !r.Catalog.Whole() {
				cuts = min(cuts, products*deadline.Seconds()*gatherShare/float64(t.Curve.Best(deadline)))
			}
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
