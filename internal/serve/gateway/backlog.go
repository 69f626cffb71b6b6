package gateway

import (
	"sync/atomic"
	"time"

	"larkspur/internal/base/wire"
)

// The backend's loop is the first limit that a flood meets, and it meets it within milliseconds: too soon for the
// shedder, which follows lag. So the work that waits for that loop is bounded, and a query that finds no room is shed as it
// arrives, before it is decoded. Those that are let in then wait for little, and those that aren't hear at once.
//
// There is room for 1/sparedDivisor of the usual deadline, which takes the burst after a stall. A tenant that is over its
// share has only 1/burstDivisor. Once over standingShare of the queries have found no room at standingReviews in a row, the
// queue stands, and more room would only make it longer. Such a tenant then has 1/standingDivisor, which keeps the loop fed.
const (
	sparedDivisor, burstDivisor, standingDivisor = 3, 4, 15
	standingShare, standingReviews               = 0.1, 3
	// A shorter deadline counts as minDeadline, for the room must cover the turns that a query waits for anyway.
	minDeadline = 45 * time.Millisecond
	// The share that finds no room rises at once, and falls by refusedGain of the way at each review of the shedder.
	refusedGain = 0.25
)

// workOf estimates the time that the backend's loop spends on a query, from its arrival to its result.
func workOf(rows *wire.Rows) time.Duration {
	const query, product, bytesPerNanosecond = 6 * time.Microsecond, 28 * time.Nanosecond, 4
	return query + time.Duration(rows.Count)*product + time.Duration(rows.PayloadBytes()/bytesPerNanosecond)
}

// backlog is the work of the queries that have been decoded, and not yet sent on. Only review and stands must be called on the loop.
type backlog struct {
	work             atomic.Int64 // in nanoseconds
	room, sparedRoom atomic.Int64 // 0 for no bound
	refused          atomic.Int64 // since the last review
	share            float64      // that has lately found no room
	full             int          // reviews in a row, as for standingReviews
}

// join counts a job, until its leave. It counts in proportion to the usual deadline over its own, since the queue is in order
// of deadline, and a burst of patient queries holds up no other.
func (b *backlog) join(j *Job, usual time.Duration) {
	j.backlog, j.work = b, workOf(&j.Query.Rows)
	if j.Query.Deadline > usual {
		j.work = time.Duration(float64(j.work) * float64(usual) / float64(j.Query.Deadline))
	}
	b.work.Add(int64(j.work))
}

// leave does nothing to a job that isn't counted.
func (j *Job) leave() {
	if j.backlog != nil {
		j.backlog.work.Add(-int64(j.work))
		j.backlog = nil
	}
}

// refuses reports whether the tenant's next query finds no room.
func (b *backlog) refuses(t *tenant) bool {
	room := b.room.Load()
	if !t.overShare() {
		room = b.sparedRoom.Load()
	}
	full := room > 0 && b.work.Load() > room
	if full {
		b.refused.Add(1)
	}
	return full
}

func (b *backlog) stands() bool { return b.full >= standingReviews }

// review takes the usual deadline, and how many queries have reached the loop since the last review.
func (b *backlog) review(deadline time.Duration, queries int64) {
	refused := b.refused.Swap(0)
	share := float64(refused) / float64(max(queries, refused, 1))
	b.share = max(share, b.share+refusedGain*(share-b.share))
	if share > standingShare {
		b.full++
	} else if !b.stands() || b.share < standingShare {
		b.full = 0
	}
	deadline = max(deadline, minDeadline)
	room := deadline / burstDivisor
	if b.stands() {
		room = deadline / standingDivisor
	}
	b.room.Store(int64(room))
	b.sparedRoom.Store(int64(deadline / sparedDivisor))
}
