package worker

import (
	"time"

	"larkspur/internal/wire"
)

// Backend runs the model. The worker keeps the queue, and hands it a job only when a slot is free.
type Backend interface {
	// Slots is how many jobs it runs side by side.
	Slots() int
	// Check says why it doesn't take a job of that size or format, if it doesn't.
	Check(j *Job) error
	// Start runs a job. It calls the job's Finish once, on the node's goroutine, and never inside Start.
	Start(j *Job)
}

// Job is one call, from its arrival to its result. The backend owns it from Start to Finish.
type Job struct {
	Parts    []wire.Rows
	Products int // in all parts
	// Started is when the job got its slot. After a late timer that is earlier than now.
	Started time.Duration
	// Scores is empty at Start. The backend appends a little-endian float32 for each row.
	Scores []byte

	from             *link
	id               uint64
	arrived, startBy time.Duration
	frame            []byte // holds the parts' data
}

// Finish frees the job's slot as of a time no later than now, and answers the call.
func (j *Job) Finish(at time.Duration, err error) { j.from.w.queue.finish(j, at, err) }
