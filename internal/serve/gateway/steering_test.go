package gateway_test

import (
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	orca "github.com/cncf/xds/go/xds/data/orca/v3"
	discovery "github.com/envoyproxy/go-control-plane/envoy/service/discovery/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/resolver/manual"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/node"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/internal/serve/xds"
	"larkspur/lab/tiny"
	"larkspur/lab/virtual/bubble"
)

func orPanic[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func openChannel(t *testing.T, target string, options ...grpc.DialOption) *grpc.ClientConn {
	conn := orPanic(bubble.NewChannel(t, target, append(options, skippingAfterAStall(t))...))
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

// startSecured returns a cluster that asks for TLS and tokens, the folder of its credentials, and a caller's TLS.
func startSecured(t *testing.T) (*tiny.Cluster, string, grpc.DialOption) {
	dir := t.TempDir()
	if err := auth.Generate(dir, "shop.example"); err != nil {
		t.Fatal(err)
	}
	security := orPanic(credentials.NewClientTLSFromFile(filepath.Join(dir, auth.CAFile), ""))
	return start(t, tiny.Options{Credentials: dir}), dir, grpc.WithTransportCredentials(security)
}

func TestACallerWhoseEveryCallFailsEjectsNoGateway(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		c, dir, security := startSecured(t)
		server := c.Dispatchers[0].GRPC
		steered := bubble.XDS(t, filepath.Join(dir, auth.CAFile), server)
		service := pb.NewGRPCInferenceServiceClient(openChannel(t, "xds:///shop.example", steered, security))
		ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+orPanic(auth.Load(dir, node.Client)).Token())
		if _, err := service.ModelInfer(ctx, message("first")); err != nil {
			t.Fatal(err)
		}
		// A caller that had ejected its gateways would go to its spares, and the server is not among those.
		reachesServer := func() bool {
			var picked peer.Peer
			if _, err := service.ModelInfer(t.Context(), message(""), grpc.Peer(&picked)); status.Code(err) != codes.Unauthenticated {
				t.Fatalf("a call with no token got %v", err)
			}
			return picked.Addr.String() == server
		}
		tiny.Eventually(t, "its token has had it steered, though its file has no key", func() bool { return !reachesServer() })
		const calls = 600
		reached := 0
		for range calls {
			time.Sleep(3 * time.Millisecond)
			if reachesServer() {
				reached++
			}
		}
		if reached < calls*4/10 || reached > calls*7/10 {
			t.Errorf("one of two gateways got %d of %d calls", reached, calls)
		}
	})
}

func TestANewChannelsFirstCallIsAnswered(t *testing.T) {
	c := start(t, tiny.Options{})
	var open [10]*grpc.ClientConn // under the race detector, the heartbeats of a hundred can take all of a slow host
	for i := range 100 {
		if old := open[i%len(open)]; old != nil {
			_ = old.Close()
		}
		steered := bubble.XDS(t, "", c.Dispatchers[0].GRPC)
		conn := openChannel(t, "xds:///shop", steered, grpc.WithTransportCredentials(insecure.NewCredentials()))
		if _, err := pb.NewGRPCInferenceServiceClient(conn).ModelInfer(t.Context(), message("")); err != nil {
			t.Fatal(err)
		}
		open[i%len(open)] = conn
	}
}

// A dispatcher that stood by is not ready between the death of the only cell and the arrival of its machines.
func TestACallerReachesAServerThatIsNotReadyOnceTheOthersAreDead(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		c := start(t, tiny.Options{RealModel: true}) // so it has no machines
		server, dead := c.Dispatchers[0], c.Dispatchers[1]
		dead.Kill()
		dead.Gateway.Close()
		steered := bubble.XDS(t, "", server.GRPC)
		service := pb.NewGRPCInferenceServiceClient(openChannel(t, "xds:///shop", steered, grpc.WithTransportCredentials(insecure.NewCredentials())))
		for range 100 {
			time.Sleep(5 * time.Millisecond)
			if _, err := service.ServerLive(t.Context(), &pb.ServerLiveRequest{}); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestTheLoadTrailerSteersWeightedRoundRobinAwayFromAStoppingGateway(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		c := start(t, tiny.Options{NotReadyFor: time.Minute})
		stopping := c.Dispatchers[0]
		both := manual.NewBuilderWithScheme("both")
		both.InitialState(resolver.State{Addresses: []resolver.Address{{Addr: stopping.GRPC}, {Addr: c.Dispatchers[1].GRPC}}})
		policy := grpc.WithDefaultServiceConfig(`{"loadBalancingConfig": [{"weighted_round_robin": {"blackoutPeriod": "0s", "weightUpdatePeriod": "0.1s"}}]}`)
		service := pb.NewGRPCInferenceServiceClient(openChannel(t, "both:///", grpc.WithResolvers(both), policy, grpc.WithTransportCredentials(insecure.NewCredentials())))
		calls, reports := 0, 0
		percent := func() (reached int) {
			for range 100 {
				var picked peer.Peer
				var trailer metadata.MD
				orPanic(service.ServerReady(t.Context(), &pb.ServerReadyRequest{}, grpc.Peer(&picked), grpc.Trailer(&trailer)))
				calls++
				for _, value := range trailer.Get(xds.LoadTrailer) {
					var report orca.OrcaLoadReport
					if err := proto.Unmarshal([]byte(value), &report); err != nil || report.GetRpsFractional() <= 0 {
						t.Fatalf("the report is %v: %v", &report, err)
					}
					reports++
				}
				if picked.Addr.String() == stopping.GRPC {
					reached++
				}
			}
			return reached
		}
		began := time.Now()
		tiny.Eventually(t, "equal cells get equal shares", func() bool { p := percent(); return p > 40 && p < 60 })
		stopping.Post(func() { stopping.Gateway.Stop(func() {}) })
		tiny.Eventually(t, "the stopping gateway gets next to nothing", func() bool { return percent() <= 1 })
		if most := 2 * (2 + int(time.Since(began)/(50*time.Millisecond))); reports > most {
			t.Errorf("%d of %d answers had a report, and %d would do", reports, calls, most)
		}
	})
}

func TestDiscoveryWithoutATokenIsBounded(t *testing.T) {
	c, _, security := startSecured(t)
	service := discovery.NewAggregatedDiscoveryServiceClient(openChannel(t, c.Dispatchers[0].GRPC, security))
	ask := func(name string) (discovery.AggregatedDiscoveryService_StreamAggregatedResourcesClient, error) {
		stream := orPanic(service.StreamAggregatedResources(t.Context()))
		// If this fails, Recv has the cause.
		_ = stream.Send(&discovery.DiscoveryRequest{TypeUrl: "type.googleapis.com/envoy.config.listener.v3.Listener", ResourceNames: []string{name}})
		_, err := stream.Recv()
		return stream, err
	}
	if _, err := ask(strings.Repeat("n", 5000)); status.Code(err) != codes.ResourceExhausted {
		t.Errorf("a large request got %v", err)
	}
	var kept []discovery.AggregatedDiscoveryService_StreamAggregatedResourcesClient
	for range 1 + 256 {
		kept = append(kept, orPanic(ask("shop")))
	}
	if _, err := ask("shop"); status.Code(err) != codes.Unavailable {
		t.Errorf("a stream past the limit got %v", err)
	}
	service = discovery.NewAggregatedDiscoveryServiceClient(openChannel(t, c.Dispatchers[0].GRPC, security))
	if _, err := ask("shop"); err != nil {
		t.Errorf("another caller's only stream got %v", err)
	}
	for i, stream := range kept { // one that is displaced would ask again at once, and displace the next
		_ = stream.Send(&discovery.DiscoveryRequest{TypeUrl: "type.googleapis.com/envoy.config.listener.v3.Listener", ResourceNames: []string{"ads"}})
		if _, err := stream.Recv(); err != nil {
			t.Fatalf("stream %d got %v", i, err)
		}
	}
}

func TestAStoppingServerSendsACallerWithAListToTheNext(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		d := start(t, tiny.Options{}).Dispatchers
		steeredBy(t, d[0].GRPC, d[1].GRPC)
		d[0].Post(func() { d[0].Gateway.Stop(func() {}) })
		tiny.Eventually(t, "it asks the second", d[1].Gateway.Steers)
	})
}

func TestACallerWhoseListHasNoServerLeftKeepsItsGateways(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		d := start(t, tiny.Options{}).Dispatchers
		gone := orPanic(bubble.Of(t).Callers().Listen())
		t.Cleanup(func() { _ = gone.Close() })
		var tries atomic.Int32
		go func() {
			for c, err := gone.Accept(); err == nil; c, err = gone.Accept() {
				tries.Add(1)
				_ = c.Close()
			}
		}()
		call, stopped := steeredBy(t, d[0].GRPC, gone.Addr().String()), make(chan struct{})
		d[0].Post(func() { d[0].Gateway.Stop(func() { close(stopped) }) })
		<-stopped
		tiny.Eventually(t, "the second server has failed it", func() bool { return tries.Load() > 1 })
		tiny.Eventually(t, "a call is answered", func() bool { return call(longDeadline) == nil })
	})
}
