package plan

import (
	"cmp"
	"fmt"
	"slices"
)

// usualBatchShare is the part of a query's usable time that a batch takes in a busy pool.
const usualBatchShare = 0.85

// A method is one way to propose mixes: the best that any of its models finds.
type method struct {
	name   string
	models []model
	// replacing, if set, is the model for a pool together with the replacements of its reclaimed machines.
	replacing model
	// pick chooses among the best kairosRanks mixes for a budget. If it is nil, the best one is taken.
	pick func(ranked []mix) mix
}

// firstMethod is the one that suits the policy as a rule.
func (r *Request) firstMethod() method {
	if !r.isBaseline() {
		return method{name: "the limit, less what the network and noise take from each deadline", models: []model{r.practical(usualBatchShare)}}
	}
	k := r.kairos()
	return method{name: "KAIROS's estimate", models: k.models(1), pick: k.pick}
}

// otherMethods are for when the first one's mix rehearses poorly. No linear model sees queues, so these propose the
// mixes that queues tend to favour, and rehearsal decides.
func (r *Request) otherMethods() []method {
	var methods []method
	if r.isBaseline() {
		for _, busy := range []float64{0.6, 0.35} {
			name := fmt.Sprintf("KAIROS's estimate, with large queries filling at most %.0f%% of the base machines' time", 100*busy)
			methods = append(methods, method{name: name, models: kairos{Request: r, skipKneeTypes: true}.models(busy)})
		}
	} else {
		for _, share := range []float64{0.5, 0.3} {
			name := fmt.Sprintf("the limit, for batches that take at most %.0f%% of a deadline", 100*share)
			methods = append(methods, method{name: name, models: []model{r.practical(share)}})
		}
	}
	return append(methods, r.singleTypeMethods()...)
}

// singleTypeMethods has one method for each of the few types that promise the most by themselves.
func (r *Request) singleTypeMethods() []method {
	const few = 3
	type ranked struct {
		method
		qps, price float64
	}
	var all []ranked
	for t := range r.Catalog.Types {
		m := method{name: "the limit of " + r.Catalog.Types[t].Name + " alone", models: []model{r.practical(usualBatchShare).only(t)}}
		if !r.isBaseline() {
			m.replacing = r.practical(usualBatchShare) // replacements may be of any type
		}
		if best, ok := m.most(r); ok && r.servesAll(t) {
			all = append(all, ranked{m, best.estimate, r.cost(best.counts).USD()})
		}
	}
	slices.SortStableFunc(all, func(a, b ranked) int {
		if r.DemandQPS > 0 && min(a.qps, b.qps) >= r.DemandQPS {
			return cmp.Compare(b.qps/b.price, a.qps/a.price)
		}
		return cmp.Compare(b.qps, a.qps)
	})
	methods := make([]method, min(few, len(all)))
	for i := range methods {
		methods[i] = all[i].method
	}
	return methods
}

func (r *Request) kairos() kairos { return kairos{Request: r} }

// most returns the method's mix for the whole budget.
func (m method) most(r *Request) (mix, bool) {
	ranks := 1
	if m.pick != nil {
		ranks = kairosRanks
	}
	var ranked []mix
	for _, estimate := range m.models {
		for _, found := range r.most(estimate, ranks) {
			// Types that reach equally far give two models the same mix.
			if !slices.ContainsFunc(ranked, func(other mix) bool { return slices.Equal(other.counts, found.counts) }) {
				ranked = append(ranked, found)
			}
		}
	}
	if len(ranked) == 0 {
		return mix{}, false
	}
	slices.SortStableFunc(ranked, func(a, b mix) int { return cmp.Compare(b.estimate, a.estimate) })
	if m.pick == nil {
		return ranked[0], true
	}
	return m.pick(ranked[:min(ranks, len(ranked))]), true
}

// cheapest returns the method's cheapest mix with an estimate of at least target.
func (m method) cheapest(r *Request, target float64, losses []loss) (mix, bool) {
	var found []mix
	for _, estimate := range m.models {
		found = append(found, r.cheapest(estimate, target, losses)...)
	}
	if len(found) == 0 {
		return mix{}, false
	}
	return slices.MinFunc(found, func(a, b mix) int { return cmp.Compare(r.cost(a.counts), r.cost(b.counts)) }), true
}
