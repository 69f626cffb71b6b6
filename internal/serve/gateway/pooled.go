package gateway

import (
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/ingress"
	"larkspur/internal/serve/route"
)

// pooled is a job that the pool has accepted. To the ingress stage it is both sides of the query: the ingress.Call that has it
// scored, and the ingress.Caller that answers it. Afterwards it is the Holder of its ID.
type pooled struct {
	*Job    // nil once it has gone back to its front
	pool    *pool
	owner   ingress.Query
	due     time.Duration // when its deadline ends
	waiting bool          // it is in unsent
}

func (p *pool) open(job *Job) *pooled {
	j, q := p.spare.Get(), &job.Query
	j.Job, j.pool, j.due, j.waiting = job, p, q.By(q.Deadline), false
	j.owner.Open(ingress.Terms{Due: q.Due, Deadline: q.Deadline, Back: q.Back, Shed: job.Shed}, j, j)
	return j
}

func (j *pooled) Start(time.Duration)  { j.pool.send(j) }
func (j *pooled) Defer(time.Duration)  {} // the job keeps its rows until they are sent
func (j *pooled) Refuse(time.Duration) { j.pool.shed(j, j.Shed) }

func (j *pooled) Cancel(now time.Duration, why ingress.Failure) {
	j.pool.overruled.add(j.Job, why, now)
	j.result = route.LocalResult(0, why.Outcome(), why.Text())
	if why == ingress.Duplicate {
		j.result.Body = nil // the error's name says it all
	}
}

func (j *pooled) Won(bool) {}

// PinBy asks for a pin if the caller may wait for longer than the ID window. Were this host suspended meanwhile, nothing here would
// show that the ID has been free for another attempt.
func (j *pooled) PinBy() (by time.Duration, needed bool) {
	return j.Query.By(wire.RespondWithin(j.Query.Deadline)), j.outlastsWindow()
}

// Pinned lets no response leave without its pin, since a stock client takes whatever reaches it.
func (j *pooled) Pinned(ok bool) bool { return ok }

// Respond hands the job back to its front, with the hold of its ID. The front checks that again as it writes.
func (j *pooled) Respond(now time.Duration) {
	job := j.Job
	job.result.Outcome = j.owner.Check(now)
	j.pool.jobs.remove(job.Query.Handle)
	j.Job = nil
	if j.owner.HoldUntilDelivered() {
		job.HeldBy(j)
	} else {
		j.Release()
	}
	job.forwarder.finish(job)
}

// Until implements Holder.
func (j *pooled) Until() time.Duration { return j.owner.Until() }

// Release implements Holder.
func (j *pooled) Release() {
	j.owner.Release()
	if !j.waiting {
		j.pool.spare.Put(j)
	}
}

// declared may be called on nil.
func (t *tenant) declared() *config.Tenant {
	if t == nil {
		return nil
	}
	return &t.Tenant
}
