package dispatch

import (
	"slices"

	"larkspur/internal/base/tensor"
)

// A model that declares no inputs may read them by place, and a ranking query has no tensors whose order could be kept. So such a
// version gets no ranking query until its operator has given the order.

// lacksOrderFor reports whether the query is a ranking query, and nobody has said how the version takes those.
func (v *version) lacksOrderFor(q *query) bool {
	if !q.ranking || !v.model.Real {
		return false
	}
	s := tensor.SignatureOf(&v.model)
	return s != nil && s.Unordered
}

// lacksOrder reports whether the query's own version has machines here, and only that keeps them from scoring it.
func (vs *versions) lacksOrder(q *query) bool {
	isKept := func(v *version) bool {
		return v.lacksOrderFor(q) && len(v.machines) > 0 && v.track == q.track && vs.isFor(v, q)
	}
	return slices.ContainsFunc(vs.ofModel(q), isKept) && !vs.canScore(q)
}
