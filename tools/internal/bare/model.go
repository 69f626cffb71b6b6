package bare

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"larkspur/internal/base/wire"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/lab/twotower"
)

const idBytes = 8

// Model takes raw tensors only, with one shopper for the call or one for each row. It runs any number of calls at once.
type Model struct {
	pb.UnimplementedGRPCInferenceServiceServer
	Features int           // of each product, as its metadata declares them
	Delay    time.Duration // that each call takes at least
	// Versions, if set, has the version that scores each model name. Answers then say so in their parameters, as a gateway's do.
	// Any other name gets the default model's scores.
	Versions map[string]wire.Model
}

func (*Model) ServerReady(context.Context, *pb.ServerReadyRequest) (*pb.ServerReadyResponse, error) {
	return &pb.ServerReadyResponse{Ready: true}, nil
}

func (*Model) ServerMetadata(context.Context, *pb.ServerMetadataRequest) (*pb.ServerMetadataResponse, error) {
	return &pb.ServerMetadataResponse{Name: "bare-grpc"}, nil
}

func (*Model) ModelReady(context.Context, *pb.ModelReadyRequest) (*pb.ModelReadyResponse, error) {
	return &pb.ModelReadyResponse{Ready: true}, nil
}

func (m *Model) ModelMetadata(_ context.Context, r *pb.ModelMetadataRequest) (*pb.ModelMetadataResponse, error) {
	type spec = pb.ModelMetadataResponse_TensorMetadata
	inputs := []*spec{{Name: "shopper", Datatype: "UINT64", Shape: []int64{-1}}, {Name: "products", Datatype: "UINT64", Shape: []int64{-1}}}
	if m.Features > 0 {
		inputs = append(inputs, &spec{Name: "features", Datatype: "FP32", Shape: []int64{-1, int64(m.Features)}})
	}
	return &pb.ModelMetadataResponse{Name: r.GetName(), Inputs: inputs, Outputs: []*spec{{Name: "scores", Datatype: "FP32", Shape: []int64{-1}}}}, nil
}

func (m *Model) ModelInfer(_ context.Context, r *pb.ModelInferRequest) (*pb.ModelInferResponse, error) {
	ready := time.Now().Add(m.Delay)
	shoppers, products, features := input(r, "shopper"), input(r, "products"), input(r, "features")
	count := len(products) / idBytes
	if count == 0 || len(shoppers) != idBytes && len(shoppers) != idBytes*count {
		return nil, status.Error(codes.InvalidArgument, "it needs raw UINT64 products, and one shopper or one for each of them")
	}
	version := cmp.Or(m.Versions[r.GetModelName()], twotower.Model)
	scores, width := make([]byte, 0, 4*count), len(features)/count
	for from := 0; from < count; {
		rows := count
		if len(shoppers) > idBytes {
			rows = sameShopper(shoppers[idBytes*from:])
		}
		in := twotower.Input{
			Shopper: binary.LittleEndian.Uint64(shoppers[idBytes*from:]), RequestBytes: input(r, "request_bytes"), Count: rows,
			Products: twotower.Packed(products[idBytes*from:][:idBytes*rows], rows), Features: twotower.Packed(features[width*from:][:width*rows], rows),
		}
		scores = in.AppendScores(version, scores)
		from += rows
	}
	time.Sleep(time.Until(ready))
	answer := &pb.ModelInferResponse{
		ModelName: r.GetModelName(), ModelVersion: version.Version, Id: r.GetId(), RawOutputContents: [][]byte{scores},
		Outputs: []*pb.ModelInferResponse_InferOutputTensor{{Name: "scores", Datatype: "FP32", Shape: []int64{int64(count)}}},
	}
	if m.Versions != nil {
		answer.Parameters = map[string]*pb.InferParameter{
			"scored_by":       {ParameterChoice: &pb.InferParameter_StringParam{StringParam: version.String()}},
			"scored_products": {ParameterChoice: &pb.InferParameter_Int64Param{Int64Param: int64(count)}},
		}
	}
	return answer, nil
}

func input(r *pb.ModelInferRequest, name string) []byte {
	for i, t := range r.GetInputs() {
		if t.GetName() == name && i < len(r.GetRawInputContents()) {
			return r.GetRawInputContents()[i]
		}
	}
	return nil
}

// sameShopper returns how many rows in a row have the first one's shopper.
func sameShopper(shoppers []byte) (rows int) {
	for rest := shoppers; bytes.HasPrefix(rest, shoppers[:idBytes]); rest = rest[idBytes:] {
		rows++
	}
	return rows
}
