package mocktriton

import (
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
	switch method {
	case "ServerMetadata":
		return proto.Marshal(&pb.ServerMetadataResponse{Name: "triton", Extensions: extensions})
	case "RepositoryIndex":
		for _, e := range s.Index() {
			response = field(response, 1, field(field(field(nil, 1, []byte(e.Name)), 2, []byte(e.Version)), 3, []byte(e.State)))
		}
		return response, nil
	case "RepositoryModelLoad", "RepositoryModelUnload":
		return nil, coded(codes.InvalidArgument, s.control(method == "RepositoryModelLoad", fields.GetVersion(), ""))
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
		const config, versionPolicy, latest, all = 1, 3, 1, 2
		policy := field(nil, latest, nil)
		if v.config.Policy.All != nil {
			policy = field(nil, all, nil)
		}
		return field(nil, config, field(nil, versionPolicy, policy)), nil
	case method == "ModelInfer":
		return s.inferGRPC(&v, request)
	}
	return nil, status.Error(codes.Unimplemented, method)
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
