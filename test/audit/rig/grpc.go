package rig

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "larkspur/internal/serve/oip/inference"
	"larkspur/test/audit/judge"
)

// failures are the table in docs/api.md. A unary call must match both the text and the code.
var failures = []struct {
	prefix  string
	code    codes.Code
	outcome judge.Outcome
}{
	{"overloaded", codes.ResourceExhausted, judge.Overloaded},
	{"deadline exceeded", codes.DeadlineExceeded, judge.DeadlineExceeded},
	{"duplicate ID", codes.AlreadyExists, judge.Duplicate},
	{"unavailable", codes.Unavailable, judge.Unavailable},
	{"invalid", codes.InvalidArgument, judge.Invalid},
	{"model error", codes.Internal, judge.ModelError},
}

func (q *query) proto() *pb.ModelInferRequest {
	r := &pb.ModelInferRequest{ModelName: q.route(), ModelVersion: q.version, Id: q.name(), Parameters: map[string]*pb.InferParameter{
		"timeout": {ParameterChoice: &pb.InferParameter_Int64Param{Int64Param: q.deadline.Microseconds()}},
	}}
	for i, ids := range [][]uint64{q.shoppers(), q.products} {
		input := &pb.ModelInferRequest_InferInputTensor{Name: [...]string{"shopper", "products"}[i], Datatype: "UINT64", Shape: []int64{int64(len(ids))}}
		r.Inputs = append(r.Inputs, input)
		if q.shopper%2 == 0 {
			input.Contents = &pb.InferTensorContents{Uint64Contents: ids}
		} else {
			r.RawInputContents = append(r.RawInputContents, rawIDs(ids...))
		}
	}
	if q.features != nil {
		input := &pb.ModelInferRequest_InferInputTensor{Name: "features", Datatype: "FP64", Shape: []int64{int64(len(q.features)), 1}}
		r.Inputs = append(r.Inputs, input)
		if q.shopper%2 == 0 {
			input.Contents = &pb.InferTensorContents{Fp64Contents: q.features}
		} else {
			r.RawInputContents = append(r.RawInputContents, rawFloats(q.features))
		}
	}
	return r
}

func fromProto(p *pb.ModelInferResponse) reply {
	r := reply{dispatcher: p.GetParameters()["dispatcher"].GetStringParam(), id: p.GetId()}
	r.model = named(p.GetParameters()["scored_by"].GetStringParam(), p.GetModelVersion())
	r.version, _ = strconv.ParseUint(p.GetParameters()["config_version"].GetStringParam(), 10, 64) // 0 means none
	for _, output := range p.GetOutputs() {
		c := output.GetContents()
		r.scores = slices.Concat(r.scores, widen(c.GetFp32Contents()), c.GetFp64Contents(), floats(output.GetDatatype(), slices.Concat(p.GetRawOutputContents()...)))
	}
	return r
}

// fromFailure reads an error. One on a stream has no code, so it passes codes.OK.
func fromFailure(text string, code codes.Code) reply {
	for _, f := range failures {
		if strings.HasPrefix(text, f.prefix) && (code == codes.OK || code == f.code) {
			return reply{outcome: f.outcome, text: text}
		}
	}
	return reply{outcome: judge.Broken, text: text}
}

func (g *gateway) signed(ctx context.Context) context.Context {
	if g.token == "" {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+g.token)
}

func (g *gateway) unary(ctx context.Context, q *query) reply {
	response, err := g.rpc.ModelInfer(g.signed(ctx), q.proto())
	switch {
	case err == nil:
		return fromProto(response)
	case ctx.Err() != nil:
		return broken(ctx, err)
	}
	return fromFailure(status.Convert(err).Message(), status.Code(err))
}

// stream is one ModelStreamInfer call. Attempts of one ID on it are alike, so any may take any reply.
type stream struct {
	call    pb.GRPCInferenceService_ModelStreamInferClient
	sending sync.Mutex
	backlog *backlog
	mu      sync.Mutex
	waiting map[string][]chan reply // nil once the stream has ended
}

func (g *gateway) openStream() (*stream, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.stream != nil {
		return g.stream, nil
	}
	g.backlog.Store(new(backlog))
	call, err := g.rpc.ModelStreamInfer(g.signed(g.cluster.ctx))
	if err == nil {
		g.stream = &stream{call: call, backlog: g.backlog.Load(), waiting: map[string][]chan reply{}}
		go g.receive(g.stream)
	}
	return g.stream, err
}

func (g *gateway) streamed(ctx context.Context, q *query) reply {
	s, err := g.openStream()
	if err != nil {
		return broken(ctx, err)
	}
	connected(ctx)
	answer := make(chan reply, 1)
	s.mu.Lock()
	if s.waiting == nil {
		s.mu.Unlock()
		return reply{outcome: judge.Unavailable, text: "the stream had ended"}
	}
	s.waiting[q.name()] = append(s.waiting[q.name()], answer)
	s.mu.Unlock()
	const prefixBytes = 5
	request := q.proto()
	var written atomic.Int64
	s.sending.Lock()
	s.backlog.add(prefixBytes+proto.Size(request), func() { written.Store(int64(g.cluster.now())) })
	_ = s.call.Send(request) // Recv tells why
	s.sending.Unlock()
	select {
	case r := <-answer:
		r.written = time.Duration(written.Load())
		return r
	case <-ctx.Done():
		return broken(ctx, nil)
	}
}

func (g *gateway) receive(s *stream) {
	message, err := s.call.Recv()
	for ; err == nil; message, err = s.call.Recv() {
		r, id := fromProto(message.GetInferResponse()), message.GetInferResponse().GetId()
		if text := message.GetErrorMessage(); text != "" {
			r = fromFailure(text, codes.OK)
		}
		s.mu.Lock()
		if waiting := s.waiting[id]; len(waiting) == 0 {
			g.cluster.Complain("1.one-response", "a stream from %s brought a reply to %q, which wasn't open", g.Name, id)
		} else {
			waiting[0] <- r
			s.waiting[id] = waiting[1:]
		}
		s.mu.Unlock()
	}
	g.mu.Lock()
	g.stream = nil
	g.mu.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, waiting := range s.waiting {
		for _, answer := range waiting {
			answer <- fromFailure(status.Convert(err).Message(), status.Code(err))
		}
	}
	s.waiting = nil
}
