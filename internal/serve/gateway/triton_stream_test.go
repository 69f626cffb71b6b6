package gateway_test

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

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
