package plan

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
)

// boxes returns a request for machines that each score 100,000 products a second in batches of up to that size.
func boxes(batch, products, features int) Request {
	curve := catalog.Curve{{Products: 1, Time: time.Millisecond}, {Products: batch, Time: time.Duration(batch) * 10 * time.Microsecond}}
	return Request{
		Catalog:  &catalog.Catalog{Features: features, Types: []catalog.Type{{Name: "box", Price: catalog.Dollar, Slots: 1, Curve: curve}}},
		Workload: &catalog.Workload{GapCV: 1, Classes: []catalog.Class{{Share: 1, Deadline: 200 * time.Millisecond, Sizes: []catalog.Size{{Products: products, Weight: 1}}}}},
	}
}

func TestThePlannersDispatchersAreRatedForItsPool(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	pick := func(from ...int) int { return from[random.IntN(len(from))] }
	for range 2000 {
		r := boxes(pick(4000, 10_000), pick(5, 250, 1000, 4000), pick(0, 0, 4, 128))
		r.Protocol, r.Policy = catalog.Protocol(random.IntN(len(catalog.ProtocolNames))), []string{"", "kairos"}[pick(0, 0, 1)]
		r.Catalog.DispatcherNetwork, r.Catalog.Bytes.Request = catalog.Gbits(pick(0, 1, 10)), pick(0, 4096)
		pool := Pool{"box": pick(1, 7, 100, 3000, 20_000)}
		layout, limit := Arrange(r, pool), Limit(r.Catalog, r.Workload, pool)
		// A machine has one dispatcher, so a pool can't use more cells than it has machines.
		if rated := RelayFor(r, pool).Rating(layout, r.Catalog, r.Workload); rated+1 < limit && layout.Cells < pool.Machines() {
			t.Fatalf("%+v are rated for %.0f by %v, and %v for %.0f: %+v, %+v", layout, rated, r.Protocol, pool, limit, r.Catalog, r.Workload)
		}
	}
}

func TestBytesAreRatedByProtocolAndTLS(t *testing.T) {
	narrow, wide := boxes(1000, 244, 0), boxes(1000, 244, 128)
	rating := func(y Relay, r Request) float64 { return y.Rating(Layout{Dispatchers: 1}, r.Catalog, r.Workload) }
	for p := range catalog.ProtocolNames {
		tls, plain := Relay{Protocol: catalog.Protocol(p)}, Relay{Protocol: catalog.Protocol(p), Plaintext: true}
		if rating(tls, wide) >= rating(plain, wide) || rating(plain, wide) >= rating(tls, narrow) || rating(tls, narrow) != rating(plain, narrow) {
			t.Errorf("by %v: wide rows %v with TLS and %v without, and IDs %v and %v",
				tls.Protocol, rating(tls, wide), rating(plain, wide), rating(tls, narrow), rating(plain, narrow))
		}
	}
	if json, binary := rating(Relay{Protocol: catalog.REST}, wide), rating(Relay{Protocol: catalog.RESTBinary}, wide); json > binary/5 {
		t.Errorf("wide rows are rated for %v as JSON, and %v as raw bytes", json, binary)
	}
}

func TestNoSpeedRatesADispatcherPastItsNetwork(t *testing.T) {
	r := boxes(1000, 250, 123) // 125,000 bytes a query, with its IDs
	r.Catalog.DispatcherNetwork = 1
	for _, y := range []Relay{{}, {Protocol: catalog.GRPC, Plaintext: true, Speed: 10}} {
		if got := y.Rating(Layout{Dispatchers: 5, Cells: 3}, r.Catalog, r.Workload); got != 2400 {
			t.Errorf("%+v: three cells of 1,000 queries a second are rated for %v", y, got)
		}
	}
}

func TestAMachineIsPlannedWithinItsNetwork(t *testing.T) {
	for _, whole := range []bool{false, true} {
		r := boxes(1000, 250, 123) // a box would take 400 queries a second, which is 0.4 Gbit
		r.Catalog.Types[0].Whole = whole
		dear := r.Catalog.Types[0]
		dear.Name, dear.Price = "dear", 2*catalog.Dollar
		r.Catalog.Types[0].Network = 0.1
		if got := Limit(r.Catalog, r.Workload, Pool{"box": 10}); math.Abs(got-800) > 1e-6 {
			t.Errorf("whole %v: ten boxes of 0.1 Gbit a second have a limit of %v", whole, got)
		}
		if got := Rating(r, Pool{"box": 10}); got > 800 || got < 600 {
			t.Errorf("whole %v: they are rated for %v", whole, got)
		}
		r.Catalog.Types, r.Budget = append(r.Catalog.Types, dear), 10*catalog.Dollar
		if p, err := Solve(r); err != nil || p.Pool["dear"] != 5 {
			t.Errorf("whole %v: got %v, %v, though the dear type carries more for its price", whole, p.Pool, err)
		}
	}
}
