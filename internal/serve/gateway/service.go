package gateway

import (
	"cmp"
	"context"

	pb "larkspur/internal/serve/oip/inference"
)

// service is the inference service's methods that aren't queries. Those that aren't inquiries run on a front, and must not wait.
type service struct {
	pb.UnimplementedGRPCInferenceServiceServer
	g *Gateway
}

func (s service) ServerLive(context.Context, *pb.ServerLiveRequest) (*pb.ServerLiveResponse, error) {
	return &pb.ServerLiveResponse{Live: true}, nil
}

func (s service) ServerReady(context.Context, *pb.ServerReadyRequest) (*pb.ServerReadyResponse, error) {
	return &pb.ServerReadyResponse{Ready: s.g.probe()}, nil
}

func (s service) ServerMetadata(context.Context, *pb.ServerMetadataRequest) (*pb.ServerMetadataResponse, error) {
	return s.g.serverMetadata(), nil
}

func (s service) ModelReady(_ context.Context, r *pb.ModelReadyRequest) (*pb.ModelReadyResponse, error) {
	return &pb.ModelReadyResponse{Ready: s.g.probe() && s.g.checkServed(r.GetName(), r.GetVersion()) == nil && s.g.hasMachines(r.GetName(), r.GetVersion())}, nil
}

func (s service) ModelMetadata(_ context.Context, r *pb.ModelMetadataRequest) (*pb.ModelMetadataResponse, error) {
	metadata, f := s.g.modelMetadata(r.GetName(), r.GetVersion())
	return metadata, cmp.Or(s.g.checkServed(r.GetName(), r.GetVersion()), f).status()
}

func (s service) ModelConfig(_ context.Context, r *pb.ModelConfigRequest) (*pb.ModelConfigResponse, error) {
	config, f := s.g.modelConfig(r.GetName(), r.GetVersion())
	return &pb.ModelConfigResponse{Config: config}, f.status()
}

func (s service) ModelStatistics(_ context.Context, r *pb.ModelStatisticsRequest) (*pb.ModelStatisticsResponse, error) {
	if r.GetName() == "" {
		return s.g.modelStatistics("", ""), nil
	}
	return s.g.modelStatistics(r.GetName(), r.GetVersion()), s.g.checkServed(r.GetName(), r.GetVersion()).status()
}

func (s service) RepositoryIndex(_ context.Context, r *pb.RepositoryIndexRequest) (*pb.RepositoryIndexResponse, error) {
	return &pb.RepositoryIndexResponse{Models: s.g.state.Load().index(r.GetReady())}, nil
}
