package plan

import (
	"sync"

	"larkspur/internal/catalog"
)

// Promise 2 holds a pool of leastMachines or more to a rating of LeastShare of its limit. Where one query needs much of
// the pool at once, no policy can reach that: a few such queries that arrive together overflow the deadline. The cheapest
// pool would then break the promise from its first second, so the planner looks for one that keeps it.
const (
	// burstiestGapCV is the gap_cv up to which the promise applies.
	burstiestGapCV = 2
	// maxDeclaredPremium is the multiple of the cheapest pool's price that keeping it may cost. maxMeasuredPremium is the
	// same for traffic that the operator didn't declare, which any one client can send.
	maxDeclaredPremium, maxMeasuredPremium = 2, 1.2
)

// underRated reports whether a pool breaks that promise.
func (r *Request) underRated(c candidate) bool {
	return !r.isBaseline() && r.Workload.GapCV <= burstiestGapCV && c.machines() >= leastMachines &&
		c.rated < LeastShare*r.ideal().estimate(c.counts)
}

// avoidUnderRating returns the cheapest pool for the demand that isn't under-rated, or the cheapest of all if there is
// none within the premium. It tries fewer and stronger machines, and more machines, which absorb bursts better.
func (r *Request) avoidUnderRating(cheapest candidate) candidate {
	if !r.underRated(cheapest) {
		return cheapest
	}
	premium := float64(maxDeclaredPremium)
	if r.measured {
		premium = maxMeasuredPremium
	}
	few, many := *r, *r
	few.Budget = min(r.Budget, catalog.FromUSD(premium*r.price(cheapest.counts).USD()))
	many.Budget, few.maxMachines = few.Budget, leastMachines-1
	var found [2]candidate
	var wg sync.WaitGroup
	wg.Go(func() { found[0] = few.bestOf([]method{r.firstMethod(), cheapest.method}, candidate{}) })
	found[1] = many.grow(cheapest)
	wg.Wait()
	var best candidate
	for _, c := range found {
		if c.rated >= r.DemandQPS && !r.underRated(c) && (best.counts == nil || r.better(c, best)) {
			best = c
		}
	}
	if best.counts == nil {
		return cheapest
	}
	best.premium = r.price(best.counts) - r.price(cheapest.counts)
	return best
}

// grow returns a larger pool by the candidate's method that isn't under-rated, or the zero candidate if not even the whole
// budget buys one. Each rating here is a slow rehearsal, so it halves the range only a few times.
func (r *Request) grow(small candidate) (best candidate) {
	const halvings = 3
	tooLow := small.estimate
	found, ok := small.method.most(r)
	for round := 0; ok && round <= halvings; round++ {
		switch c := (candidate{mix: found, method: small.method, rated: r.rating(found.counts)}); {
		case !r.underRated(c):
			best = c
		case round == 0:
			return best
		default:
			tooLow = c.estimate
		}
		found, ok = small.method.cheapest(r, (tooLow+best.estimate)/2, false)
	}
	return best
}
