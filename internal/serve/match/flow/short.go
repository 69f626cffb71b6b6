package flow

import (
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/serve/match"
)

// fitted is the query that Fit has last found room for, so that Admit needn't play the queue out again.
type fitted struct {
	query        *match.Query
	at           time.Duration
	size, queued int
}

// Fit implements match.Shortener.
func (p *Policy) Fit(now time.Duration, q *match.Query, most int) int {
	if p.reviewAt == -node.Never {
		p.review(now)
	}
	p.rivalry.cutsUntil = now + cutsMemory
	e := newEntry(match.Part{Query: q, Count: most}, now)
	index, ahead := p.queue.place(q.Deadline)
	for ; e.Count > q.Least; e.Count = max(q.Least, e.Count*3/4) {
		if p.hasRoom(now, &e, index, ahead) {
			p.fitted = fitted{q, now, e.Count, p.queue.products}
			break
		}
	}
	return e.Count
}
