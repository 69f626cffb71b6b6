package ingress

import (
	"time"

	"larkspur/internal/base/payload"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/predlog"
	"larkspur/internal/serve/registrar"
)

// pinMargin is left of a response's deadline and of its hold, when it stops waiting for a pin.
const pinMargin = time.Second

// ConnCall is a Call for a query that came on a Conn. It keeps its result until the reply is written, so nothing is copied.
// After the call has ended or been cancelled, the stage calls Ready, Reply and Release, once each and in that order.
type ConnCall interface {
	Call
	// Request returns the memory in which the stage keeps its own record of the query.
	Request() *Request
	// Ready says that the outcome is settled. It returns how much time the reply has to spare.
	Ready(now time.Duration) (spare time.Duration)
	// Expect prefetches the result, which is about to be written.
	Expect()
	// Reply fills in all of the reply but its tag and version, and returns any further pieces of its body.
	// It may turn a prediction into another response, but no other outcome into one.
	Reply(now time.Duration, r *wire.Reply) []payload.Ref
	// Release says that the stage has no more use for the call, or for its Request.
	Release()
}

// Request is a query that came on a Conn.
type Request struct {
	conn  *Conn
	tag   uint64 // the peer's, which goes back in the reply
	call  ConnCall
	entry *predlog.Entry // nil unless it is sampled
	// bundle, if set, is the queries that this one stands for. It then has no tag and no call.
	bundle *bundle
	query  Query
}

// End is as in Query.
func (r *Request) End(now time.Duration, outcome wire.Outcome) { r.query.End(now, outcome) }

// reserveBy returns when to stop waiting for the registrars. "Unavailable" should reach the client before it reserves the
// ID itself, which would make its retry a duplicate. A query that came too late for that still gets a short try,
// but not so long that the client would hang up first.
func (r *Request) reserveBy(now time.Duration) time.Duration {
	q := &r.query
	usual := q.By(wire.ReserveWithin(q.Deadline)) - r.conn.Hop()
	shortTry := now + wire.ReserveTry(q.Deadline, q.By(q.Deadline)-now)
	return min(max(usual, shortTry), q.By(q.Deadline+q.Deadline/2))
}

// outlastsHold reports whether the client may wait for longer than the hold that it counts from its own sending.
func (r *Request) outlastsHold() bool {
	return wire.GiveUpAfter(r.query.Deadline)+wire.MaxFirstTrip > registrar.Window
}

// tellRenewed tells the client how long it may take a response, or end the query itself.
func (r *Request) tellRenewed(until time.Duration, pinned bool) {
	if c := r.conn; !c.closed {
		(&wire.Renewed{Tag: r.tag, Until: until - c.clock.skew.Local(0), Pinned: pinned}).Send(c.conn)
	}
}

// tooLateToRespond reports whether a response could arrive after the client has given up. The client then ends the query
// itself and closes the connection, and the ID would have two responses. Closing ends the connection's other queries too,
// so none of them may get a response from here either (journal/hang-ups.md).
func (r *Request) tooLateToRespond(now time.Duration) bool {
	q := &r.query
	return now+r.conn.Hop() > q.By(wire.RespondWithin(q.Deadline)) && q.outcome.IsResponse()
}

// write sends the reply unless the connection has closed, and lets go of the ID and the call.
func (r *Request) write(now time.Duration) {
	c, q, reply := r.conn, &r.query, &r.conn.stage.outbox.writing
	pieces := r.call.Reply(now, reply)
	if q.Shed != nil && q.failure == NoFailure {
		reply.Body = q.Shed
	}
	if !c.closed {
		reply.Tag, reply.Version = r.tag, c.stage.snapshot.Version
		reply.Send(c.conn, 0, pieces...)
	}
	if r.entry != nil {
		if !c.closed {
			r.entry.Respond(now-q.Due, reply, pieces...)
		}
		r.entry.Close()
		r.entry = nil
	}
	*reply = wire.Reply{}
	// A pin is made again until the client has read the reply, or has closed the connection.
	if q.pinning && !c.closed {
		echoed := c.clock.echoed
		q.hold.Linger(func() bool { return !c.hungUp && c.clock.read <= echoed })
	}
	q.Release()
	r.conn = nil
	r.call.Release()
}

// connCaller is a Request as a Caller. A Go client or a proxy follows the hold itself, and takes a response only while that stands.
type connCaller Request

func (c *connCaller) Won(ended bool) {
	r, q := (*Request)(c), &c.query
	if r.outlastsHold() {
		q.hold.OnRenewal = func() { r.tellRenewed(q.Until(), false) }
		q.hold.OnRenewal()
	}
	if !ended { // otherwise the reply says so
		c.conn.won.Add(c.tag)
	}
}

// PinBy asks for a pin if the reply may take longer than a hold stands: on a slow link, or if the client is paused.
func (c *connCaller) PinBy() (by time.Duration, needed bool) {
	q := &c.query
	return min(q.By(q.Deadline)-c.conn.Hop(), q.Until()) - pinMargin, (*Request)(c).outlastsHold()
}

// Pinned lets the response leave even without a pin, since the client then takes it only while the hold stands.
func (c *connCaller) Pinned(ok bool) bool {
	if ok {
		(*Request)(c).tellRenewed(c.query.awaitedUntil(), true)
	}
	return true
}

func (c *connCaller) Respond(now time.Duration) {
	c.conn.queueReply(now, (*Request)(c), c.call.Ready(now))
}
