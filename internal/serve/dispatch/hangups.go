package dispatch

import (
	"slices"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/match"
	"larkspur/internal/serve/retry"
)

// A server that a supervisor restarts at once passes its trial batch, so all that shows of its crash is that it has hung up on a call.
// It stays in the pool, and its queries are no suspects. But each further try may crash another, so a query ends at its second hang-up.

// hangUp is the first that a query has met.
type hangUp struct {
	on *worker
	at time.Duration
	// byItself says that its batch held no other query.
	byItself bool
}

// hangsUpAgain notes that the server has hung up on a batch of the query, and reports whether an earlier crash has hit that query too.
func (w *worker) hangsUpAgain(now time.Duration, b *batch, q *query) bool {
	first := &q.troubled().hangUp
	if first.on == nil {
		*first = hangUp{w, now, len(b.parts) == 1}
		return false
	}
	return first.on != w || b.sent >= first.at // one crash ends the calls of every slot
}

// scatter sends the queries of a batch that the server has hung up on to other machines. Each goes alone, or where there is no time for
// that, in a small group. The culprit's group is lost with it.
func (w *worker) scatter(now time.Duration, b *batch) {
	parts := slices.DeleteFunc(b.parts, func(p match.Part) bool {
		q := owner(p)
		if !q.Ended && !superseded(p) && w.hangsUpAgain(now, b, q) {
			verdict := lostTwice
			if q.setback.hangUp.byItself {
				verdict = modelFailed
			}
			q.end(now, verdict)
		}
		switch {
		case q.Ended || superseded(p) || q.hasCopyUnderWay(p): // its hedge is its second try
			q.release(p.Count)
		case q.confined(now) || len(q.version.machines) == 0:
			w.d.policy.Retry(now, p)
		default:
			return false
		}
		return true
	})
	for queued := len(parts); len(parts) > 0; {
		group := parts[:groupSize(now, parts, queued)]
		parts = parts[len(group):]
		if !w.d.sendToEarliest(now, group, owner(group[0]).version.candidates(w), alone) && !w.d.sendToEarliest(now, group, []*worker{w}, alone) {
			for _, p := range group {
				w.d.policy.Retry(now, p)
			}
		}
	}
}

// endsAtHangUp takes a hang-up on a batch that held only the query, and reports whether that is the query's last. It is condemned if the
// server ran nothing else, unless a single server has hung up twice and there may be another.
func (w *worker) endsAtHangUp(now time.Duration, b *batch, q *query) bool {
	s := q.setback
	again := w.hangsUpAgain(now, b, q) || (b.alone && s.trial.Inherited == wire.StrikeErred)
	if again && b.alone && (s.trial.Inherited == wire.StrikeErred || s.hangUp.on.config.Name != w.config.Name || w.knownAlone(now, q.version.model)) {
		q.condemn(now, w)
	}
	return again
}

// condemn remembers a query as one that has crashed two servers, though a supervisor had each back before its worker could see it gone.
func (q *query) condemn(now time.Duration, last *worker) {
	on := retry.Machine{Name: last.config.Name, Since: now}
	q.d.blame.Crashes.Note(now, retry.Crash{Content: q.content(q.rows()), Arrived: q.Arrived, On: on, First: retry.Elsewhere, How: retry.Crashed})
	q.d.blame.TellSoon(now)
}
