package worker

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"larkspur/internal/base/memory"
	"larkspur/internal/base/node"
	"larkspur/internal/base/payload"
	"larkspur/internal/base/wire"
)

const (
	// maxHeld bounds the bytes of batches that wait, so that a dispatcher gone wrong can't fill the machine's memory.
	maxHeld = 2 * node.MaxFrame
	// jobCost is the bytes that a job counts for against maxHeld, on top of its frame, so that tiny batches are bounded
	// too.
	jobCost = 16 << 10
	// At most maxSpares jobs are kept for reuse, so that one burst doesn't leave the process large. Each keeps up to
	// maxSpareScores bytes of room for scores.
	maxSpares, maxSpareScores = 16, 64 << 10
	// maxFlushDelay caps how long a result is held, so that it arrives before the dispatcher would send a heartbeat.
	maxFlushDelay = wire.HeartbeatEvery / 2
)

var errFull = errors.New("too many batches are waiting")

// queue gives batches to the backend's slots in order of arrival.
type queue struct {
	backend                  Backend
	store                    store
	running, waiting, spares []*Job
	vacated                  []*Job // they have left their slots, and haven't finished
	now                      func() time.Duration
	held                     int
	heldResults              heldResults
}

// warm makes the jobs that steady load will need, for batches of that many products. Thousands of workers that all
// took their first pages in the same instant would stall their host.
func (q *queue) warm(products int) {
	const usualRow, usualParts = 4, 32 // bytes in a row, and parts in a batch
	for range min(2*q.backend.Slots(), maxSpares) {
		size := min(maxSpareScores, usualRow*products+1024)
		j := &Job{Done: q.finish, vacate: q.vacate, Scores: slices.Repeat([]byte{1}, size)}
		j.Parts = slices.Repeat([]wire.Rows{{Count: 1}}, usualParts)
		q.spares = append(q.spares, j)
	}
}

// newJob keeps the frame that is being delivered, and parses it. The job owns the frame until its result has been sent.
func (q *queue) newJob(from *link, body []byte) (*Job, wire.Batch, error) {
	var j *Job
	if n := len(q.spares); n > 0 {
		j, q.spares = q.spares[n-1], q.spares[:n-1]
	} else {
		j = &Job{Done: q.finish, vacate: q.vacate}
	}
	frame, batch := node.Hold(from.conn, body), wire.Batch{Parts: j.Parts}
	err := batch.Parse(frame.Bytes())
	*j = Job{Parts: batch.Parts, Scores: j.Scores[:0], FlushDelay: min(batch.FlushDelay, maxFlushDelay), Done: j.Done, vacate: j.vacate}
	j.from, j.id, j.frame = from, batch.ID, frame
	j.Alone, j.Control, j.unsplit, j.version = batch.Alone, batch.Control, batch.Unsplit, batch.Version
	for i := range j.Parts {
		j.Products += j.Parts[i].Count
		j.Parts[i].Buffer = frame
	}
	if err != nil {
		q.recycle(j)
	}
	return j, batch, err
}

// holds reports whether a job of that version waits or runs.
func (q *queue) holds(version uint64) bool {
	isOf := func(j *Job) bool { return j.version == version }
	return slices.ContainsFunc(q.running, isOf) || slices.ContainsFunc(q.waiting, isOf) || slices.ContainsFunc(q.vacated, isOf)
}

func (q *queue) add(j *Job) {
	model, err := q.store.find(j.version)
	if err != nil {
		q.fail(j, j.arrived, j.arrived, err)
		return
	}
	j.Model = model
	switch err := q.backend.Check(j); {
	case errors.Is(err, errSize):
		q.fail(j, j.arrived, j.arrived, err)
	case err != nil:
		q.fail(j, j.arrived, j.arrived, &Failure{End: wire.Rejected, Unfit: true, Cause: fmt.Errorf("%w: %w", ErrRejected, err)})
	case len(q.running) < q.backend.Slots():
		q.start(j, j.arrived)
	case q.held > memory.Bound(maxHeld):
		q.fail(j, j.arrived, j.arrived, errFull)
	default:
		q.waiting = append(q.waiting, j)
		q.held += jobCost + j.frame.Footprint()
	}
}

func (q *queue) start(j *Job, at time.Duration) {
	if at > j.startBy {
		q.expire(j, at)
		return
	}
	j.Started, j.Expected = at, node.Never
	q.running = append(q.running, j)
	q.backend.Start(j)
}

func (q *queue) vacate(j *Job) {
	i := slices.Index(q.running, j)
	q.running, q.vacated, j.vacated = slices.Delete(q.running, i, i+1), append(q.vacated, j), q.now()
	q.fillSlots(j.vacated)
}

func (q *queue) finish(j *Job, at time.Duration, err error) {
	if i := slices.Index(q.running, j); i >= 0 {
		q.running = slices.Delete(q.running, i, i+1)
	} else {
		q.vacated, at = slices.DeleteFunc(q.vacated, func(other *Job) bool { return other == j }), j.vacated
	}
	if err != nil {
		q.fail(j, j.Started, at, err)
	} else {
		result := wire.Result{End: wire.Scored, Naming: j.Naming, Body: j.Scores}
		if cap(j.Scores) > maxSpareScores { // so nobody will write there again
			result.Buffer = payload.Of(j.Scores)
		}
		q.end(j, j.Started, at, result)
	}
	q.fillSlots(at)
}

// fillSlots starts the next batches as of when their slot freed, not now: a late timer must not cost the machine capacity.
func (q *queue) fillSlots(at time.Duration) {
	for len(q.waiting) > 0 && len(q.running) < q.backend.Slots() {
		next := q.take(0)
		q.start(next, max(at, next.arrived))
	}
}

func (q *queue) take(i int) *Job {
	j := q.waiting[i]
	q.waiting = slices.Delete(q.waiting, i, i+1)
	q.held -= jobCost + j.frame.Footprint()
	return j
}

// drop ends the batches of a lost dispatcher that haven't started. Nobody would get their scores.
func (q *queue) drop(from *link, now time.Duration) {
	for i := len(q.waiting) - 1; i >= 0; i-- {
		if q.waiting[i].from == from {
			q.expire(q.take(i), now)
		}
	}
}

func (q *queue) expire(j *Job, at time.Duration) { q.end(j, at, at, wire.Result{End: wire.Expired}) }

func (q *queue) fail(j *Job, started, finished time.Duration, err error) {
	f := FailureOf(err)
	q.end(j, started, finished, wire.Result{End: f.End, Reshaped: f.Reshaped, HungUp: f.HungUp, Unfit: f.Unfit, Body: []byte(wire.ErrorText(err.Error()))})
}

func (q *queue) end(j *Job, started, finished time.Duration, r wire.Result) {
	r.ID, r.Arrived, r.Started, r.Finished = j.id, j.arrived, started, finished
	r.Version = j.version
	j.result = r
	if r.End != wire.Scored {
		j.FlushDelay = 0 // it may be retried elsewhere
	}
	q.report(j)
	q.store.jobEnded()
}

func (q *queue) recycle(j *Job) {
	j.frame.Release()
	clear(j.Parts)
	if cap(j.Scores) > maxSpareScores {
		j.Scores, j.result = nil, wire.Result{}
	}
	if len(q.spares) < maxSpares {
		q.spares = append(q.spares, j)
	}
}

// busyUntil returns when a slot is known to free, or node.Never if one is free or there is no telling.
func (q *queue) busyUntil() time.Duration {
	until := node.Never
	if len(q.running) == q.backend.Slots() {
		for _, j := range q.running {
			until = min(until, j.Expected)
		}
	}
	return until
}

// unfinished lists the batches that a new dispatcher must plan around.
func (q *queue) unfinished(now time.Duration) []wire.Running {
	var batches []wire.Running
	for _, j := range q.running {
		batches = append(batches, wire.Running{Products: j.Products, For: max(now-j.Started, 1)})
	}
	for _, j := range q.waiting {
		batches = append(batches, wire.Running{Products: j.Products})
	}
	return batches
}
