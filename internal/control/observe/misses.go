package observe

import (
	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
)

// Misses counts the queries that the pool is meant for, and those of them that were missed.
type Misses struct {
	Queries, Missed float64
	// All counts the other queries too, and OtherMissed those of them that were missed.
	All, OtherMissed float64
	// Work is the share of the offered products that are load. The missed ones among the other queries aren't.
	Work float64
}

// CountMisses sums up a sample's queries.
//
// It leaves out queries that are more urgent or larger than any in the declared mix, unless the planned mix has many
// such. Any one client can send queries that no pool could answer in time, and they must rent nothing.
func CountMisses(offered []config.Offered, planned, declared *catalog.Workload) (m Misses) {
	meant := declared
	if planned != declared && Widespread(planned, declared) {
		meant = planned
	}
	var products, hopeless float64
	for _, o := range offered {
		b := bin{o.Deadline, float64(o.Queries), float64(o.Products)}
		m.All += b.queries
		products += b.products
		switch {
		case o.Queries == 0:
		case includes(meant, b.key()):
			m.Queries, m.Missed = m.Queries+b.queries, m.Missed+float64(o.Missed)
		default:
			m.OtherMissed += float64(o.Missed)
			hopeless += b.size() * float64(min(o.Missed, o.Queries))
		}
	}
	m.Work = 1 - hopeless/max(1, products)
	return m
}

// includes reports whether a mix has a class that is as urgent as a bin, with queries as large. A bin's deadline may be
// one key short, since some protocols pass on only what is left of a deadline.
func includes(mix *catalog.Workload, k key) bool {
	for _, c := range mix.Classes {
		if largest := (bin{c.Deadline, 1, float64(c.Sizes[len(c.Sizes)-1].Products)}).key(); largest.deadline <= k.deadline+1 && largest.size >= k.size {
			return true
		}
	}
	return false
}
