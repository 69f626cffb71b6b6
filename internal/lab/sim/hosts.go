package sim

import (
	"time"

	"larkspur/internal/lab/play"
	"larkspur/internal/lab/virtual"
	"larkspur/internal/node"
)

// Hosts makes work take time, on cores that dispatchers, workers, registrars and load generators share. It shows what a
// cluster does when it is short of CPU. It is off by default, because the scenario format fixes a plain simulation at
// 0.5 ms a hop and nothing else. Turn it on to judge a change in the number of frames. See journal/simulated-cpu.md.
type Hosts struct {
	Count int // each role's processes are dealt out over them
	Cores int // of each; 0 turns all this off
	// Speed is that of a core, as a multiple of those that the costs were measured on.
	Speed float64
}

// What work costs, from the CPU time and the counts of real processes on an AMD EPYC virtual machine, without TLS.
const (
	turnCost = 25 * time.Microsecond
	// workerTurnCost is higher, because a worker wakes with cold caches, and computes the scores.
	workerTurnCost = 43 * time.Microsecond
	readCost       = 2500 * time.Nanosecond
	// writeCost is mostly the kernel's delivery over loopback, which includes waking the reader.
	writeCost = 10 * time.Microsecond
	// frameCost is the role's own work, and the copying of a query of the reference size.
	frameCost = 1500 * time.Nanosecond
	// usableShare is the share of an overloaded host's cores that these roles were charged for. The rest went to other
	// roles, to interrupts, and to cores that were idle while others had a queue.
	usableShare = 0.85
	// workerYield stands for the low priority of a crowded host's workers. If they gave way for ever they would starve,
	// which real ones don't. It was fitted to runs with too few cores.
	workerYield = 4 * time.Millisecond
)

// start adds a node to a lane, with its role's costs.
func (s *stage) start(lane *virtual.Lane, peer node.Peer) *virtual.Node {
	n := lane.Start(peer)
	if h := s.opts.Hosts; h.Cores > 0 && lane != s.world.Main() {
		at := func(cost time.Duration) time.Duration { return time.Duration(float64(cost) / (h.Speed * usableShare)) }
		costs := virtual.Costs{Turn: at(turnCost), Read: at(readCost), Write: at(writeCost), Frame: at(frameCost)}
		if peer.Role == node.Worker {
			costs.Turn, costs.Yield = at(workerTurnCost), workerYield
		}
		n.SetCosts(costs)
		s.hosted = append(s.hosted, n)
	}
	return n
}

// meter measures the cores that each role keeps busy during a run.
func (s *stage) meter(o play.Offer) {
	var before map[node.Role]time.Duration
	s.env.NewTimer(func() { before = s.cpu() }).Set(o.Zero)
	s.env.NewTimer(func() {
		s.cores = map[node.Role]float64{}
		for role, cpu := range s.cpu() {
			s.cores[role] = usableShare * (cpu - before[role]).Seconds() / o.Run.End().Seconds()
		}
	}).Set(o.Zero + o.Run.End())
}

// cpu returns the time that each role has kept a core so far.
func (s *stage) cpu() map[node.Role]time.Duration {
	sum := map[node.Role]time.Duration{}
	for _, n := range s.hosted {
		sum[n.Self().Role] += n.CPU()
	}
	return sum
}
