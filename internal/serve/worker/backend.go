package worker

import (
	"errors"
	"fmt"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/payload"
	"larkspur/internal/base/wire"
)

// Backend runs the model. The worker keeps the queue, and hands it a job only when a slot is free.
type Backend interface {
	// Model is what scores the jobs. It never changes: another version needs another Worker.
	Model() wire.Model
	// Slots is how many jobs it runs side by side.
	Slots() int
	// Check says why it doesn't take a job, if it doesn't. Any error but Job.Fits's rejects the job's content.
	Check(j *Job) error
	// Start runs a job. It calls the job's Finish once, on the node's goroutine, and never inside Start.
	Start(j *Job)
}

// Loader is the Backend of a shared machine, which holds several versions. Its Model says only whether they are Real, and each
// Job names its own. The worker makes one call of Load or Unload at a time, but see Worker.Overtake. Each must call done once,
// on the node's goroutine, and never before it returns.
type Loader interface {
	Backend
	// Load makes a version ready for jobs, and describes it. After an error the version takes no memory.
	Load(v wire.Wanted, done func(wire.Model, error))
	// Unload frees the memory of a version that was loaded. None of its jobs is running.
	Unload(m wire.Model, done func())
}

// Sweeper is a Loader whose server may hold versions from before the worker started.
type Sweeper interface {
	// Sweep unloads the order's Others. It counts as a call of Unload.
	Sweep(o wire.Order, done func())
}

var errSize = errors.New("wrong size")

// Job is one batch, from its arrival to its result. The backend owns it from Start to Finish, and reads none
// of its rows afterwards.
type Job struct {
	// Model is the version that must score it.
	Model    wire.Model
	Parts    []wire.Rows
	Products int // in all parts
	// Alone and Control are as in wire.Batch.
	Alone, Control bool
	// Trace is for the model server, if a query in the batch is being traced.
	Trace wire.Trace
	// Started is when the job got its slot. After a late timer that is earlier than now.
	Started time.Duration
	// Expected is when the job will finish. A backend that knows sets it in Start.
	Expected time.Duration
	// FlushDelay is how long its result may wait for others. A backend may use that time to finish several jobs at once.
	FlushDelay time.Duration
	// Scores is empty at Start. The backend appends a score for each row, with the precision of its Model.
	Scores []byte
	// Naming goes with the Scores.
	Naming wire.Naming
	// Done belongs to whoever started the job.
	Done func(j *Job, at time.Duration, err error)

	vacate           func(j *Job)
	vacated          time.Duration // when it left its slot, if that was before its end
	from             *link
	id, version      uint64 // as in wire.Batch
	unsplit          bool
	arrived, startBy time.Duration
	frame            payload.Ref // holds the parts' data
	result           wire.Result
}

// Due is the latest time at which any of its queries can use its scores, or node.Never if that isn't known.
func (j *Job) Due() time.Duration { return j.startBy }

// MayBeShared reports whether other machines may score other rows of its queries.
func (j *Job) MayBeShared() bool { return !j.unsplit }

// Fits says why the job is no batch for a machine of that type, if it isn't.
func (j *Job) Fits(t *catalog.Type) error {
	if most := t.Curve.Max(); j.Products < 1 || j.Products > most {
		return fmt.Errorf("%w: a batch on %s needs 1 to %d products, and this one has %d", errSize, t.Name, most, j.Products)
	}
	return nil
}

// Vacate frees the job's slot now, while the backend goes on checking its scores. Its result then says that it has finished now, and
// the rest of its time counts as the way back. It is called at most once, before Finish and on the same goroutine.
func (j *Job) Vacate() {
	if j.vacate != nil {
		j.vacate(j)
	}
}

// Finish frees the job's slot as of a time no later than now, and answers the batch. See Failure.
func (j *Job) Finish(at time.Duration, err error) { j.Done(j, at, err) }
