package gateway

import (
	"time"

	"larkspur/internal/base/httploop"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/predlog"
	"larkspur/internal/serve/tracing"
)

// caller is the REST request or gRPC call that a job came by. Its methods run on its front, but for decode.
type caller interface {
	// decode makes the job the query that a body asks for. It may run on any goroutine.
	decode(j *Job, body []byte) *failure
	// text returns how many of a body's bytes are not raw tensors.
	text(body []byte) int
	// answer is called once for each job that has been submitted. It must have the job's Left called in the end, once.
	answer(j *Job)
	// cancel gives up what has yet to be written of the answers, as far as it can without closing a shared connection.
	cancel()
}

// request is what a job's front keeps of the request, for the answer. The backend's loop touches only its meter.
type request struct {
	caller   caller
	exchange *httploop.Exchange // its caller's, for prefetchAnswers
	meter    meter
	span     *tracing.Span  // nil unless it is recorded
	entry    *predlog.Entry // nil unless it is sampled for the prediction log
	until    time.Time      // the call's own deadline, if it has one
	asked    time.Duration  // the query's deadline, before the call's has shortened it
	heldBack time.Duration  // in its client, by a rationed window
	id       string
	binary   bool     // the scores are wanted as raw bytes
	plain    []string // except these outputs
	rest     bool
	open     bool     // it counts among its connection's open queries
	model    string   // as it named it
	guessed  bool     // it was read with no signature to go by
	admitted bool     // on its start, so the fronts no longer shed it
	shed     bool     // its front has no CPU for it, so decoding need only find its ID
	text     int64    // the bytes of its body that are not raw tensors
	failure  *failure // if set, the job never goes to the loop

	readFor   []wire.Model // see State.readFor
	unchanged bool         // it goes as the model's own tensors
	// classifies says that its best products are wanted as Triton's classes.
	classifies bool
}

// newJob admits a query whose body, of that declared size, is about to be read. If it isn't admitted, the job has a failure.
func (c *call) newJob(by caller, size int64) *Job {
	j := c.conn.front.spareJobs.Get()
	j.conn, j.tenant, j.parent, j.collector, j.request.caller, j.request.until = c.conn, c.tenant, c.parent, c.conn.front, by, c.until
	j.Token, j.sending, j.request.exchange = c.token, c.sending, c.exchange
	c.conn.front.g.unread.Add(1)
	if c.refusal != nil {
		j.request.failure = c.refusal.because(c.refusal.cause)
	} else {
		j.request.meter, j.request.failure = c.conn.front.g.newMeter(account{c.tenant, c.conn.sender})
	}
	if size <= MaxBodyBytes {
		j.request.meter.expect(size)
	}
	return j
}

// take decodes and submits a job whose whole body has come, that long ago. Its deadline runs from then.
func (f *front) take(j *Job, encoding string, age time.Duration) {
	now := f.g.now()
	if j.request.failure == nil && f.g.state.Load().Deadline == 0 {
		f.takeOnceInformed(j, encoding, now.Add(-age))
		return
	}
	j.arrived, j.trip = now.Add(-age), j.conn.trip(now).longerBy(j.request.heldBack)
	j.request.open = j.request.failure == nil
	if j.request.open {
		j.conn.open.Add(1)
	}
	if j.request.failure != nil || j.Shed != nil {
		j.fail(j.request.failure)
		f.submit(j)
		return
	}
	j.request.shed = !j.request.admitted && j.conn.sheds(j.tenant, j.request.meter.length, age)
	switch {
	case j.conn.isCutOff():
		f.refuseUndecoded(j, encoding, string(causeNoCPU), now)
	case f.decodeHere(j, encoding, now):
	case j.tenant.decodedLate.Load() && int(j.tenant.undecoded.Load()) > len(f.g.fronts):
		f.refuseUndecoded(j, encoding, causeNoDecoder, now)
	default:
		f.decodeElsewhere(j, encoding, now)
		return
	}
	f.submit(j)
}

// decode takes the body, or the part of it that could be read and why no more could.
func (j *Job) decode(body []byte, f *failure) {
	if f == nil {
		f = j.request.caller.decode(j, body)
	}
	if f != nil || j.Shed != nil || j.request.admitted {
		j.request.text = 0
	} else if j.request.text == 0 {
		j.request.text = int64(j.request.caller.text(body))
	}
	if f != nil {
		j.peekID(body)
	}
	j.fail(f)
	j.request.meter.dropBody()
}

// peekID finds the ID of a query that has failed, if its caller needs that to tell which one did.
func (j *Job) peekID(body []byte) {
	if p, ok := j.request.caller.(interface{ peekID([]byte) string }); ok && j.request.id == "" {
		j.request.id = p.peekID(body)
	}
}

// Left implements httploop.Waiter, for a job's answer. It is a job's last use.
func (j *Job) Left() {
	if j.request.open {
		j.conn.used.Store(int64(j.conn.front.g.uptime()))
		j.conn.open.Add(-1)
	}
	if j.holder != nil {
		j.conn.front.outbound.left(j)
	}
	if unary, ok := j.request.caller.(*unaryCall); ok {
		unary.over = true
	}
	j.request.entry.Close()
	j.request.meter.release()
	j.rows.Release()
	j.buffer.Release()
	j.conn.front.spareJobs.Put(j)
}
