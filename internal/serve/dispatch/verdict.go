package dispatch

import (
	"fmt"
	"slices"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/match"
)

// Machines fall sick together, as when a store that they share fails, so two rejections only accuse a query. A machine that has
// rejected it is a witness. The query is invalid only if both of these hold, and is otherwise a model error:
//
//   - It has three witnesses, or its version is known to have no other machine.
//   - One of them has since scored a control (control.go), which shows that it is well.
//
// Until then the query goes to one machine after another, since any of them may score it. See journal/two-strikes.md.

// A query needs leastWitnesses. mostWitnesses bounds the calls that it takes in one cell while none can be shown to be well.
const leastWitnesses, mostWitnesses = 3, 5

// A full hearing asks mostWitnesses even so. A version gives one every hearingEvery, and up to hearingBurst at once, which bounds what bad
// queries cost. One that overrules its witnesses protects the queries after it too.
const hearingEvery, hearingBurst = time.Second, 4

// witness is a machine that has rejected a query, alone and as it was sent.
type witness struct {
	patient
	since uint64 // the ID of the cell's latest batch at that time
	unfit bool   // as in wire.Result. The server had no part in such a rejection, so it needs no control.
}

func (x witness) hasHadControl() bool { return x.h.lastControl > x.since }

func (x witness) isWell() bool {
	return x.unfit || (x.hasHadControl() && x.h.controlEnd == wire.Scored)
}

// takesNoControl reports whether the worker has found nothing in the control that it could change.
func (x witness) takesNoControl() bool { return x.hasHadControl() && x.h.controlEnd == wire.Expired }

// witnessesElsewhere is the least number of machines that have rejected a query which comes with each strike.
var witnessesElsewhere = map[wire.Strike]int{wire.StrikeRejected: 1, wire.StrikeRejectedBySome: 1, wire.StrikeRejectedTwice: 2}

// hasRejected reports whether the machine is a witness, though it may have attached again since.
func (s *setback) hasRejected(w *worker) bool { return s.hasWitnessNamed(w.config.Name) }

func (s *setback) hasWitnessNamed(name string) bool {
	return slices.ContainsFunc(s.witnesses, func(x witness) bool { return x.w.config.Name == name })
}

// tryAccused takes the next step with an accused query, and reports whether that has taken its part out of the lane.
func (q *query) tryAccused(now time.Duration, p match.Part) bool {
	s := q.setback
	if q.hearsMore(now, p) {
		return true
	}
	credible := slices.DeleteFunc(slices.Clone(s.witnesses), func(x witness) bool { return !x.h.credible(now) })
	enough := len(credible)+witnessesElsewhere[s.inherited] >= leastWitnesses
	if enough {
		if ended, decides := q.judge(now, p, credible); decides {
			return ended
		}
	}
	// Where no machine has scored anything, none is known to be better than the witnesses, so the search ends in time for their reason.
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
	if !enough && !q.hasAskedAll(now) {
		return q.leaveUnproven(now, p, "too few of its machines could be asked")
	}
	// If every machine has rejected it, even the word of one that has been overruled will do.
	if ended, decides := q.judge(now, p, s.witnesses); decides {
		return ended
	}
	if slices.ContainsFunc(s.witnesses, witness.hasHadControl) {
		return q.leaveUnproven(now, p, "its servers also fail rows like those that they have scored")
	}
	return q.leaveUnproven(now, p, "nothing shows that its servers are well")
}

// judge ends a query that has enough witnesses, or has it wait for a control. It doesn't decide if they may all be sick.
func (q *query) judge(now time.Duration, p match.Part, witnesses []witness) (ended, decides bool) {
	switch {
	case slices.ContainsFunc(witnesses, witness.isWell):
		q.reject(now, &q.version.model, q.setback.reason)
		q.release(p.Count)
		return true, true
	case slices.ContainsFunc(witnesses, witness.takesNoControl):
		return q.leaveUnproven(now, p, "only a model with floating-point inputs can be shown to be well"), true
	}
	return false, q.awaitsControl(now, witnesses)
}

// leaveUnproven ends an accused query as a model error, and returns true.
func (q *query) leaveUnproven(now time.Duration, p match.Part, why string) bool {
	q.setback.reason = fmt.Appendf(nil, "%s (the query may be at fault, but %s)", q.setback.reason, why)
	if q.hasStandIn() {
		q.end(now, noSuchVersion)
	}
	q.end(now, modelFailed)
	q.release(p.Count)
	return true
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

// hasAskedAll reports whether the query's version is known to have no machine but its witnesses, in any cell.
func (q *query) hasAskedAll(now time.Duration) bool {
	s := q.setback
	asked := func(x sighting) bool { return s.hasWitnessNamed(x.machine) || (x.cell != "" && q.cameFrom(x.cell)) }
	return s.inherited != wire.StrikeRejectedBySome && len(q.unaskedCells(now)) == 0 && q.d.reachesAllCells() && q.d.hasNoOther(now, q.version.model, asked)
}

// strikeToPass returns what another cell is told of a query's latest strike here.
func (q *query) strikeToPass(now time.Duration) wire.Strike {
	s := q.setback
	asked := func(x sighting) bool { return x.cell != "" || s.hasWitnessNamed(x.machine) }
	switch {
	case s.strikes.Last() != wire.StrikeRejected:
		return s.strikes.Last()
	case s.accused && s.inherited != wire.NoStrike:
		return wire.StrikeRejectedTwice
	case !q.d.hasNoOther(now, q.version.model, asked):
		return wire.StrikeRejectedBySome
	}
	return wire.StrikeRejected
}

func (q *query) cameFrom(cell string) bool {
	return q.client.relay && cell == q.client.conn.Peer().Name
}

// unaskedCells names the other cells that have machines of the query's version, but for the one that passed it on.
func (q *query) unaskedCells(now time.Duration) []string {
	d := q.d
	if len(d.snapshot.Membership.Dispatchers) <= 1 {
		return nil
	}
	d.relayReady(now)
	return slices.DeleteFunc(d.relay.router.CellsWith(q.version.target()), q.cameFrom)
}

// passToUnaskedCell passes an accused query on, and reports whether it could. A query visits three cells at most.
func (q *query) passToUnaskedCell(now time.Duration, p match.Part) bool {
	if q.hasStandIn() || q.setback.inherited == wire.StrikeRejectedTwice {
		return false
	}
	cells := q.unaskedCells(now)
	if len(cells) == 0 {
		return false
	}
	q.passWith(cells[q.d.env.Rand().IntN(len(cells))], q.rows(), q.version.target(), q.strikeToPass(now))
	q.release(p.Count)
	return true
}
