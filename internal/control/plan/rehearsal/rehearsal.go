// Package rehearsal runs a real matching policy on one cell's profiles, in virtual time, to find the rate that it holds.
//
// It has no sockets, faults or scores, and the same Cell always gives the same result.
package rehearsal

import (
	"math"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/serve/match"
)

const (
	// clientSpare is what a dispatcher keeps back from each deadline, beyond the usual way from the client and back.
	clientSpare = 2 * time.Millisecond

	// DefaultQueries is the length of a trial, if the Cell gives none.
	DefaultQueries = 80_000
	// longestTrial bounds a trial's virtual time, which at a low rate would otherwise be hours.
	longestTrial = 20 * time.Minute
)

// Overhead returns the part of a deadline that is never left for a batch.
func Overhead(d catalog.Delay) time.Duration { return 2*d.Hop() + clientLegs(d) }

// clientLegs returns what a deadline loses outside the policy: the way from the client and back, and a little to spare.
func clientLegs(d catalog.Delay) time.Duration { return 2*d.Hop() + clientSpare }

// Cell is one dispatcher's machines and traffic.
type Cell struct {
	Catalog  *catalog.Catalog
	Workload *catalog.Workload
	Policy   match.Factory
	Counts   []int // of machines, in the catalog's order
	Queries  int   // in each trial; 0 means DefaultQueries
	Seed     uint64
	// ByQueries judges as the KAIROS paper does: 99% of all the queries in the trial, whatever their sizes and times.
	ByQueries bool
	// SparesOne says that no query may run on every machine at once, as with a real model and no other cell.
	SparesOne bool
	// Minor is as in plan.Request.
	Minor bool
	// Neighbours is how many more cells like this one share the traffic, and take the queries that it has no room for. Rates are
	// then for all of them together. It must be 0 with SparesOne.
	Neighbours int
}

// usable returns the part of a deadline that the policy has.
func (c *Cell) usable(deadline time.Duration) time.Duration {
	return deadline - clientLegs(c.Workload.Delay)
}

// Result describes one trial, after its warm-up.
type Result struct {
	// Held says that the misses stayed within their allowance in every window, class and size quartile, or as ByQueries asks.
	Held bool
	// SustainedQPS is the in-time rate, in queries of the mean size, less what was paid for with starting credit.
	// OfferedQPS is the rate that happened to arrive, in the same unit.
	SustainedQPS, OfferedQPS float64
	// Misses is the share of queries that were refused or late. ProductMisses counts by products.
	Misses, ProductMisses float64
	// WorstWindow and WorstGroup are the highest shares missed in any 10 s, and in any class or size quartile.
	WorstWindow, WorstGroup float64
	Median                  time.Duration // of the in-time queries, from arrival to the last result
	Types                   []Usage       // in the catalog's order
}

// Usage is the work that one type's machines did.
type Usage struct {
	Batches, Products, ThrottledBatches int
	Busy                                float64 // as a share of all their slots' time
}

// Run plays one whole trial at a steady rate.
func (c Cell) Run(qps float64) Result {
	stream := newStream(c)
	return newTrial(c, stream, make([]query, len(stream)), qps, false).run()
}

// Capacity returns the highest rate that the cell holds, or 0 if it holds none. The search starts from limitQPS.
func (c Cell) Capacity(limitQPS float64) float64 {
	// Both are shares of the limit: the search's first step down, and the lowest rate that it tries.
	const firstStep, lowest = 0.02, 0.002
	stream := newStream(c)
	room := make([]query, len(stream))
	precision := 2 / math.Sqrt(float64(len(stream))) // any finer would measure the stream's luck
	var held, sustained float64
	failed := limitQPS * (1 + firstStep/2)
	try := func(qps float64) {
		if r := newTrial(c, stream, room, qps, true).run(); r.Held {
			held, sustained = qps, r.SustainedQPS
		} else {
			failed = qps
		}
	}
	// From the top down, because a trial that fails stops early and one that holds runs to its end.
	for step := firstStep; held == 0; step = min(1.6*step, 0.6) {
		if failed <= lowest*limitQPS {
			return 0
		}
		try(failed * (1 - step))
	}
	for failed-held > precision*limitQPS {
		try((held + failed) / 2)
	}
	return sustained
}

// Lasting returns the share of a rate at which the cell goes on holding in many more trials, each with other luck.
//
// The search of Capacity ends where one trial only just holds, so about every other trial would fail there. That matters
// where a window can spare only a few misses. The share is 1 if a lower rate doesn't help.
func (c Cell) Lasting(qps float64) float64 {
	const trials, step, lowest = 8, 0.95, 0.4
	share := 1.0
	for range trials {
		c.Seed++
		stream := newStream(c)
		room := make([]query, len(stream))
		for !newTrial(c, stream, room, share*qps, true).run().Held {
			share *= step
			if share >= lowest {
				continue
			}
			// No rate is safe from every burst, and a low one may still meet far fewer.
			if c.failures(lowest*qps, trials) < c.failures(qps, trials) {
				return lowest
			}
			return 1
		}
	}
	// That rate may again only just hold. How far it lies under the first shows how slowly the misses fall.
	return share * math.Sqrt(share)
}

// failures counts the trials, of so many more, that don't hold at a rate.
func (c Cell) failures(qps float64, trials int) (failed int) {
	for range trials {
		c.Seed++
		stream := newStream(c)
		if !newTrial(c, stream, make([]query, len(stream)), qps, true).run().Held {
			failed++
		}
	}
	return failed
}

// Keeps reports whether one trial at a rate keeps the promise itself, with nothing to spare for other luck, and spends no credit on it.
func (c Cell) Keeps(qps float64) bool {
	r := c.Run(qps)
	return max(r.WorstWindow, r.WorstGroup) <= promised && r.SustainedQPS >= (1-promised)*r.OfferedQPS
}

// ShortestTrial is how long a trial should last, for queues and credit to settle.
func ShortestTrial(w *catalog.Workload) time.Duration {
	return max(6*time.Second, 30*w.LongestDeadline())
}

// spendable returns the catalog with no more credit than a warm-up can spend. With hours of credit, a trial would
// never meet the knee that the pool meets in the end.
func spendable(c *catalog.Catalog, w *catalog.Workload) *catalog.Catalog {
	out := *c
	out.Types = slices.Clone(c.Types)
	for i := range out.Types {
		if t := &out.Types[i]; t.Burst != nil {
			b := *t.Burst
			b.Credit = min(b.Credit, max(250*time.Millisecond, 2*w.LongestDeadline()))
			t.Burst = &b
		}
	}
	return &out
}

func seconds(s float64) time.Duration { return time.Duration(math.Round(s * float64(time.Second))) }
