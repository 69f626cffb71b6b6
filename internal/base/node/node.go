// Package node is the world as a role sees it: one clock, timers and framed connections, all on one goroutine.
//
// Roles are written against Env and nothing else, so the same code runs on real sockets and in virtual time.
package node

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"
)

// Role says what a node is. Off loopback, its certificate proves it.
type Role string

// The roles that nodes and their peers can have.
const (
	Controller Role = "controller"
	Dispatcher Role = "dispatcher"
	Registrar  Role = "registrar"
	Worker     Role = "worker"
	Cloud      Role = "cloud"
	Host       Role = "host"
	Operator   Role = "operator"
	Client     Role = "client"
)

// Peer names one end of a connection.
type Peer struct {
	Role Role   `json:"role"`
	Name string `json:"name"`
	// TokenHash is set by the listener, for a client that showed a tenant's token.
	TokenHash string `json:"-"`
}

// Never is a time that no clock reaches.
const Never = time.Duration(1<<63 - 1)

// MaxFrame is the largest frame body. A peer that announces a larger one is disconnected.
const MaxFrame = 64 << 20

// Env runs one node's callbacks, one at a time. Only Post may be called from another goroutine.
//
// A turn delivers every frame that has arrived, then fires due timers, then runs the EachTurn hooks, then writes.
// Frames come before timers so that a node which was stalled hears its peers before it judges them silent.
// No callback ever runs inside a call to Env, Conn or Timer.
type Env interface {
	Self() Peer
	// Now is a monotonic clock with an origin of its own. It keeps running while the process is stopped.
	Now() time.Duration
	// WallClock is the host's time since 1970. It runs on through a restart of the node, but it may be wrong, and may jump.
	WallClock() time.Duration
	Rand() *rand.Rand
	Log() *slog.Logger
	// NewTimer returns a stopped timer that calls fire.
	NewTimer(fire func()) Timer
	// EachTurn adds a hook that runs at the end of every turn, until it is removed.
	EachTurn(hook func()) (remove func())
	// Listen accepts connections, and returns the bound address. Once a peer has proved who it is, accept returns the
	// connection's handler, whose Opened is called next, or nil to turn the peer away.
	Listen(addr string, accept func(Conn) Handler) (string, error)
	// Dial connects to a node that must prove the given role. The handler gets Opened and later Closed, or Closed
	// alone. A peer that is cut off or frozen may give neither for seconds, so callers keep their own timeouts.
	// Frames may be written before Opened.
	Dial(addr string, role Role, h Handler) Conn
	// Go runs slow work off the node's goroutine, and then done on it.
	Go(work, done func())
	// Post runs fn on the node's goroutine.
	Post(fn func())
}

// Timer fires once for each Set.
type Timer interface {
	// Set moves the timer to a time on the node's clock. Never stops it.
	Set(at time.Duration)
}

// Conn is an ordered, reliable stream of frames.
type Conn interface {
	// Peer is valid from accept or Opened on.
	Peer() Peer
	// Reserve appends a frame, and returns its body, which the caller must fill completely before its next call on
	// this Env. The frame leaves at the end of this turn if hold is 0. Otherwise it may wait that long for others.
	// On a closed connection the frame is discarded.
	Reserve(kind byte, size int, hold time.Duration) []byte
	// Pending is the number of bytes written here that the peer's host has not taken yet.
	Pending() int
	// Close writes what can be written without waiting, and closes. The handler gets no further call, not even Closed.
	Close()
}

// Dozer is a Conn that can doze: while it does, its frames wait for the node's next turn instead of waking the node. That
// saves a wake-up, which costs the sender CPU too. It suits a node that could do nothing with a frame before a timer fires
// anyway, such as a worker whose slots are all busy.
type Dozer interface {
	Doze(on bool)
	// Waited is how long ago the frame that is being delivered arrived, if it came while dozing.
	Waited() time.Duration
}

// Flush writes a connection's frames now, if the Env can, instead of at the end of the turn.
// A node that writes to many peers then fills one buffer again and again, which stays in the cache.
func Flush(c Conn) {
	if f, ok := c.(interface{ Flush() }); ok {
		f.Flush()
	}
}

// Widen readies the connection from a worker for more bytes than one socket carries, if the Env can.
func Widen(c Conn) {
	if w, ok := c.(interface{ Widen() }); ok {
		w.Widen()
	}
}

// TakenSince reports whether the peer's host has taken any of a connection's bytes since that time, or has none to take. It is
// false if the Env can't tell.
func TakenSince(c Conn, t time.Duration) bool {
	p, ok := c.(interface {
		Progress() (read, taken time.Duration)
	})
	if !ok {
		return false
	}
	_, taken := p.Progress()
	return taken > t
}

// Pacer is an Env whose turns can be spaced further apart than it was set up for.
type Pacer interface {
	// Pace sets the least time from the start of one turn to the next. 0 restores the Env's own. An Env that finds itself
	// nearly idle may wait less.
	Pace(least time.Duration)
}

// Handler receives one connection's events.
type Handler interface {
	Opened(c Conn)
	// Frame delivers one frame. The body is valid only during the call.
	Frame(c Conn, kind byte, body []byte)
	Closed(c Conn, err error)
}

// Receiver is a Handler that wants to know when part of a frame has arrived. On a slow link a large frame takes seconds, and
// holds up every other sign that the peer is alive.
type Receiver interface {
	// Receiving is called after a read that ends inside a frame. It may do whatever Frame may.
	Receiving(c Conn)
}

// ExpectSteps is how many times Expect is called for one connection: once for each link in the longest chain of pointers
// that a handler prefetches.
const ExpectSteps = 5

// Expecter is a Handler that wants to know when bytes have arrived for it, so that it can prefetch what they will need.
// Each step is taken for all of a turn's connections before the next, and all before the first Frame.
type Expecter interface {
	Expect(step int)
}

// SendJSON writes a frame that is off the query path. It panics on a value that JSON can't hold, which is a bug.
func SendJSON(c Conn, kind byte, v any) {
	b, err := json.Marshal(v)
	if err != nil {
		panic(fmt.Sprintf("frame %d: %v", kind, err))
	}
	copy(c.Reserve(kind, len(b), 0), b)
}

// Every calls fn once a period, from one period after now, until the returned timer is stopped.
func Every(env Env, period time.Duration, fn func()) Timer {
	var t Timer
	t = env.NewTimer(func() {
		t.Set(env.Now() + period)
		fn()
	})
	t.Set(env.Now() + period)
	return t
}
