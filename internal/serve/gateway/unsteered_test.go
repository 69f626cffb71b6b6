package gateway

import (
	"net"
	"strings"
	"testing"
	"time"

	discovery "github.com/envoyproxy/go-control-plane/envoy/service/discovery/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	"larkspur/internal/base/config"
	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/ingress"
	"larkspur/internal/serve/route"
	"larkspur/internal/serve/xds"
)

func TestAServerThatHearsNobodySendsItsCallersToTheOthers(t *testing.T) {
	snapshot := new(config.Snapshot)
	snapshot.Membership.Dispatchers = []config.Dispatcher{{Name: "self", GRPC: "10.0.0.1:1"}, {Name: "other", GRPC: "10.0.0.2:1"}}
	for hasRegistrars, want := range map[bool]string{true: "self", false: "other"} {
		var s steering
		s.update("self", snapshot, map[string]route.Heard{"self": {Gateway: wire.GatewayState{Ready: true}}}, hasRegistrars, time.Now())
		session, _ := s.server.Open(xds.Caller{Trusted: true})
		request, _ := proto.Marshal(&discovery.DiscoveryRequest{
			TypeUrl: "type.googleapis.com/envoy.config.endpoint.v3.ClusterLoadAssignment", ResourceNames: []string{"subset:a"},
		})
		if err := session.Receive(request); err != nil {
			t.Fatal(err)
		}
		if told := string(session.Poll(time.Now())[0]); !strings.Contains(told, want) {
			t.Errorf("with registrars %v, a caller is told %q", hasRegistrars, told)
		}
	}
}

func TestAnXDSCallerIsSentOnByADispatcherWithNoConfiguration(t *testing.T) {
	must := func(err error) {
		if err != nil {
			t.Helper()
			t.Fatal(err)
		}
	}
	g, err := Listen(Options{GRPC: "127.0.0.1:0"})
	must(err)
	defer g.Close()
	loop, err := netloop.New(netloop.Options{})
	must(err)
	loop.Post(func() {
		g.Serve(loop, Dispatcher{
			Ingress: ingress.New(loop),
			Addr:    "127.0.0.1:7100", Accept: func(node.Conn) node.Handler { return refuser{} }, ConfigSnapshot: func() *config.Snapshot { return nil },
		})
	})
	go func() { _ = loop.Run(t.Context()) }()
	channel, err := grpc.NewClient(g.grpc.addr(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(err)
	defer channel.Close()
	stream, err := discovery.NewAggregatedDiscoveryServiceClient(channel).StreamAggregatedResources(t.Context())
	must(err)
	if _, err := stream.Recv(); err == nil {
		t.Fatal("it has answered")
	}
	next, err := new(net.Dialer).DialContext(t.Context(), "tcp", g.grpc.addr())
	must(err)
	defer next.Close()
	if n, _ := next.Read(make([]byte, 1)); n > 0 {
		t.Error("the caller's next connection is greeted, so its library would try no other address")
	}
}

// Steers reports whether any caller has an xDS session here.
func (g *Gateway) Steers() bool { return g.steering.server.HasSessions() }
