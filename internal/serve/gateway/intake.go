package gateway

import (
	"bytes"
	"io"
	"sync"
	"time"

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
	meter    meter
	span     *tracing.Span // nil unless it is recorded
	until    time.Time     // the call's own deadline, if it has one
	asked    time.Duration // the query's deadline, before the call's has shortened it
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
}

// spareJobs are empty. A flood's garbage would have the collector slow every loop several times a second.
var spareJobs = sync.Pool{New: func() any { return new(Job) }}

// newJob admits a query whose body, of that declared size, is about to be read. If it isn't admitted, the job has a failure.
func (c *call) newJob(by caller, size int64) *Job {
	j := spareJobs.Get().(*Job)
	j.conn, j.tenant, j.parent, j.collector, j.request.caller, j.request.until = c.conn, c.tenant, c.parent, c.conn.front, by, c.until
	j.Token, j.sending = c.token, c.sending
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
	now := time.Now()
	j.arrived, j.trip = now.Add(-age), j.conn.trip(now)
	j.request.open = j.request.failure == nil
	if j.request.open {
		j.conn.open.Add(1)
	}
	if j.request.failure != nil || j.Shed != nil {
		j.fail(j.request.failure)
		f.submit(j)
		return
	}
	j.request.shed = !j.request.admitted && j.conn.sheds(j.tenant, j.request.meter.length)
	switch body, light := f.lightBody(j, encoding); {
	case light:
		j.decode(body, nil)
	case j.tenant.decodedLate.Load() && int(j.tenant.undecoded.Load()) > cap(f.g.decoders):
		j.tenant.refused.Add(1)
		j.refuseUndecoded(encoding)
	default:
		f.decodeElsewhere(j, encoding, now)
		return
	}
	f.submit(j)
}

// decodeElsewhere submits a job once a goroutine has decoded its body. While a tenant's bodies take over 1/burstDivisor of their
// deadlines for that, take lets only one of them wait for a decoder.
func (f *front) decodeElsewhere(j *Job, encoding string, since time.Time) {
	j.tenant.undecoded.Add(1)
	f.loop.Go(func() {
		f.g.decodeLarge(j, encoding)
		j.decoding = time.Since(since)
		j.tenant.undecoded.Add(-1)
		if j.request.failure == nil && j.Shed == nil {
			j.tenant.decodedLate.Store(j.decoding > j.Query.Deadline/burstDivisor)
		}
	}, func() { f.submit(j) })
}

func (j *Job) refuseUndecoded(encoding string) {
	j.decode(startOf(j.request.meter.first, encoding), unavailable.because("too many large requests wait to be decoded"))
}

// lightBody returns a body, decompressed, unless decoding it could take long enough to make other queries late. It is valid
// until the next call.
func (f *front) lightBody(j *Job, encoding string) (body []byte, light bool) {
	m := &j.request.meter
	switch {
	case m.rest != nil, m.length > lightBytes:
		return nil, false
	case m.length > pieceBytes:
		return m.first, encoding == "" && j.request.caller.text(m.first) <= pieceBytes
	case encoding == "":
		return m.first, true
	}
	f.inflated.Reset()
	source, err := inflate(bytes.NewReader(m.first), encoding)
	if err == nil {
		_, err = f.inflated.ReadFrom(io.LimitReader(source, pieceBytes))
	}
	return f.inflated.Bytes(), err == nil && f.inflated.Len() < pieceBytes
}

// maxDecoderWait is about as long as one core takes to decode all the bodies that MaxHeldBytes has room for.
const maxDecoderWait = 2 * time.Second

// decodeLarge runs on a goroutine of its own. Only a few decode at once, so that the loops keep their cores.
func (g *Gateway) decodeLarge(j *Job, encoding string) {
	select {
	case g.decoders <- struct{}{}:
		first := j.request.meter.first
		body, f := j.request.meter.assemble(encoding)
		if f != nil && len(body) == 0 {
			body = startOf(first, encoding)
		}
		j.decode(body, f)
		<-g.decoders
	case <-time.After(maxDecoderWait):
		j.refuseUndecoded(encoding)
	}
}

// startOf returns the start of a body, which has its ID, from the first bytes that came of it.
func startOf(first []byte, encoding string) []byte {
	if encoding == "" {
		return first
	}
	source, err := inflate(bytes.NewReader(first), encoding)
	if err != nil {
		return nil
	}
	start, _ := io.ReadAll(io.LimitReader(source, firstBufferBytes)) // it is cut short, and what came before that will do
	return start
}

// decode takes the body, or the part of it that could be read and why no more could.
func (j *Job) decode(body []byte, f *failure) {
	if f == nil {
		f = j.request.caller.decode(j, body)
	}
	if f == nil && j.Shed == nil && !j.request.admitted {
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
		j.conn.used.Store(int64(time.Since(epoch)))
		j.conn.open.Add(-1)
	}
	if j.holder != nil {
		j.conn.front.outbound.left(j)
	}
	j.request.meter.release()
	j.rows.Release()
	j.buffer.Release()
	*j = Job{}
	spareJobs.Put(j)
}
