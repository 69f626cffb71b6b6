package gateway

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"larkspur/internal/base/process"
	pb "larkspur/internal/serve/oip/inference"
)

// The gRPC calls that aren't queries are served by generated handlers, and by grpc-go's health and reflection services.

// maxOtherBytes bounds their messages, which hold a name or two. Queries have MaxBodyBytes.
const maxOtherBytes = 4 << 10

var errOtherTooLarge = status.Errorf(codes.ResourceExhausted, "a message that isn't a query may have %d bytes", maxOtherBytes)

// services implements reflection.GRPCServer.
type services struct {
	methods map[string]*method // by path
	info    map[string]grpc.ServiceInfo
}

// method is either unary or a stream.
type method struct {
	server  any
	unary   grpc.MethodHandler
	stream  *grpc.StreamDesc
	inquiry bool
}

func (g *Gateway) newServices() services {
	s := services{methods: map[string]*method{}, info: map[string]grpc.ServiceInfo{}}
	pb.RegisterGRPCInferenceServiceServer(s, service{g: g})
	grpc_health_v1.RegisterHealthServer(s, probedHealth{g.health, g})
	reflection.Register(s)
	s.methods[pb.GRPCInferenceService_ModelConfig_FullMethodName].inquiry = true
	s.methods[pb.GRPCInferenceService_ModelStatistics_FullMethodName].inquiry = true
	s.methods[pb.GRPCInferenceService_RepositoryIndex_FullMethodName].inquiry = true
	return s
}

func (s services) RegisterService(d *grpc.ServiceDesc, server any) {
	s.info[d.ServiceName] = grpc.ServiceInfo{Metadata: d.Metadata}
	for _, m := range d.Methods {
		s.methods["/"+d.ServiceName+"/"+m.MethodName] = &method{server: server, unary: m.Handler}
	}
	for _, m := range d.Streams {
		s.methods["/"+d.ServiceName+"/"+m.StreamName] = &method{server: server, stream: &m}
	}
}

func (s services) GetServiceInfo() map[string]grpc.ServiceInfo { return s.info }

// serviceCall is one such call. A stream's handler has a goroutine, and the call is its grpc.ServerStream.
type serviceCall struct {
	grpcCall
	method  *method
	message []byte
	inbox   chan []byte
	ctx     context.Context //nolint:containedctx // it lives no longer than its call
	cancel  func()
	changed process.Signal // wakes the handler to look at inbox, ctx and sent again
	sent    atomic.Bool    // its latest message has left
}

// changedKey finds serviceCall.changed in the call's context. That is all that a generated handler passes on.
type changedKey struct{}

func newServiceCall(call grpcCall, m *method) *serviceCall {
	c := &serviceCall{grpcCall: call, method: m, inbox: make(chan []byte, 1), changed: call.conn.front.g.process.NewSignal()}
	c.conn.spend(otherCallWork)
	c.ctx, c.cancel = context.WithCancel(context.WithValue(context.Background(), changedKey{}, c.changed))
	if m.stream == nil {
		return c
	}
	if m.stream.ClientStreams {
		c.inbox = make(chan []byte, windowBytes/maxOtherBytes)
	}
	c.conn.front.streams.Add(c)
	c.conn.front.g.process.Go(func() {
		err := m.stream.Handler(m.server, c)
		c.conn.front.loop.Post(func() { c.finish(err) })
	})
	return c
}

func (c *serviceCall) Body(b []byte)  { c.split(b, c) }
func (*serviceCall) takes() bool      { return true }
func (c *serviceCall) piece(b []byte) { c.message = append(c.message, b...) }

func (c *serviceCall) begin(size int64) {
	c.exchange.Expect(true)
	if size > maxOtherBytes {
		c.finish(errOtherTooLarge)
	}
}

func (c *serviceCall) end() {
	c.conn.spend(c.workOfMessage())
	message, err := c.inflated()
	c.message = nil
	switch streaming := c.method.stream != nil && c.method.stream.ClientStreams; {
	case err != nil:
		c.finish(status.Error(codes.Internal, "a message can't be decompressed: "+err.Error()))
	case len(message) > maxOtherBytes:
		c.finish(errOtherTooLarge)
	case len(c.inbox) < cap(c.inbox):
		c.inbox <- message
		c.changed.Raise()
		c.exchange.Expect(!streaming)
	case streaming:
		c.finish(status.Error(codes.ResourceExhausted, "too many messages wait for their answers to be read"))
	default:
		c.finish(errNotOne)
	}
}

// workOfMessage estimates the CPU that the message which has come will take, with its answer.
func (c *serviceCall) workOfMessage() time.Duration {
	const reflectionWork, inflaterWork = 100 * time.Microsecond, 20 * time.Microsecond
	size := time.Duration(len(c.message))
	work := size * slowestDecoding
	if c.compression() != "" {
		work = inflaterWork + size*slowestInflation
	}
	if c.method.stream != nil && c.method.stream.ClientStreams {
		work += reflectionWork
	}
	return work
}

func (c *serviceCall) inflated() ([]byte, error) {
	if c.compression() == "" {
		return c.message, nil
	}
	r, err := inflate(bytes.NewReader(c.message), c.compression())
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(r, maxOtherBytes+1))
}

func (c *serviceCall) BodyEnd() {
	close(c.inbox)
	c.changed.Raise()
	switch {
	case c.prefixed > 0:
		c.finish(errCutShort)
	case c.method.stream != nil:
	case len(c.inbox) == 0:
		c.finish(errNotOne)
	case c.method.inquiry:
		var err error
		c.inquire(func() (message []byte, _ *failure) {
			message, err = c.appendAnswer(make([]byte, prefixBytes))
			return message, nil
		}, func(message []byte, f *failure) { c.conclude(message, cmp.Or(f.status(), err)) })
	default:
		c.conclude(c.appendAnswer(c.newMessage()))
	}
}

// appendAnswer runs a unary method.
func (c *serviceCall) appendAnswer(b []byte) ([]byte, error) {
	answer, err := c.method.unary(c.method.server, c.ctx, c.RecvMsg, nil)
	if err != nil {
		return nil, err
	}
	return proto.MarshalOptions{}.MarshalAppend(b, answer.(proto.Message))
}

// conclude ends a unary call with its message, or its error.
func (c *serviceCall) conclude(message []byte, err error) {
	if err == nil {
		c.send(message, nil)
	}
	c.finish(err)
}

func (c *serviceCall) Deaf() {
	c.finish(unavailable.because("the answers on this stream were not read").status())
}

func (c *serviceCall) drain() { c.finish(unavailable.because("this server is stopping").status()) }

func (c *serviceCall) Done() {
	c.conn.front.streams.Remove(c)
	c.cancel()
	c.changed.Raise()
	c.call.Done()
}

// Left implements httploop.Waiter, for SendMsg.
func (c *serviceCall) Left() {
	c.sent.Store(true)
	c.changed.Raise()
}

func (c *serviceCall) RecvMsg(m any) error {
	for ; c.ctx.Err() == nil; c.changed.Wait(process.Forever) {
		select {
		case message, ok := <-c.inbox:
			if !ok {
				return io.EOF
			}
			if err := proto.Unmarshal(message, m.(proto.Message)); err != nil {
				return status.Error(codes.Internal, "a message can't be decoded: "+err.Error())
			}
			return nil
		default:
		}
	}
	return c.ctx.Err()
}

// SendMsg returns once the message has left.
func (c *serviceCall) SendMsg(m any) error {
	message, err := proto.Marshal(m.(proto.Message))
	if err != nil || c.ctx.Err() != nil {
		return cmp.Or(err, c.ctx.Err())
	}
	c.conn.front.loop.Post(func() { c.send(append(c.newMessage(), message...), c) })
	for ; c.ctx.Err() == nil; c.changed.Wait(process.Forever) {
		if c.sent.Swap(false) {
			return nil
		}
	}
	return c.ctx.Err()
}

func (c *serviceCall) Context() context.Context { return c.ctx }

// None of the services sends metadata.
func (*serviceCall) SetHeader(metadata.MD) error  { return nil }
func (*serviceCall) SendHeader(metadata.MD) error { return nil }
func (*serviceCall) SetTrailer(metadata.MD)       {}
