package oip

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "larkspur/internal/serve/oip/inference"
)

func usualMessage(parameters map[string]*pb.InferParameter, outputs ...*pb.ModelInferRequest_InferRequestedOutputTensor) []byte {
	b, _ := proto.MarshalOptions{Deterministic: true}.Marshal(&pb.ModelInferRequest{
		ModelName: "ranker", ModelVersion: "2", Id: "é", Parameters: parameters, Outputs: outputs,
		Inputs: []*pb.ModelInferRequest_InferInputTensor{
			{Name: "shopper", Datatype: "UINT64", Shape: []int64{1}}, {Name: "own", Datatype: "UINT8", Shape: []int64{130, 1}},
		},
		RawInputContents: [][]byte{make([]byte, 8), make([]byte, 130)},
	})
	return b
}

func FuzzTheUsualMessageIsScannedAsItIsWeighedAndRead(f *testing.F) {
	integer := &pb.InferParameter{ParameterChoice: &pb.InferParameter_Int64Param{Int64Param: 60000}}
	word := &pb.InferParameter{ParameterChoice: &pb.InferParameter_StringParam{StringParam: "0.5"}}
	for _, b := range [][]byte{
		usualMessage(nil),
		usualMessage(map[string]*pb.InferParameter{"timeout": integer, "sent_at": integer, "shopper": integer, "own": integer}),
		usualMessage(map[string]*pb.InferParameter{"least_scored": word, "traceparent": word}, &pb.ModelInferRequest_InferRequestedOutputTensor{Name: "scores"}),
	} {
		if _, usual := ScanProto(new(Request), b); !usual {
			f.Errorf("%q isn't taken for usual", b)
		}
		for i := range b { // so that a run without fuzzing meets a fault at every byte
			f.Add(b[:i+1])
			f.Add(append(append(b[:i:i], b[i]^byte(1<<(i%8))), b[i+1:]...))
		}
	}
	scanned := new(Request) // reused, as a gateway's is
	f.Fuzz(func(t *testing.T, b []byte) {
		defer scanned.Reset()
		got, usual := ScanProto(scanned, b)
		if !usual {
			return
		}
		weight, err := WeighProto(b)
		if want := (Scanned{weight, ProtoText(b)}); err != nil || got != want {
			t.Fatalf("scanned as %+v, and weighed as %+v: %v", got, want, err)
		}
		if read, err := ReadProto(b); err != nil || fmt.Sprint(scanned) != fmt.Sprint(read) {
			t.Fatalf("scanned as %+v, and read as %+v: %v", scanned, read, err)
		}
	})
}
