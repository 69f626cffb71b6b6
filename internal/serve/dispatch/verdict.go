package dispatch

import (
	"slices"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/match"
)

// Machines fall sick together, as when a store that they share fails, so two rejections only accuse a query. It is invalid once a
// machine that has rejected it, a witness, is shown to be well: it scores a caller's rows that were sent to it later. If no such rows
// come by themselves, it gets a control (control.go). Until then the query goes to one machine after another.
// See journal/two-strikes.md.

// mostWitnesses bounds the calls that a query takes in one cell while none of them can be shown to be well.
const mostWitnesses = 5

// A full hearing asks that many even so. A version gives one every hearingEvery, and up to hearingBurst at once, which bounds what bad
// queries cost. One that overrules its witnesses protects the queries after it too.
const hearingEvery, hearingBurst = time.Second, 4

// witness is a machine that has rejected a query, alone and as it was sent.
type witness struct {
	patient
	batch uint64 // in which it did
}

func (x witness) hasScoredSince() bool { return x.h.lastScored > x.batch }

// hasRejected reports whether the machine is a witness, though it may have attached again since.
func (s *setback) hasRejected(w *worker) bool {
	return slices.ContainsFunc(s.witnesses, func(x witness) bool { return x.w.config.Name == w.config.Name })
}

// tryAccused takes the next step with an accused query, and reports whether that has taken its part out of the lane.
func (q *query) tryAccused(now time.Duration, p match.Part) bool {
	s := q.setback
	if q.hearsMore(now, p) {
		return true
	}
	credible := slices.DeleteFunc(slices.Clone(s.witnesses), func(x witness) bool { return !x.h.credible(now) })
	if slices.ContainsFunc(credible, witness.hasScoredSince) {
		return q.convict(now, p)
	}
	if q.awaitsControl(now, credible) {
		return false
	}
	// Where no machine has scored anything, none is known to be better than the witnesses, so the search ends in time for their verdict.
	if len(s.witnesses) < mostWitnesses && (q.hasTimeForAnother(now) || q.d.policy.hasScoredLately(now, q.version.model)) {
		if found, sent := q.sendToAnother(now, p); found {
			return sent
		}
		if q.passToUnaskedCell(now, p) {
			return true
		}
		if q.d.mayHaveAnother(now, q.version) {
			return false
		}
	}
	// Nobody else can be asked, so even the word of a machine that has been overruled must do.
	failedControl := func(x witness) bool { return x.h.lastFailedControl > x.h.lastScored }
	switch {
	case slices.ContainsFunc(s.witnesses, witness.hasScoredSince):
	case q.awaitsControl(now, s.witnesses):
		return false
	case slices.ContainsFunc(s.witnesses, failedControl):
		s.reason = append([]byte("its servers now fail a query that they have scored, too: "), s.reason...)
		q.end(now, modelFailed)
	}
	return q.convict(now, p)
}

// hearsMore sends an accused query to a further machine, if it has ample time and a full hearing, and reports whether it has.
// Witnesses that reject only a few good queries pass for well, and only another machine's word can show them up.
func (q *query) hearsMore(now time.Duration, p match.Part) bool {
	s, paidAt := q.setback, &q.version.hearingsPaidAt
	if len(s.witnesses) >= mostWitnesses || now-q.Arrived > q.limit/2 || !q.hasTimeForAnother(now) {
		return false
	}
	if !s.fullHearing && *paidAt-now <= (hearingBurst-1)*hearingEvery {
		s.fullHearing, *paidAt = true, max(*paidAt, now)+hearingEvery
	}
	if !s.fullHearing {
		return false
	}
	found, sent := q.sendToAnother(now, p)
	return sent || (!found && q.passToUnaskedCell(now, p))
}

// hasTimeForAnother reports whether one more try would leave ample time for a verdict.
func (q *query) hasTimeForAnother(now time.Duration) bool {
	w := q.version.machines[0]
	return now+spareRounds*(w.predict(w.servingAs(q.version), q.Size)+w.machine.Link.Transit()) < q.Deadline
}

// convict ends the query as invalid, unless it has ended, and returns true.
func (q *query) convict(now time.Duration, p match.Part) bool {
	q.reject(now, &q.version.model, q.setback.reason)
	q.release(p.Count)
	return true
}

// passToUnaskedCell passes an accused query on, and reports whether it could. A query visits three cells at most.
func (q *query) passToUnaskedCell(now time.Duration, p match.Part) bool {
	d, v, strike := q.d, q.version, wire.StrikeRejected
	switch {
	case len(d.snapshot.Membership.Dispatchers) <= 1 || q.hasStandIn() || q.setback.inherited == wire.StrikeRejectedTwice:
		return false
	case q.setback.inherited != wire.NoStrike:
		strike = wire.StrikeRejectedTwice
	}
	d.relayReady(now)
	cells := slices.DeleteFunc(d.relay.router.CellsWith(v.target()), func(name string) bool {
		return q.client.relay && name == q.client.conn.Peer().Name
	})
	if len(cells) == 0 {
		return false
	}
	q.passWith(cells[d.env.Rand().IntN(len(cells))], q.rows(), v.target(), strike)
	q.release(p.Count)
	return true
}
