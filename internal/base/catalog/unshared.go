package catalog

import (
	"slices"
	"time"
)

// WithUnshared returns types as they perform if that share of the queries, of that mean size, take a call each. Any such query in a
// batch but the first adds a call's fixed time.
func WithUnshared(types []Type, share, meanSize float64) []Type {
	if share == 0 {
		return types
	}
	types = slices.Clone(types)
	for i := range types {
		if t := &types[i]; !t.Whole {
			t.Curve = t.Curve.withUnshared(share, max(1, int(meanSize)))
		}
	}
	return types
}

func (c Curve) withUnshared(share float64, query int) Curve {
	longer := slices.Clone(c)
	if i, found := slices.BinarySearchFunc(c, query, func(p Point, n int) int { return p.Products - n }); !found && i < len(c) {
		longer = slices.Insert(longer, i, Point{query, c.Time(query)})
	}
	for i := range longer {
		others := max(0, float64(longer[i].Products-query)/float64(query))
		longer[i].Time += time.Duration(share * others * float64(c.Quickest().Time))
	}
	return longer
}

// MustSplit reports whether one batch of some query of a workload would take over half of its deadline.
func (t *Type) MustSplit(w *Workload) bool {
	for _, class := range w.Classes {
		for _, size := range class.Sizes {
			if t.Time(size.Products, 1) > class.Deadline/2 {
				return true
			}
		}
	}
	return false
}
