package stock

import (
	"net/netip"
	"time"

	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"larkspur/internal/base/node"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/internal/serve/route"
	"larkspur/lab/virtual/grpcgo"
)

// simulatedChannel is channel in virtual time.
type simulatedChannel struct {
	*grpcgo.Channel
	caller    *Caller
	endpoints map[netip.AddrPort]*endpoint // with one at the zero address, for calls that reach no gateway
	ready     bool
}

func newSimulatedChannel(c *Caller) *simulatedChannel {
	ch := &simulatedChannel{caller: c, endpoints: map[netip.AddrPort]*endpoint{{}: {caller: c}}}
	o := grpcgo.Options{Target: c.target(), Zone: c.opts.Zone, Connect: connectParams(), Window: windowBytes}
	for _, e := range c.xdsServers() {
		o.Servers, ch.endpoints[e.addrPort()] = append(o.Servers, e.addrPort()), e
	}
	if c.bearer != "" {
		o.Metadata = []hpack.HeaderField{{Name: "authorization", Value: c.bearer}}
	}
	ch.Channel = grpcgo.NewChannel(c.opts.Simulation.Process, o)
	ch.askIfReady()
	return ch
}

func (ch *simulatedChannel) askIfReady() {
	rpc := &grpcgo.Call{Method: pb.GRPCInferenceService_ServerReady_FullMethodName, Handler: readiness{ch}, Deadline: ch.caller.env.Now() + dialTimeout}
	rpc.Send()
	rpc.CloseSend()
	ch.Start(rpc)
}

// readiness takes the answer to ServerReady.
type readiness struct{ *simulatedChannel }

func (r readiness) Message(b []byte) {
	var answer pb.ServerReadyResponse
	r.ready = proto.Unmarshal(b, &answer) == nil && answer.GetReady()
}

func (r readiness) Ended(codes.Code, string) {
	if !r.ready {
		r.caller.timerAt(r.caller.env.Now()+probeEvery, r.askIfReady)
	}
}

func (ch *simulatedChannel) settled() bool { return ch.ready }

func (*simulatedChannel) close() {} // it ends with its world

// protoParts returns the same bytes as marshalling c.proto(), without copying the raw tensors, which come last.
func (c *call) protoParts() [][]byte {
	const rawInputContents = 7
	request := c.proto()
	raw := request.GetRawInputContents()
	request.RawInputContents = nil
	head, _ := proto.MarshalOptions{Deterministic: true}.MarshalAppend(make([]byte, 0, 256), request) // our strings are all UTF-8
	parts := make([][]byte, 0, 2*len(raw))
	for _, tensor := range raw {
		head = protowire.AppendVarint(protowire.AppendTag(head, rawInputContents, protowire.BytesType), uint64(len(tensor)))
		parts, head = append(parts, head, tensor), head[len(head):]
	}
	return parts
}

// simulatedUnary is unary in virtual time.
type simulatedUnary struct{ *simulatedChannel }

// unaryRPC implements grpcgo.Handler.
type unaryRPC struct {
	grpcgo.Call
	channel *simulatedChannel
	query   *call
	result  *route.Result
}

func (u *simulatedUnary) start(c *call) {
	c.keep()
	rpc := &unaryRPC{channel: u.simulatedChannel, query: c}
	rpc.Method, rpc.Handler, rpc.Deadline = pb.GRPCInferenceService_ModelInfer_FullMethodName, rpc, u.caller.onLoop(c.giveUp)
	rpc.Send(c.protoParts()...)
	rpc.CloseSend()
	u.Start(&rpc.Call)
}

func (r *unaryRPC) Message(b []byte) {
	answer := new(pb.ModelInferResponse)
	_ = proto.Unmarshal(b, answer) // one that can't be read has no ID, which counts as wrong
	r.result = r.query.fromProto(answer)
}

func (r *unaryRPC) Ended(code codes.Code, text string) {
	if code != codes.OK || r.result == nil {
		r.result = failed(text)
	}
	r.channel.endpoints[r.Peer()].finish(r.query, r.result)
	r.query.recycle()
}

// simulatedStreaming is streaming in virtual time.
type simulatedStreaming struct {
	*simulatedChannel
	current [openStreams]*streamRPC
}

// streamRPC implements grpcgo.Handler.
type streamRPC struct {
	grpcgo.Call
	channel *simulatedChannel
	retired bool          // it takes no more queries
	giveUp  time.Duration // the latest of its calls'
	cancel  node.Timer
	all     []*streamed
	sent    int // of those
	waiting unanswered
}

func (t *simulatedStreaming) start(c *call) {
	c.keep()
	caller := t.caller
	current := &t.current[streamAt(caller.env.Now())]
	opens := *current == nil || (*current).retired
	if opens {
		s := &streamRPC{channel: t.simulatedChannel, waiting: unanswered{}}
		s.Method, s.Handler, s.Drained = pb.GRPCInferenceService_ModelStreamInfer_FullMethodName, s, s.write
		s.cancel, *current = caller.timerAt(caller.env.Now()+streamLife, s.retire), s
	}
	s, sc := *current, &streamed{call: c}
	timeout := caller.timerAt(caller.onLoop(c.giveUp), func() { s.end(sc, lost()) })
	sc.stopTimeout = func() { timeout.Set(node.Never) }
	s.all, s.giveUp = append(s.all, sc), max(s.giveUp, caller.onLoop(c.giveUp))
	if opens {
		t.Start(&s.Call)
	}
	s.write()
}

// write sends the calls that haven't timed out, as far as the library takes them.
func (s *streamRPC) write() {
	for ; s.sent < len(s.all) && !s.Full(); s.sent++ {
		if sc := s.all[s.sent]; !sc.ended {
			s.waiting.add(sc)
			s.Send(sc.protoParts()...)
		}
	}
	if s.retired && s.sent == len(s.all) {
		s.CloseSend()
	}
}

// retire is as streaming.retire.
func (s *streamRPC) retire() {
	caller := s.channel.caller
	s.retired = true
	s.write()
	s.cancel = caller.timerAt(max(s.giveUp, caller.env.Now()+streamLife), func() { s.Cancel(codes.Canceled) })
}

func (s *streamRPC) end(sc *streamed, r *route.Result) { sc.end(s.channel.endpoints[s.Peer()], r) }

func (s *streamRPC) Message(b []byte) {
	answer := new(pb.ModelStreamInferResponse)
	_ = proto.Unmarshal(b, answer) // one that can't be read has no ID, which counts as a stray
	s.waiting.answer(s.channel.endpoints[s.Peer()], answer)
}

func (s *streamRPC) Ended(_ codes.Code, text string) {
	s.retired = true
	s.cancel.Set(node.Never)
	for _, sc := range s.all {
		if !sc.ended {
			s.end(sc, failed(text))
		}
	}
}
