package oip

import (
	"fmt"
	"slices"
	"strings"

	"larkspur/internal/base/tensor"
	pb "larkspur/internal/serve/oip/inference"
)

// This file has what only the caller of a model needs.

// Proto returns the request in gRPC form. Its tensors are raw, as tritonclient sends them, and aren't copied.
func (r *Request) Proto() *pb.ModelInferRequest {
	p := &pb.ModelInferRequest{
		ModelName: r.Model, ModelVersion: r.Version, Id: r.ID,
		Inputs: make([]*pb.ModelInferRequest_InferInputTensor, len(r.Inputs)), RawInputContents: make([][]byte, len(r.Inputs)),
	}
	p.Parameters = protoParameters(r.Parameters)
	if r.Timeout > 0 {
		setInteger(p, "timeout", r.Timeout.Microseconds())
	}
	if !r.SentAt.IsZero() {
		setInteger(p, "sent_at", r.SentAt.UnixMicro())
	}
	if r.Top > 0 {
		setInteger(p, "top_products", int64(r.Top))
	}
	if r.LeastScored > 0 {
		setParameter(p, "least_scored", &pb.InferParameter{ParameterChoice: &pb.InferParameter_DoubleParam{DoubleParam: r.LeastScored}})
	}
	for i, t := range r.Inputs {
		p.Inputs[i] = &pb.ModelInferRequest_InferInputTensor{Name: t.Name, Datatype: string(t.Datatype), Shape: t.Shape, Parameters: protoParameters(t.Parameters)}
		p.RawInputContents[i] = t.Raw
	}
	for _, name := range r.Outputs {
		p.Outputs = append(p.Outputs, &pb.ModelInferRequest_InferRequestedOutputTensor{Name: name, Parameters: protoParameters(r.OutputParameters[name])})
	}
	return p
}

func setInteger(p *pb.ModelInferRequest, name string, value int64) {
	setParameter(p, name, &pb.InferParameter{ParameterChoice: &pb.InferParameter_Int64Param{Int64Param: value}})
}

func setParameter(p *pb.ModelInferRequest, name string, value *pb.InferParameter) {
	if p.Parameters == nil {
		p.Parameters = map[string]*pb.InferParameter{}
	}
	p.Parameters[name] = value
}

// ResponseFromProto converts a gRPC answer, whose tensors may be raw or typed.
func ResponseFromProto(p *pb.ModelInferResponse) (*Response, error) {
	outputs, err := OutputsFromProto(p)
	if err != nil {
		return nil, err
	}
	r := &Response{Model: p.GetModelName(), Version: p.GetModelVersion(), ID: p.GetId(), Outputs: outputs}
	r.Parameters = passingFromProto(p.GetParameters())
	slices.SortFunc(r.Parameters, func(a, b Parameter) int { return strings.Compare(a.Name, b.Name) })
	return r, nil
}

// OutputsFromProto converts only the tensors of a gRPC answer.
func OutputsFromProto(p *pb.ModelInferResponse) ([]Tensor, error) {
	outputs, raws := p.GetOutputs(), p.GetRawOutputContents()
	if len(raws) > 0 && len(raws) != len(outputs) {
		return nil, fmt.Errorf("there are %d outputs and %d raw_output_contents", len(outputs), len(raws))
	}
	tensors := make([]Tensor, len(outputs))
	for i, o := range outputs {
		t := Tensor{Name: o.GetName(), Datatype: Datatype(o.GetDatatype()), Shape: o.GetShape()}
		var err error
		t.Parameters, err = passingFromProto(o.GetParameters()).fromModel()
		if len(raws) > 0 {
			t.Raw = raws[i]
		} else if err == nil {
			t.Raw, err = rawContents(o.GetContents(), t.Datatype)
		}
		if err != nil {
			return nil, inTensor(t.Name, err)
		}
		if err := t.Check(); err != nil {
			return nil, err
		}
		tensors[i] = t
	}
	return tensors, nil
}

// MetadataFromProto converts a model's metadata to its REST form, in which no list of tensors or dimensions is null.
func MetadataFromProto(m *pb.ModelMetadataResponse) Metadata {
	specs := func(tensors []*pb.ModelMetadataResponse_TensorMetadata) []tensor.Spec {
		list := make([]tensor.Spec, len(tensors))
		for i, t := range tensors {
			list[i] = tensor.Spec{Name: t.GetName(), Datatype: Datatype(t.GetDatatype()), Shape: append([]int64{}, t.GetShape()...)}
		}
		return list
	}
	return Metadata{Name: m.GetName(), Versions: m.GetVersions(), Platform: m.GetPlatform(), Inputs: specs(m.GetInputs()), Outputs: specs(m.GetOutputs())}
}
