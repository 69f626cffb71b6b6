package plan

import (
	"math"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/plan/rehearsal"
)

// A pool with rare huge queries misses when several arrive together, long before it fills up. Three or four such misses
// take a 10 s window under 99%, and they come minutes apart, so whether one trial holds is mostly luck. Such a pool is
// rated by its mean share of misses, which a few long trials measure well. journal/huge-queries.md has the runs.
const (
	// A query is huge if it has over hugeShare of the products that the pool's limit allows in its deadline. While the largest has at
	// most maxHugeShare of them, a pool holds about RoomyShare of its limit, or more.
	hugeShare, maxHugeShare, RoomyShare = 0.1, 0.25, 0.6
	// lumpySpread is the mean square of the sizes, over the square of their mean, from which large queries count as rare.
	// The reference mixes have 2 to 3.
	lumpySpread = 8
	// luckSigmas is how many standard deviations lie between a window's mean number of huge misses and the 1% that breaks it.
	// It is high because misses come in clusters.
	luckSigmas = 5.0
	// The trials that decide are longTrials times as long as those that find the rate for them, and there are as many of
	// them. Each draws other speeds for its machines, which alone can double the misses.
	longTrials = 4
)

// largestShare returns the largest query's share of the products that a rate carries in that query's deadline.
func largestShare(w *catalog.Workload, qps float64) float64 {
	size, c := largest(w)
	return size / (qps * w.MeanSize() * c.Deadline.Seconds())
}

// RoomyLimit returns the least limit at which a pool holds RoomyShare of it. A smaller pool may hold next to nothing, because
// two of the largest queries fill it, so its efficiency says nothing of a larger one's.
func RoomyLimit(w *catalog.Workload) float64 { return largestShare(w, maxHugeShare) }

// largest returns the size of the largest query, and its class. Of several, that is the one with the longest deadline.
func largest(w *catalog.Workload) (size float64, of catalog.Class) {
	for _, c := range w.Classes {
		if n := float64(c.Sizes[len(c.Sizes)-1].Products); n > size || (n == size && c.Deadline > of.Deadline) {
			size, of = n, c
		}
	}
	return size, of
}

// huge reports whether a pool is rated by its mean share of misses. Where large queries are common, a usual trial meets
// enough bursts of them.
func (r *Request) huge(n counts) bool {
	if r.isBaseline() || r.byQueries {
		return false
	}
	return lumpy(r.Workload) && largestShare(r.Workload, r.profileLimit(n)) > hugeShare
}

func lumpy(w *catalog.Workload) bool {
	meanSquare := 0.0
	for _, c := range w.Classes {
		for _, s := range c.Sizes {
			meanSquare += c.Share * s.Weight * float64(s.Products) * float64(s.Products)
		}
	}
	return meanSquare > lumpySpread*w.MeanSize()*w.MeanSize()
}

// hugeCapacity returns the rate at which a cell with huge queries seldom breaks a window, or 0 if there is none.
//
// It steps down from the limit in short trials, and plays long ones near the answer. The share of misses is close to a
// power of the rate, so the answer is read off the line through those and the last short one that failed clearly.
func hugeCapacity(c rehearsal.Cell, limit float64) float64 {
	const (
		step, lowest = 0.88, 0.02 // of the rate and of the limit
		clearly      = 4          // times the allowed misses
		// Misses grow at least as the fourth power of the rate in every pool that was tried. A flatter line is chance.
		minPower = 4
		// groupAllowance is the share of a class or a size quartile that may be missed. The promise allows 1%.
		groupAllowance = 0.008
	)
	size, _ := largest(c.Workload)
	// excess plays trials, and returns their misses as a multiple of those allowed, and the share of the rate that can last.
	excess := func(qps float64, trials int) (times, sustained float64) {
		var missed, ofWorstGroup float64
		for c.Seed = range uint64(trials) {
			r := c.Run(qps)
			missed, ofWorstGroup, sustained = missed+max(r.ProductMisses, r.Misses), ofWorstGroup+r.WorstGroup, sustained+r.SustainedQPS
		}
		// If a window misses x largest queries on average, x + luckSigmas·√x is its 1%, and half a query, since they come whole.
		lumps := qps * 10 * c.Workload.MeanSize() / size // a window's products, in largest queries
		root := (math.Sqrt(luckSigmas*luckSigmas+4*(0.01*lumps+0.5)) - luckSigmas) / 2
		allowed := min(rehearsal.Allowance, root*root/lumps)
		halfAMiss := 0.5 * size / c.Workload.MeanSize() / float64(c.Queries) // trials without any prove no less
		n := float64(trials)
		return max(max(missed, halfAMiss)/allowed, ofWorstGroup/groupAllowance) / n, min(1, sustained/n/qps)
	}
	qps, failed, failedBy := limit, limit/step, float64(clearly)
	for ; ; qps *= step {
		if qps < lowest*limit {
			return 0
		}
		times, _ := excess(qps, 1)
		if times < clearly {
			break
		}
		failed, failedBy = qps, times
	}
	c.Queries *= longTrials
	for range 4 {
		times, sustained := excess(qps, longTrials)
		power := max(minPower, math.Log(failedBy/times)/math.Log(failed/qps))
		answer := min(failed, qps*math.Pow(times, -1/power))
		if answer > qps*step {
			return answer * sustained
		}
		qps, failed, failedBy = answer, qps, times // too far to read off
	}
	return 0
}
