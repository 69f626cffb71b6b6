package gateway

import (
	"context"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	_ "google.golang.org/grpc/encoding/gzip" // for clients that compress
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/proto"

	"larkspur/internal/oip"
	pb "larkspur/internal/oip/inference"
)

func (g *Gateway) newGRPCServer() *grpc.Server {
	options := []grpc.ServerOption{
		grpc.MaxRecvMsgSize(MaxBodyBytes),
		grpc.MaxConcurrentStreams(maxPerConn),
		grpc.MaxHeaderListSize(16 << 10),
		grpc.ConnectionTimeout(transferTimeout),
		grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionIdle: idleTimeout, Time: idleTimeout}),
		grpc.InTapHandle(g.authorizeCall),
	}
	if g.grpc.tls != nil {
		options = append(options, grpc.Creds(credentials.NewTLS(g.grpc.tls)))
	}
	s := grpc.NewServer(options...)
	pb.RegisterGRPCInferenceServiceServer(s, service{g: g})
	grpc_health_v1.RegisterHealthServer(s, g.health)
	reflection.Register(s)
	return s
}

// authorizeCall runs before a call's body is read, which an interceptor would not. Probes need no token.
func (g *Gateway) authorizeCall(ctx context.Context, call *tap.Info) (context.Context, error) {
	switch call.FullMethodName {
	case grpc_health_v1.Health_Check_FullMethodName, pb.GRPCInferenceService_ServerLive_FullMethodName, pb.GRPCInferenceService_ServerReady_FullMethodName:
		return ctx, nil
	}
	return ctx, g.grpc.authorize(strings.Join(call.Header.Get("authorization"), ",")).status()
}

type service struct {
	pb.UnimplementedGRPCInferenceServiceServer
	g *Gateway
}

func (s service) ServerLive(context.Context, *pb.ServerLiveRequest) (*pb.ServerLiveResponse, error) {
	return &pb.ServerLiveResponse{Live: true}, nil
}

func (s service) ServerReady(context.Context, *pb.ServerReadyRequest) (*pb.ServerReadyResponse, error) {
	return &pb.ServerReadyResponse{Ready: s.g.Ready()}, nil
}

func (s service) ServerMetadata(context.Context, *pb.ServerMetadataRequest) (*pb.ServerMetadataResponse, error) {
	return s.g.serverMetadata(), nil
}

func (s service) ModelReady(_ context.Context, r *pb.ModelReadyRequest) (*pb.ModelReadyResponse, error) {
	return &pb.ModelReadyResponse{Ready: s.g.Ready() && checkModel(r.GetName(), r.GetVersion()) == nil}, nil
}

func (s service) ModelMetadata(_ context.Context, r *pb.ModelMetadataRequest) (*pb.ModelMetadataResponse, error) {
	return s.g.modelMetadata(), checkModel(r.GetName(), r.GetVersion()).status()
}

func (s service) ModelConfig(_ context.Context, r *pb.ModelConfigRequest) (*pb.ModelConfigResponse, error) {
	return &pb.ModelConfigResponse{Config: s.g.modelConfig()}, checkModel(r.GetName(), r.GetVersion()).status()
}

func (s service) ModelInfer(ctx context.Context, r *pb.ModelInferRequest) (*pb.ModelInferResponse, error) {
	response, f := s.infer(ctx, r, time.Now())
	return response, f.status()
}

func (s service) infer(ctx context.Context, r *pb.ModelInferRequest, arrived time.Time) (*pb.ModelInferResponse, *failure) {
	size := int64(proto.Size(r))
	f := checkModel(r.GetModelName(), r.GetModelVersion())
	if f == nil {
		f = s.g.admit(size)
	}
	if f != nil {
		f.id = r.GetId()
		return nil, f
	}
	defer s.g.leave(size)
	request, err := oip.FromProto(r)
	if err != nil {
		return nil, &failure{invalid, err.Error(), r.GetId()}
	}
	response, f := s.g.infer(ctx, request, arrived)
	if f != nil {
		return nil, f
	}
	return response.Proto(request.Binary), nil
}
