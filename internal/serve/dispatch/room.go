package dispatch

import (
	"time"

	"larkspur/internal/base/memory"
	"larkspur/internal/base/payload"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/share"
)

// An answer's size is unknown when its query is admitted, and it may then wait for seconds: for its other parts, or for the registrars. So it
// is admitted again as it comes. maxHeldBytes bounds the rows and the answers together. It is above maxOpenBytes, so that a cell which is full
// of rows still answers them.
const maxHeldBytes = maxOpenBytes + maxOpenBytes/2

// extendAnswer takes over some pieces of the answer. If there is no room for them, the query is refused. Its own earlier pieces don't count,
// so any one answer fits in an idle cell.
func (q *query) extendAnswer(now time.Duration, model *wire.Model, pieces ...payload.Ref) {
	pool := &q.d.queries.buffers
	had := int64(pool.Bytes())
	q.answer.Extend(pool, model, pieces...)
	fits := share.Fits(q.party.Bytes-q.answerBytes, had-q.answerBytes, memory.Bound[int64](maxHeldBytes), q.d.memoryShare(q.party))
	added := int64(pool.Bytes()) - had
	q.answerBytes, q.party.Bytes = q.answerBytes+added, q.party.Bytes+added
	if !fits {
		q.dropAnswer()
		q.end(now, unread)
	}
}

func (q *query) dropAnswer() {
	q.answer.Drop(&q.d.queries.buffers)
	q.answerBytes, q.party.Bytes = 0, q.party.Bytes-q.answerBytes
}
