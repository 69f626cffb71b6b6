package plan

import (
	"cmp"
	"math"
	"time"

	"larkspur/internal/base/catalog"
)

// Dispatchers have a capacity of their own, apart from their machines'. It depends on the protocol, on TLS, on the size of
// the queries and their rows, and on their hosts' network. A first plan takes it from dispatcherCosts. A running cluster
// corrects that by what it measures (observe.DispatcherSpeed).
const (
	// dispatcherRatedShare is the share of their capacity that dispatchers are rated for, which is the least that promise 2
	// allows. The rest pays for the refusals of a flood, and keeps their queues short.
	dispatcherRatedShare = 0.8
	// dispatcherPlannedShare is how busy the planner's dispatchers are at the pool's limit. Once one is lost, the rest
	// must still be within their rating.
	dispatcherPlannedShare = 0.6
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

// Relay says how dispatchers pass queries on.
type Relay struct {
	Protocol catalog.Protocol
	// Plaintext says that they are all on loopback, where there is no TLS. The planner never chooses dispatchers for that.
	Plaintext bool
	// Speed is their CPU's measured capacity, as a multiple of the assumed one. 0 means 1.
	Speed float64
}

// queryTime returns the seconds that a dispatcher takes for the mean query, apart from its bytes.
func (y Relay) queryTime(w *catalog.Workload) float64 {
	cost := &dispatcherCosts[y.Protocol]
	return cost.query.Seconds() + cost.product.Seconds()*w.MeanSize()
}

// byteWork returns the seconds of one core that the mean query's bytes take.
func (y Relay) byteWork(c *catalog.Catalog, w *catalog.Workload) float64 {
	nanoseconds := dispatcherCosts[y.Protocol].tlsByte
	if y.Plaintext {
		nanoseconds = dispatcherCosts[y.Protocol].plainByte
	}
	return nanoseconds * time.Nanosecond.Seconds() * c.QueryBytes(w.MeanSize())
}

// byteTime returns the seconds that a dispatcher takes to pass on the mean query's bytes.
func (y Relay) byteTime(c *catalog.Catalog, w *catalog.Workload) float64 {
	return y.byteWork(c, w) / float64(y.byteCores(c, w))
}

// byteCores returns how many cores work on the bytes: one more while they would take longer than the rest of a query, as far
// as the protocol allows. It counts TLS, since a dispatcher's cores don't change with its address.
func (y Relay) byteCores(c *catalog.Catalog, w *catalog.Workload) int {
	wanted := math.Ceil(Relay{Protocol: y.Protocol}.byteWork(c, w) / y.queryTime(w))
	return max(1, min(int(wanted), dispatcherCosts[y.Protocol].byteCores))
}

// Cores returns the cores that are planned for each dispatcher.
func (y Relay) Cores(c *catalog.Catalog, w *catalog.Workload) int {
	return max(dispatcherCosts[y.Protocol].cores, y.byteCores(c, w))
}

// ClusterCores returns the cores that are planned for all roles but the workers. Each registrar and controller gets one.
func (y Relay) ClusterCores(c *catalog.Catalog, w *catalog.Workload, dispatchers, registrarsAndControllers int) int {
	return dispatchers*y.Cores(c, w) + registrarsAndControllers
}

// Capacity returns the most queries a second that one dispatcher's CPU answers.
func (y Relay) Capacity(c *catalog.Catalog, w *catalog.Workload) float64 {
	return cmp.Or(y.Speed, 1) / (y.queryTime(w) + y.byteTime(c, w))
}

// perDispatcher is Capacity, or what the dispatcher's network carries if that is less.
func (y Relay) perDispatcher(c *catalog.Catalog, w *catalog.Workload) float64 {
	return min(y.Capacity(c, w), networkQPS(c.DispatcherNetwork, c, w))
}

// perCell returns the most queries a second whose bytes can go through a dispatcher that has machines. Whichever dispatcher
// reads a query passes it on by the native protocol.
func (y Relay) perCell(c *catalog.Catalog, w *catalog.Workload) float64 {
	y.Protocol = catalog.Native
	return min(cmp.Or(y.Speed, 1)/y.byteTime(c, w), networkQPS(c.DispatcherNetwork, c, w))
}

// Rating returns the queries a second that a layout's dispatchers are rated for. A cluster's rating is the lesser of this
// and its machines' Rating.
func (y Relay) Rating(l Layout, c *catalog.Catalog, w *catalog.Workload) float64 {
	capacity := float64(l.Dispatchers) * y.perDispatcher(c, w)
	if l.Cells > 0 {
		capacity = min(capacity, float64(l.Cells)*y.perCell(c, w))
	}
	return math.Floor(dispatcherRatedShare * capacity)
}

// Relay returns what the planner assumes of the dispatchers.
func (r *Request) Relay() Relay { return Relay{Protocol: r.Protocol} }

// leastCells returns the fewest cells whose dispatchers are rated for a load.
func (r *Request) leastCells(qps float64) int { return int(math.Ceil(qps / r.cellRating())) }

// cellRating returns the queries a second that a cell's dispatcher is rated for. Native queries go straight to a cell, so a
// dispatcher without machines is of no use to them.
func (r *Request) cellRating() float64 {
	if r.Protocol == catalog.Native {
		return dispatcherRatedShare * r.Relay().perDispatcher(r.Catalog, r.Workload)
	}
	return dispatcherRatedShare * r.Relay().perCell(r.Catalog, r.Workload)
}

// gateways returns how many dispatchers it takes to read and answer a load. Any dispatcher can do that for stock clients,
// with machines or without.
func (r *Request) gateways(qps float64) int {
	if r.Protocol == catalog.Native {
		return 0
	}
	full := qps / r.Relay().perDispatcher(r.Catalog, r.Workload)
	return int(math.Ceil(max(full/dispatcherPlannedShare, 1+full/dispatcherRatedShare)))
}

// LimitTo lowers the plan's rating to that of its dispatchers, if theirs is the lesser. The pool stays as it is: adding a
// dispatcher takes seconds, and machines would take minutes to boot.
func (p *Plan) LimitTo(dispatchersQPS float64) {
	if dispatchersQPS < p.RatedQPS {
		p.MachinesQPS, p.RatedQPS = p.RatedQPS, dispatchersQPS
	}
}
