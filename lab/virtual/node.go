package virtual

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/node/alarm"
	"larkspur/lab/cost"
	"larkspur/lab/cut"
)

// WorkTime is how long the work given to Env.Go appears to take.
const WorkTime = time.Millisecond

// Node is one event loop, and usually a whole process (see NewLoop). It implements node.Env. A restart is a new Node with the same
// Peer.
type Node struct {
	Dials int // that it has made

	lane   *Lane
	main   *Node // the process's first loop, which may be this one
	origin time.Duration
	timers alarm.Queue // on the node's clock
	wakeUp alarm.Alarm // in the lane's queue
	inbox  []packet
	posted []func()
	hooks  node.Hooks
	dirty  []*conn // to write at the end of this turn

	pace, rolePace, notBefore time.Duration
	nextFreeze                time.Duration
	awake                     bool // it is in the lane's ready list, or taking its turn
	paused, dead              bool

	busyUntil time.Duration // in true time. A turn that costs CPU moves the node's clock ahead to here
	called    bool          // a packet has come that should wake it
	hurried   bool          // the next turn doesn't wait for the pace
	work      cost.Work
	cpu       *cpu // nil if work takes no time

	host, nextHost *Node // whose guest it is, and will be after this turn; see MoveTo
	guests         []*Node

	// Only the main loop has these.
	loops    []*Node // the others
	kernel   *Node
	onKill   []func()
	slowdown float64

	self    node.Peer
	zone    string
	rand    *rand.Rand
	log     *slog.Logger
	conns   []*conn
	cuts    cut.Set
	freezes Freezes
	thaw    time.Duration // when the latest freeze ends
}

var _ node.Env = (*Node)(nil)

// Start adds a node, with a clock origin of its own. Its methods may also be called between turns.
func (l *Lane) Start(self node.Peer) *Node {
	w := l.world
	n := &Node{
		lane:       l,
		self:       self,
		nextFreeze: node.Never,
		slowdown:   1,
		origin:     time.Hour + time.Duration(w.rand.Int64N(int64(1000*time.Hour))),
		rand:       rand.New(rand.NewPCG(w.rand.Uint64(), w.rand.Uint64())),
		log:        w.Log.With("node", self.Name),
	}
	n.main, n.wakeUp.Fire = n, n.wake
	if l.cores != nil {
		n.runOn(l.cores)
	}
	return n
}

// Self implements node.Env.
func (n *Node) Self() node.Peer { return n.self }

// Now implements node.Env. A process has one clock, so in the turn of any of its loops they all show that loop's time.
func (n *Node) Now() time.Duration {
	if r := n.lane.running; r != nil && r.main == n.main {
		return n.origin + r.busyUntil
	}
	return n.origin + max(n.lane.now, n.busyUntil)
}

// WallClock implements node.Env. It shows the true time.
func (n *Node) WallClock() time.Duration { return n.Now() - n.origin }

// Origin is what the node's clock read at true time 0.
func (n *Node) Origin() time.Duration { return n.origin }

// TrueTime is World.Now as of this node's lane.
func (n *Node) TrueTime() time.Duration { return n.lane.now }

// Writes counts the socket writes that the node would have made on netloop.
func (n *Node) Writes() uint64 { return uint64(n.work[cost.Write]) }

// Rand implements node.Env.
func (n *Node) Rand() *rand.Rand { return n.rand }

// Log implements node.Env.
func (n *Node) Log() *slog.Logger { return n.log }

// EachTurn implements node.Env.
func (n *Node) EachTurn(hook func()) (remove func()) { return n.hooks.Add(hook) }

// SetPace keeps the starts of two turns at least this far apart, like netloop's Pace option.
func (n *Node) SetPace(pace time.Duration) { n.pace = pace }

type timer struct {
	alarm.Alarm
	node *Node
}

func (t *timer) Set(at time.Duration) { t.node.set(&t.Alarm, at) }

// NewTimer implements node.Env.
func (n *Node) NewTimer(fire func()) node.Timer { return &timer{alarm.Alarm{Fire: fire}, n} }

func (n *Node) set(a *alarm.Alarm, at time.Duration) {
	if n.dead {
		return
	}
	n.timers.Set(a, at)
	if !n.awake {
		n.wake()
	}
}

// Go implements node.Env. The work runs at once, and done runs WorkTime later.
func (n *Node) Go(work, done func()) {
	if n.dead {
		return
	}
	work()
	if done != nil {
		n.NewTimer(done).Set(n.Now() + time.Duration(float64(WorkTime)*n.main.slowdown))
	}
}

// Post implements node.Env, but only from the world's goroutine or from another loop of the same process.
func (n *Node) Post(fn func()) {
	if from := n.lane.running; from != nil && from != n && from.main == n.main && from.cpu != nil {
		from.postTo(n, fn)
	} else {
		n.post(fn)
	}
}

func (n *Node) post(fn func()) {
	n.posted = append(n.posted, fn)
	n.wake()
}

// Kill ends the process. What it hasn't written is lost, its peers get Closed, and dials to it are refused.
// A node may kill itself from a callback, and gets no further call.
func (n *Node) Kill() {
	if n.main.dead {
		return
	}
	for loop := range n.eachLoop {
		loop.dropUnsent()
	}
	n.end()
}

// Exit is Kill, after writing what the node has reserved.
func (n *Node) Exit() {
	if n.main.dead {
		return
	}
	for loop := range n.eachLoop {
		for _, c := range loop.conns {
			c.flush()
		}
	}
	n.end()
}

// end ends all the process's loops.
func (n *Node) end() {
	for loop := range n.eachLoop {
		loop.die()
	}
	for _, fn := range n.main.onKill {
		fn()
	}
}

func (n *Node) die() {
	n.dead = true
	n.timers.Clear()
	n.lane.alarms.Set(&n.wakeUp, node.Never)
	for len(n.conns) > 0 {
		n.conns[len(n.conns)-1].hangUp()
	}
}

// Alive reports whether the node has neither exited nor been killed.
func (n *Node) Alive() bool { return !n.dead }

// Pause freezes the process. Its frames and timers wait, and its clock runs on.
func (n *Node) Pause() {
	for loop := range n.eachLoop {
		loop.paused = true
	}
}

// Wake ends a Pause of that length, as if the host had been suspended: its clock has stood still.
func (n *Node) Wake(after time.Duration) {
	for loop := range n.eachLoop {
		loop.origin -= after
	}
	if k := n.main.kernel; k != nil {
		k.origin -= after
		k.wake()
	}
	n.Resume()
}

// Resume ends a Pause.
func (n *Node) Resume() {
	for loop := range n.eachLoop {
		loop.paused = false
	}
	for loop := range n.eachLoop {
		loop.wake()
	}
}
