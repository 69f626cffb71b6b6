package plan

import (
	"math"
	"time"

	"larkspur/internal/base/catalog"
)

// Dispatchers have a capacity of their own, apart from their machines'. It depends on the protocol and on the size of the
// queries and their rows. A first plan takes it from the table below. A running cluster corrects that by what it measures
// (observe.DispatcherSpeed). See journal/protocols.md.
const (
	// These are the cores of a dispatcher that serves stock clients. Its own loop limits what it answers. The rest are for
	// its gateway, enough to refuse the excess of three times the rating. HTTP/1.1 has a read and a write for each query.
	grpcCores, restCores = 6, 8
	// dispatcherRatedShare is the share of their capacity that dispatchers are rated for, which is the least that promise 2
	// allows. The rest pays for the refusals of a flood, and keeps their queues short.
	dispatcherRatedShare = 0.8
	// dispatcherPlannedShare is how busy the planner's dispatchers are at the pool's limit. Once one is lost, the rest
	// must still be within their rating.
	dispatcherPlannedShare = 0.6
	// byteTime is how long a dispatcher takes to pass on one byte of a query or its answer. That is 0.5 GB a second.
	byteTime = 2 * time.Nanosecond
)

// StockDelay returns the delay to plan for where none is declared. A stock request and its answer spend about 4 ms more
// in the two libraries than a native one does, which no dispatcher can measure. A short deadline is left most of its time.
func StockDelay(p catalog.Protocol, w *catalog.Workload) catalog.Delay {
	const stockPath, deadlineDivisor = catalog.QuietPath + 4*time.Millisecond, 10
	if p == catalog.Native {
		return catalog.Delay{}
	}
	return catalog.Delay{Path: min(stockPath, w.ShortestDeadline()/deadlineDivisor)}
}

// dispatcherTimes says, by protocol, how long a dispatcher with all its cores busy takes for a query and for each product in it.
var dispatcherTimes = [...]struct{ query, product time.Duration }{
	catalog.Native:     {7 * time.Microsecond, 36 * time.Nanosecond},
	catalog.GRPC:       {11 * time.Microsecond, 36 * time.Nanosecond},
	catalog.GRPCStream: {11 * time.Microsecond, 36 * time.Nanosecond},
	catalog.REST:       {12 * time.Microsecond, 50 * time.Nanosecond},
	catalog.RESTBinary: {15 * time.Microsecond, 36 * time.Nanosecond},
}

// DispatcherCores returns the cores that are planned for each dispatcher.
func DispatcherCores(p catalog.Protocol) int {
	switch {
	case p == catalog.Native:
		return 1
	case p.IsREST():
		return restCores
	}
	return grpcCores
}

// DispatcherCapacity returns the most queries a second that one dispatcher is assumed to answer.
func DispatcherCapacity(p catalog.Protocol, c *catalog.Catalog, w *catalog.Workload) float64 {
	t := dispatcherTimes[p]
	return 1 / (t.query.Seconds() + t.product.Seconds()*w.MeanSize() + relayTime(c, w))
}

// relayTime returns the seconds that a dispatcher takes to pass on the mean query's bytes.
func relayTime(c *catalog.Catalog, w *catalog.Workload) float64 {
	return byteTime.Seconds() * c.QueryBytes(w.MeanSize())
}

// Rating returns the queries a second that the dispatchers are rated for, at the assumed capacity. A cluster's rating is
// the lesser of this and its machines' Rating.
func (l Layout) Rating(p catalog.Protocol, c *catalog.Catalog, w *catalog.Workload) float64 {
	capacity := float64(l.Dispatchers) * DispatcherCapacity(p, c, w)
	if relay := relayTime(c, w); l.Cells > 0 && relay > 0 { // whichever dispatcher reads a query, its bytes go through one that has machines
		capacity = min(capacity, float64(l.Cells)/relay)
	}
	return math.Floor(dispatcherRatedShare * capacity)
}

// gateways returns how many dispatchers it takes to read and answer a pool's queries. Any dispatcher can do that for
// stock clients, with machines or without. Native queries go straight to a cell, and cost nothing more.
func (r *Request) gateways(n counts) int {
	if r.Protocol == catalog.Native {
		return 0
	}
	full := r.ideal().estimate(n) / DispatcherCapacity(r.Protocol, r.Catalog, r.Workload)
	return int(math.Ceil(max(full/dispatcherPlannedShare, 1+full/dispatcherRatedShare)))
}

// LimitTo lowers the plan's rating to that of its dispatchers, if theirs is the lesser. The pool stays as it is: adding a
// dispatcher takes seconds, and machines would take minutes to boot.
func (p *Plan) LimitTo(dispatchersQPS float64) {
	if dispatchersQPS < p.RatedQPS {
		p.MachinesQPS, p.RatedQPS = p.RatedQPS, dispatchersQPS
	}
}
