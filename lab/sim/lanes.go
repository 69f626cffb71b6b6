package sim

import "larkspur/lab/virtual"

// parallelQPS is the load from which the events of one virtual.Hop are enough work to share among cores.
const parallelQPS = 15_000

// lanes spreads the busy roles over a world's lanes. The player, the cloud and the controllers stay in the main one.
// The layout follows from the scenario and never from the host, because it decides the order of simultaneous events.
type lanes struct {
	dispatchers, workers, registrars, generators []*virtual.Lane
}

func newLanes(world *virtual.World, opts Options) lanes {
	if opts.Hosts.Cores > 0 {
		return hostLanes(world, opts)
	}
	l := ownLanes(world, opts)
	if opts.Hosts.Costs != nil { // a load generator then carries only what a real one does
		l.generators = deal(l.generators, 0, opts.Generators(opts.RatedQPS))
	}
	return l
}

// ownLanes lays out processes that share no cores.
func ownLanes(world *virtual.World, opts Options) lanes {
	s := opts.Scenario
	if s.Load.Peak(opts.RatedQPS) < parallelQPS {
		main := []*virtual.Lane{world.Main()}
		return lanes{main, main, main, main}
	}
	add := func(count int) (added []*virtual.Lane) {
		for range count {
			added = append(added, world.NewLane())
		}
		return added
	}
	// Threads take lanes in turn, so as many threads as dispatchers get one of each, and a dispatcher with its own workers.
	n := opts.Dispatchers
	return lanes{add(n), add(n), add(min(registrars, n)), add(min(s.Clients.Count, n))}
}

// hostLanes makes a lane of each host. The roles take the hosts in turn, so that the busiest processes are apart.
func hostLanes(world *virtual.World, opts Options) lanes {
	hosts := make([]*virtual.Lane, opts.Hosts.Count)
	for i := range hosts {
		hosts[i] = world.NewLane()
		hosts[i].SetCores(opts.Hosts.Cores)
		hosts[i].SetCrowding(opts.Hosts.Costs.Slowdown)
	}
	n := opts.Dispatchers
	return lanes{deal(hosts, 0, n), hosts, deal(hosts, n, registrars), deal(hosts, n+registrars, opts.Generators(opts.RatedQPS))}
}

// deal returns a lane for each of count processes, taking them in turn from the index first on.
func deal(lanes []*virtual.Lane, first, count int) (dealt []*virtual.Lane) {
	for i := range count {
		dealt = append(dealt, pick(lanes, first+i))
	}
	return dealt
}

func pick(lanes []*virtual.Lane, i int) *virtual.Lane { return lanes[i%len(lanes)] }
