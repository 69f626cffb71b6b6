package stock

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"net"
	"slices"
	"sync"

	"google.golang.org/grpc/attributes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/resolver/manual"
	grpcxds "google.golang.org/grpc/xds"
	"google.golang.org/grpc/xds/bootstrap"

	"larkspur/internal/serve/xds"
)

// A user's bootstrap file gives a DNS name that has every dispatcher's address. A bench has no DNS, and must play partitions on
// the connection to the xDS server too, which grpc-go dials by itself. So a bench's file names a resolver and credentials of ours.

// plugin is the name of both.
const plugin = "larkspur-bench"

// callers has each open Caller by the name that its bootstrap file gives as the server's.
var callers sync.Map

func init() {
	resolver.Register(gatewayResolver{})
	bootstrap.RegisterChannelCredentials(playedCredentials{insecure.NewBundle()})
}

// newXDSResolver returns grpc-go's own resolver, with a bootstrap file for this caller alone. The usual way to give one is a
// variable, which grpc-go reads before main begins.
func newXDSResolver(c *Caller) (resolver.Builder, error) {
	name := rand.Text()
	callers.Store(name, c)
	context.AfterFunc(c.ctx, func() { callers.Delete(name) })
	file, err := json.Marshal(xds.NewBootstrap(c.opts.Zone, xds.ChannelCredentials{Type: plugin}, plugin+":///"+name))
	if err != nil {
		return nil, err
	}
	return grpcxds.NewXDSResolverWithConfigForTesting(file)
}

// xdsServers lists the gateways. Each caller's list begins with another, as a DNS server's answers do.
func (c *Caller) xdsServers() []*endpoint {
	first := c.opts.Index % len(c.endpoints)
	return slices.Concat(c.endpoints[first:], c.endpoints[:first])
}

// gatewayResolver gives a caller's xdsServers.
type gatewayResolver struct{}

type endpointKey struct{}

func (gatewayResolver) Scheme() string { return plugin }

func (gatewayResolver) Build(target resolver.Target, conn resolver.ClientConn, o resolver.BuildOptions) (resolver.Resolver, error) {
	found, ok := callers.Load(target.Endpoint())
	if !ok {
		return nil, net.ErrClosed
	}
	var state resolver.State
	for _, e := range found.(*Caller).xdsServers() {
		state.Addresses = append(state.Addresses, resolver.Address{Addr: e.addr, Attributes: attributes.New(endpointKey{}, e)})
	}
	fixed := manual.NewBuilderWithScheme(plugin)
	fixed.InitialState(state)
	return fixed.Build(target, conn, o)
}

// playedCredentials give the connection to an xDS server the caller's own security, partitions and counts of bytes.
type playedCredentials struct{ credentials.Bundle }

func (playedCredentials) Name() string { return plugin }

func (p playedCredentials) Build(json.RawMessage) (credentials.Bundle, func(), error) {
	return p, func() {}, nil
}

func (playedCredentials) TransportCredentials() credentials.TransportCredentials {
	return playedHandshake{insecure.NewCredentials()}
}

type playedHandshake struct {
	credentials.TransportCredentials
}

func (p playedHandshake) Clone() credentials.TransportCredentials { return p }

func (playedHandshake) ClientHandshake(ctx context.Context, authority string, socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	e := credentials.ClientHandshakeInfoFromContext(ctx).Attributes.Value(endpointKey{}).(*endpoint)
	return e.caller.security().ClientHandshake(ctx, authority, e.wrap(socket))
}
