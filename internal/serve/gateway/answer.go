package gateway

import (
	"iter"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"time"

	"larkspur/internal/base/wire"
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
	// maxEncoders run at once. A gRPC message counts only once it has been encoded.
	maxEncoders = 2
	// longestAnswer is the most time that an answer may take to leave, however steadily it does.
	longestAnswer = 2 * wire.MaxDeadline
)

var (
	causeNoRoomForAnswer = []byte("this server has no room for the answer, beside those that are still being read")
	causeStale           = []byte("its answer was held up in this server")
	causeLapsed          = []byte("its ID could not be held until its answer, so another attempt may have it")
)

// review runs as a job's answer is about to be written. The job left the backend at that time, and this process may have
// been paused since.
func (j *Job) review(ended, now time.Time) {
	switch r := &j.result; {
	case j.denied:
		j.request.failure = unauthenticated.because(string(r.Body))
	case r.Outcome != wire.Predicted && r.Outcome != wire.Overloaded && r.Outcome != wire.DeadlineExceeded: // it is no response
	case !j.Query.Generated && now.Sub(ended) > j.standsFor:
		*r = route.LocalResult(0, wire.Unavailable, causeLapsed)
	case r.Outcome == wire.Predicted && now.Sub(j.arrived) > 2*j.Query.Deadline:
		*r = route.LocalResult(0, wire.DeadlineExceeded, causeStale)
	}
}

func (j *Job) large() bool { return len(j.result.Body) > largeAnswerBytes }

// detach makes a response valid for as long as its job, and not only until its front's next one.
func detach(r oip.Response) *oip.Response {
	r.Parameters, r.Outputs = slices.Clone(r.Parameters), slices.Clone(r.Outputs)
	for i := range r.Outputs {
		r.Outputs[i].Shape = slices.Clone(r.Outputs[i].Shape)
	}
	return &r
}

// sendLarge sends a large answer as the message that encode appends, and then calls sent. The waiter is the job's.
func (c *inferCall) sendLarge(j *Job, encode func([]byte) []byte, w interface{ Left() }, sent func()) {
	g, size := c.conn.front.g, len(j.result.Body)
	var message []byte
	c.conn.front.loop.Go(func() {
		g.encoders <- struct{}{}
		defer func() { <-g.encoders }()
		message = encode(make([]byte, prefixBytes, size+firstBufferBytes))
		// Typed contents can be larger than the whole limit. Such a message may still leave while no other is as large.
		if m := &j.request.meter; !m.cover(len(message)) && (len(message) < MaxHeldBytes/2 || g.held.Load() > MaxHeldBytes/2) {
			message = nil
		}
		j.request.meter.force(cap(message))
	}, func() {
		giveBack(&j.buffer)
		if j.result = route.LocalResult(0, wire.Overloaded, causeNoRoomForAnswer); message == nil {
			j.request.caller.answer(j)
			return
		}
		c.frame(message)
		c.exchange.Lend(message, w)
		sent()
	})
}

// largeAnswer is a REST answer that a goroutine writes, a piece at a time.
type largeAnswer struct {
	call  *restCall
	job   *Job
	began time.Time
	left  chan bool // whether the exchange is still open, after each piece
}

func (c *restCall) respondLarge(j *Job, r *oip.Response) {
	a := &largeAnswer{call: c, job: j, began: time.Now(), left: make(chan bool, 1)}
	j.request.meter.force(len(j.result.Body) + 2*answerPieceBytes)
	whole := false
	c.conn.front.loop.Go(func() { whole = a.write(r) }, func() {
		if whole {
			c.exchange.Finish(nil)
		} else {
			c.exchange.Cancel()
		}
		j.Left()
	})
}

// write reports whether all of the answer has left.
func (a *largeAnswer) write(r *oip.Response) bool {
	c, header, binary := a.call, http.Header{}, a.job.request.binary
	text, raw := r.Pieces(header, binary, answerPieceBytes)
	text, length := a.measure(a.paced(text))
	if binary {
		header[oip.LengthHeader] = []string{strconv.Itoa(length)}
	}
	for _, part := range raw {
		length += len(part)
	}
	c.conn.front.loop.Post(func() {
		maps.Copy(c.Header(), header)
		c.announce(http.StatusOK, length)
	})
	for piece := range text {
		if !a.send(piece) {
			return false
		}
	}
	for _, part := range raw {
		for piece := range slices.Chunk(part, 2*answerPieceBytes) {
			if !a.send(piece) {
				return false
			}
		}
	}
	return true
}

// paced has each piece encoded in an encoder's turn, so that the loops keep their cores.
func (a *largeAnswer) paced(pieces iter.Seq[[]byte]) iter.Seq[[]byte] {
	encoders := a.call.conn.front.g.encoders
	return func(yield func([]byte) bool) {
		encoders <- struct{}{}
		for piece := range pieces {
			if <-encoders; !yield(piece) {
				return
			}
			encoders <- struct{}{}
		}
		<-encoders
	}
}

// measure returns the text's length, and what gives it again.
func (a *largeAnswer) measure(text iter.Seq[[]byte]) (again iter.Seq[[]byte], length int) {
	var kept [][]byte
	keeps := true
	for piece := range text {
		length += len(piece)
		if keeps = keeps && length <= keptTextBytes && a.job.request.meter.spare(len(piece)); keeps {
			kept = append(kept, slices.Clone(piece))
		}
	}
	if keeps {
		return slices.Values(kept), length
	}
	return text, length
}

// send returns once the piece has left, and reports whether more may follow.
func (a *largeAnswer) send(piece []byte) bool {
	loop := a.call.conn.front.loop
	loop.Post(func() { a.call.exchange.Lend(piece, a) })
	select {
	case open := <-a.left:
		return open && time.Since(a.began) < longestAnswer
	case <-loop.Done():
		return false
	}
}

// Left implements httploop.Waiter.
func (a *largeAnswer) Left() { a.left <- !a.call.exchange.Answered() }
