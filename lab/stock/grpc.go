package stock

import (
	"context"
	"strconv"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"larkspur/internal/serve/oip"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/internal/serve/route"
)

// unary makes a call for each query.
type unary struct{ *channel }

func newUnary(c *Caller) (*unary, error) {
	ch, err := newChannel(c)
	return &unary{ch}, err
}

func (u *unary) start(c *call) {
	request := encode(c.proto())
	if loop, ok := u.caller.env.(interface{ Carry(bytes int) }); ok {
		loop.Carry(len(request.bytes)) // the library's sockets aren't the loop's
	}
	u.caller.workers.run(func() { u.infer(c, request) })
}

func (u *unary) infer(c *call, request *encoded) {
	ctx, cancel := context.WithDeadline(u.ctx, c.giveUp)
	defer cancel()
	defer c.recycle()
	var picked peer.Peer
	answer := new(pb.ModelInferResponse)
	err := u.conn.Invoke(ctx, pb.GRPCInferenceService_ModelInfer_FullMethodName, request, answer, grpc.StaticMethod(), sendEncoded, grpc.Peer(&picked))
	if err != nil {
		u.endpointOf(&picked).finish(c, failedRPC(err))
	} else {
		u.endpointOf(&picked).finish(c, c.fromProto(answer))
	}
}

// proto returns the request as tritonclient sends it, with raw tensors.
func (c *call) proto() *pb.ModelInferRequest { return c.request.Proto() }

func (c *call) fromProto(p *pb.ModelInferResponse) *route.Result {
	var outputs []oip.Tensor
	if len(p.GetRawOutputContents()) > 0 {
		outputs, _ = oip.OutputsFromProto(p) // an answer without any counts as wrong
	}
	parameter := func(name string) string {
		value := p.GetParameters()[name]
		if number := value.GetInt64Param(); number != 0 {
			return strconv.FormatInt(number, 10)
		} else if value.GetBoolParam() {
			return "true"
		}
		return value.GetStringParam()
	}
	return c.predicted(p.GetId(), p.GetModelVersion(), parameter, outputs)
}

func failedRPC(err error) *route.Result { return failed(status.Convert(err).Message()) }
