package virtual

import (
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/node/alarm"
)

// Costs say how long a node keeps a core for each thing that it does.
type Costs struct {
	Turn  time.Duration // waking up and polling
	Read  time.Duration // of one connection, in one turn
	Write time.Duration // the same
	Frame time.Duration // in or out
	// Yield lets nodes pass this one in the queue for a core, if they come up to this much later.
	Yield time.Duration
}

// host is the cores that a lane's nodes share. A node waits its turn for one, and keeps it until it has written.
type host struct {
	idle    int
	waiting alarm.Queue // by when each node came, plus its Yield
}

// SetCores makes the lane a host with so many cores. Without that, work takes no time. Call it before adding nodes.
func (l *Lane) SetCores(cores int) { l.host = &host{idle: cores} }

// SetCosts says what the work of a node on a host costs.
func (n *Node) SetCosts(c Costs) { n.costs = c }

// CPU is how long the node has kept a core.
func (n *Node) CPU() time.Duration { return n.cpu }

// spend moves the node's clock past some work.
func (n *Node) spend(cost time.Duration) {
	n.busyUntil += cost
	n.cpu += cost
}

// enqueue gives a node its turn as soon as a core is idle.
func (h *host) enqueue(n *Node) {
	h.waiting.Set(&n.queued, n.lane.now+n.costs.Yield)
	h.fill()
}

func (h *host) fill() {
	for h.idle > 0 && h.waiting.Next() != node.Never {
		h.waiting.FireNext()
	}
}

// takeCore begins the turn that the node has waited for.
func (n *Node) takeCore() {
	if n.runnable() {
		n.lane.host.idle--
		n.handle()
		n.awaitWrite()
	}
}

// awaitWrite books the end of the node's next write, or of its turn if it has none left.
func (n *Node) awaitWrite() {
	if n.written < len(n.dirty) && len(n.dirty[n.written].out) > 0 {
		n.spend(n.costs.Write)
	}
	n.lane.alarms.Set(&n.writing, n.busyUntil)
}

// write makes one write. After the last, it gives up the core.
func (n *Node) write() {
	if n.written < len(n.dirty) {
		n.dirty[n.written].flush()
		n.written++
	}
	if n.written < len(n.dirty) {
		n.awaitWrite()
		return
	}
	n.written = 0
	n.endTurn()
	if n.called {
		n.wake()
	}
	n.lane.host.idle++
	n.lane.host.fill()
}

// Doze implements node.Dozer. Off a host a wake-up is free, so it does nothing.
func (c *conn) Doze(on bool) { c.dozing = on && c.node.lane.host != nil }

// Waited implements node.Dozer.
func (c *conn) Waited() time.Duration { return c.waited }

// Paced is a node whose role may space its turns further apart, as it does on real sockets to save CPU.
type Paced struct{ *Node }

var _ node.Pacer = Paced{}

// Pace implements node.Pacer.
func (p Paced) Pace(least time.Duration) { p.rolePace = least }
