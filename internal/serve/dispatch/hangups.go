package dispatch

import (
	"slices"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/match"
	"larkspur/internal/serve/retry"
)

// A server that a supervisor restarts at once passes its trial batch, so all that shows of its crash is that it has hung up on a call.
// It stays in the pool, and its queries are no suspects. But each further try may crash another, so they get as few as can be.

// scatter sends each query of a batch that the server has hung up on to another machine, alone. It leaves to split those for which there
// is no time for that.
func (w *worker) scatter(now time.Duration, parts []match.Part) {
	v := owner(parts[0]).version
	if len(v.machines) == 0 || groupSize(now, parts, len(parts)) > 1 {
		w.split(now, parts)
		return
	}
	others := v.candidates(w)
	if len(others) == 0 {
		others = append(others, w)
	}
	rest := slices.DeleteFunc(parts, func(p match.Part) bool {
		q := owner(p)
		if q.Ended || !isWholeList(p) || q.confined(now) {
			return false
		}
		q.troubled().hungUpOn = w
		return w.d.sendToEarliest(now, []match.Part{p}, others, alone)
	})
	if len(rest) > 0 {
		w.split(now, rest)
	}
}

// hangsUpSecond reports whether another server than this has failed the query in the same way, or this one has and there is no other.
func (w *worker) hangsUpSecond(now time.Duration, q *query) bool {
	if first := q.setback.hungUpOn; first != nil {
		return first.config.Name != w.config.Name || w.knownAlone(now, q.version.model)
	}
	return q.setback.inherited == wire.StrikeErred
}

// condemn remembers a query as one that has crashed two servers, though a supervisor had each back before its worker could see it gone.
func (q *query) condemn(now time.Duration, last *worker) {
	on := retry.Machine{Name: last.config.Name, Since: now}
	q.d.policy.lane.crashes.Note(now, retry.Crash{Content: q.content(q.rows()), Arrived: q.Arrived, On: on, First: retry.Elsewhere, How: retry.Crashed})
	q.d.tellPeersSoon(now)
}
