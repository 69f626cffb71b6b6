package virtual

import (
	"slices"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/node/alarm"
	"larkspur/lab/cost"
)

// When work takes time, a turn goes like this. The loop's thread waits for an idle core. Then all the turn's callbacks run at
// once, while the loop's clock moves ahead by the price of what they do. Whatever others can see of the turn, its packets and its
// posts, is put off until the true time has reached the moment at which it was done. After the last of that, the core is idle again.
// No turn is ever preempted.

// cores are a set that some threads of one lane share.
type cores struct {
	count, idle int
	slowdown    func(busy float64) float64 // nil if a core's speed doesn't depend on the others
	waiting     alarm.Queue                // by when each thread came, plus its yield
}

// SetCores makes the lane a host with so many cores, which the nodes that start from now on share. Without that or SetOwnCores, work
// takes no time.
func (l *Lane) SetCores(count int) { l.cores = &cores{count: count, idle: count} }

// SetCrowding follows SetCores. A turn then takes slowdown(busy) times as long, where busy is the share of the host's cores that others
// have as it starts.
func (l *Lane) SetCrowding(slowdown func(busy float64) float64) { l.cores.slowdown = slowdown }

// SetOwnCores gives a process cores that no other uses. Call it before its first turn, and before NewLoop.
func (n *Node) SetOwnCores(count int) { n.runOn(&cores{count: count, idle: count}) }

// LimitCores keeps a process to so many of the cores that it shares, as GOMAXPROCS does.
func (n *Node) LimitCores(most int) { n.cpu.mostCores = min(most, n.cpu.cores.count) }

// usualCores is what Cores reports if work takes no time.
const usualCores = 2

// Cores is how many cores the process may use, as GOMAXPROCS would say.
func (n *Node) Cores() int {
	if c := n.main.cpu; c != nil {
		return c.mostCores
	}
	return usualCores
}

// enqueue gives a thread its turn as soon as a core is idle.
func (c *cores) enqueue(n *Node) {
	if c.idle > 0 {
		n.takeCore()
	} else {
		c.waiting.Set(&n.cpu.queued, n.lane.now+n.cpu.yield)
	}
}

// takeCore runs the turn that the node has waited for.
func (n *Node) takeCore() {
	if !n.runnable() {
		return
	}
	c, began := n.cpu, n.lane.now
	if all := c.cores; all.slowdown != nil {
		n.main.cpu.crowding = all.slowdown(float64(all.count-all.idle) / float64(all.count))
	}
	c.cores.idle--
	c.holdsCore = true
	// Like netloop, it may have slept twice: for its pace, and then until it had something to do.
	sleeps := 0
	if n.notBefore > n.busyUntil {
		sleeps++
	}
	if began > max(n.notBefore, n.busyUntil) {
		sleeps++
	}
	began += n.use(cost.Wake, float64(sleeps))
	n.handle(began)
	n.notBefore = began
	if gap := c.load.Gap(n.busyUntil, max(n.pace, n.rolePace)); !n.hurried {
		n.notBefore += gap
	}
	if n.notBefore > n.busyUntil {
		n.notBefore += c.oversleep
	}
	n.hurried = false
	n.chargeBackground()
	n.awaitAction()
}

// action is something that a turn has done, and that takes effect at a true time: a packet that leaves, or else a Post.
type action struct {
	at   time.Duration
	from *conn
	kind packetKind
	data []byte
	to   *Node
	fn   func()
}

func (n *Node) later(a action) { n.cpu.actions = append(n.cpu.actions, a) }

// awaitAction books the turn's next action, or its end if it has none left.
func (n *Node) awaitAction() {
	c, at := n.cpu, n.busyUntil
	if c.done < len(c.actions) {
		at = c.actions[c.done].at
	}
	n.lane.alarms.Set(&c.acting, at)
}

// act carries out the actions that are due. At the end of the turn it gives up the core.
func (n *Node) act() {
	c, l := n.cpu, n.lane
	for ; c.done < len(c.actions) && c.actions[c.done].at <= l.now; c.done++ {
		if a := &c.actions[c.done]; a.from != nil {
			l.send(a.from.otherLane, a.from.other, a.kind, a.data)
		} else {
			a.to.post(a.fn)
		}
	}
	if c.done < len(c.actions) || l.now < n.busyUntil {
		n.awaitAction()
		return
	}
	clear(c.actions)
	c.actions, c.done, c.holdsCore = c.actions[:0], 0, false
	n.endTurn()
	c.cores.idle++
	for c.cores.idle > 0 && c.cores.waiting.Next() != node.Never {
		c.cores.waiting.FireNext()
	}
}

// dropUnsent loses the data that a killed thread had not yet written. If it kills itself, it has lived until then.
func (n *Node) dropUnsent() {
	if r, c := n.lane.running, n.cpu; c != nil && (r == nil || r.thread() != n) {
		left := slices.DeleteFunc(c.actions[c.done:], func(a action) bool { return a.from == nil || a.kind == packetData })
		c.actions = c.actions[:c.done+len(left)]
	}
}
