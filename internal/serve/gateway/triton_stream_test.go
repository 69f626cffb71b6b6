package gateway_test

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/gateway"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/lab/tiny"
)

func TestAStreamsErrorIsAsTritonsClientsExpectIt(t *testing.T) {
	service := dialGRPC(t, start(t, tiny.Options{}).Dispatchers[0], insecure.NewCredentials())
	stream, _ := service.ModelStreamInfer(metadata.AppendToOutgoingContext(t.Context(), "triton_grpc_error", "true"))
	query := message("a")
	query.ModelName, query.Inputs = "two-tower", nil
	_ = stream.Send(query)
	_ = stream.CloseSend()
	r, err := stream.Recv()
	if got := r.GetInferResponse(); got.GetModelName() != "two-tower" || !got.GetParameters()["triton_final_response"].GetBoolParam() {
		t.Errorf("the answer is %v, %v", r, err)
	}
	if _, err := stream.Recv(); status.Code(err) != codes.InvalidArgument {
		t.Errorf("the stream ended with %v", err)
	}
}

func TestAHalfClosedStreamEndsWithItsQuerysError(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		h := &hoarder{jobs: make(chan *gateway.Job, 1)}
		d := before(t, func(loop node.Env) gateway.Backend { h.loop = loop; return h })
		service := dialGRPC(t, d, insecure.NewCredentials())
		stream := orPanic(service.ModelStreamInfer(metadata.AppendToOutgoingContext(t.Context(), "triton_grpc_error", "true")))
		j := h.send(t, stream, 1, time.Minute)
		_ = stream.CloseSend()
		for range 2 { // the close has then been read
			orPanic(service.ServerLive(t.Context(), &pb.ServerLiveRequest{}))
		}
		h.loop.Post(func() { j.Refuse(wire.Overloaded, nil) })
		orPanic(stream.Recv())
		if _, err := stream.Recv(); status.Code(err) != codes.ResourceExhausted {
			t.Errorf("the stream ended with %v", err)
		}
	})
}
