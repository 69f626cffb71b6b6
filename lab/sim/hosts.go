package sim

import (
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/cost"
	"larkspur/lab/play"
	"larkspur/lab/virtual"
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
		at := func(d time.Duration) float64 { return float64(d) / (h.Speed * usableShare) }
		costs := &virtual.Costs{Main: cost.Prices{cost.Turn: at(turnCost), cost.Read: at(readCost), cost.Write: at(writeCost), cost.Frame: at(frameCost)}}
		if peer.Role == node.Worker {
			costs.Main[cost.Turn], costs.Yield = at(workerTurnCost), workerYield
		}
		n.SetCosts(costs)
	}
	s.started = append(s.started, n)
	return n
}

// Usage is what each role did during a run.
type Usage struct {
	// Cores is how many it kept busy, on average. They are 0 without Hosts.
	Cores map[node.Role]float64
	// Writes counts the socket writes that it would have made.
	Writes map[node.Role]float64
}

// meter measures a run's Usage.
func (s *stage) meter(o play.Offer) {
	u := Usage{map[node.Role]float64{}, map[node.Role]float64{}}
	s.usage[o.Zero] = u
	count := func(sign float64) {
		for _, n := range s.started {
			u.Cores[n.Self().Role] += sign * usableShare * n.CPU().Seconds() / o.Run.End().Seconds()
			u.Writes[n.Self().Role] += sign * float64(n.Writes())
		}
	}
	s.env.NewTimer(func() { count(-1) }).Set(o.Zero)
	s.env.NewTimer(func() { count(1) }).Set(o.Zero + o.Run.End())
}
