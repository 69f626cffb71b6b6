package dispatch

import (
	"slices"
	"time"

	"larkspur/internal/base/wire"
)

// A query that no machine is at hand for, here or through the relay, waits for one while machines are likely to be on
// their way: between two dispatchers, or behind a relay that is still connecting. It waits for half of its deadline, and
// maxPlacingWait at most, which is longer than a machine takes to find another dispatcher.
const maxPlacingWait = time.Second

// place passes the query on if this cell has no machine for it, and otherwise enqueues it. It reports whether the query
// stays here, and so needs its rows. passedHere says that another cell has passed it on.
func (q *query) place(now time.Duration, rows *wire.Rows, passedHere bool) bool {
	d := q.d
	switch {
	case d.policy.lacksOrder(q):
		q.end(now, unordered)
		return false
	case q.isCopy:
		return q.placeCopy(now)
	case q.elsewhere(now):
		q.passOn(rows)
		return false
	case d.policy.canScore(q):
		return q.enqueue(now, rows, passedHere)
	case q.awaitsMachines(now):
		q.wait()
		return true
	}
	q.refuseUnplaced(now)
	return false
}

func (q *query) placeBy() time.Duration { return q.by(min(q.limit/2, maxPlacingWait)) }

func (q *query) awaitsMachines(now time.Duration) bool {
	d := q.d
	rated := d.snapshot.RatedQPS > 0 && (d.readiness.serving == 0 || d.listing.split) && (q.track == nil || !q.track.Unrated)
	if now >= q.placeBy() {
		return false
	}
	return rated || (d.relay.router != nil && d.relay.connecting(now))
}

// machinesArrive reports whether the cell has just opened, and more machines are about to attach.
func (d *Dispatcher) machinesArrive(now time.Duration) bool {
	s := &d.readiness
	return now < min(s.openedAt, s.lastWelcomed)+reviewEvery && slices.ContainsFunc(d.workers, func(w *worker) bool { return w.machine == nil })
}

func (q *query) wait() {
	q.unplaced, q.held, q.d.unplaced = true, q.held+1, append(q.d.unplaced, q)
	q.setExpiry()
}

func (q *query) refuseUnplaced(now time.Duration) {
	switch d := q.d; {
	case d.readiness.serving == 0:
		d.recent.unplaced++
		q.end(now, noMachines)
	case d.policy.canScore(q):
		q.noteRefused()
		q.end(now, backlog)
	default:
		q.noteRefused()
		q.end(now, noSuchVersion)
	}
}

// placeAgain tries the queries that wait for a machine, and lets go of those that no longer do.
func (d *Dispatcher) placeAgain(now time.Duration) {
	waiting := slices.Clone(d.unplaced)
	d.unplaced = d.unplaced[:0]
	for _, q := range waiting {
		q.unplaced = false
		if !q.Ended && !q.passedOn {
			q.place(now, q.rows(), q.client.relay)
			if !q.Ended {
				q.setExpiry()
			}
		}
		q.release(1)
	}
}
