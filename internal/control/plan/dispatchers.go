package plan

import (
	"cmp"
	"math"
	"time"

	"larkspur/internal/base/catalog"
)

// Dispatchers have a capacity of their own, apart from their machines'. A plan takes it from the starting estimate in costs.go:
//
//	capacity = speed / (query + product × mean size + fanout + bytes × byte / the cores that share the bytes)
//
// The speed is 1 until a running dispatcher has measured its capacity (observe.Dispatchers), which then replaces the estimate.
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

// LightCells are those that lack a machine which is much of the pool. A machine has one dispatcher, so the CPU that they have to spare
// is of no use to it. It is zero if the cells are about equal.
type LightCells struct {
	Cells int     `json:"cells"`
	QPS   float64 `json:"qps"` // the limit of each one's machines
}

// Relay says how dispatchers pass queries on.
type Relay struct {
	Protocol catalog.Protocol
	// Plaintext says that they are all on loopback, where there is no TLS. The planner never chooses dispatchers for that.
	Plaintext bool
	// Fanout is the seconds that a query's batches and connections take. See fanout.go.
	Fanout float64
	Light  LightCells
	// Speed is their mean measured capacity, as a multiple of the estimate, and CellSpeed is that of those with machines. 0 means 1.
	Speed, CellSpeed float64
}

// queryTime returns the seconds that a dispatcher takes for the mean query, apart from its bytes.
func (y Relay) queryTime(w *catalog.Workload) float64 {
	cost := &dispatcherCosts[y.Protocol]
	return cost.query.Seconds() + cost.product.Seconds()*w.MeanSize() + y.Fanout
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
	const usualFanout = 8e-6 // nor with its pool
	tls := Relay{Protocol: y.Protocol}
	wanted := math.Ceil(tls.byteWork(c, w) / (tls.queryTime(w) + usualFanout))
	return max(1, min(int(wanted), dispatcherCosts[y.Protocol].byteCores))
}

// Threads returns the most cores that a dispatcher can use at once.
func (y Relay) Threads(c *catalog.Catalog, w *catalog.Workload) int {
	return max(dispatcherCosts[y.Protocol].threads, y.byteCores(c, w))
}

// Capacity returns the most queries a second that one dispatcher's CPU answers.
func (y Relay) Capacity(c *catalog.Catalog, w *catalog.Workload) float64 {
	return cmp.Or(y.Speed, 1) / (y.queryTime(w) + y.byteTime(c, w))
}

// perDispatcher is Capacity, or what the dispatcher's network carries if that is less.
func (y Relay) perDispatcher(c *catalog.Catalog, w *catalog.Workload) float64 {
	return min(y.Capacity(c, w), networkQPS(c.DispatcherNetwork, c, w))
}

// perCell returns the most queries a second that can go through a dispatcher that has machines. Whichever dispatcher reads a query
// passes it on by the native protocol.
func (y Relay) perCell(c *catalog.Catalog, w *catalog.Workload) float64 {
	y.Protocol, y.Speed = catalog.Native, y.CellSpeed
	return y.perDispatcher(c, w)
}

// Rating returns the queries a second that a layout's dispatchers are rated for. A cluster's rating is the lesser of this
// and its machines' Rating.
func (y Relay) Rating(l Layout, c *catalog.Catalog, w *catalog.Workload) float64 {
	rated := dispatcherRatedShare * float64(l.Dispatchers) * y.perDispatcher(c, w)
	if l.Cells > 0 {
		each, light := dispatcherRatedShare*y.perCell(c, w), min(y.Light.Cells, l.Cells-1)
		rated = min(rated, float64(l.Cells-light)*each+float64(light)*min(each, y.Light.QPS))
	}
	return math.Floor(rated)
}

// plannedShare returns how busy the request's dispatchers may be at its pool's limit. Stock callers load every dispatcher, and a thin
// loop costs more for each query. So for the most that the budget buys, which is seldom reached, theirs need only be within their rating.
func (r *Request) plannedShare() float64 {
	if r.unspread && r.Protocol != catalog.Native {
		return dispatcherRatedShare
	}
	return dispatcherPlannedShare
}

// cellsFor returns the fewest cells whose dispatchers are at most that busy under a load.
func (r *Request) cellsFor(y Relay, qps, busy float64) int {
	return int(math.Ceil(qps / y.perCell(r.Catalog, r.Workload) / busy))
}

// cellsForWholeMachines returns the fewest cells in which no type alone takes a dispatcher past its rating. That matters where only
// a few machines fill one, since they can't be divided.
func (r *Request) cellsForWholeMachines(y Relay, n counts) (cells int) {
	rated := dispatcherRatedShare * y.perCell(r.Catalog, r.Workload)
	for i, count := range n {
		each := r.speed(i) * r.limitOf(i, r.Workload.LongestDeadline()) / r.Workload.MeanSize()
		cells = max(cells, int(math.Ceil(float64(count)/max(1, math.Floor(rated/each)))))
	}
	return cells
}

// gateways returns how many dispatchers it takes to read and answer a load. Any dispatcher can do that for stock clients,
// with machines or without.
func (r *Request) gateways(y Relay, qps float64) int {
	if r.Protocol == catalog.Native {
		return 0
	}
	full := qps / y.perDispatcher(r.Catalog, r.Workload)
	return int(math.Ceil(max(full/r.plannedShare(), 1+full/dispatcherRatedShare)))
}

// LimitTo lowers the plan's rating to that of its dispatchers, if theirs is the lesser. The pool stays as it is: adding a
// dispatcher takes seconds, and machines would take minutes to boot.
func (p *Plan) LimitTo(dispatchersQPS float64) {
	if dispatchersQPS < p.RatedQPS {
		p.MachinesQPS, p.RatedQPS = p.RatedQPS, dispatchersQPS
	}
}
