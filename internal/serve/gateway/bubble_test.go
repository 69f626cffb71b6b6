package gateway_test

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"sync"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	grpcxds "google.golang.org/grpc/xds"
	"google.golang.org/grpc/xds/bootstrap"

	"larkspur/internal/serve/xds"
	"larkspur/lab/virtual/bubble"
)

// A test that calls inVirtualTime has its clusters, gateways and connections in a virtual world: see package bubble. The helpers
// that start or dial anything find that world by the test's *testing.T, so the same ones serve tests on real sockets.

// inVirtualTime plays a test in a world of its own, beside the other tests.
func inVirtualTime(t *testing.T, play func(*testing.T)) {
	t.Helper()
	t.Parallel()
	bubble.Test(t, play)
}

// eachInVirtualTime gives each case a world of its own.
func eachInVirtualTime(t *testing.T, cases map[string]func(*testing.T)) {
	t.Parallel()
	for name, play := range cases {
		t.Run(name, func(t *testing.T) { inVirtualTime(t, play) })
	}
}

// tcpConn is a *net.TCPConn or a *bubble.Conn.
type tcpConn interface {
	net.Conn
	CloseWrite() error
	SetLinger(seconds int) error
	SetReadBuffer(bytes int) error
}

func dialerOf(t testing.TB) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, addr string) (net.Conn, error) { return bubble.Dial(ctx, t, addr) }
}

// newChannel is grpc.NewClient.
func newChannel(t testing.TB, target string, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	if bubble.Of(t) != nil {
		options = append([]grpc.DialOption{grpc.WithContextDialer(dialerOf(t))}, options...)
	}
	return grpc.NewClient(target, options...)
}

// virtualTransports has the copy of each http.Transport that dials in a test's world.
var virtualTransports sync.Map

// inWorldOf returns a client like c that reaches the test's servers.
func inWorldOf(t *testing.T, c *http.Client) *http.Client {
	if bubble.Of(t) == nil {
		return c
	}
	transport, _ := c.Transport.(*http.Transport)
	key, copied := [2]any{t, transport}, new(http.Transport)
	if transport != nil {
		copied = transport.Clone()
	}
	copied.DialContext = func(ctx context.Context, _, addr string) (net.Conn, error) { return bubble.Dial(ctx, t, addr) }
	kept, known := virtualTransports.LoadOrStore(key, copied)
	if !known {
		context.AfterFunc(t.Context(), func() { virtualTransports.Delete(key) })
	}
	return &http.Client{Transport: kept.(*http.Transport)}
}

// steeredThrough returns the option that has grpc-go use those xDS servers, with TLS if there is an authority's file. The library dials
// them by itself, and takes a dialer only from the credentials that its bootstrap file names.
func steeredThrough(t *testing.T, authorityFile string, servers ...string) grpc.DialOption {
	named := xds.Plaintext()
	if authorityFile != "" {
		named = xds.TLS(authorityFile)
	}
	if bubble.Of(t) != nil {
		security := insecure.NewCredentials()
		if authorityFile != "" {
			security = orPanic(credentials.NewClientTLSFromFile(authorityFile, ""))
		}
		bundles.Store(t.Name(), virtualBundle{insecure.NewBundle(), security, t})
		named = xds.ChannelCredentials{Type: virtualBundle{}.Name(), Config: map[string]string{"test": t.Name()}}
	}
	file := orPanic(json.Marshal(xds.NewBootstrap("", named, servers...)))
	return grpc.WithResolvers(orPanic(grpcxds.NewXDSResolverWithConfigForTesting(file)))
}

// bundles has each virtualBundle by its test's name.
var bundles sync.Map

func init() { bootstrap.RegisterChannelCredentials(virtualBundle{}) }

type virtualBundle struct {
	credentials.Bundle
	security credentials.TransportCredentials
	t        *testing.T
}

func (virtualBundle) Name() string { return "in-virtual-time" }

func (virtualBundle) Build(config json.RawMessage) (credentials.Bundle, func(), error) {
	var fields map[string]string
	err := json.Unmarshal(config, &fields)
	found, _ := bundles.Load(fields["test"])
	return found.(virtualBundle), func() {}, err
}

func (b virtualBundle) TransportCredentials() credentials.TransportCredentials { return b.security }

func (b virtualBundle) DialOptions() []grpc.DialOption {
	return []grpc.DialOption{grpc.WithContextDialer(dialerOf(b.t))}
}
