package mocktriton

import (
	"bytes"
	"cmp"
	"fmt"
	"path"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"larkspur/internal/serve/oip"
	pb "larkspur/internal/serve/oip/inference"
)

// serveGRPC answers any call. An empty message carries whatever bytes it is given.
func (s *Server) serveGRPC(_ any, stream grpc.ServerStream) error {
	var in, out emptypb.Empty
	if err := stream.RecvMsg(&in); err != nil {
		return err
	}
	s.awaitThread()
	method, _ := grpc.MethodFromServerStream(stream)
	response, err := s.call(path.Base(method), in.ProtoReflect().GetUnknown())
	if err != nil {
		return err
	}
	out.ProtoReflect().SetUnknown(response)
	return stream.SendMsg(&out)
}

func (s *Server) call(method string, request []byte) (response []byte, err error) {
	// Fields 1 and 2 are the model and the version, or in a repository call, the repository and the model.
	var fields pb.ModelReadyRequest
	_ = proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(request, &fields) // a bad request names no model
	if (method == "RepositoryIndex" && s.Dialect == KServe) || (method == "ModelConfig" && s.Dialect != Triton) {
		return nil, status.Error(codes.Unimplemented, method)
	}
	switch method {
	case "ServerMetadata":
		return proto.Marshal(&pb.ServerMetadataResponse{Name: s.Dialect.name(), Extensions: extensions[s.Dialect]})
	case "RepositoryIndex":
		for _, e := range s.Index() {
			response = field(response, 1, field(field(field(nil, 1, []byte(e.Name)), 2, []byte(e.Version)), 3, []byte(e.State)))
		}
		return response, nil
	case "RepositoryModelLoad", "RepositoryModelUnload":
		o := order{load: method == "RepositoryModelLoad", name: fields.GetVersion(), steps: bytes.HasSuffix(request, unloadDependents)}
		if s.Dialect == KServe {
			o.name = fields.GetName()
			return nil, cmp.Or(coded(codes.Unavailable, s.control(o)), status.Error(codes.Internal, "Internal server error"))
		}
		if fields.GetName() != "" {
			return nil, status.Error(codes.Unimplemented, "'repository_name' specification is not supported")
		}
		return nil, coded(codes.InvalidArgument, s.control(o))
	}
	v, err := s.find(fields.GetName(), fields.GetVersion())
	switch {
	case method == "ModelReady":
		return proto.Marshal(&pb.ModelReadyResponse{Ready: err == nil})
	case err != nil:
		return nil, coded(codes.NotFound, err)
	case method == "ModelMetadata":
		return proto.Marshal(v.metadata())
	case method == "ModelConfig":
		return field(nil, 1, v.config.proto()), nil
	case method == "ModelInfer":
		return s.inferGRPC(&v, request)
	}
	return nil, status.Error(codes.Unimplemented, method)
}

// unloadDependents is the field parameters of an unload, with unload_dependents set to true.
var unloadDependents = field(nil, 3, field(field(nil, 1, []byte("unload_dependents")), 2, []byte{1 << 3, 1}))

// proto returns a ModelConfig. The bias is in a field that Triton doesn't have yet.
func (c Config) proto() []byte {
	const versionPolicy, latest, all, instanceGroup, ensemble, backend, bias = 3, 1, 2, 7, 15, 17, 99
	policy := field(nil, latest, nil)
	if c.Policy.All != nil {
		policy = field(nil, all, nil)
	}
	message := field(field(nil, versionPolicy, policy), backend, []byte(c.Backend))
	for range c.Instances {
		message = field(message, instanceGroup, nil)
	}
	var steps []byte
	for _, model := range c.steps() {
		steps = field(steps, 1, field(nil, 1, []byte(model)))
	}
	if steps != nil {
		message = field(message, ensemble, steps)
	}
	if c.Bias == 0 {
		return message
	}
	return field(message, bias, fmt.Append(nil, c.Bias))
}

func (s *Server) inferGRPC(v *served, message []byte) ([]byte, error) {
	request, err := oip.ReadProto(message)
	if err != nil {
		return nil, coded(codes.InvalidArgument, err)
	}
	response, err := s.infer(v, request)
	if err != nil {
		return nil, coded(codes.InvalidArgument, err)
	}
	return response.AppendProto(nil, true), nil
}

func (v *served) metadata() *pb.ModelMetadataResponse {
	type tensors = []*pb.ModelMetadataResponse_TensorMetadata
	return &pb.ModelMetadataResponse{
		Name: v.name, Versions: v.versions,
		Inputs:  tensors{{Name: v.Input, Datatype: "FP32", Shape: []int64{-1, int64(v.Width)}}},
		Outputs: tensors{{Name: "scores", Datatype: "FP32", Shape: []int64{-1}}},
	}
}

func field(message []byte, number protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(message, number, protowire.BytesType), value)
}

func coded(code codes.Code, err error) error {
	if err == nil {
		return nil
	}
	return status.Error(code, err.Error())
}
