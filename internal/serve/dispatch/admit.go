package dispatch

import (
	"time"

	"larkspur/internal/base/wire"
)

// enqueue gives the query to the policy, and reports whether it stays here. One that there is no room for goes in full wherever
// there is some. Failing that it is cut short, if its caller allows, and only then refused.
func (q *query) enqueue(now time.Duration, rows *wire.Rows, passedHere bool) bool {
	q.record.Queued(now - q.Arrived)
	if q.track != nil {
		q.track.queries++
	}
	if !q.withinShare(now) {
		q.spill(now, rows, overShare)
		return false
	}
	size := q.fittingSize(now)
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
	if !admitted && (shed || !q.admitByTrimming(now)) {
		q.noteRefused()
		q.end(now, backlog)
		return false
	}
	q.charge()
	q.held, q.d.rematch = q.held+q.Size, true
	return true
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
