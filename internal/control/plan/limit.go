package plan

import (
	"math"
	"sync"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/plan/ilp"
)

// Limit returns the most queries a second that any policy could serve on a pool.
func Limit(c *catalog.Catalog, w *catalog.Workload, pool Pool) float64 { return Limiter(c, w)(pool) }

// Limiter returns Limit for one catalog and workload. A leader asks for each type of each model between two heartbeats, so the
// types that a pool lacks are left out of the problem, and a pool of one type needs no solver.
func Limiter(c *catalog.Catalog, w *catalog.Workload) func(Pool) float64 {
	r := Request{Catalog: c, Workload: w}
	streams := sync.OnceValue(r.idealStreams)
	return func(pool Pool) float64 {
		var types []int
		var n counts
		for t := range c.Types {
			if count := pool[c.Types[t].Name]; count > 0 {
				types, n = append(types, t), append(n, count)
			}
		}
		switch len(types) {
		case 0:
			return 0
		case 1:
			return limitOfOneType(streams(), types[0], n[0])
		}
		var narrowed []stream
		for _, s := range streams() {
			rates := make([]float64, len(types))
			for i, t := range types {
				rates[i] = s.rates[t]
			}
			narrowed = append(narrowed, stream{s.products, rates})
		}
		return shareAmong(narrowed).estimate(n)
	}
}

func limitOfOneType(streams []stream, typeIndex, machines int) float64 {
	seconds := 0.0 // of a machine's, for the mean query
	for _, s := range streams {
		if s.products > 0 {
			seconds += s.products / max(0, s.rates[typeIndex])
		}
	}
	if seconds == 0 {
		return 0
	}
	return float64(machines) / seconds
}

// BudgetLimit returns the Limit of the best pool that a budget rents, with fractions of machines allowed.
func BudgetLimit(c *catalog.Catalog, w *catalog.Workload, budget catalog.Money) float64 {
	p, qps, price := fractions(c, w)
	p.AtMost(price, budget.USD())
	if x := p.Relaxed(qps); x != nil {
		return x.Of(qps)
	}
	return 0
}

// Floor returns the price of the cheapest pool whose Limit is qps, with fractions of machines allowed.
// It returns false if the quotas don't reach that rate.
func Floor(c *catalog.Catalog, w *catalog.Workload, qps float64) (catalog.Money, bool) {
	p, limit, price := fractions(c, w)
	p.AtLeast(limit, qps)
	x := p.Relaxed(ilp.Sum{}.Plus(-1, price))
	if x == nil {
		return 0, false
	}
	return catalog.FromUSD(x.Of(price)), true
}

// fractions returns a problem in which any amount of each type can be rented, up to its quota.
func fractions(c *catalog.Catalog, w *catalog.Workload) (p *ilp.Problem, limit, price ilp.Sum) {
	p = new(ilp.Problem)
	machines := make([]ilp.Sum, len(c.Types))
	for i := range c.Types {
		quota := float64(c.Types[i].MaxCount)
		if quota == 0 {
			quota = math.Inf(1)
		}
		machines[i] = p.Real(0, quota).Times(1)
		price = price.Plus(c.Types[i].Price.USD(), machines[i])
	}
	r := Request{Catalog: c, Workload: w}
	return p, r.ideal()(p, machines).Times(1), price
}
