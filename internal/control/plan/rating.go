package plan

import "math"

const (
	// Promise 2 calls a pool of minMachines or more under-rated if its rating is less than MinShare of its limit. No rating is
	// raised to meet that.
	MinShare, minMachines = 0.8, 30
	// slack is the share that a rating gives up for cells that are loaded unevenly, which a rehearsal of one cell lacks.
	slack = 0.01
	// unluckySigmas is by how many standard deviations a pool's machines may together be slower than their profiles, with
	// the rating still holding.
	unluckySigmas = 2
	// A window is sparse if its 1% is under sparseQueries queries, or under the products of sparseLargest of the largest.
	// One burst then breaks it.
	sparseQueries, sparseLargest = 50, 12
)

// Rating returns the queries a second that a pool holds at 99% in time, or 0 if it can't serve the workload.
// It uses the request's catalog, workload, policy, dispatchers and speeds. The first call for a shape of cell rehearses
// it, which takes some tenths of a second. Later ones take a fraction of a millisecond.
func Rating(r Request, pool Pool) float64 {
	r.placeDispatchers()
	return r.rating(pool.counts(r.Catalog))
}

// rating returns what a pool holds:
//
//	rating = limit × efficiency × usable
//
// The limit is arithmetic, at the machines' measured speeds. The efficiency is the share of its limit that a cell held in rehearsal,
// less allowances for what a rehearsal lacks. The usable share is what the hosts' measured stalls leave of that (reserve.go).
func (r *Request) rating(n counts) float64 {
	r, n = r.byFamily(n)
	limit := r.ideal().estimate(n)
	if limit == 0 || r.profileLimit(n) == 0 {
		return 0
	}
	found := r.rehearse(n, r.arrange(n).Cells)
	held := limit * found.share * r.sharingShare(n)
	if r.byQueries {
		return held
	}
	usable := r.usableShare(n, found)
	// A large pool with huge queries has no rate at which chance breaks no window, so it isn't searched for one.
	if !r.isBaseline() && r.sparse(held) && (n.machines() < minMachines || largestShare(r.Workload, limit) <= hugeShare) {
		usable = min(usable, found.lasting()) // capacity that is idle for bursts is idle for stalls too
	}
	return held * (1 - r.allowance(n)) * usable
}

// allowance is the share of a pool's rehearsed rate that is left out for slow machines and uneven cells.
func (r *Request) allowance(n counts) (share float64) {
	if !r.huge(n) { // those trials draw the machines' speeds, and so allow for luck already
		share = unluckySigmas * r.speedDeviation(n)
	}
	if r.isBaseline() || r.Sharing.Models > 0 || r.arrange(n).Cells > 1 { // shared machines are uneven within a cell too
		share += slack
	}
	return share
}

// sparse reports whether chance alone can break a window at a rate.
func (r *Request) sparse(qps float64) bool {
	const window, mayMiss = 10, 0.01 // seconds, and the share of them
	size, _ := largest(r.Workload)
	return qps*window*mayMiss < max(sparseQueries, sparseLargest*size/r.Workload.MeanSize())
}

// ByQueries returns a pool's capacity as the KAIROS paper counts it: 99% of queries in time over a whole run. It is no
// rating, since the 1% may fall on the largest queries, or all in one moment.
func ByQueries(r Request, pool Pool) float64 {
	r.byQueries = true
	return Rating(r, pool)
}

// speedDeviation is the standard deviation of the pool's capacity, as a share of it, that comes from each machine's being
// a little faster or slower than its profile.
func (r *Request) speedDeviation(n counts) float64 {
	var sum, variance float64
	for i, count := range n {
		t := &r.Catalog.Types[i]
		each := r.limitOf(i, r.Workload.ShortestDeadline())
		sum += float64(count) * each
		variance += float64(count) * each * each * t.SpeedSpread * t.SpeedSpread / 3
	}
	const most = 0.3 // so that one machine with a huge spread still has a rating
	return min(most, math.Sqrt(variance)/max(sum, 1))
}
