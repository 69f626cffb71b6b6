package sim

import (
	"net/netip"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/gateway"
	"larkspur/lab/load"
	"larkspur/lab/stock"
	"larkspur/lab/virtual"
)

// As in a bench, every host is on loopback, so gateways need no TLS. Each has an address of its own there.
const dispatchersSubnet, generatorsSubnet, restPort, grpcPort = 1, 2, 8000, 8001

// notReadyFor is the default of a dispatcher's --not-ready-for.
const notReadyFor = 5 * time.Second

func hostAddr(subnet byte, index int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, subnet, byte((index + 1) >> 8), byte(index + 1)})
}

// ThroughGateways reports whether the run's queries come from stock callers.
func (opts *Options) ThroughGateways() bool {
	return opts.Scenario.Protocol != catalog.Native && !opts.GoClients
}

// openGateway binds a dispatcher's ports. Without stock callers the gateway is turned off, and costs nothing.
func (s *stage) openGateway(p *process) (*gateway.Gateway, error) {
	if !s.opts.ThroughGateways() {
		return gateway.Listen(gateway.Options{})
	}
	ip := hostAddr(dispatchersSubnet, slices.Index(names(node.Dispatcher, s.opts.Dispatchers), p.Self().Name))
	return gateway.Listen(gateway.Options{
		HTTP: netip.AddrPortFrom(ip, restPort).String(), GRPC: netip.AddrPortFrom(ip, grpcPort).String(),
		Process: s.network.Start(p.Node, ip), NotReadyFor: notReadyFor,
	})
}

// newStockGenerator returns a generator whose callers know every dispatcher's address for the scenario's protocol.
func (s *stage) newStockGenerator(env *virtual.Node, o load.Options) (*load.Generator, error) {
	sc, port, gateways := s.opts.Scenario, uint16(restPort), map[string]string{}
	if sc.Protocol == catalog.GRPC || sc.Protocol == catalog.GRPCStream {
		port = grpcPort
	}
	for i, name := range o.Dispatchers {
		gateways[name] = netip.AddrPortFrom(hostAddr(dispatchersSubnet, i), port).String()
	}
	if s.costs != nil {
		virtual.Paced{Node: env}.Pace(load.StockPace(sc))
	}
	return load.NewStock(env, o, stock.Options{Gateways: gateways, Simulation: &stock.Simulation{
		Process: s.network.Start(env, hostAddr(generatorsSubnet, o.Share)), Features: sc.Catalog.Features, RequestBytes: sc.Catalog.Bytes.Request,
	}})
}
