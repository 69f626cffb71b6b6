package virtual

import (
	"math/rand/v2"
	"slices"

	"larkspur/internal/base/node"
	"larkspur/lab/cost"
)

// NewLoop adds an event loop to the node's process, such as a gateway's front. A process's loops have one name, zone and clock,
// and share its cores. They are killed, paused, frozen, slowed and cut off together.
func (n *Node) NewLoop() *Node {
	process, loop := n.main, n.sibling()
	loop.paused, loop.dead = process.paused, process.dead
	if c := process.cpu; c != nil {
		loop.runOn(c.cores)
		loop.cpu.prices, loop.cpu.yield, loop.cpu.oversleep = c.frontPrices, c.yield, c.oversleep
	}
	process.loops = append(process.loops, loop)
	return loop
}

// Kernel returns the node that stands for the operating system under the process, which goes on acknowledging packets while the
// process is paused or dead. It shares the process's name, zone, clock and cuts, and its work takes no time.
func (n *Node) Kernel() *Node {
	if n.main.kernel == nil {
		n.main.kernel = n.sibling()
	}
	return n.main.kernel
}

func (n *Node) sibling() *Node {
	p := n.main
	s := &Node{
		lane: p.lane, main: p, self: p.self, origin: p.origin, log: p.log, nextFreeze: node.Never,
		rand: rand.New(rand.NewPCG(p.rand.Uint64(), p.rand.Uint64())),
	}
	s.wakeUp.Fire = s.wake
	return s
}

// OnKill adds a function to call when the process has exited or been killed.
func (n *Node) OnKill(fn func()) { n.main.onKill = append(n.main.onKill, fn) }

// Stop ends a loop from NewLoop, after a turn that runs what was posted before. The process goes on.
func (n *Node) Stop() {
	n.Post(func() {
		for _, c := range n.conns {
			c.flush()
		}
		n.die()
	})
}

// eachLoop yields the loops of the node's process, the main one first.
func (n *Node) eachLoop(yield func(*Node) bool) {
	if yield(n.main) {
		slices.Values(n.main.loops)(yield)
	}
}

// MoveTo makes the loop a guest of another loop of its process after its next turn, or with nil gives it back its own thread.
// As on netloop, a guest takes its turns inside its host's, at the host's pace, and so needs no wake-up and no core of its own.
func (n *Node) MoveTo(host *Node) { n.Post(func() { n.nextHost = host }) }

// thread returns the loop whose thread takes this one's turns.
func (n *Node) thread() *Node {
	for n.host != nil {
		n = n.host
	}
	return n
}

// serveGuests gives a turn to each guest that has something to do.
func (n *Node) serveGuests() {
	for _, g := range n.guests {
		if g.nextTurn() > n.busyUntil {
			continue
		}
		g.awake = true
		g.handle(n.busyUntil)
		if n.cpu != nil {
			n.cpu.forGuests += g.busyUntil - n.busyUntil
			n.cpu.load.Take(&g.cpu.load)
		}
		g.awake, n.busyUntil = false, g.busyUntil
	}
}

// settleMoves carries out the moves of the node and its guests, between two turns of their thread.
func (n *Node) settleMoves() {
	for i := len(n.guests) - 1; i >= 0; i-- {
		n.guests[i].settleMoves()
	}
	if n.dead || n.nextHost != nil && n.nextHost.dead {
		n.nextHost = nil
	}
	if n.nextHost == n.host {
		return
	}
	if n.host != nil {
		n.host.guests = slices.DeleteFunc(n.host.guests, func(g *Node) bool { return g == n })
	}
	n.host = n.nextHost
	if n.host != nil {
		n.host.guests = append(n.host.guests, n)
		n.lane.alarms.Set(&n.wakeUp, node.Never)
	}
	n.wake()
}

// postTo is Post from this loop's turn to another loop of its process, when work takes time.
func (n *Node) postTo(to *Node, fn func()) {
	if calls := n.cpu.calls; calls > 0 && to == n.main {
		// A front hands the calls that it has read to the main loop, which pays its own price for each.
		n.cpu.calls = 0
		inner := fn
		fn = func() {
			to.Charge(cost.Call, calls)
			inner()
		}
	}
	if t := n.thread(); t == to.thread() {
		to.post(fn)
	} else {
		t.later(action{at: n.busyUntil, to: to, fn: fn})
	}
}
