package virtual

import (
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/node/alarm"
	"larkspur/internal/base/node/frame"
	"larkspur/internal/base/node/turns"
	"larkspur/lab/cost"
)

// Costs say what a process's work costs.
type Costs struct {
	// Main prices the work of its first loop, and Fronts that of the loops from NewLoop.
	Main, Fronts cost.Prices
	// Yield lets other threads pass this process's in the queue for a core, if they come up to this much later.
	Yield time.Duration
	// Oversleep is how late a loop wakes from waiting for its pace.
	Oversleep time.Duration
}

// cpu is the state of a loop whose work takes time.
type cpu struct {
	prices           *cost.Prices
	cores            *cores
	load             turns.Load
	strain           turns.Strain
	lending          bool          // the work that is being charged is a helper's
	used             time.Duration // in all
	inTurns          time.Duration // used, less the wake-ups
	forGuests        time.Duration // the sum of their turns
	inBackground     time.Duration // the sum of all lastTails
	lastTurn         time.Duration // the latest turn's part of inTurns
	lastTail         time.Duration // the background work that followed it
	bulk             int           // bytes of large reads and writes in this turn
	calls            int           // that it has read, and not yet handed to the main loop
	yield, oversleep time.Duration

	holdsCore bool
	actions   []action    // of this turn, with those of its guests
	done      int         // of the actions
	queued    alarm.Alarm // in the cores' queue
	acting    alarm.Alarm // in the lane's queue

	// Only the main loop's are used.
	crowding    float64 // the factor on the prices of the turn under way
	mostCores   int
	livedUntil  time.Duration // as far as its seconds have been charged
	frontPrices *cost.Prices
	gauge       turns.Gauge
}

func (n *Node) runOn(c *cores) {
	free := new(cost.Prices)
	n.cpu = &cpu{cores: c, prices: free, frontPrices: free, crowding: 1, mostCores: c.count, livedUntil: n.lane.now}
	n.cpu.queued.Fire, n.cpu.acting.Fire = n.takeCore, n.act
	n.cpu.gauge.Watch(n)
}

// SetCosts prices the work of a process that has cores, from Lane.SetCores or SetOwnCores. Call it before NewLoop.
func (n *Node) SetCosts(c *Costs) {
	n.cpu.prices, n.cpu.frontPrices, n.cpu.yield, n.cpu.oversleep = &c.Main, &c.Fronts, c.Yield, c.Oversleep
}

// Slow makes the process's work take factor times as long from now on, as on a slower processor. 1 restores it.
func (n *Node) Slow(factor float64) { n.main.slowdown = factor }

// Charge counts work that the loop is doing, and moves its clock on by the price. Turns and node.Conns are charged without it.
func (n *Node) Charge(item cost.Item, count int) {
	if n.cpu == nil {
		n.work[item] += float64(count)
		return
	}
	if item == cost.Call {
		n.cpu.calls += count
		if n.usesLibrary() {
			n.cpu.load.Events += count
		}
	}
	n.lengthenTurn(n.use(item, float64(count)))
}

// ChargeRead charges for one read of a byte stream.
func (n *Node) ChargeRead(bytes int) { n.chargeTransfer(cost.Read, bytes) }

// ChargeWrite charges for one write to a byte stream.
func (n *Node) ChargeWrite(bytes int) { n.chargeTransfer(cost.Write, bytes) }

func (n *Node) chargeTransfer(call cost.Item, bytes int) {
	n.Charge(call, 1)
	n.chargeBytes(bytes)
	if !n.usesLibrary() {
		n.noteLoad(1, 0)
	}
}

// usesLibrary reports whether a real process would leave the node's byte streams to a stock library's goroutines. Its loop would then
// see one event for each call, and none for a read or a write.
func (n *Node) usesLibrary() bool { return n.self.Role == node.Client }

// chargeBytes charges for bytes that are read or written together. As on netloop, once a turn has many large reads and writes, the
// process's idle cores share them. Those cores' time counts as used, but other threads don't wait for it.
func (n *Node) chargeBytes(bytes int) {
	c := n.cpu
	if c == nil {
		n.Charge(cost.Byte, bytes)
		return
	}
	hands := 1
	if bytes >= turns.LeastChore && !c.lending {
		c.bulk += bytes
		hands = min(n.Cores(), 1+c.cores.idle, 1+c.bulk/turns.BytesPerHelper)
	}
	n.lengthenTurn(n.use(cost.Byte, float64(bytes)) / time.Duration(hands))
	n.noteLoad(0, bytes)
}

// chargeBackground ends a turn with what the process's runtime and other threads have done since its last. A process that is paused
// does none of that, so no more than longestGap counts.
func (n *Node) chargeBackground() {
	const longestGap = time.Second
	if c := n.cpu; n == n.main {
		c.lastTail = n.use(cost.Second, min(n.lane.now-c.livedUntil, longestGap).Seconds())
		n.busyUntil += c.lastTail
		c.inBackground += c.lastTail
		c.livedUntil = n.lane.now
		if n.self.Role == node.Dispatcher {
			c.strain.Review(n.busyUntil, c.inTurns, n.Cores())
		}
	}
}

// use counts work, and returns the CPU time that it takes.
func (n *Node) use(item cost.Item, count float64) time.Duration {
	n.work[item] += count
	took := time.Duration(n.cpu.prices[item] * count * n.main.slowdown * n.main.cpu.crowding)
	n.cpu.used += took
	return took
}

// lentDivisor is how many times quicker it is to give a write to a helper than to make it.
const lentDivisor = 8

func (n *Node) lengthenTurn(d time.Duration) {
	if n.cpu.lending {
		d /= lentDivisor
	}
	n.busyUntil += d
	n.cpu.inTurns += d
	n.cpu.lastTurn += d
}

func (n *Node) noteLoad(events, bytes int) {
	if c := n.cpu; c != nil {
		c.load.Events, c.load.Bytes = c.load.Events+events, c.load.Bytes+bytes
	}
}

// chargeFrame charges for one frame, in or out.
func (n *Node) chargeFrame() {
	if n.cpu != nil {
		n.Charge(cost.Frame, 1)
		n.cpu.load.Events++
	}
}

// chargeArrival charges for a frame that is about to be delivered.
func (c *conn) chargeArrival(kind byte, body []byte) {
	if n := c.node; n.cpu != nil {
		n.chargeFrame()
		n.chargeBytes(c.fullSize(kind, body))
		n.lane.frames.Received(c.peer.Role, n.self.Role, kind, body, n.Charge)
	}
}

// chargeWrite charges for one write of some frames. As on netloop, a strained loop leaves the system call to an idle core.
func (c *conn) chargeWrite(frames []byte) {
	n := c.node
	n.lend(func() { n.Charge(cost.Write, 1) })
	for n.cpu != nil && len(frames) > 0 {
		kind, body, rest := frame.Cut(frames)
		n.lend(func() { n.chargeBytes(c.fullSize(kind, body)) })
		n.lane.frames.Sent(n.self.Role, c.peer.Role, kind, body, n.Charge)
		frames = rest
	}
}

// lend charges for work that a strained loop gives to a helper.
func (n *Node) lend(charge func()) {
	if c := n.cpu; c != nil && c.strain.On() && c.cores.idle > 0 {
		c.lending = true
		defer func() { c.lending = false }()
	}
	charge()
}

// fullSize returns a frame's bytes, with those that it only stands for.
func (c *conn) fullSize(kind byte, body []byte) int {
	n, bytes := c.node, frame.Header+len(body)
	if leftOut := n.lane.world.LeftOut; leftOut != nil && cost.CarriesRows(n.self.Role, c.peer.Role) {
		bytes += int(leftOut(kind, body))
	}
	return bytes
}

// Work returns what the process's first loop has done, and what its others have. If work takes no time, frames on a node.Conn
// count only as reads and writes.
func (n *Node) Work() (main, fronts cost.Work, frontsInTurns time.Duration) {
	for _, loop := range n.main.loops {
		fronts.Add(&loop.work, 1)
		frontsInTurns += loop.InTurns()
	}
	return n.main.work, fronts, frontsInTurns
}

// CPU is how long the process has kept cores, summed over its loops.
func (n *Node) CPU() (used time.Duration) {
	for loop := range n.eachLoop {
		if loop.cpu != nil {
			used += loop.cpu.used - loop.ahead(0, loop.cpu.lastTurn+loop.cpu.lastTail)
		}
	}
	return used
}

// InTurns returns the sum of the loop's turns, with as much of the latest as has passed.
func (n *Node) InTurns() time.Duration {
	if n.cpu == nil {
		return 0
	}
	return n.cpu.inTurns - n.ahead(n.cpu.lastTail, n.cpu.lastTurn)
}

// ahead returns how much of some work still lies in the future. The work ends that long before the loop's clock, and has that length.
func (n *Node) ahead(before, length time.Duration) time.Duration {
	now := n.lane.now
	if r := n.lane.running; r != nil && r.main == n.main {
		now = r.busyUntil
	}
	return min(max(n.busyUntil-before-now, 0), length)
}

// ServedBy has Busy cover another loop of the process.
func (n *Node) ServedBy(other *Node) {
	if n.cpu != nil {
		n.cpu.gauge.Watch(other)
	}
}

var _ node.BusyMeter = (*Node)(nil)

// Worked implements node.BusyMeter. The process's background work counts too, since it holds up the loop.
func (n *Node) Worked() time.Duration {
	if n.cpu == nil {
		return 0
	}
	return n.cpu.inTurns + n.cpu.forGuests + n.cpu.inBackground
}

// Busy implements node.BusyMeter.
func (n *Node) Busy() float64 {
	if n.cpu == nil {
		return 0
	}
	return n.cpu.gauge.Busy(n.Now()-n.origin, n.CPU(), n.Cores())
}
