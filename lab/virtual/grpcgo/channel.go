// Package grpcgo models a grpc-go 1.86 channel with an xds:/// target, as events on a virtual node.
//
// The library itself can't run in the simulator, because the Go scheduler decides the order of its goroutines. This model speaks the
// same bytes, and has the behaviour that decides where and when a call arrives:
//
//   - transport.go: HTTP/2 flow control, the limit on streams, pings, GOAWAY and cancels.
//   - subchannel.go: connecting, and reconnecting with back-off.
//   - discovery.go: the xDS stream, and the choice of its server.
//   - balancer.go: priorities, weighted localities and outlier ejection.
//
// It leaves out TLS, retry policies, fallback between xDS servers, and whatever else of xDS our servers never send.
package grpcgo

import (
	"net/netip"
	"slices"
	"time"

	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"larkspur/internal/base/node"
	"larkspur/lab/cost"
	"larkspur/lab/virtual"
	"larkspur/lab/virtual/kernel"
)

// Options configure a Channel.
type Options struct {
	Target string // the NAME of xds:///NAME
	// Servers are the addresses that the xDS server's name resolves to, in order. Zone is the bootstrap file's.
	Servers []netip.AddrPort
	Zone    string
	// Connect is as in grpc.WithConnectParams, and Window as in grpc.WithStaticStreamWindowSize and WithStaticConnWindowSize.
	Connect grpc.ConnectParams
	Window  int
	// Metadata is sent with every call.
	Metadata []hpack.HeaderField
}

// Channel is a grpc.ClientConn. Use it on its process's main loop.
type Channel struct {
	loop     *virtual.Node
	process  *kernel.Process
	opts     Options
	balancer balancer
	queued   []*Call      // that wait for a connection
	written  []*transport // in this turn
}

// NewChannel starts to connect.
func NewChannel(p *kernel.Process, o Options) *Channel {
	ch := &Channel{loop: p.Main(), process: p, opts: o}
	ch.balancer.channel = ch
	ch.loop.EachTurn(ch.flush)
	discover(ch)
	return ch
}

// flush writes each connection once in a turn, as the library's writer does when calls are made together.
func (ch *Channel) flush() {
	for i := 0; i < len(ch.written); i++ { //nolint:intrange // a flush may add to it
		ch.written[i].flush()
	}
	clear(ch.written)
	ch.written = ch.written[:0]
}

// Handler receives a call's events. It may be called from inside Channel.Start.
type Handler interface {
	// Message delivers one, which is valid only during the call.
	Message(b []byte)
	// Ended is the last event. The text is empty unless the server gave the status.
	Ended(code codes.Code, text string)
}

// Call is one RPC. Set its exported fields before Channel.Start, and for a unary one also call Send and CloseSend.
type Call struct {
	Method  string
	Handler Handler
	// Deadline is on the loop's clock, or 0.
	Deadline time.Duration
	// Drained, if set, is called once all that has been sent has been given to the socket.
	Drained func()

	channel  *Channel
	timeout  node.Timer
	endpoint *endpoint // that was picked
	retried  bool
	ended    bool

	// parts are the messages so far, with their prefixes. They are kept until the call is committed, in case it is tried again.
	parts     [][]byte
	messages  int
	committed bool
	closed    bool // by CloseSend

	attempt
}

// Start picks a gateway for the call, or queues it until there is one.
func (ch *Channel) Start(c *Call) {
	c.channel = ch
	if c.Deadline > 0 {
		c.timeout = ch.loop.NewTimer(func() { c.Cancel(codes.DeadlineExceeded) })
		c.timeout.Set(c.Deadline)
	}
	ch.pick(c)
}

func (ch *Channel) pick(c *Call) {
	switch e, s := ch.balancer.pick(); {
	case c.ended:
	case s == connecting:
		ch.queued = append(ch.queued, c)
	case s == failing:
		c.end(codes.Unavailable, "")
	default:
		c.endpoint = e
		e.subchannel.transport.open(c)
	}
}

// pickAgain follows a change in the balancer.
func (ch *Channel) pickAgain() {
	queued := ch.queued
	ch.queued = nil
	for _, c := range queued {
		ch.pick(c)
	}
}

// Send queues a message, which is its parts joined. They must not change until the call has ended.
func (c *Call) Send(parts ...[]byte) {
	size := 0
	for _, p := range parts {
		size += len(p)
	}
	prefix := []byte{0, byte(size >> 24), byte(size >> 16), byte(size >> 8), byte(size)}
	c.parts = append(append(slices.Grow(c.parts, 1+len(parts)), prefix), parts...)
	c.unsent, c.messages = c.unsent+len(prefix)+size, c.messages+1
	if c.transport != nil {
		c.transport.activate(c)
	}
}

// CloseSend says that no more messages follow.
func (c *Call) CloseSend() {
	c.closed = true
	if c.transport != nil {
		c.transport.activate(c)
	}
}

// writeQuota is how many unsent bytes a stream may have before the library's SendMsg blocks.
const writeQuota = 64 << 10

// Full reports whether the library's SendMsg would block.
func (c *Call) Full() bool { return c.id == 0 || c.unsent >= writeQuota }

// Peer returns the address that the call was last sent to. It isn't valid if there is none.
func (c *Call) Peer() netip.AddrPort {
	if c.endpoint == nil {
		return netip.AddrPort{}
	}
	return c.endpoint.addr
}

// Cancel ends the call with that code, unless it has ended.
func (c *Call) Cancel(code codes.Code) {
	if c.transport != nil {
		c.transport.cancel(c)
	}
	c.end(code, "")
}

// unprocessed ends an attempt that the server is sure not to have acted on. The library then tries once more, even with retries
// turned off (gRFC A6).
func (c *Call) unprocessed() {
	if c.retried || c.committed || c.endpoint == nil {
		c.end(codes.Unavailable, "")
		return
	}
	c.endpoint.count(false)
	c.retried = true
	c.startAgain()
}

// startAgain picks anew for a call that no server has.
func (c *Call) startAgain() {
	c.endpoint, c.attempt = nil, attempt{}
	for _, p := range c.parts {
		c.unsent += len(p)
	}
	c.channel.pick(c)
}

func (c *Call) end(code codes.Code, text string) {
	if c.ended {
		return
	}
	c.ended = true
	if c.timeout != nil {
		c.timeout.Set(node.Never)
	}
	if c.endpoint != nil {
		c.endpoint.count(code == codes.OK)
	}
	c.Handler.Ended(code, text)
}

// chargeCalls charges both ends of the connection for the messages that are about to be written.
func (c *Call) chargeCalls(socket *kernel.Conn) {
	if c.endpoint == nil { // xDS's own
		return
	}
	for ; c.charged < c.messages; c.charged++ {
		socket.BeginCall()
		c.channel.loop.Charge(cost.Call, 1)
	}
}
