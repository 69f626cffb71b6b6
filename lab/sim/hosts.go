package sim

import (
	"cmp"
	"errors"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/cost"
	"larkspur/lab/virtual"
)

// Hosts says what CPU time work takes, and on whose cores. With the zero value it takes none. Controllers and the cloud, which are
// off a query's path, are never charged.
type Hosts struct {
	// Costs prices the work. It is usually cost.Fitted().
	Costs *cost.Table
	// TLS adds the price of encrypting every link.
	TLS bool
	// Speed is that of a core, as a multiple of those that the costs were measured on. 0 means 1.
	Speed float64
	// Cores, unless it is 0, makes the processes share Count hosts of that many cores. Otherwise each has cores of its own.
	Cores, Count int
	// DispatcherCores, unless it is 0, gives each dispatcher that many cores of its own, whatever the plan counts on.
	DispatcherCores int
}

func (h *Hosts) check() error {
	switch {
	case h.Costs == nil && (h.Cores != 0 || h.DispatcherCores != 0):
		return errors.New("hosts that have cores need costs")
	case h.Cores > 0 && h.Count < 1:
		return errors.New("shared hosts need a count")
	}
	return nil
}

// workerYield stands for the low priority of a crowded host's workers. If they gave way for ever they would starve, which real ones
// don't. See journal/simulated-cpu.md.
const workerYield = 4 * time.Millisecond

// loopKinds has the kind of each charged role's first loop.
var loopKinds = map[node.Role]cost.Loop{
	node.Dispatcher: cost.Dispatcher, node.Registrar: cost.Registrar, node.Worker: cost.Worker, node.Client: cost.Client,
}

// costsByRole returns the costs of each role that is charged.
func costsByRole(opts *Options) map[node.Role]*virtual.Costs {
	h, protocol, byRole := &opts.Hosts, opts.Scenario.Protocol, map[node.Role]*virtual.Costs{}
	if h.Costs == nil {
		return nil
	}
	prices := func(loop cost.Loop) (p cost.Prices) {
		p.Add(new(h.Costs.Prices(loop, protocol, h.TLS)), 1/cmp.Or(h.Speed, 1))
		return p
	}
	for role, loop := range loopKinds {
		if loop == cost.Client && opts.ThroughGateways() {
			loop = cost.Caller
		}
		byRole[role] = &virtual.Costs{Main: prices(loop), Fronts: prices(cost.Gateway), Oversleep: h.Costs.Oversleep}
	}
	byRole[node.Worker].Yield = workerYield
	return byRole
}

// start adds a node to a lane, with its role's cores and costs.
func (s *stage) start(lane *virtual.Lane, peer node.Peer) *virtual.Node {
	n := lane.Start(peer)
	s.started = append(s.started, n)
	costs, h := s.costs[peer.Role], &s.opts.Hosts
	if costs == nil {
		return n
	}
	switch cores := s.coresOf(peer); {
	case peer.Role == node.Dispatcher && h.DispatcherCores > 0:
		n.SetOwnCores(h.DispatcherCores)
	case h.Cores == 0:
		n.SetOwnCores(cores)
	default:
		n.LimitCores(cores)
	}
	n.SetCosts(costs)
	return n
}

// coresOf returns how many cores a process uses at once, as bench sets its GOMAXPROCS.
func (s *stage) coresOf(peer node.Peer) int {
	const generatorCores = 4 // one that uses the Go client shares its large reads and writes with other cores
	switch sc := s.opts.Scenario; {
	case peer.Role == node.Dispatcher:
		return sc.DispatcherCores()
	case peer.Role == node.Client && !s.opts.ThroughGateways():
		return generatorCores
	case peer.Role == node.Worker:
		return s.fleet.machines[peer.Name].spec.Threads(sc.Catalog.Features)
	}
	return 1
}

// SlowHost implements play.HostSlower.
func (s *stage) SlowHost(n node.Peer, factor float64) {
	if p := s.processes[n]; p != nil {
		p.Slow(factor)
	}
}
