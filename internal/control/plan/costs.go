package plan

import (
	"time"

	"larkspur/internal/base/catalog"
)

// These are the starting estimate of what our own code costs. They are for a plan that has no cluster to measure, and for a
// dispatcher until it has been busy enough to measure itself. They come from full loops on an AMD EPYC host:
// journal/rating-dispatchers-by-measurement.md has the runs.
const (
	// batchCost is the main loop's time to write a batch and read its result.
	batchCost = 20 * time.Microsecond
	// loneQueryCost is its time to read a Go client's query and write the reply, where those share no system call with others.
	loneQueryCost = 15 * time.Microsecond
	// stageCost is its time to call one stage of a pipeline, and rankCost to rank each product that the stage has scored.
	stageCost, rankCost = 8 * time.Microsecond, 12 * time.Nanosecond
	// connectionCost is its time each second for one machine's pings and probes.
	connectionCost = 150 * time.Microsecond
	// idleCores is what a dispatcher, a registrar or a controller uses with no load.
	idleCores = 0.1
	// quorumCost is a registrar's time for one ID. A controller's share of the summaries takes about as long.
	quorumCost = time.Microsecond
)

// StageTime returns the seconds that a dispatcher takes to call a pipeline's stage of so many products, and to rank them.
func StageTime(products float64) float64 { return stageCost.Seconds() + rankCost.Seconds()*products }

// To measure the bytes again, run tools/haproxy-compare --features 128 on byteCores cores, with and without --tls. A byte costs
// more there than on one. Divide µs/query by 126 KB, and add a quarter, since a dispatcher that isn't kept busy has fewer bytes
// in each read. The Go client's bytes in the clear go by what `bench fast` holds: see journal/load-steps.md.
var dispatcherCosts = [...]dispatcherCost{
	catalog.Native:     {query: 4 * time.Microsecond, product: 10, threads: 1, plainByte: 0.75, tlsByte: 1.5, byteCores: 4},
	catalog.GRPC:       {query: 10 * time.Microsecond, product: 10, call: 20 * time.Microsecond, threads: 6, plainByte: 1.05, tlsByte: 1.75, byteCores: 4},
	catalog.GRPCStream: {query: 10 * time.Microsecond, product: 10, call: 12 * time.Microsecond, threads: 6, plainByte: 1.05, tlsByte: 2.2, byteCores: 4},
	catalog.REST:       {query: 11 * time.Microsecond, product: 24, call: 60 * time.Microsecond, threads: 8, plainByte: 90, tlsByte: 95, byteCores: 4},
	catalog.RESTBinary: {query: 14 * time.Microsecond, product: 10, call: 40 * time.Microsecond, threads: 8, plainByte: 1.1, tlsByte: 3.2, byteCores: 2},
}

// dispatcherCost is what one protocol's queries cost.
type dispatcherCost struct {
	// The main loop takes this long for a query, and for each product's ID and score.
	query, product time.Duration
	// call is the gateway's time to read a request and to answer or refuse it, on other threads than the main loop.
	call time.Duration
	// threads is how many cores a dispatcher can use at once, unless its bytes call for more.
	threads int
	// These are the nanoseconds of one core that it takes to pass on any other byte of a query or its answer.
	plainByte, tlsByte float64
	// byteCores is the most cores that can work on those bytes at once.
	byteCores int
}
