package plan

import (
	"time"

	"larkspur/internal/base/catalog"
)

// dispatcherCosts is all that a plan assumes of a dispatcher's CPU. See journal/protocols.md for the queries, and
// journal/bytes-and-cores.md for the bytes.
//
// To measure the bytes again, run tools/haproxy-compare --features 128 on byteCores cores, with and without --tls. A byte costs
// more there than on one. Divide µs/query by 126 KB, and add a quarter, since a dispatcher that isn't kept busy has fewer bytes
// in each read. The Go client's bytes in the clear go by what `bench fast` holds: see journal/load-steps.md.
var dispatcherCosts = [...]dispatcherCost{
	catalog.Native:     {query: 7 * time.Microsecond, product: 36, cores: 1, plainByte: 0.75, tlsByte: 1.5, byteCores: 4},
	catalog.GRPC:       {query: 11 * time.Microsecond, product: 36, cores: 6, plainByte: 1.05, tlsByte: 1.75, byteCores: 4},
	catalog.GRPCStream: {query: 11 * time.Microsecond, product: 36, cores: 6, plainByte: 1.05, tlsByte: 2.2, byteCores: 4},
	catalog.REST:       {query: 12 * time.Microsecond, product: 50, cores: 8, plainByte: 90, tlsByte: 95, byteCores: 4},
	catalog.RESTBinary: {query: 15 * time.Microsecond, product: 36, cores: 8, plainByte: 1.1, tlsByte: 3.2, byteCores: 2},
}

// dispatcherCost is what one protocol's queries cost.
type dispatcherCost struct {
	// A dispatcher with all its cores busy takes this long for a query, and for each product's ID and score.
	query, product time.Duration
	// cores is the least that a dispatcher gets. Its own loop limits what it answers. The rest are for its gateway, enough
	// to refuse the excess of three times the rating. HTTP/1.1 has a read and a write for each query.
	cores int
	// These are the nanoseconds of one core that it takes to pass on any other byte of a query or its answer.
	plainByte, tlsByte float64
	// byteCores is the most cores that can work on those bytes at once.
	byteCores int
}
