package gateway

import (
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"larkspur/internal/base/httploop"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/tracing"
)

var spareRequests = sync.Pool{New: func() any { return new(oip.Request) }}

// inferCall is a gRPC call whose messages are queries.
type inferCall struct {
	grpcCall
	head []byte // the start of a message that has been refused, which has its ID
}

// tooLargeStatus has the code that gRPC's own servers give.
func tooLargeStatus(f *failure) error { return status.Error(codes.ResourceExhausted, f.Error()) }

func (c *inferCall) piece(b []byte) {
	r := &c.arriving.request
	if r.failure == nil {
		c.conn.earnForBytes(len(b))
		had := min(r.meter.length, firstBufferBytes)
		r.failure = r.meter.add(b)
		if r.failure == nil {
			return
		}
		c.head = append(c.head, r.meter.first[:had]...)
		r.meter.release()
	}
	c.head = append(c.head, b[:min(len(b), firstBufferBytes-len(c.head))]...)
}

// take passes on the job whose message has all come.
func (c *inferCall) take() {
	j := c.arriving
	if c.head != nil && (c.streaming || c.compression() == "") { // only a stream's failure needs an ID
		j.peekID(startOf(c.head, c.compression()))
	}
	c.arriving, c.head, j.request.heldBack = nil, nil, c.exchange.HeldBack()
	c.conn.front.take(j, c.compression(), c.exchange.Age())
}

func (*inferCall) peekID(body []byte) string {
	id, _ := oip.PeekProtoID(body)
	return id
}

func (*inferCall) text(body []byte) int { return oip.ProtoText(body) }

func (c *inferCall) decode(j *Job, body []byte) *failure {
	g := c.conn.front.g
	shed := j.request.shed
	if shed {
		if id, sure := oip.PeekProtoID(body); sure {
			return g.shed(j, id, time.Time{})
		}
	}
	request := spareRequests.Get().(*oip.Request)
	defer spareRequests.Put(request)
	defer request.Reset()
	if f := j.readProto(request, body); f != nil {
		return f
	}
	j.request.model = request.Model
	if shed && len(request.ID) <= wire.MaxIDBytes {
		return g.shed(j, request.ID, request.SentAt)
	}
	if request.Traceparent != nil {
		j.parent = tracing.Parse(request.Traceparent)
	}
	return g.prepare(j, request)
}

// readProto reads a message into an empty request, if there is room for what that takes.
func (j *Job) readProto(request *oip.Request, body []byte) *failure {
	if scanned, usual := oip.ScanProto(request, body); usual {
		j.request.text = int64(scanned.Text)
		return j.request.meter.takeWeight(scanned.Weight, nil)
	}
	if f := j.request.meter.takeWeight(oip.WeighProto(body)); f != nil {
		return f
	}
	if _, err := oip.ReadProtoInto(request, body); err != nil {
		return invalid.because(err.Error())
	}
	return nil
}

// unaryCall is one ModelInfer call.
type unaryCall struct {
	inferCall
	own    call // what inferCall points to, so that both are one allocation and one fetch from memory
	judged bool // by its start
	peeks  int
	over   bool // its job has had its last use
}

// Done reuses the call, unless its job may yet answer it. A collection holds up a loop for longer than its queries can spare, so
// steady load must leave little garbage.
func (c *unaryCall) Done() {
	c.call.Done()
	if c.over && c.denied == nil {
		c.exchange.Reuse()
		c.conn.front.spareCalls.Put(c)
	}
}

// maxPeeks bounds the work of a start that comes a byte at a time.
const maxPeeks = 6

func (*unaryCall) takes() bool { return true }
func (*unaryCall) end()        {}

// Body refuses a large call on its start if it can, which spares reading the rest. See httploop.Exchange.Decline.
func (c *unaryCall) Body(b []byte) {
	const worthSparing = 8 << 10
	c.split(b, c)
	j := c.arriving
	if j == nil || c.left < worthSparing || c.exchange.Answered() {
		return
	}
	r := &j.request
	if r.failure == nil && !c.judged && c.compression() == "" && c.isWorthJudging() {
		c.judge(j)
	}
	if r.failure != nil || j.Shed != nil {
		r.meter.dropBody()
		c.exchange.Decline()
		c.take()
	}
}

// isWorthJudging reports whether to look at the call's start. That takes a hundredth of an answer's CPU, and a refusal on it costs the
// connection's next calls a round trip each. So it is only for a connection that is mostly refused, and for a very large call.
func (c *unaryCall) isWorthJudging() bool {
	const veryLarge = 512 << 10
	return c.conn.flooding.credit == 0 || c.exchange.Rationed() || c.left >= veryLarge
}

// judge admits or sheds a call, if what has come of it shows its ID.
func (c *unaryCall) judge(j *Job) {
	r := &j.request
	size := r.meter.length + c.left
	id, sure := oip.PeekProtoStart(r.meter.first, size)
	c.peeks++
	c.judged = sure || r.meter.length >= httploop.StartBytes || c.peeks == maxPeeks
	switch {
	case !sure:
	case c.conn.sheds(j.tenant, r.meter.length, c.exchange.Age()):
		r.failure = c.conn.front.g.shed(j, id, time.Time{})
	default:
		r.admitted = true
		c.conn.charge(j.tenant, size, 0, oip.PeekProtoTimeout(r.meter.first))
		c.exchange.Want(c.left)
	}
}

func (c *unaryCall) begin(size int64) {
	switch front := c.conn.front; {
	case c.arriving != nil:
		c.finish(errNotOne)
	case size > MaxBodyBytes:
		c.finish(tooLargeStatus(front.g.refused(readFailure(errTooLarge))))
	default:
		c.arriving = c.newJob(c, size)
	}
}

func (c *unaryCall) BodyEnd() {
	switch {
	case c.prefixed > 0:
		c.finish(errCutShort)
	case c.arriving == nil:
		c.finish(errNotOne)
	default:
		c.take()
	}
}

func (c *unaryCall) answer(j *Job) {
	response, f := c.conn.front.g.outcome(j, c.exchange.Answered())
	switch {
	case f == nil && j.large():
		r := detach(response)
		c.sendLarge(j, r, func(b []byte) []byte { return r.AppendProto(b, false) }, j, func() { c.finish(nil) })
		return
	case f == nil:
		message := response.AppendProto(c.newMessage(), j.request.binary)
		j.request.meter.force(len(message))
		c.send(message, j)
		c.finish(nil)
		j.buffer.Release()
		return
	case f.kind == tooLarge:
		c.finish(tooLargeStatus(f))
	default:
		c.finishWith(f.grpc, f.Error())
	}
	j.Left()
}
