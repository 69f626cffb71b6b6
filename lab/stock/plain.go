package stock

import (
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/resolver/manual"
	"google.golang.org/grpc/serviceconfig"
)

// PlainScheme, before the addresses of Options.Gateways, says that they are balancers with no xDS server, such as HAProxy.
// A gRPC caller then spreads its calls over its subset of them by grpc-go's own round robin.
const PlainScheme = "plain://"

// resolver returns the caller's gRPC target, and what resolves it.
func (c *Caller) resolver() (string, resolver.Builder, error) {
	if !c.plain {
		xds, err := newXDSResolver(c)
		return "xds:///" + c.target(), xds, err
	}
	fixed := manual.NewBuilderWithScheme("plain")
	fixed.BuildCallback = func(_ resolver.Target, conn resolver.ClientConn, _ resolver.BuildOptions) {
		_ = conn.UpdateState(c.plainState(conn.ParseServiceConfig(`{"loadBalancingConfig": [{"round_robin": {}}]}`))) // it has addresses
	}
	return "plain:///balancers", fixed, nil
}

func (c *Caller) plainState(config *serviceconfig.ParseResult) resolver.State {
	state := resolver.State{ServiceConfig: config}
	own := newSubset(c.opts.Index, max(c.opts.Callers, 1), len(c.endpoints))
	for i, e := range c.endpoints {
		if own.share(i) > 0 {
			state.Addresses = append(state.Addresses, resolver.Address{Addr: e.addr})
		}
	}
	return state
}
