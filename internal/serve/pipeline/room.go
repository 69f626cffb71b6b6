package pipeline

import (
	"larkspur/internal/base/memory"
	"larkspur/internal/serve/share"
)

var causeNoRoomForAnswer = []byte("too many answers wait to be read")

// keepAnswer counts the query's answer, which may wait for the registrars, until it is released. It reports false, and drops the answer, if
// there is no room. The bound is above that of the rows, so that queries which fill that are still answered.
func (q *run) keepAnswer() bool {
	r, party := q.runner, q.from.Party
	for i := range q.results {
		q.results[i].outputs = nil
	}
	if !share.Fits(r.keptBy[party], r.keptBytes, memory.Bound[int64](maxKeptBytes+maxKeptBytes/2), q.from.Share) {
		q.body = nil
		return false
	}
	q.keptBytes = int64(len(q.body))
	if q.keptBytes > 0 {
		r.keptBytes += q.keptBytes
		r.keptBy[party] += q.keptBytes
	}
	return true
}
