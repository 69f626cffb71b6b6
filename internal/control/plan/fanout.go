package plan

import (
	"cmp"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/place"
)

// A dispatcher pays for its machines as well as for its queries: for each batch, and for each connection. A pool's fanout is that
// cost for the mean query, in seconds:
//
//	fanout = (batches a second × batchCost + machines × connectionCost) / queries a second + callersTime + Staging
//
// For example, the reference peak has 0.3 batches a query and a machine for every 84 queries a second, so its fanout is 8 µs.

// nearlyBest is the share of the best rate that a long batch must keep for the policy to prefer it.
const nearlyBest = 0.97

// portion is one type's part of a pool, with all of its machines busy.
type portion struct {
	qps     float64
	seconds float64 // of a dispatcher's, each second
}

// portions lists a pool's types, those with the least fanout first.
func (r *Request) portions(n counts) (list []portion) {
	limit, sum := r.profileLimit(n), 0.0
	for i, count := range n {
		sum += float64(count) * r.limitOf(i, r.Workload.LongestDeadline())
	}
	for i, count := range n {
		if products := float64(count) * r.limitOf(i, r.Workload.LongestDeadline()); products > 0 && limit > 0 {
			p := portion{qps: limit * products / sum}
			p.seconds = p.qps*(r.batchesPerQuery(i, limit)*batchCost.Seconds()+r.callersTime()+r.Staging.Seconds()) + float64(count)*connectionCost.Seconds()
			list = append(list, p)
		}
	}
	slices.SortStableFunc(list, func(a, b portion) int { return cmp.Compare(a.seconds/a.qps, b.seconds/b.qps) })
	return list
}

// callersTime returns the seconds that a query takes in reads and writes of its own. Go clients send one model's queries in runs,
// which share them. With several models, a client's next query is likely to be for another, and to go to another cell.
func (r *Request) callersTime() float64 {
	if r.Protocol != catalog.Native || r.Sharing.Models <= 1 {
		return 0
	}
	return loneQueryCost.Seconds() * (1 - 1/float64(r.Sharing.Models))
}

// batchesPerQuery returns how many batches a type makes of the mean query, in a pool with a limit.
func (r *Request) batchesPerQuery(typeIndex int, limit float64) (batches float64) {
	t, mean := &r.Catalog.Types[typeIndex], r.Workload.MeanSize()
	if r.Catalog.Whole() {
		return 1
	}
	if r.Sharing.Models <= 1 {
		return mean / float64(r.fullBatch(typeIndex))
	}
	// A batch holds one model's queries, so a quiet model's are short.
	atLimit, sizes, queries := *r, place.BatchesOf(t, r.Workload), place.QueriesOf(r.Workload)
	atLimit.DemandQPS = limit
	for _, share := range r.Sharing.Shares {
		batches += mean / sizes.Size(queries, atLimit.cellLoad(share)) / sharingTiers
	}
	return batches
}

// fullBatch returns the products in a busy machine's batch.
func (r *Request) fullBatch(typeIndex int) int {
	curve, deadline := r.Catalog.Types[typeIndex].CurveFor(r.Workload.MeanSize()), r.Workload.ShortestDeadline()
	if r.limitOf(typeIndex, deadline) == 0 {
		deadline = r.Workload.LongestDeadline()
	}
	size := max(1, curve.Best(deadline))
	if long := curve.Largest(deadline * 3 / 4); long > size && curve.Rate(long) > nearlyBest*curve.Rate(size) {
		return long
	}
	return size
}

// fanoutAt returns the fanout of the machines that it takes to serve a load, or of all if it takes more.
func fanoutAt(list []portion, qps float64) float64 {
	var served, seconds float64
	for _, p := range list {
		part := min(1, (qps-served)/p.qps)
		served, seconds = served+part*p.qps, seconds+part*p.seconds
	}
	if served == 0 {
		return 0
	}
	return seconds / served
}

// relay returns what the planner assumes of the dispatchers of a pool whose machines are all busy.
func (r *Request) relay(n counts) Relay {
	return Relay{Protocol: r.Protocol, Fanout: fanoutAt(r.portions(n), unlimited)}
}

// RelayFor returns what the planner assumes of a pool's dispatchers. If they can't keep every machine busy, they park those that cost
// them most. So such machines add nothing to the fanout, and don't lower the dispatchers' rating.
func RelayFor(r Request, pool Pool) Relay {
	merged, n := r.byFamily(pool.counts(r.Catalog))
	list, layout, y := merged.portions(n), merged.arrange(n), merged.relay(n)
	y.Light = merged.lightCells(n, layout.Cells)
	low, high := 0.0, merged.profileLimit(n)
	if y.Rating(layout, r.Catalog, r.Workload) >= high {
		return y
	}
	for high-low > rounding {
		qps := (low + high) / 2
		y.Fanout = fanoutAt(list, qps)
		if y.Rating(layout, r.Catalog, r.Workload) >= qps {
			low = qps
		} else {
			high = qps
		}
	}
	return y
}

// lightCells finds a pool's LightCells, by the type whose odd machines make the cells least equal.
func (r *Request) lightCells(n counts, cells int) (light LightCells) {
	longest, limit := r.Workload.LongestDeadline(), r.profileLimit(n)
	var products, gap float64 // a second: the pool's, and one such machine's
	for i, count := range n {
		each := r.limitOf(i, longest)
		products += float64(count) * each
		if odd := count % cells; odd > 0 && each > gap {
			gap, light.Cells = each, cells-odd
		}
	}
	lighter := (products - gap*float64(cells-light.Cells)) / float64(cells)
	if (lighter+gap)*dispatcherPlannedShare <= products/float64(cells)*dispatcherRatedShare { // the plan leaves room for that much
		return LightCells{}
	}
	light.QPS = limit * lighter / products
	return light
}
