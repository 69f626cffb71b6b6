package dispatch

import (
	"cmp"
	"time"

	"larkspur/internal/serve/match"
)

// A query whose caller takes a short answer is cut before its policy takes it, and may be trimmed further while it waits. Size
// is all that the cell scores of it. It keeps every row, so that another cell or version can still get the whole list, and it
// counts as offered in full.

// askedMemory is how long after a query that takes a short answer the load is still compared with the rating. Other cells are
// spared that work, unless they have shared machines.
const askedMemory = 10 * time.Second

// fittingSize returns how many of the query's products there is room for, in the cell and in its party's share.
func (q *query) fittingSize(now time.Duration) int {
	vs, asks := q.d.policy, q.MayBeCut()
	if asks {
		vs.askedUntil = now + askedMemory
	}
	compares := now < vs.askedUntil || vs.shared != nil
	if !compares || q.inLane() {
		return q.Size
	}
	v := vs.choose(now, q, nil)
	if v == nil {
		return q.Size
	}
	q.d.setRate(v)
	var rating match.Rating
	rating.Portion, rating.Exceeded = v.rating.Offer(now, float64(q.Size), now-q.Arrived)
	rating.Excess = v.rating.Excess()
	q.OverRating = v.shared && rating.Exceeded
	q.Excess, q.Owed = float32(rating.Excess), float32(rating.Portion)
	policy, shortens := v.Policy.(match.Shortener)
	if !asks || !shortens || v.takesWhole(q) {
		return q.Size
	}
	// Tenants' shares already hold them to the rating, each by itself. But crowded shared machines may refuse any that isn't favored.
	if q.d.tenants.declared() && (!v.shared || q.Standing == match.Favored) {
		rating.Exceeded = false
	}
	allowed := q.SizeAt(q.portion())
	q.overdrawn = allowed < q.Size
	return min(allowed, policy.Fit(now, &q.Query, rating))
}

// admitByTrimming offers a query that the policy has refused again, if its tenant's waiting queries can make room for it.
func (q *query) admitByTrimming(now time.Duration) bool {
	vs := q.d.policy
	if now >= vs.askedUntil {
		return false
	}
	v := vs.choose(now, q, nil)
	if v == nil {
		return false
	}
	policy, shortens := v.Policy.(match.Shortener)
	return shortens && policy.MakeRoom(now, &q.Query) && vs.Admit(now, &q.Query)
}

// Trimmed implements match.TrimOwner.
func (q *query) Trimmed(products int) {
	q.unscored -= products
	if q.unscored == 0 {
		q.end(q.d.env.Now(), scored)
	}
	q.release(products)
}

// body returns the start of the reply's body. The first scores may have come, and sized their buffer, before a trim.
func (q *query) body() []byte {
	if !q.isShort() || len(q.answer.Scores()) == 0 {
		return q.answer.Scores()
	}
	return q.answer.Scores()[:q.Size*q.ownRows.Format().ScoreBytes(q.answer.Model().Scores)]
}

// setRate sets the load above which a version counts as over its rating in this cell. When some shared machines load, the leader moves
// work from them to the others, so a version that is only on those has less weight for the same rating. It may use all of that weight
// that the machines can carry. It would otherwise yield and be cut short, though the pool had room for everyone.
func (d *Dispatcher) setRate(v *version) {
	capacity, part := v.owed, d.ratedPartOf(v)
	if v.shared && v.weight*d.snapshot.CarriedPart > capacity*part {
		capacity, part = v.weight, d.snapshot.CarriedPart
	}
	v.rating.SetRate(capacity, part)
}

// ratedPartOf returns the version's rating as a part of its machines' capacity, or 0 if it has none.
func (d *Dispatcher) ratedPartOf(v *version) float64 {
	if v.shared && v.track != nil {
		return cmp.Or(v.track.RatedPart, 1)
	}
	if d.listing.split && v.track != nil {
		return v.track.RatedPart
	}
	return d.snapshot.RatedPart
}

// portion returns how much of the list its party's share has room for, from 0 to 1. It follows withinShare.
func (q *query) portion() float64 {
	account := q.d.tenants.charging
	if account == nil {
		return 1
	}
	part, _ := q.divided()
	return part.pool.Portion(account)
}

// cutTo leaves that many products to be scored, from the start of the list.
func (q *query) cutTo(size int) { q.Size, q.Cut, q.unscored = size, q.Listed()-size, size }

// uncut has the whole list scored after all. The query must hold no scores.
func (q *query) uncut() { q.cutTo(q.Listed()) }

// isShort reports whether the query has ended with a short answer.
func (q *query) isShort() bool { return q.cause == scored && q.Cut > 0 }

// scoredIfShort is the reply's wire.Reply.Scored.
func (q *query) scoredIfShort() int {
	if q.isShort() {
		return q.Size
	}
	return 0
}

// isWholeList reports whether a part holds every product that its caller sent.
func isWholeList(p match.Part) bool { return p.Count == p.Query.Listed() }
