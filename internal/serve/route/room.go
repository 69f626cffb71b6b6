package route

import "larkspur/internal/base/wire"

// fullFor is how long a cell counts as having no room after it has refused a query. By then a ping has asked it.
const fullFor = 2 * wire.PingEvery

// CellWithRoom finds a cell for a query that another had no room for, and returns its dispatcher's name, or nothing. It takes
// none that says it is refusing. It prefers those whose own callers leave room, and of those, the own zone's. For a query that
// has crossed already the zone comes first, so it crosses again only where it would otherwise be refused.
// Version is as Best's target, and wanted is the query's own.
func (r *Router) CellWithRoom(version, wanted uint64, crossed bool) string {
	const inZone, hasRoom, savesACrossing = 1, 2, 4
	now := r.env.Now()
	return r.bestCell(version, wanted, func(o *outlet) (rank int, takes bool) {
		if !o.link.far {
			rank += inZone
		}
		// Only a cell with a zone tells its demand. That lags a step in the load, which a refusal shows sooner.
		if o.told.Demand < fullLoad*o.told.Weight && now >= o.link.fullUntil {
			rank += hasRoom
		}
		if crossed && !o.link.far {
			rank += savesACrossing
		}
		return rank, !o.link.refusing
	})
}

// CellAbroad is like CellWithRoom, but finds a cell of another zone, however full.
func (r *Router) CellAbroad(version, wanted uint64) string {
	return r.bestCell(version, wanted, func(o *outlet) (int, bool) { return 0, o.link.far })
}

// bestCell picks by weight among the members that can score a query, and that judge ranks highest.
func (r *Router) bestCell(version, wanted uint64, judge func(*outlet) (rank int, takes bool)) (name string) {
	s := r.spreaderOf(version)
	if s == nil {
		return ""
	}
	s.prepare()
	best, sum := 0, 0.0
	for _, o := range s.outlets {
		l := o.link
		rank, takes := judge(o)
		serves := o.weight > LastResort && s.able(l) && l.awakeMember()
		if !takes || !serves || rank < best || !l.canScore(wanted) {
			continue
		}
		if rank > best {
			best, sum = rank, 0
		}
		sum += o.weight
		if r.env.Rand().Float64()*sum < o.weight {
			name = l.name
		}
	}
	return name
}
