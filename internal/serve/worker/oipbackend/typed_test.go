package oipbackend_test

import (
	"encoding/json"
	"net/http"
	"testing"

	"larkspur/internal/serve/oip"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/lab/tiny"
)

func TestTypedContentsAreAnsweredRawUnlessTheServerAnswersInKind(t *testing.T) {
	t.Parallel()
	for server, raw := range map[string]bool{"triton": true, "another": true, "mlserver": false, "kserve": false} {
		runInVirtualTime(t, server, func(t *testing.T) {
			s := scaled(2)
			s.before = func(w http.ResponseWriter, r *http.Request, _ []oip.Tensor) bool {
				return r.URL.Path == "/v2" && json.NewEncoder(w).Encode(map[string]string{"name": server}) == nil
			}
			f := newFront(t, serve(t, s).url).await(features(1, 1))
			service := dialGRPC(t, f.cluster.Dispatchers[0].GRPC)
			ids := &pb.InferTensorContents{Uint64Contents: []uint64{7}}
			inputs := []*pb.ModelInferRequest_InferInputTensor{
				{Name: "features", Datatype: "FP32", Shape: []int64{1, 2}, Contents: &pb.InferTensorContents{Fp32Contents: []float32{3, 0}}},
				{Name: "shopper", Datatype: "UINT64", Shape: []int64{1}, Contents: ids},
				{Name: "products", Datatype: "UINT64", Shape: []int64{1}, Contents: ids},
			}
			for _, request := range []*pb.ModelInferRequest{{ModelName: s.name, Inputs: inputs[:1]}, {ModelName: "ranker", Inputs: inputs}} {
				var r *pb.ModelInferResponse
				var err error
				tiny.Eventually(t, "the gateway answers", func() bool {
					r, err = service.ModelInfer(t.Context(), request)
					return err == nil
				})
				got, err := oip.OutputsFromProto(r)
				f.expect("the answer", scoresOf([]float32{6}), got, err)
				if isRaw := len(r.GetRawOutputContents()) > 0; isRaw != raw || isRaw != (r.GetOutputs()[0].GetContents() == nil) {
					t.Errorf("%s answers %v", request.GetModelName(), r)
				}
			}
		})
	}
}
