package route

import "larkspur/internal/base/wire"

// fullFor is how long a cell counts as having no room after it has refused a query, or cut one short. By then a ping has asked it.
const fullFor = 2 * wire.PingEvery

// A cell that has under 1/strayRatio of another's weight for a version holds only stray copies, which may be too few for one large
// query. What it has no room for goes to the other however full that is, and adds next to nothing there. Nothing goes the other way.
const strayRatio = 16

// Excess describes a query that its cell has no room for.
type Excess struct {
	Version, Wanted uint64  // as Best's target, and the query's own
	Crossed         bool    // it has come from another zone
	Weight          float64 // of its version in its cell, if that shares machines
	// HasShortAnswer says that its cell would still score the start of its list. It then has something to lose by leaving.
	HasShortAnswer bool
	// GoesFirst says that its version shares machines, and is within its rating. A cell that is refusing another's flood takes it.
	GoesFirst bool
}

// CellWithRoom finds a cell for a query that another had no room for, and returns its dispatcher's name, or nothing. It prefers
// those whose own callers leave room, and of those, the own zone's. For a query that has crossed already the zone comes first, so
// it crosses again only where it would otherwise be refused.
//
// A query that has a short answer goes only where there is room. In an overload, the one cell that happens not to be refusing
// would otherwise get the excess of all the others, and refuse it.
func (r *Router) CellWithRoom(q Excess) string {
	const inZone, hasRoom, savesACrossing = 1, 2, 4
	now := r.env.Now()
	return r.bestCell(q.Version, q.Wanted, func(o *outlet) (rank int, takes bool) {
		// Without zones, a whole cell doesn't tell its demand. That lags a step in the load, which a refusal shows sooner.
		told := o.told.Weight > 0
		saysFull := told && o.told.Demand >= fullLoad*o.told.Weight
		full := saysFull || (now < o.link.fullUntil && !q.GoesFirst)
		if !o.link.far {
			rank += inZone
		}
		if told && !full {
			rank += hasRoom
		}
		if q.Crossed && !o.link.far {
			rank += savesACrossing
		}
		switch {
		case q.Weight > 0 && q.Weight*strayRatio < o.told.Weight:
			return rank, true
		case o.told.Weight*strayRatio < q.Weight:
			return rank, false
		case o.link.refusing:
			return rank, q.GoesFirst && !full
		case q.Weight > 0 && now >= o.link.fullUntil: // a version that seems full has the time that its machines' others leave
			return rank, true
		}
		return rank, !q.HasShortAnswer || !full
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
		contends := takes && serves && rank >= best
		if !contends || !l.canScore(wanted) {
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
