package dispatch

import (
	"time"

	"larkspur/internal/base/node/prefetch"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/ingress"
)

// call is a query as an ingress.ConnCall. These methods, and those in reply.go, are all that the ingress stage can do to a cell.
type call query

func (c *call) Request() *ingress.Request { return &c.request }

func (c *call) Start(now time.Duration) {
	q := (*query)(c)
	if q.deferred {
		q.deferred = false
		q.place(now, q.rows(), false)
		return
	}
	if rows := &q.lent.Rows; q.screen(now) && q.place(now, rows, q.client.relay) {
		q.keep(rows)
	}
	if !q.Ended {
		q.setExpiry()
	}
}

func (c *call) Defer(now time.Duration) {
	if q := (*query)(c); q.screen(now) {
		q.deferred = true
		q.keep(&q.lent.Rows)
		q.setExpiry()
	}
}

// screen takes a first look at the query's rows. It ends the query, and reports false, if no cell should score them.
func (q *query) screen(now time.Duration) bool {
	in := q.lent
	q.examine(&in.Rows)
	if in.Strike != wire.NoStrike {
		q.inherit(in.Strike)
	}
	switch barred := q.recognise(now, &in.Rows); {
	case in.Unpacked:
		q.end(now, noMachines)
	case now >= q.Deadline:
		q.end(now, arrivedLate)
	case barred != undecided:
		q.end(now, barred)
	}
	return !q.Ended
}

func (c *call) Refuse(now time.Duration) {
	q := (*query)(c)
	q.end(now, q.noteShed())
}

// noteShed counts a query that has been shed, and returns the cause.
func (q *query) noteShed() cause {
	switch {
	case q.lent.KeptBack == wire.ShortOfMachines:
		return q.noteRationed()
	case q.lent.Futile:
		return laterStage
	}
	q.d.recent.shed++
	return noRoom
}

// Cancel overrules the cause that the query has ended with, even if it has its scores.
func (c *call) Cancel(now time.Duration, why ingress.Failure) {
	if c.Ended {
		c.cause = cancelled(why)
	} else {
		(*query)(c).stop(now, cancelled(why))
	}
}

func (c *call) Expect() {
	prefetch.Value(c)
	prefetch.Slice(c.answer.Scores())
}

func (c *call) Release() {
	c.awaited = false
	(*query)(c).release(0)
}
