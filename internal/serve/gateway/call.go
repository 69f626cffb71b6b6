package gateway

import (
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"

	"larkspur/internal/base/httploop"
	"larkspur/internal/base/memory"
	"larkspur/internal/base/wire"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/internal/serve/xds"
)

// A call is one REST request or gRPC call, of any kind. It takes memory whatever its body holds, and HTTP/2 lets each
// connection open maxPerConn of them, so all calls share MaxCallBytes. One counts until its answer has left.
const (
	// callBytes is a call's state, the start of its body, and an answer that is no query's.
	callBytes = 12 << 10
	// headerFieldBytes is a map entry and a slice, beside the field's text.
	headerFieldBytes = 100
	maxHeaderBytes   = 16 << 10
	// windowBytes is what a client may send before any of it is read, until it shows larger messages. A unary call is read at
	// once, but a streaming call's window can stay full.
	windowBytes = 256 << 10
	// maxStreamBytes, enough for 700 streams of all senders, keeps a quarter of the budget for unary calls and probes.
	maxStreamBytes = MaxCallBytes * 3 / 4
)

// call is what REST requests and gRPC calls share. It belongs to its connection's front.
type call struct {
	exchange *httploop.Exchange
	conn     *conn
	identity
	payer    *tenant     // that its bytes count for, if any
	parent   wire.Trace  // as the caller gave it
	until    time.Time   // the call's own deadline, if it has one
	sending  sending     // of its next query
	bytes    int64       // that it counts for
	lasting  int64       // of those; see grow
	lodged   bool        // among strangers' calls
	refusal  *failure    // of each further query, if set
	arriving *Job        // whose body is on its way, if any
	done     atomic.Bool // it has ended; any goroutine may ask
}

// Request implements httploop.Handler.
func (c *conn) Request(x *httploop.Exchange) httploop.Receiver {
	g, authorization, bytes := c.front.g, "", int64(callBytes)
	for _, f := range x.Fields() {
		bytes += int64(headerFieldBytes + len(f.Name) + len(f.Value))
		if f.Name == "authorization" && authorization == "" {
			authorization = f.Value
		} else if f.Name == "authorization" && c.listener == g.grpc {
			authorization += "," + f.Value
		}
	}
	if !c.http1 {
		c.settle()
	}
	if c.isCutOff() && !c.http1 {
		g.refusals[wire.Unavailable].Add(1)
		x.Refuse()
		if !c.known.Load() {
			c.served.Close()
		}
		return nil
	}
	who := c.identify(authorization)
	if c.http1 {
		c.changeHands(who.tenant)
		c.settle()
	}
	isUnaryQuery := c.listener == g.grpc && x.Field(":path") == pb.GRPCInferenceService_ModelInfer_FullMethodName
	if who.denied == nil {
		c.know(who.tenant)
		if isUnaryQuery && x.MayTurnAway() && c.turnsAway(who.tenant) {
			g.refusals[wire.Unavailable].Add(1)
			c.noteStatus(codes.Unavailable)
			x.TurnAway(c.appendLoadReport(slices.Clip(grpcTurnedAway)))
			return nil
		}
	}
	var base *call
	var unary *unaryCall
	if isUnaryQuery {
		unary = c.front.spareCalls.Get()
		base = &unary.own
	} else {
		base = new(call)
	}
	base.exchange, base.conn, base.identity = x, c, *who
	base.sending.earliest = x.Earliest()
	if !c.http1 { // which has one request at a time, so that MaxRESTConns bounds them
		var hasRoom bool
		if base.denied == nil {
			hasRoom = base.chargeTo(base.tenant, bytes)
		} else {
			// An xDS caller that is displaced asks again at once, and would displace the next. One that is refused waits first.
			churns := c.loneCall != nil && x.Field(":path") == xds.Method && c.front.wouldDisplaceAnEqual(c)
			hasRoom = !churns && c.front.lodge(base)
		}
		if !hasRoom {
			g.refusals[wire.Unavailable].Add(1)
			x.Refuse()
			return nil
		}
		base.bytes = bytes
	}
	if c.listener == g.grpc {
		return g.openGRPC(base, unary)
	}
	return g.openREST(base)
}

// authorize returns why the call isn't served, if it needs a token.
func (c *call) authorize() *failure {
	if c.denied != nil {
		return c.denied
	}
	if c.informs {
		return unavailable.because(causeNoConfiguration)
	}
	return c.conn.bind(c.tenant)
}

// authorizeQuery is authorize for a call that brings queries.
func (c *call) authorizeQuery() *failure {
	if f := c.queryDenied(); f != nil {
		return f
	}
	return c.conn.bind(c.tenant)
}

// chargeTo counts that many bytes as the tenant's, if there is room.
func (c *call) chargeTo(t *tenant, bytes int64) bool {
	if !(account{t, c.conn.sender}).fits(callsBytes, bytes, c.conn.front.g.calls.Load(), memory.Bound[int64](MaxCallBytes)) {
		t.refused.Add(1)
		return false
	}
	c.payer = t
	c.count(bytes)
	return true
}

// grow counts more bytes for a call that has been charged, which it may hold for as long as it likes, if there is room.
func (c *call) grow(more int64) *failure {
	g, a := c.conn.front.g, account{c.payer, c.conn.sender}
	if !a.fits(callsBytes, more, g.calls.Load(), memory.Bound[int64](MaxCallBytes)) ||
		!a.fits(streamsBytes, more, g.lasting.Load(), memory.Bound[int64](maxStreamBytes)) {
		c.payer.refused.Add(1)
		return g.refused(unavailable.because("this server has too many calls open, and this caller has its share of them"))
	}
	c.resize(more)
	c.lasting += more
	c.countLasting(more)
	return nil
}

func (c *call) countLasting(bytes int64) {
	if c.payer != nil && bytes != 0 {
		c.conn.front.g.lasting.Add(bytes)
		account{c.payer, c.conn.sender}.add(streamsBytes, bytes)
	}
}

// passTo has the call's bytes count for another tenant, or for none.
func (c *call) passTo(t *tenant) {
	c.count(-c.bytes)
	c.countLasting(-c.lasting)
	c.payer = t
	c.count(c.bytes)
	c.countLasting(c.lasting)
}

// resize is grow whether or not there is room, or by less than nothing.
func (c *call) resize(more int64) {
	c.bytes += more
	c.count(more)
}

func (c *call) count(bytes int64) {
	if c.payer != nil {
		c.conn.front.g.calls.Add(bytes)
		account{c.payer, c.conn.sender}.add(callsBytes, bytes)
	}
}

// dropArriving gives up the job whose body is on its way.
func (c *call) dropArriving() {
	if c.arriving != nil {
		c.arriving.request.meter.release()
		c.conn.front.g.unread.Add(-1)
		c.arriving = nil
	}
}

// Done implements httploop.Receiver, with the methods below. A job that has been submitted runs its course.
func (c *call) Done() {
	c.done.Store(true)
	c.dropArriving()
	c.passTo(nil)
	c.conn.front.dislodge(c)
}

func (*call) Body([]byte) {}
func (*call) BodyEnd()    {}
func (*call) Deaf()       {}
