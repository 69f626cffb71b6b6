package dispatch

import (
	"slices"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
)

const (
	// A reply with time to spare is held to share a write with others to the same client, since a write costs more CPU
	// than a query (journal/fewer-writes.md). It is held for the shortest of:
	//
	//   - maxHold
	//   - 1/holdDivisor of the time that its query has taken so far
	//   - 1/holdDivisor of the time that it has left if the hosts stall and have CPU to spare, and otherwise twice that
	maxHold     = 12 * time.Millisecond
	holdDivisor = 8
)

// outbox holds the replies that wait to share a write. They wait here and not in the connection, which after a pause would
// write them out to a client that has ended their queries itself.
type outbox struct {
	clients []*client // those with replies waiting
	// next is the earliest client.replyBy, or node.Never. timer only makes sure that there is a turn by then.
	next  time.Duration
	timer node.Timer
	// refusals says that some are among them. Those are due at once, so they leave before the turn's batches.
	refusals bool
}

// answer queues the reply to a query that has ended, and whose ID is won or lost.
func (q *query) answer(now time.Duration) {
	if q.pinID(now) {
		return
	}
	c, box := q.client, &q.d.outbox
	q.held++ // until it is written
	c.open--
	q.timing.ready = toMicros(now - q.Arrived)
	spare := time.Duration(0) // a refusal is due at once, and has already waited for its verdict with others
	if q.cause == scored {
		left := q.Deadline - now
		if h := q.d.congestion.hosts; h.Jitter <= q.d.share(maxAllowance) || h.Load >= 0.5 {
			left *= 2
		}
		spare = min(left, now-q.Arrived) / holdDivisor
	}
	box.refusals = box.refusals || causes[q.cause].outcome == wire.Overloaded
	by := now + c.hold(now, spare)
	if len(c.replies) == 0 {
		box.clients, c.replyBy = append(box.clients, c), by
	}
	c.replies, c.replyBy = append(c.replies, q), min(c.replyBy, by)
	if by < box.next {
		box.next = by
		if by > now {
			box.timer.Set(by)
		}
	}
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
		q.extendAnswer(new(r.Model), wire.KeepBytes(r.Buffer, r.Body))
	case r.Outcome == wire.Invalid:
		q.reject(now, new(r.Model), r.Body)
	case r.Outcome == wire.ModelError && !q.Ended:
		why = modelFailed
		s := q.troubled()
		s.reason = s.strikes.Explain(r.Body)
	}
	q.end(now, why)
}

// hold returns how long a reply may wait to share a write, given the time that it has to spare.
func (c *client) hold(now, spare time.Duration) time.Duration {
	c.gap += (min(now-c.lastReply, holdDivisor*maxHold) - c.gap) / 16
	c.lastReply = now
	// Replies that come far apart would share no write. A caller with nothing else open may be waiting on this one to send
	// its next query. So may any caller behind a gateway, whose replies therefore wait only if that is likely to save a write.
	savesNoWrite := c.gap > maxHold || (c.gateway && c.gap > spare)
	if savesNoWrite || c.open == 0 {
		return 0
	}
	return max(0, min(maxHold, spare))
}

// writeReplies is the last thing in a turn, so that the time which it checks is as near the write as can be.
func (d *Dispatcher) writeReplies() {
	box := &d.outbox
	if box.next == node.Never {
		return
	}
	now := d.env.Now()
	if now < box.next {
		return
	}
	waiting := box.clients[:0]
	box.next, box.refusals = node.Never, false
	for _, c := range box.clients {
		// If some other frame is about to cause a write, the replies go with it.
		if c.replyBy > now && c.conn.Pending() == 0 {
			waiting, box.next = append(waiting, c), min(box.next, c.replyBy)
			continue
		}
		prefetchReplies(c.replies)
		for _, q := range c.replies {
			q.checkGrant(now)
		}
		if !c.closed && !c.gateway && slices.ContainsFunc(c.replies, func(q *query) bool { return q.tooLateToRespond(now) }) {
			c.close()
		}
		for _, q := range c.replies {
			q.write(now)
		}
		c.replies = c.replies[:0]
		c.tellWon()
		node.Flush(c.conn)
		now = d.env.Now()
	}
	box.clients = waiting
	box.timer.Set(box.next)
}

// tooLateToRespond reports whether a response could arrive after the client has given up. The client then ends the query
// itself and closes the connection, and the ID would have two responses. Closing ends the connection's other queries too,
// so none of them may get a response from here either (journal/hang-ups.md).
func (q *query) tooLateToRespond(now time.Duration) bool {
	return now+q.client.hop > q.by(wire.RespondWithin(q.limit)) && causes[q.cause].outcome.IsResponse()
}

// write counts a query's outcome, sends its reply unless the connection has closed, and lets go of its ID.
func (q *query) write(now time.Duration) {
	if q.cause == scored && !q.client.hasRoomFor(q.answerBytes()) {
		q.cause = unread
	}
	d, c, why := q.d, q.client, &causes[q.cause]
	took := now + c.hop + q.back.Usual - q.Arrived
	q.timing.inTime = q.cause == scored && took <= q.limit
	owedAnswer := q.cause != seenBefore && q.cause != rejected
	missed := owedAnswer && (!q.timing.inTime || q.isShort())
	if !q.passedOn {
		if q.cause != seenBefore {
			q.countOffered(now, missed)
			if q.track != nil {
				q.count(missed, took)
			}
		}
		d.tally.answer(why.outcome, took, q.limit)
		if q.isShort() && q.timing.inTime {
			d.tally.short.Queries++
			d.tally.short.Unscored += uint64(q.Cut)
		}
		if why.outcome != wire.Overloaded { // refusals are what the limit itself causes
			d.recent.answer(why.outcome == wire.DeadlineExceeded || now > q.Deadline)
		}
	}
	d.traces.add(q, now)
	q.timing.owed = why.outcome == wire.DeadlineExceeded && q.held > 1 && q.timing.results < q.trace.batchCount
	if !q.timing.owed {
		q.account(q.trace.answered-q.timing.ready, missed)
	}
	if !c.closed {
		r := wire.Reply{Tag: q.tag, Version: d.snapshot.Version, Outcome: why.outcome, Scored: q.scoredIfShort()}
		if q.cause == scored || q.cause == rejected {
			r.Model, r.Body = *q.model, q.body()
			r.Send(c.conn, 0, q.pieces...)
		} else {
			r.Body = q.errorText()
			r.Send(c.conn, 0)
		}
	}
	q.releaseID()
	q.release(1)
}
