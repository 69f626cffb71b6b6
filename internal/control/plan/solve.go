package plan

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"

	"larkspur/internal/serve/policy"
)

const (
	// likelyShare is the share of the model's estimate at which a good mix is usually rated. It sets the first target of a
	// search.
	likelyShare = 0.97
	// goodEnough is the share of its estimate at which a mix's rating ends the search: no other is likely to beat it.
	// What it is rated for beyond the demand doesn't count, since that is paid for and not used.
	goodEnough = 0.92
	// A mix that is rated under burstBound of its estimate is held back by bursts. Its rating grows about as the square of
	// its size, and is too rough for a search to come closer than burstCloseEnough.
	burstBound, burstCloseEnough = 0.7, 0.03
	// tieShare is how far the ratings of two small pools may differ through the luck of their rehearsals.
	tieShare = 0.03
)

// candidate is a mix with its rating. The zero candidate is no pool at all.
type candidate struct {
	mix
	method method
	rated  float64
}

// Solve chooses a pool and rates it. It fails if no pool within the budget can serve the workload.
// It costs a few calls of Rating, and about a millisecond more.
func Solve(r Request) (Plan, error) {
	if r.Declared != nil && r.DemandQPS > 0 && r.Pool == nil {
		return r.solveForBoth()
	}
	if err := r.check(); err != nil {
		return Plan{}, err
	}
	if r.Budget == 0 && r.Pool == nil { // as for most of a thousand models, under a short budget
		return r.describe(candidate{})
	}
	r.placeDispatchers()
	if r.Pool != nil {
		n := r.Pool.counts(r.Catalog)
		return r.describe(candidate{mix: mix{counts: n}, method: method{name: "a fixed pool"}, rated: r.rating(n)})
	}
	p, err := r.choosePool()
	if err == nil && r.insuresZone() && !p.Short {
		p = r.insuringZone(p)
	}
	return p, err
}

// placeDispatchers settles the dispatchers ahead of the pool, if they are for more than that pool, or decide where machines are of use.
func (r *Request) placeDispatchers() {
	comeFirst := r.Grows || r.ClientZones != nil || r.InsureZone
	if r.Dispatchers > 0 || !comeFirst {
		return
	}
	layout := r.roughLayout()
	if r.Grows {
		largest := *r
		largest.DemandQPS, largest.unspread = 0, true
		layout.Dispatchers = max(layout.Dispatchers, largest.roughLayout().Dispatchers)
	}
	r.Dispatchers = layout.Dispatchers
	if r.hasZones() {
		r.Zones = r.cellZones(r.Dispatchers)
	}
}

// roughLayout returns the layout of a pool that the model proposes, without a rehearsal. It is zero if there is no pool.
func (r *Request) roughLayout() Layout {
	if r.Pool != nil {
		return r.arrange(r.Pool.counts(r.Catalog))
	}
	if r.hasZones() {
		r = r.groupedFor(cmp.Or(len(r.Zones), len(r.Catalog.Zones())))
	}
	found, ok := r.firstMethod().cheapest(r, r.DemandQPS/likelyShare, nil)
	if !ok || r.DemandQPS == 0 {
		found, ok = r.firstMethod().most(r)
	}
	if !ok {
		return Layout{}
	}
	return r.arrange(found.counts)
}

func (r Request) choosePool() (Plan, error) {
	r.Launches = r.enoughLaunches()
	p, err := r.grouped().solve()
	if err != nil {
		return p, err
	}
	return r.inEveryZone(r.keepingSpot(p)), nil
}

// solve returns the cheapest pool for the demand, spread over types and insured as far as the budget goes. A pool that
// falls short of the demand gets neither.
func (r *Request) solve() (Plan, error) {
	cheapest := r.choose()
	if r.DemandQPS == 0 || cheapest.rated < r.DemandQPS || r.Uninsured {
		return r.describe(cheapest)
	}
	spread := r.diversify(cheapest)
	best, insurance := r.insure(spread)
	if !insurance.Covered && r.caps != nil {
		// A small pool loses more to 30% of each of many types, since machines come whole.
		uncapped := *r
		uncapped.caps = nil
		if other, covered := uncapped.insure(cheapest); covered.Covered {
			spread, best, insurance = cheapest, other, covered
		}
	}
	r.dryOnly = !insurance.Covered && len(r.losses(spread.counts)) > 1
	if r.dryOnly {
		best, insurance = r.insure(spread)
		insurance.Covered, insurance.OnlyPools = false, insurance.Covered
	}
	p, err := r.describe(best)
	p.Insurance = insurance
	p.Insurance.Spread = max(0, r.cost(spread.counts)-r.cost(cheapest.counts))
	return p, err
}

// choose returns the best pool that any method finds, before insurance. Rehearsals are costly, so it tries other
// methods only where they may win.
func (r *Request) choose() candidate {
	if r.isBaseline() && r.DemandQPS == 0 && !r.byQueries {
		// A baseline's 1% of misses falls on the large queries. Choosing by its rating would therefore favour base
		// machines alone, and no longer be the published method. So its mix is chosen as the paper counts, and only then
		// rated.
		paper := *r
		paper.byQueries = true
		if best := paper.choose(); best.rated > 0 {
			best.rated = r.rating(best.counts)
			if best.rated > 0 {
				return best
			}
		}
	}
	if r.isBaseline() {
		// KAIROS's estimate is seldom good enough, and waiting to find that out would double the time.
		return r.bestOf(append([]method{r.firstMethod()}, r.otherMethods()...), candidate{})
	}
	best := r.fit(r.firstMethod(), candidate{})
	if min(best.rated, cmp.Or(r.DemandQPS, unlimited)) < goodEnough*best.estimate || best.rated == 0 {
		return r.bestOf(r.otherMethods(), best)
	}
	if r.DemandQPS == 0 {
		return best
	}
	// The model may favour a mix by less than the mix loses in rehearsal, and then one type alone is cheaper.
	single := r.bestOf(slices.DeleteFunc(r.singleTypeMethods(), func(m method) bool {
		found, ok := m.cheapest(r, r.DemandQPS/likelyShare, nil)
		return !ok || r.cost(found.counts) >= r.cost(best.counts)
	}), best)
	if r.cost(single.counts) < r.cost(best.counts) {
		return r.bestOf(r.otherMethods(), single) // a mix between the two may be cheaper still
	}
	return best
}

func (r *Request) check() error {
	if _, err := policy.Lookup(r.policy()); err != nil {
		return err
	}
	var err error
	if r.Pool != nil {
		err = CheckPool(r.Catalog, r.Workload, r.Budget, r.Pool)
	} else if r.Supply == nil { // machines that are held may cost less than the catalog says
		err = CheckBudget(r.Catalog, r.Workload, r.Budget)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNoPool, err)
	}
	return nil
}

// bestOf returns the best of a candidate and those of the methods, whose rehearsals run side by side.
func (r *Request) bestOf(methods []method, best candidate) candidate {
	found := make([]candidate, len(methods))
	var wg sync.WaitGroup
	for i, m := range methods {
		wg.Go(func() { found[i] = r.fit(m, best) })
	}
	wg.Wait()
	for _, c := range found {
		if best.counts == nil || r.better(c, best) {
			best = c
		}
	}
	return best
}

// better reports whether a beats b. Of two that meet the demand, the cheaper wins, and otherwise the stronger. With no
// demand, ratings within tieShare count as equal, and the one with more queries for a dollar wins.
func (r *Request) better(a, b candidate) bool {
	if r.DemandQPS > 0 && min(a.rated, b.rated) >= r.DemandQPS {
		return r.cost(a.counts) < r.cost(b.counts)
	}
	if r.DemandQPS == 0 && !r.isBaseline() && min(a.rated, b.rated) > (1-tieShare)*max(a.rated, b.rated) {
		return a.rated/r.cost(a.counts).USD() > b.rated/r.cost(b.counts).USD()
	}
	return a.rated > b.rated
}

// fit returns the method's cheapest mix that is rated for the demand, or else its mix for the whole budget. It returns
// no pool once it is clear that the method can't beat a rival.
//
// The model proposes a mix for a target, and the mix's rating shows how far off the model is, which sets the next target.
func (r *Request) fit(m method, rival candidate) candidate {
	const rounds = 12 // mixes to try at most, each of which may need a rehearsal
	target, closeEnough := r.DemandQPS/likelyShare, 0.001
	if r.isBaseline() {
		target, closeEnough = r.DemandQPS/0.85, 0.015 // its ratings are coarser, and each takes longer
	}
	var best, last candidate
	var tooLow float64 // the highest estimate whose mix fell short
	for round := 0; r.DemandQPS > 0 && round < rounds; round++ {
		found, ok := m.cheapest(r, target, nil)
		if !ok && best.rated == 0 {
			found, ok = m.most(r)
		}
		nothingNew := !ok || slices.Equal(found.counts, last.counts)
		if nothingNew || (best.rated > 0 && found.estimate >= best.estimate) {
			break
		}
		last = candidate{mix: found, method: m, rated: r.rating(found.counts)}
		if last.rated < r.DemandQPS {
			if rival.rated >= r.DemandQPS && r.cost(last.counts) >= r.cost(rival.counts) {
				return candidate{} // every mix that is left to try costs more still
			}
			tooLow = max(tooLow, found.estimate)
		} else if best.rated == 0 || r.better(last, best) {
			best = last
		}
		correction := min(r.DemandQPS/last.rated, 3)
		if last.rated < burstBound*found.estimate && !r.isBaseline() {
			correction, closeEnough = math.Sqrt(correction), burstCloseEnough
		}
		target = found.estimate * correction
		if closeEnough == burstCloseEnough && best.rated > 0 && tooLow > 0 {
			target = (tooLow + best.estimate) / 2
		}
		if best.rated == 0 {
			target *= 1 + closeEnough*float64(round*round) // ever bolder, so that the rounds don't run out just short
		} else {
			target = max(target, tooLow*(1+closeEnough))
			if target > best.estimate*(1-closeEnough) {
				break
			}
		}
	}
	if best.rated > 0 {
		return best
	}
	found, ok := m.most(r)
	if !ok {
		return candidate{}
	}
	return candidate{mix: found, method: m, rated: r.rating(found.counts)}
}

// describe turns the winner into a Plan. For a candidate that serves nothing, it returns ErrNoPool with the reason.
func (r *Request) describe(c candidate) (Plan, error) {
	if c.rated == 0 {
		return Plan{}, fmt.Errorf("%w: %s", ErrNoPool, r.whyNone(c))
	}
	o, dealt := r.original(), r.deal(c.counts)
	pool := dealt.pool(o.Catalog)
	p := Plan{
		Policy: r.policy(), Pool: pool, Price: r.price(c.counts), Layout: r.arrange(c.counts), Method: c.method.name,
		RatedQPS: c.rated, LimitQPS: Limit(o.Catalog, r.Workload, pool), Short: c.rated < r.DemandQPS, Rationed: r.Launches != nil,
	}
	p.Traffic, p.Relay = Traffic(*o, p), RelayFor(*o, pool)
	return p, nil
}

func (r *Request) whyNone(c candidate) string {
	if k := r.kairos(); r.isBaseline() && k.beyond(k.base()) > 0 {
		return fmt.Sprintf("%s runs each query whole, and no type can do that in time for %.2g%% of them", r.policy(), 100*k.beyond(k.base()))
	}
	if c.counts == nil {
		return fmt.Sprintf("$%g an hour rents no machines that can serve every query in time under %s", r.Budget.USD(), r.policy())
	}
	return fmt.Sprintf("under %s, %v answers fewer than 99%% in time at any rate: it needs more or quicker machines, or longer deadlines",
		r.policy(), c.pool(r.Catalog).Describe(r.Catalog))
}
