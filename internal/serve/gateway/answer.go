package gateway

import (
	"iter"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"time"

	"larkspur/internal/base/memory"
	"larkspur/internal/base/payload"
	"larkspur/internal/base/process"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/ingress"
	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/route"
)

// An answer counts against MaxHeldBytes from its result until it has left. A large one is encoded off its front's loop.
// As JSON it can be ten times the size of its tensors, so that is encoded as the client takes it, and is never held whole.
const (
	// largeAnswerBytes of tensors take a front a few milliseconds to write as JSON. Ranking queries have fewer.
	largeAnswerBytes = 96 << 10
	// answerPieceBytes is about what is encoded or written at a time.
	answerPieceBytes = 256 << 10
	// keptTextBytes of JSON are kept from measuring an answer to writing it, if there is room. More are encoded twice.
	keptTextBytes = 8 << 20
	// maxEncoders run at once.
	maxEncoders = 2
	// longestAnswer is the most time that an answer may take to leave, however steadily it does.
	longestAnswer = 2 * wire.MaxDeadline
)

var (
	causeNoRoomForAnswer = []byte("this server has no room for the answer, beside those that are still being read")
	causeNoEncoder       = []byte("this server has no CPU to encode the answer in time; raw tensors take far less")
	causeStale           = []byte("its answer was held up in this server")
	causeLapsed          = ingress.Lapsed.Text()
)

// review runs as a job's answer is about to be written. The job left the backend at that time, and this process may have
// been paused since.
func (j *Job) review(ended, now time.Time) {
	switch r := &j.result; {
	case j.denied:
		j.request.failure = unauthenticated.because(string(r.Body))
	case !r.Outcome.IsResponse():
	case !j.Query.Generated && j.lapsed(ended, now):
		*r = route.LocalResult(0, wire.Unavailable, causeLapsed)
	case r.Outcome == wire.Predicted && j.stale(now):
		j.withdraw()
		*r = route.LocalResult(0, wire.DeadlineExceeded, causeStale)
	}
}

// lapsed reports whether the job's ID is no longer held. Where the wall clock runs on through a suspension of the host, it
// shows one before any peer can. A step of that clock looks the same, and costs the answers that are due just then.
func (j *Job) lapsed(ended, now time.Time) bool {
	slept := max(now.Round(0).Sub(j.arrived)-now.Sub(j.arrived), 0)
	if j.holder != nil {
		return j.forwarder.env.Now()+slept > j.holder.Until()
	}
	return now.Sub(ended)+slept > j.standsFor
}

// stale reports whether it is too late for the job's prediction to begin to leave.
func (j *Job) stale(now time.Time) bool { return now.Sub(j.arrived) > 2*j.Query.Deadline }

// lastChance is when the encoding of an answer is given up, so that a refusal can still leave within two deadlines.
func (j *Job) lastChance() time.Time { return j.arrived.Add(2*j.Query.Deadline - j.Query.Deadline/4) }

// refuseAfterAll answers a job whose prediction couldn't be encoded.
func (j *Job) refuseAfterAll(cause []byte) {
	j.buffer.Release()
	if j.tenant != nil {
		j.tenant.refused.Add(1)
	}
	j.withdraw()
	j.result = route.LocalResult(0, wire.Overloaded, cause)
	if j.conn.front.g.since(j.arrived) > j.Query.Deadline {
		j.result.Outcome = wire.DeadlineExceeded
	}
	j.request.caller.answer(j)
}

// withdraw tells the dispatcher that a prediction, which a cell has counted, won't be given.
func (j *Job) withdraw() { j.conn.front.g.refusals[wire.Predicted].Add(1) }

// large reports whether the job's answer must be encoded off its front's loop.
func (j *Job) large() bool { return len(j.result.Body) > largeAnswerBytes }

// detach makes a response valid for as long as its job, and not only until its front's next one.
func detach(r oip.Response) *oip.Response {
	r.Parameters, r.Outputs = slices.Clone(r.Parameters), slices.Clone(r.Outputs)
	for i := range r.Outputs {
		r.Outputs[i].Shape = slices.Clone(r.Outputs[i].Shape)
	}
	return &r
}

// sendLarge sends a large answer, and then calls sent. The waiter is the job's. Raw outputs leave from the job's own buffer.
// Typed ones go as the message that encode appends.
func (c *inferCall) sendLarge(j *Job, r *oip.Response, encode func([]byte) []byte, w interface{ Left() }, sent func()) {
	if j.request.binary {
		parts, size := r.ProtoParts(c.streaming)
		prefix := make([]byte, prefixBytes)
		c.frame(prefix, size)
		c.exchange.Lend(j.buffer, w, prefix, parts...)
		sent()
		return
	}
	size := len(j.result.Body)
	var message []byte
	cause := causeNoEncoder
	c.conn.front.loop.Go(func() {
		t := c.conn.front.encoders.join(j.tenant, size)
		defer c.conn.front.encoders.leave(t)
		if !c.conn.front.encoders.take(t, j.lastChance()) {
			return
		}
		defer c.conn.front.encoders.give()
		room := prefixBytes + r.ProtoSize(false)
		if !c.conn.front.encoders.findRoom(&j.request.meter, room) {
			cause = causeNoRoomForAnswer
			return
		}
		message = encode(make([]byte, prefixBytes, room))
	}, func() {
		if message == nil || j.stale(c.conn.front.g.now()) {
			j.refuseAfterAll(cause)
			return
		}
		j.buffer.Release()
		j.result.Body = nil
		c.frame(message, len(message)-prefixBytes)
		c.exchange.Lend(payload.Of(message), w, message)
		sent()
	})
}

// findRoom counts a message that is about to be encoded, if it may be. Typed contents can be larger than the whole limit.
// Such a message may still leave while no other is as large.
func (e *encoders) findRoom(m *meter, bytes int) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	half := memory.Bound(MaxHeldBytes) / 2
	if !m.cover(bytes) && (bytes < half || m.gateway.held.Load() > int64(half)) {
		return false
	}
	m.force(bytes)
	return true
}

// largeAnswer is a REST answer that a goroutine writes, a piece at a time.
type largeAnswer struct {
	call  *restCall
	job   *Job
	began time.Time
	left  process.Signal // raised after the headers, and after each piece
	open  bool           // the exchange still was by then
	begun bool           // its headers have been written
	stuck bool           // the rest of its text got no encoder
	owed  int            // bytes of its body that the exchange has yet to be given
}

func (c *restCall) respondLarge(j *Job, r *oip.Response) {
	a := &largeAnswer{call: c, job: j, began: c.conn.front.g.now(), left: c.conn.front.loop.NewSignal()}
	j.request.meter.force(len(j.result.Body) + 2*answerPieceBytes)
	c.conn.front.loop.Go(func() { a.write(r) }, func() {
		if !a.begun {
			j.refuseAfterAll(causeNoEncoder)
			return
		}
		if a.owed > 0 {
			c.exchange.Cancel()
		}
		j.Left()
	})
}

// write returns once all of the answer has left, or no more of it can.
func (a *largeAnswer) write(r *oip.Response) {
	c, header, binary := a.call, http.Header{}, a.job.request.binary
	text, raw := r.Pieces(header, binary, answerPieceBytes)
	rawBytes := 0
	for _, part := range raw {
		rawBytes += len(part)
	}
	text, length := a.measure(text, max(0, len(a.job.result.Body)-rawBytes))
	if text == nil {
		return
	}
	if binary {
		header[oip.LengthHeader] = []string{strconv.Itoa(length)}
	}
	c.conn.front.loop.Post(func() { a.begin(header, length+rawBytes) })
	if !a.await() {
		return
	}
	for piece := range text {
		if !a.send(piece) {
			return
		}
	}
	if a.stuck {
		return
	}
	for _, part := range raw {
		for piece := range slices.Chunk(part, 2*answerPieceBytes) {
			if !a.send(piece) {
				return
			}
		}
	}
}

// paced has each piece encoded in an encoder's turn. The answer has begun, so those that haven't must wait.
func (a *largeAnswer) paced(pieces iter.Seq[[]byte]) iter.Seq[[]byte] {
	encoders, t, until := a.call.conn.front.encoders, new(turn), a.began.Add(longestAnswer)
	return func(yield func([]byte) bool) {
		a.stuck = !encoders.take(t, until)
		if a.stuck {
			return
		}
		for piece := range pieces {
			encoders.give()
			if !yield(piece) {
				return
			}
			a.stuck = !encoders.take(t, until)
			if a.stuck {
				return
			}
		}
		encoders.give()
	}
}

// measure returns the text's length, and what gives it again. That is nil if the text can't be ready in time.
func (a *largeAnswer) measure(text iter.Seq[[]byte], tensorBytes int) (again iter.Seq[[]byte], length int) {
	j, encoders := a.job, a.call.conn.front.encoders
	t := encoders.join(j.tenant, tensorBytes)
	defer encoders.leave(t)
	if !encoders.take(t, j.arrived.Add(j.Query.Deadline-encoders.expect(tensorBytes))) {
		return nil, 0
	}
	var kept [][]byte
	keeps, resumed, took := true, a.now(), time.Duration(0)
	for piece := range text {
		length += len(piece)
		keeps = keeps && length <= keptTextBytes && j.request.meter.spare(len(piece))
		if keeps {
			kept = append(kept, slices.Clone(piece))
		}
		took += a.now().Sub(resumed)
		if !encoders.keep(t, j.lastChance()) {
			return nil, 0
		}
		resumed = a.now()
	}
	encoders.give()
	if tensorBytes > largeAnswerBytes {
		encoders.learn(tensorBytes, took)
	}
	if keeps {
		return slices.Values(kept), length
	}
	return a.paced(text), length
}

// begin runs on the front. It sends the headers, unless the answer has become too late.
func (a *largeAnswer) begin(header http.Header, length int) {
	a.begun, a.owed = !a.job.stale(a.now()), length
	if a.begun {
		maps.Copy(a.call.Header(), header)
		a.call.announce(http.StatusOK, length)
	}
	a.open = a.begun
	a.left.Raise()
}

// send returns once the piece has left, and reports whether more may follow.
func (a *largeAnswer) send(piece []byte) bool {
	a.call.conn.front.loop.Post(func() { a.lend(piece) })
	return a.await()
}

// lend runs on the front. The last piece ends the exchange in the same turn: a client sends its next request as soon as it has
// that piece, and behind an open exchange a large request would count as pipelined, and be dropped with the connection.
func (a *largeAnswer) lend(piece []byte) {
	a.call.exchange.Lend(a.job.buffer, a, piece)
	a.owed -= len(piece)
	if a.owed == 0 {
		a.call.exchange.Finish(nil)
	}
}

func (a *largeAnswer) await() bool {
	return a.left.Wait(process.Forever) && a.open && a.now().Sub(a.began) < longestAnswer
}

func (a *largeAnswer) now() time.Time { return a.call.conn.front.g.now() }

// Left implements httploop.Waiter.
func (a *largeAnswer) Left() {
	a.open = !a.call.exchange.Answered()
	a.left.Raise()
}
