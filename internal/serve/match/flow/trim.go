package flow

import (
	"time"

	"larkspur/internal/serve/match"
)

// The first queries of a burst are admitted in full, since nothing shows yet that more will come. So before a query is
// refused, those of its tenant that wait give up the ends of their lists. The latest go first, and only if that makes room:
// one caller's hopeless queries would otherwise shorten every answer.

// maxTrimmed is how many entries at the back of the queue may give. It bounds the work of one refusal.
const maxTrimmed = 4096

// gift is the products that the entry at an index of the queue would give up.
type gift struct{ index, products int }

// spare returns how many products the entry could give up. It keeps one, so that a result still ends its query.
func (e *entry) spare() int {
	q := e.Query
	if !e.trimmable || q.Least == 0 || q.Ended {
		return 0
	}
	return min(e.Count-1, q.Size-q.Least)
}

// MakeRoom implements match.Shortener.
func (p *Policy) MakeRoom(now time.Duration, q *match.Query) bool {
	if !p.mayGive[q.Tenant] {
		return false
	}
	e := newEntry(match.Part{Query: q, Count: q.Size}, now)
	fits := func() bool {
		index, ahead := p.queue.place(q.Deadline)
		return p.hasRoom(now, &e, index, ahead)
	}
	gifts := p.collectGifts(q.Tenant, fits)
	if len(gifts) == 0 {
		delete(p.mayGive, q.Tenant)
		return false
	}
	made := fits()
	for _, g := range gifts {
		if made {
			p.queue.entries[g.index].Query.Trim(g.products)
		} else {
			p.queue.resize(g.index, g.products)
		}
	}
	return made
}

// collectGifts takes what a tenant's entries can spare out of the queue, until that is enough. Their queries are not yet told.
func (p *Policy) collectGifts(tenant uint32, enough func() bool) (gifts []gift) {
	entries, checkAt := p.queue.entries, 1
	for i := len(entries) - 1; i >= max(0, len(entries)-maxTrimmed); i-- {
		spare := entries[i].spare()
		if spare == 0 || entries[i].Query.Tenant != tenant {
			continue
		}
		p.queue.resize(i, -spare)
		gifts = append(gifts, gift{i, spare})
		if len(gifts) == checkAt {
			if enough() {
				break
			}
			checkAt *= 2 // since a check may play the whole queue out
		}
	}
	return gifts
}

// giveUp lets go of an entry that has run out of time. If its caller takes the start that batches have had, that is its answer.
func (e *entry) giveUp(out match.Sink) {
	if q := e.Query; e.trimmable && !q.Ended && q.Size-e.Count >= q.Least {
		q.Trim(e.Count)
	} else {
		out.Drop(e.Part)
	}
}
