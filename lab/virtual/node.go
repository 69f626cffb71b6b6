package virtual

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/node/alarm"
	"larkspur/lab/cut"
)

// WorkTime is how long the work given to Env.Go appears to take.
const WorkTime = time.Millisecond

// Node is one process. It implements node.Env. A restart is a new Node with the same Peer.
type Node struct {
	Dials int // that it has made

	lane   *Lane
	origin time.Duration
	timers alarm.Queue // on the node's clock
	wakeUp alarm.Alarm // in the lane's queue
	inbox  []packet
	posted []func()
	hooks  node.Hooks
	dirty  []*conn // to write at the end of this turn
	writes uint64

	pace, rolePace, notBefore time.Duration
	nextFreeze                time.Duration
	awake                     bool // it is in the lane's ready list, or taking its turn
	paused, dead              bool

	// On a host, a turn lasts: the node's clock runs ahead to busyUntil, and the writes follow one by one.
	costs          Costs
	busyUntil, cpu time.Duration
	queued         alarm.Alarm // in the host's queue
	writing        alarm.Alarm // in the lane's queue
	written        int         // of the dirty connections
	called         bool        // a packet has come that should wake it

	self    node.Peer
	zone    string
	rand    *rand.Rand
	log     *slog.Logger
	conns   []*conn
	cuts    cut.Set
	freezes Freezes
}

var _ node.Env = (*Node)(nil)

// Start adds a node, with a clock origin of its own. Its methods may also be called between turns.
func (l *Lane) Start(self node.Peer) *Node {
	w := l.world
	n := &Node{
		lane:       l,
		self:       self,
		nextFreeze: node.Never,
		origin:     time.Hour + time.Duration(w.rand.Int64N(int64(1000*time.Hour))),
		rand:       rand.New(rand.NewPCG(w.rand.Uint64(), w.rand.Uint64())),
		log:        w.Log.With("node", self.Name),
	}
	n.wakeUp.Fire, n.queued.Fire, n.writing.Fire = n.wake, n.takeCore, n.write
	return n
}

// Self implements node.Env.
func (n *Node) Self() node.Peer { return n.self }

// Now implements node.Env.
func (n *Node) Now() time.Duration { return n.origin + max(n.lane.now, n.busyUntil) }

// WallClock implements node.Env. It shows the true time.
func (n *Node) WallClock() time.Duration { return n.Now() - n.origin }

// Origin is what the node's clock read at true time 0.
func (n *Node) Origin() time.Duration { return n.origin }

// TrueTime is World.Now as of this node's lane.
func (n *Node) TrueTime() time.Duration { return n.lane.now }

// Writes counts the socket writes that the node would have made on netloop.
func (n *Node) Writes() uint64 { return n.writes }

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
		n.NewTimer(done).Set(n.Now() + WorkTime)
	}
}

// Post implements node.Env, but only from the world's goroutine.
func (n *Node) Post(fn func()) {
	n.posted = append(n.posted, fn)
	n.wake()
}

// Kill ends the process. What it hasn't written is lost, its peers get Closed, and dials to it are refused.
// A node may kill itself from a callback, and gets no further call.
func (n *Node) Kill() {
	if n.dead {
		return
	}
	n.dead = true
	n.timers.Clear()
	n.lane.alarms.Set(&n.wakeUp, node.Never)
	for len(n.conns) > 0 {
		n.conns[len(n.conns)-1].hangUp()
	}
}

// Exit is Kill, after writing what the node has reserved.
func (n *Node) Exit() {
	for _, c := range n.conns {
		c.flush()
	}
	n.Kill()
}

// Alive reports whether the node has neither exited nor been killed.
func (n *Node) Alive() bool { return !n.dead }

// Pause freezes the process. Its frames and timers wait, and its clock runs on.
func (n *Node) Pause() { n.paused = true }

// Wake ends a Pause of that length, as if the host had been suspended: its clock has stood still.
func (n *Node) Wake(after time.Duration) {
	n.origin -= after
	n.Resume()
}

// Resume ends a Pause.
func (n *Node) Resume() {
	n.paused = false
	n.wake()
}

// wake gives the node a turn as soon as its pace allows.
func (n *Node) wake() {
	l := n.lane
	switch {
	case n.awake || n.paused || n.dead:
	case l.now >= n.notBefore:
		n.awake = true
		l.ready = append(l.ready, n)
	case l.alarms.When(&n.wakeUp) > n.notBefore:
		l.alarms.Set(&n.wakeUp, n.notBefore)
	}
}

func (n *Node) turn() {
	switch {
	case !n.runnable():
	case n.lane.host != nil:
		n.lane.host.enqueue(n)
	default:
		n.handle()
		for _, c := range n.dirty {
			c.flush()
		}
		n.endTurn()
	}
}

// runnable reports whether the node can take the turn that is due. If not, that turn is off.
func (n *Node) runnable() bool {
	n.awake = !n.paused && !n.dead && !n.frozen()
	return n.awake
}

// handle is all of a turn but its writes.
func (n *Node) handle() {
	l := n.lane
	l.turns++
	n.notBefore, n.busyUntil, n.called = l.now+max(n.pace, n.rolePace), l.now, false
	n.spend(n.costs.Turn)
	for i := range n.inbox {
		p := &n.inbox[i]
		p.to.receive(p)
	}
	n.inbox = n.inbox[:0]
	if len(n.posted) > 0 {
		posted := n.posted
		n.posted = nil
		for _, fn := range posted {
			n.call(fn)
		}
	}
	n.timers.FireDue(n.Now())
	for hook := range n.hooks.All {
		n.call(hook)
	}
}

func (n *Node) endTurn() {
	n.dirty = n.dirty[:0]
	n.awake = false
	n.sleep()
}

func (n *Node) call(fn func()) {
	if !n.dead {
		fn()
	}
}

// sleep books the next turn that no frame will cause.
func (n *Node) sleep() {
	l, next := n.lane, n.timers.Next()
	switch {
	case len(n.posted) > 0 && !n.dead:
		next = n.notBefore
	case next != node.Never:
		next = max(next-n.origin, n.notBefore)
	}
	if l.alarms.When(&n.wakeUp) != next {
		l.alarms.Set(&n.wakeUp, next)
	}
}
