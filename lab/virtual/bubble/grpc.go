package bubble

import (
	"context"
	"encoding/json"
	"net"
	"sync"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	grpcxds "google.golang.org/grpc/xds"
	"google.golang.org/grpc/xds/bootstrap"

	"larkspur/internal/serve/xds"
)

// Like Dial, these work inside the test's world, or on real sockets if it has none.

// NewChannel is grpc.NewClient.
func NewChannel(t testing.TB, target string, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	if Of(t) != nil {
		options = append(virtualBundle{t: t}.DialOptions(), options...)
	}
	return grpc.NewClient(target, options...)
}

// XDS returns the option that has a channel use those xDS servers. It uses TLS if it is given a certificate authority's file.
func XDS(t testing.TB, authorityFile string, servers ...string) grpc.DialOption {
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	named, security := xds.Plaintext(), insecure.NewCredentials()
	if authorityFile != "" {
		var err error
		named = xds.TLS(authorityFile)
		security, err = credentials.NewClientTLSFromFile(authorityFile, "")
		check(err)
	}
	if Of(t) != nil {
		bundles.Store(t.Name(), virtualBundle{insecure.NewBundle(), security, t})
		named = xds.ChannelCredentials{Type: virtualBundle{}.Name(), Config: map[string]string{"test": t.Name()}}
	}
	file, err := json.Marshal(xds.NewBootstrap("", named, servers...))
	check(err)
	resolver, err := grpcxds.NewXDSResolverWithConfigForTesting(file)
	check(err)
	return grpc.WithResolvers(resolver)
}

// bundles has each virtualBundle by its test's name.
var bundles sync.Map

func init() { bootstrap.RegisterChannelCredentials(virtualBundle{}) }

// virtualBundle is needed because grpc-go dials its xDS server by itself. It takes a dialer for that only from the credentials that
// its bootstrap file names.
type virtualBundle struct {
	credentials.Bundle
	security credentials.TransportCredentials
	t        testing.TB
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
	return []grpc.DialOption{grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) { return Dial(ctx, b.t, addr) })}
}
