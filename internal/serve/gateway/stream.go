package gateway

import (
	"cmp"
	"slices"

	"larkspur/internal/base/memory"
	"larkspur/internal/base/tensor"
	"larkspur/internal/serve/oip"
)

// failureBytes is the most that a failure takes while it waits to be sent.
const failureBytes = 1 << 10

// finalResponse is on each answer of Triton's streams, and its clients may wait for it.
var finalResponse = oip.Parameter{Name: "triton_final_response", Value: "true", Kind: tensor.KindBool}

// streamCall is one ModelStreamInfer call. It answers each query that has an ID as soon as it can, so answers may come out of order.
//
// While maxPerConn are open, its window isn't renewed. Queries that were under way are still taken as they come.
type streamCall struct {
	inferCall
	open     int  // queries whose answers haven't left
	refusals int  // those of them that never went to the backend
	last     *Job // see streamPlace

	deadlines streamDeadlines

	endsOnError bool  // its caller wants a query's failure as the call's status too
	stopped     bool  // no more queries are taken
	status      error // that it ends with, once its answers have left
}

func newStreamCall(c grpcCall) *streamCall {
	c.streaming = true
	s := &streamCall{inferCall: inferCall{grpcCall: c}}
	c.conn.front.streams.Add(s)
	for _, f := range c.exchange.Fields() {
		s.endsOnError = s.endsOnError || (f.Name == "triton_grpc_error" && f.Value == "true")
	}
	s.pace()
	return s
}

func endStream(cause string) *failure {
	return unavailable.because(cause + "; queries that have no answer on this stream were not accepted")
}

func (s *streamCall) takes() bool { return !s.stopped }

func (s *streamCall) Body(b []byte) {
	s.split(b, s)
	s.pace()
}

// pace holds the window while the stream is full, but never in the middle of a message.
func (s *streamCall) pace() {
	s.exchange.Hold(s.stopped || s.open >= s.exchange.Relieved(maxPerConn))
	if !s.stopped && s.prefixed > 0 {
		s.exchange.Allow(s.left + int64(prefixBytes-s.prefixed))
	}
}

func (s *streamCall) BodyEnd() {
	if s.prefixed > 0 {
		s.stop(errCutShort)
	} else {
		s.stop(nil)
	}
}

func (s *streamCall) begin(size int64) {
	g := s.conn.front.g
	if f := s.authorizeAgain(); f != nil && s.refusal == nil {
		s.wind(f, g.refused(f).status())
	} else if size > MaxBodyBytes && s.refusal == nil {
		s.wind(endStream("a message was too large"), tooLargeStatus(g.refused(readFailure(errTooLarge))))
	}
	// Even refusals take memory while they wait to be read.
	if s.refusals > 0 && !(account{s.payer, s.conn.sender}).fits(callsBytes, failureBytes, g.calls.Load(), memory.Bound[int64](MaxCallBytes)) {
		s.stop(g.refused(endStream("too many queries are open")).status())
	}
	if !s.stopped {
		s.arriving = s.newJob(s, size)
		s.exchange.Expect(true)
		if size > MaxBodyBytes {
			s.arriving.request.failure = readFailure(errTooLarge)
		}
	}
}

func (s *streamCall) end() {
	s.open++
	s.enqueue(s.arriving)
	s.exchange.Expect(false)
	s.take()
}

func (s *streamCall) drain() {
	f := endStream("this server is stopping")
	s.wind(f, f.status())
}

// wind ends the call once its accepted queries have been answered. That may take long, so meanwhile each further one is refused.
func (s *streamCall) wind(refusal *failure, status error) {
	if s.refusal == nil && !s.stopped {
		s.refusal, s.status = refusal, status
	}
	if s.open == s.refusals && (s.arriving == nil || s.arriving.request.failure != nil) {
		s.stop(s.status)
	}
}

// stop takes no more queries, and ends the call once those that it has taken have been answered.
func (s *streamCall) stop(status error) {
	if !s.stopped {
		s.stopped, s.status = true, cmp.Or(s.status, status)
		s.dropArriving()
		s.exchange.Expect(false)
		s.exchange.Hold(true)
	}
	if s.open == 0 {
		s.finish(s.status)
	}
}

// write answers a job, and returns what dequeue does.
func (s *streamCall) write(j *Job) (due *Job) {
	response, f := s.conn.front.g.outcome(j, s.exchange.Answered())
	if f != nil || j.result.Model.Real {
		response.Parameters = append(slices.Clip(response.Parameters), finalResponse)
	}
	large := f == nil && j.large()
	if !large {
		due = s.dequeue(j)
	}
	switch {
	case large:
		r := detach(response)
		s.sendLarge(j, r, func(b []byte) []byte { return r.AppendStreamed(b, false, "") }, (*streamed)(j), func() {})
	case f == nil:
		message := response.AppendStreamed(s.newMessage(), j.request.binary, "")
		j.request.meter.force(len(message))
		s.send(message, (*streamed)(j))
		j.buffer.Release()
	default:
		if j.request.failure != nil { // it may have no meter, and each stream that isn't read could hold thousands
			s.refusals++
			s.resize(failureBytes)
		}
		response.Model, response.ID = cmp.Or(j.request.model, Model), f.id
		s.send(response.AppendStreamed(s.newMessage(), false, f.Error()), (*streamed)(j))
		if j.denied || s.endsOnError {
			s.status = cmp.Or(s.status, f.status()) // even if its caller has closed its half
			s.wind(f.because(f.cause), s.status)
		}
	}
	return due
}

// streamed is a Job as the httploop.Waiter for its answer on a stream.
type streamed Job

func (j *streamed) Left() {
	s := j.request.caller.(*streamCall)
	if j.request.failure != nil {
		s.refusals--
		s.resize(-failureBytes)
	}
	defer s.writeFrom(s.dequeue((*Job)(j)))
	(*Job)(j).Left()
	s.open--
	if s.stopped {
		s.stop(nil)
	} else {
		s.pace()
		if s.refusal != nil {
			s.wind(nil, nil)
		}
	}
}

func (s *streamCall) Deaf() {
	s.finish(unavailable.because("the answers on this stream were not read, and have been dropped").status())
	s.stop(nil)
}

func (s *streamCall) Done() {
	s.stop(nil)
	s.conn.front.streams.Remove(s)
	s.call.Done()
}
