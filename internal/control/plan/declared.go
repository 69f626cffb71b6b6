package plan

import "larkspur/internal/base/catalog"

// solveForBoth returns a pool that is rated for the demand in the request's workload and in its declared one. Where the
// money doesn't reach both, the declared one comes first. The plan's rating is for the request's workload.
func (r Request) solveForBoth() (Plan, error) {
	declared := r
	declared.Workload, declared.Declared, r.Declared = r.Declared, nil, nil
	if r.MayShrink {
		declared.DemandQPS *= r.Workload.MeanSize() / declared.Workload.MeanSize()
	}
	base, err := Solve(declared)
	if err != nil {
		return Solve(r)
	}
	r.Budget = r.affordable(&declared, base.Price)
	suffices := func(p Plan) bool { return (r.MayShrink && !p.Short) || Rating(declared, p.Pool) >= declared.DemandQPS }
	if p, err := Solve(r); err == nil && suffices(p) {
		return p, nil
	}
	base.RatedQPS, base.LimitQPS = Rating(r, base.Pool), Limit(r.Catalog, r.Workload, base.Pool)
	if base.Short || base.RatedQPS >= r.DemandQPS {
		return base, nil
	}
	r.AtLeast = base.Pool
	if more, err := Solve(r); err == nil && more.RatedQPS > base.RatedQPS {
		return more, nil
	}
	base.Short = true
	return base, nil
}

// burstRoom is how much more than their work a few odd queries may cost, where that work is large. A pool that has grown
// for them absorbs their bursts with less to spare, so 50% more work at most doubles the spend.
const burstRoom = 4.0 / 3

// affordable returns what may be spent on the request's workload, given the price of a pool for the declared one.
func (r *Request) affordable(declared *Request, price catalog.Money) catalog.Money {
	before, ok := Floor(r.Catalog, declared.Workload, declared.DemandQPS)
	after, reachable := Floor(r.Catalog, r.Workload, r.DemandQPS)
	hasFloors := ok && reachable && before != 0
	if r.MaxMarkup == 0 || !hasFloors {
		return r.Budget
	}
	return catalog.FromUSD(min(r.Budget.USD(), price.USD()*max(r.MaxMarkup, burstRoom*after.USD()/before.USD())))
}
