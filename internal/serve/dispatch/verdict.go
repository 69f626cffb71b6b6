package dispatch

import (
	"fmt"
	"slices"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/dispatch/blame"
	"larkspur/internal/serve/match"
)

// tryAccused takes the next step in an accused query's trial, and reports whether that has taken its part out of the lane.
func (q *query) tryAccused(now time.Duration, p match.Part) bool {
	s := q.setback
	switch finding, why := s.trial.Step(now, &q.version.hearings, accused{q, p, now}); finding {
	case blame.Waiting:
		return false
	case blame.Asking:
		return true
	case blame.Invalid:
		q.reject(now, &q.version.model, s.reason)
	case blame.Unproven:
		s.reason = fmt.Appendf(nil, "%s (the query may be at fault, but %s)", s.reason, why)
		if q.hasStandIn() {
			q.end(now, noSuchVersion)
		}
		q.end(now, modelFailed)
	}
	q.release(p.Count)
	return true
}

// accused is the blame.Cell of a query's trial.
type accused struct {
	q    *query
	part match.Part
	now  time.Duration
}

func (a accused) IsYoung() bool { return a.now-a.q.Arrived <= a.q.limit/2 }
func (a accused) HasScoredLately() bool {
	return a.q.d.policy.hasScoredLately(a.now, a.q.version.model)
}
func (a accused) AskAnother() (found, sent bool) { return a.q.sendToAnother(a.now, a.part) }
func (a accused) AskAnotherCell() bool           { return a.q.passToUnaskedCell(a.now, a.part) }
func (a accused) MayHaveAnother() bool           { return a.q.d.mayHaveAnother(a.now, a.q.version) }

func (a accused) HasTimeForAnother() bool {
	q, w := a.q, a.q.version.machines[0]
	return a.now+spareRounds*(w.predict(w.servingAs(q.version), q.Size)+w.machine.Link.Transit()) < q.Deadline
}

func (a accused) HasAskedAll() bool {
	q := a.q
	asked := func(x blame.Sighting) bool {
		return q.setback.trial.HasWitness(x.Machine) || (x.Cell != "" && q.cameFrom(x.Cell))
	}
	return len(q.unaskedCells(a.now)) == 0 && q.d.reachesAllCells() && q.d.hasNoOther(a.now, q.version.model, asked)
}

// strikeToPass returns what another cell is told of a query's latest strike here.
func (q *query) strikeToPass(now time.Duration) wire.Strike {
	s := q.setback
	asked := func(x blame.Sighting) bool { return x.Cell != "" || s.trial.HasWitness(x.Machine) }
	switch {
	case s.strikes.Last() != wire.StrikeRejected:
		return s.strikes.Last()
	case s.accused && s.trial.Inherited != wire.NoStrike:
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
	if q.hasStandIn() || q.setback.trial.Inherited == wire.StrikeRejectedTwice {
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
