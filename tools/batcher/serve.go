package main

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"larkspur/internal/base/node"
	"larkspur/internal/base/tensor"
	"larkspur/internal/serve/oip"
	pb "larkspur/internal/serve/oip/inference"
)

func serveREST(m *model, l net.Listener) error {
	mux := http.NewServeMux()
	pages := map[string]any{"/v2": map[string]any{"name": "batcher", "extensions": []string{"binary_tensor_data"}}, path: m.Metadata, path + "/ready": struct{}{}}
	for at, page := range pages {
		mux.HandleFunc("GET "+at, func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(page) }) // a caller that has left needs none
	}
	mux.HandleFunc("POST "+path+"/infer", func(w http.ResponseWriter, r *http.Request) {
		if err := m.answer(w, r); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
		}
	})
	return http.Serve(l, mux)
}

var bodies = sync.Pool{New: func() any { return new([]byte) }}

func (m *model) answer(w http.ResponseWriter, r *http.Request) error {
	body, size := bodies.Get().(*[]byte), int(min(max(0, r.ContentLength), node.MaxFrame))
	defer bodies.Put(body)
	*body = slices.Grow((*body)[:0], size)[:size]
	if _, err := io.ReadFull(r.Body, *body); err != nil {
		return err
	}
	request, err := oip.ReadRequest(r.Header, *body)
	if err != nil {
		return err
	}
	response, err := m.infer(request)
	if err != nil {
		return err
	}
	text := response.Write(w.Header(), request.Binary)
	w.Header().Set("Content-Length", strconv.Itoa(len(text)))
	_, _ = w.Write(text) // a caller that has left needs none
	return nil
}

// service answers the gRPC calls that describe the model.
type service struct {
	pb.UnimplementedGRPCInferenceServiceServer
	*model
}

func (*service) ModelReady(context.Context, *pb.ModelReadyRequest) (*pb.ModelReadyResponse, error) {
	return &pb.ModelReadyResponse{Ready: true}, nil
}

func (s *service) ModelMetadata(context.Context, *pb.ModelMetadataRequest) (*pb.ModelMetadataResponse, error) {
	list := func(specs []tensor.Spec) (all []*pb.ModelMetadataResponse_TensorMetadata) {
		for _, spec := range specs {
			all = append(all, &pb.ModelMetadataResponse_TensorMetadata{Name: spec.Name, Datatype: string(spec.Datatype), Shape: spec.Shape})
		}
		return all
	}
	return &pb.ModelMetadataResponse{Name: name, Versions: s.Versions, Inputs: list(s.Inputs), Outputs: list(s.Outputs)}, nil
}

func (s *service) ModelInfer(_ context.Context, message *pb.ModelInferRequest) (*pb.ModelInferResponse, error) {
	if len(message.GetRawInputContents()) != len(message.GetInputs()) {
		return nil, status.Error(codes.InvalidArgument, "every input must be raw")
	}
	var request oip.Request
	for i, in := range message.GetInputs() {
		request.Inputs = append(request.Inputs, oip.Tensor{Name: in.GetName(), Raw: message.GetRawInputContents()[i]})
	}
	response, err := s.infer(&request)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	scores := &response.Outputs[0]
	return &pb.ModelInferResponse{
		ModelName: name, ModelVersion: version, Id: message.GetId(), RawOutputContents: [][]byte{scores.Raw},
		Outputs: []*pb.ModelInferResponse_InferOutputTensor{{Name: scores.Name, Datatype: string(scores.Datatype), Shape: scores.Shape}},
	}, nil
}

func serveGRPC(m *model, l net.Listener) error {
	const windowBytes, bufferBytes, usualCalls = 16 << 20, 256 << 10, 512
	server := grpc.NewServer(grpc.StaticStreamWindowSize(windowBytes), grpc.StaticConnWindowSize(windowBytes), grpc.ReadBufferSize(bufferBytes),
		grpc.MaxRecvMsgSize(node.MaxFrame), grpc.NumStreamWorkers(usualCalls))
	pb.RegisterGRPCInferenceServiceServer(server, &service{model: m})
	return server.Serve(l)
}
