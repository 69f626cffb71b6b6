package plan

import (
	"math/bits"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
)

// Where queries go whole, a batch is one query. A machine's rate then follows from the queries' sizes and not from its best
// batch, and a query can run only on a type that finishes all of it in time.

// wholeStreams divides a workload by deadline and by octave of size. longest returns the most that a batch should take on a
// type, by its profile, and the most that it may if no type is that quick. rate turns a profile's products a second on one
// slot into one machine's.
func (r *Request) wholeStreams(longest func(t int, deadline time.Duration) (should, may time.Duration), rate func(t int, profile float64) float64) []stream {
	type kind struct {
		deadline time.Duration
		octave   int
	}
	var kinds []kind
	sizes := map[kind][]catalog.Size{}
	for _, c := range r.Workload.Classes {
		for _, s := range c.Sizes {
			k := kind{c.Deadline, bits.Len(uint(s.Products - 1))}
			if sizes[k] == nil {
				kinds = append(kinds, k)
			}
			sizes[k] = append(sizes[k], catalog.Size{Products: s.Products, Weight: c.Share * s.Weight})
		}
	}
	var streams []stream
	for _, k := range kinds {
		s, slow := stream{rates: make([]float64, len(r.Catalog.Types))}, make([]float64, len(r.Catalog.Types))
		for _, size := range sizes[k] {
			s.products += size.Weight * float64(size.Products)
		}
		for t := range r.Catalog.Types {
			var seconds float64
			var most time.Duration
			for _, size := range sizes[k] {
				takes := r.Catalog.Types[t].Time(size.Products, 1)
				seconds, most = seconds+size.Weight*takes.Seconds(), max(most, takes)
			}
			if should, may := longest(t, k.deadline); most <= may && seconds > 0 {
				slow[t] = min(rate(t, s.products/seconds), r.networkRate(t))
				if most <= should {
					s.rates[t] = slow[t]
				}
			}
		}
		if slices.Max(s.rates) == 0 {
			s.rates = slow
		}
		// Queries that no type can finish are missed by any pool. A rehearsal shows whether they are too many.
		if slices.Max(s.rates) > 0 {
			streams = append(streams, s)
		}
	}
	return streams
}

// wholeFlow returns the streams of queries that go whole. See wholeStreams.
func (r *Request) wholeFlow(reserve float64, longest func(t int, deadline time.Duration) (should, may time.Duration)) []stream {
	streams := r.wholeStreams(longest, func(i int, profile float64) float64 {
		t := &r.Catalog.Types[i]
		return r.speed(i) * float64(t.Slots) * t.SustainedShare() * profile / (1 + reserve)
	})
	if streams == nil {
		streams = []stream{{products: 1, rates: make([]float64, len(r.Catalog.Types))}}
	}
	return streams
}
