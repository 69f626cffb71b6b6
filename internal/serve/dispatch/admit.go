package dispatch

import (
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/match"
)

// enqueue is the cell's gate. The fair queue says what the query's account may have, and the policy whether the work ahead leaves
// time for that. A query that can't have all of its list here goes in full to a cell that has room. Failing that it is cut short,
// if its caller allows, and only then refused. enqueue reports whether the query stays here.
func (q *query) enqueue(now time.Duration, rows *wire.Rows, passedHere bool) bool {
	q.record.Queued(now - q.Arrived)
	if q.track != nil {
		q.track.queries++
	}
	claim := q.claim(now)
	if claim.Refused {
		claim.settle(now, 0, true)
		q.noteExcess()
		q.spill(now, rows, overShare)
		return false
	}
	stays := q.offer(now, rows, passedHere, claim.Portion)
	switch {
	case !stays:
		claim.settle(now, 0, q.Ended && !q.passedOn)
	case !q.unplaced:
		work := q.work()
		claim.settle(now, work, false)
		q.party.Usage.Work += work
	}
	return stays
}

// offer gives the policy up to that portion of the query's list, and reports whether the query stays here.
func (q *query) offer(now time.Duration, rows *wire.Rows, passedHere bool, portion float64) bool {
	size := q.fittingSize(now, portion)
	short := size < q.Size
	if short {
		if q.joinMovingMachines(now, rows, passedHere) || q.passToRoom(now, rows, backlog, shortAnswer) {
			return q.unplaced
		}
		q.cutTo(size)
	}
	shed := q.d.congestion.sheds(now-q.Arrived-q.Way, q.limit)
	admitted := !shed && q.d.policy.Admit(now, &q.Query)
	if !admitted && !short { // a short one has already looked elsewhere
		if q.joinMovingMachines(now, rows, passedHere) {
			return q.unplaced
		}
		if q.passToRoom(now, rows, backlog, refusal) {
			q.noteRefused()
			return false
		}
	}
	switch {
	case admitted || !shed && q.admitByTrimming(now):
		q.held, q.d.rematch = q.held+q.Size, true
		return true
	case q.Standing == match.Borrowing && q.d.tenants.declared():
		q.noteExcess()
		q.refuse(now, overShare)
	default:
		q.noteRefused()
		q.refuse(now, backlog)
	}
	return false
}

// noteExcess counts a query that is turned away because its party is over its share. A tenant's excess says nothing about this
// cell, so it must not hold back the cell's protections.
func (q *query) noteExcess() {
	if q.d.tenants.declared() {
		q.d.recent.products -= q.Listed()
	} else {
		q.noteRefused()
	}
}

// joinMovingMachines has the query follow machines that are leaving the cell, or wait for those that are arriving. It reports
// whether there are any.
func (q *query) joinMovingMachines(now time.Duration, rows *wire.Rows, passedHere bool) bool {
	switch {
	case q.followsMachines(now, passedHere):
		q.passOn(rows)
	case now < q.placeBy() && q.d.machinesArrive(now):
		q.wait()
	default:
		return false
	}
	return true
}
