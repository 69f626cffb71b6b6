package dispatch

import (
	"time"

	"larkspur/internal/base/payload"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/dispatch/health"
	"larkspur/internal/serve/hostgate"
)

// Ready returns the shorter of the time that a scored query has taken, and the time that it has left. The second counts twice,
// unless the hosts stall and have CPU to spare. Any other outcome is due at once, but for a full loop's refusal.
func (c *call) Ready(now time.Duration) (spare time.Duration) {
	c.record.Ready(now - c.Arrived)
	if c.cause == noRoom {
		return c.client.spareWhenFull(now-c.Arrived, c.limit)
	}
	if c.cause != scored {
		return 0
	}
	left := c.Deadline - now
	if h := c.d.congestion.hosts; h.Jitter <= c.d.share(health.MaxAllowance) || h.Load >= 0.5 {
		left *= 2
	}
	return min(left, now-c.Arrived)
}

// spareWhenFull is Ready for a full loop's refusal. A write to every client in each turn would take a fifth of that loop, so the refusal
// has time to spare until it is hostgate.Overdue.
func (c *client) spareWhenFull(waited, deadline time.Duration) time.Duration {
	if c.gateway {
		return 0
	}
	return hostgate.Spare(waited, deadline)
}

// Reply counts the query's outcome, and describes it.
func (c *call) Reply(now time.Duration, r *wire.Reply) []payload.Ref {
	q := (*query)(c)
	if q.cause == scored && !q.client.hasRoomFor(q.answer.Size()) {
		q.cause = unread
	}
	q.owesMiss = false
	if !q.isCopy {
		q.countOutcome(now)
	}
	r.Outcome, r.Scored = causes[q.cause].outcome, q.scoredIfShort()
	if q.cause != scored && q.cause != rejected {
		r.Body = q.errorText()
		return nil
	}
	r.Model, r.Body = *q.answer.Model(), q.body()
	return q.answer.Pieces()
}

// adopt ends a query with the reply of the cell that it was passed on to.
func (q *query) adopt(now time.Duration, r *wire.Reply) {
	why := refusedElsewhere
	switch {
	case r.Outcome == wire.DeadlineExceeded:
		why = lateElsewhere
	case r.Outcome == wire.Predicted && !q.Ended:
		why = scored
		q.forgetScores()
		q.cutTo(r.Rows(q.Listed()))
		q.extendAnswer(now, new(r.Model), wire.KeepBytes(r.Buffer, r.Body))
	case r.Outcome == wire.Invalid:
		q.reject(now, new(r.Model), r.Body)
	case r.Outcome == wire.ModelError && !q.Ended:
		why = modelFailed
		s := q.troubled()
		s.reason = s.strikes.Explain(r.Body)
	}
	q.end(now, why)
}

// countOutcome counts a query whose reply is about to be written.
func (q *query) countOutcome(now time.Duration) {
	missed := q.tallyOutcome(now)
	q.logAnswer(now)
	q.owesMiss = causes[q.cause].outcome == wire.DeadlineExceeded && q.held > 0 && q.record.InBatch()
	if !q.owesMiss {
		q.account(missed)
	}
}

// tallyOutcome adds it to the cell's, its party's and its model's counts, and reports whether its caller has missed an answer.
func (q *query) tallyOutcome(now time.Duration) (missed bool) {
	d, why := q.d, &causes[q.cause]
	took := now + q.client.link.Hop() + q.back.Usual - q.Arrived
	q.inTime = q.cause == scored && took <= q.limit
	owedAnswer := why.outcome != wire.Duplicate && q.cause != rejected && q.cause != unordered
	missed = owedAnswer && (!q.inTime || q.isShort())
	if !q.passedOn {
		if q.cause == laterStage { // its model had room, and would be rated lower for the miss
			q.party.Count(now, false, true)
		} else if why.outcome != wire.Duplicate {
			q.countOffered(now, missed)
			if q.track != nil {
				q.count(missed, took)
			}
		}
		d.tally.Answer(why.outcome, took, q.limit, q.Cut)
		if why.outcome != wire.Overloaded { // refusals are what the limit itself causes
			d.recent.answer(why.outcome == wire.DeadlineExceeded || now > q.Deadline)
		}
	}
	return missed
}
