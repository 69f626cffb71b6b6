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
)

// start adds a node to a lane, with its role's costs.
func (s *stage) start(lane *virtual.Lane, peer node.Peer) *virtual.Node {
	n := lane.Start(peer)
	if h := s.opts.Hosts; h.Cores > 0 && lane != s.world.Main() {
		at := func(cost time.Duration) time.Duration { return time.Duration(float64(cost) / h.Speed) }
		costs := virtual.Costs{Turn: at(turnCost), Read: at(readCost), Write: at(writeCost), Frame: at(frameCost)}
		if peer.Role == node.Worker { // which gives way, as it does on a crowded real host
			costs.Turn, costs.Yields = at(workerTurnCost), true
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
			s.cores[role] = (cpu - before[role]).Seconds() / o.Run.End().Seconds()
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
