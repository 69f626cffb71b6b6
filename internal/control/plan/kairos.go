package plan

import (
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/plan/ilp"
	"larkspur/internal/control/plan/rehearsal"
	"larkspur/internal/serve/match"
)

// kairos is the planner of KAIROS (Li et al., HPDC 2023), which runs one whole query a batch. A base type takes the
// queries that are too large for the other types, and as many of the rest as it has time for.
type kairos struct {
	*Request
	// skipKneeTypes leaves out the types that have a knee. A policy that gives them no cooldowns gets them throttled, and then
	// misses deadlines at any load.
	skipKneeTypes bool
}

// coolsDown reports whether the policy keeps machines clear of their knees. KAIROS as published knows nothing of them.
func (k kairos) coolsDown() bool { return k.policy() == "kairos-guarded" }

// whole returns the time of one query in one batch on a type, and whether that is in time.
func (r *Request) whole(t *catalog.Type, c *catalog.Class, products int) (time.Duration, bool) {
	if most := t.Curve.Max(); products > most {
		return match.Scale(t.Time(most, 1), float64(products)/float64(most)), false
	}
	takes := t.Time(products, 1)
	return takes, takes+rehearsal.Overhead(r.Workload.Delay) <= c.Deadline
}

// load sums over the queries that the type `by` does, or doesn't, serve in time.
// It returns their share of all queries, and the seconds that they take on the type `on`, for each query offered.
func (r *Request) load(on, by int, inTime bool) (share, seconds float64) {
	for i := range r.Workload.Classes {
		c := &r.Workload.Classes[i]
		for _, s := range c.Sizes {
			if _, ok := r.whole(&r.Catalog.Types[by], c, s.Products); ok == inTime {
				takes, _ := r.whole(&r.Catalog.Types[on], c, s.Products)
				share, seconds = share+c.Share*s.Weight, seconds+c.Share*s.Weight*takes.Seconds()
			}
		}
	}
	return share, seconds
}

// beyond is the share of queries that a type can't serve whole and in time: KAIROS's 1 − f.
func (r *Request) beyond(typeIndex int) float64 {
	share, _ := r.load(typeIndex, typeIndex, false)
	return share
}

// base returns the quickest of the types that serve every query in time, or of those that come nearest.
func (k kairos) base() int {
	best, bestBeyond, bestSeconds := 0, unlimited, unlimited
	for t := range k.Catalog.Types {
		_, seconds := k.load(t, t, true)
		if beyond := k.beyond(t); beyond < bestBeyond || (beyond == bestBeyond && seconds < bestSeconds) {
			best, bestBeyond, bestSeconds = t, beyond, seconds
		}
	}
	return best
}

// models returns KAIROS's estimate. That depends on which of the other types in the pool serves the largest queries, so there is
// one model for each of them, and one for base machines alone.
//
// The estimate lets large queries keep the base machines busy all the time. With busy under 1, it leaves them room.
func (k kairos) models(busy float64) []model {
	base := k.base()
	beyond := make([]float64, len(k.Catalog.Types))
	for t := range beyond {
		beyond[t] = k.beyond(t)
	}
	all := k.rate(base, base, true)
	models := []model{model(func(p *ilp.Problem, machines []ilp.Sum) ilp.Var {
		qps := p.Real(0, unlimited)
		p.AtMost(qps.Times(1).Plus(-all, machines[base]), 0)
		return qps
	}).only(base)}
	for t := range beyond {
		if t != base && k.rate(t, t, true) > 0 {
			models = append(models, k.model(base, t, beyond, busy))
		}
	}
	return models
}

// rate is one machine's queries a second, on those that the type `by` does, or doesn't, serve in time.
func (k kairos) rate(on, by int, inTime bool) float64 {
	share, seconds := k.load(on, by, inTime)
	if share == 0 {
		return 0
	}
	t := &k.Catalog.Types[on]
	slots := float64(t.Slots) * k.speed(on)
	if k.coolsDown() {
		slots *= t.SustainedShare()
	} else if k.skipKneeTypes && t.Burst != nil {
		return 0
	}
	return slots * share / seconds
}

// model is the estimate for pools in which the type `furthest` is present, and no other but the base serves larger queries
// in time. The paper's formula has two cases: the base machines are the bottleneck, or the others are. Each is the smaller
// on its own side, so both are upper bounds everywhere, and the estimate stays linear.
func (k kairos) model(base, furthest int, beyond []float64, busy float64) model {
	f, qb, qbLarge := 1-beyond[furthest], k.rate(base, base, true), k.rate(base, furthest, false)
	qa := make([]float64, len(beyond))
	for t := range qa {
		if t != base && beyond[t] >= beyond[furthest] && k.rate(t, t, true) > 0 {
			qa[t] = k.rate(t, furthest, true)
		}
	}
	return func(p *ilp.Problem, machines []ilp.Sum) ilp.Var {
		qps, u := p.Real(0, unlimited), machines[base]
		var a ilp.Sum
		for t, rate := range qa {
			a = a.Plus(rate, machines[t])
			if rate == 0 && t != base {
				p.AtMost(machines[t], 0)
			}
		}
		p.AtLeast(machines[furthest], 1)
		if qbLarge == 0 {
			p.AtMost(qps.Times(1).Plus(-1, a).Plus(-qb, u), 0)
			return qps
		}
		p.AtMost(qps.Times(1-f).Plus(-busy*qbLarge, u), 0)
		p.AtMost(qps.Times(1).Plus(-(1-qb*(1-f)/qbLarge)/f, a).Plus(-qb, u), 0)
		return qps
	}
}

// kairosRanks is how many of the best mixes the published rule looks at.
const kairosRanks = 10

// pick takes the best mix if the top three agree on the number of base machines, and else the most central one.
func (k kairos) pick(ranked []mix) mix {
	base := k.base()
	if !slices.ContainsFunc(ranked[:min(3, len(ranked))], func(m mix) bool { return m.counts[base] != ranked[0].counts[base] }) {
		return ranked[0]
	}
	distance := func(from mix) (sum int) {
		for _, to := range ranked {
			for t, n := range to.counts {
				sum += (n - from.counts[t]) * (n - from.counts[t])
			}
		}
		return sum
	}
	return slices.MinFunc(ranked, func(a, b mix) int { return distance(a) - distance(b) })
}
