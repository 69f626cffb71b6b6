package dispatch

import (
	"time"

	"larkspur/internal/serve/match"
)

// A query whose caller takes a short answer is cut before its policy takes it, and may be trimmed further while it waits. Size
// is all that the cell scores of it. It keeps every row, so that another cell or version can still get the whole list, and it
// counts as offered in full.

// fittingSize returns how many of the query's products there is room for, if its account has room for that portion of them.
func (q *query) fittingSize(now time.Duration, portion float64) int {
	if !q.MayBeCut() || q.inLane() {
		return q.Size
	}
	v := q.d.policy.choose(now, q, nil)
	if v == nil {
		return q.Size
	}
	policy, shortens := v.Policy.(match.Shortener)
	if !shortens || v.takesWhole(q) {
		return q.Size
	}
	return policy.Fit(now, &q.Query, q.SizeAt(portion))
}

// admitByTrimming offers a query that the policy has refused again, if its tenant's waiting queries can make room for it.
func (q *query) admitByTrimming(now time.Duration) bool {
	vs := q.d.policy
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
