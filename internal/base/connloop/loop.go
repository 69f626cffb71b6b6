// Package connloop is node.Env on net.Conn, for the Go client on systems without epoll. It dials, and can't listen.
//
// One goroutine runs the callbacks. Each connection has two more, which read and write its socket.
package connloop

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/node/alarm"
	"larkspur/internal/base/node/frame"
	"larkspur/internal/base/node/handshake"
)

const (
	// A loop that wakes more than stall after its timer was probably frozen, with its readers. Go's timers are
	// usually late by 1 ms at most, and the router takes no dispatcher for stalled in under 5 ms.
	stall = 3 * time.Millisecond
	// catchUp is how long the readers then get to fetch what has arrived, before a timer judges a peer silent.
	catchUp = time.Millisecond
)

// Loop implements node.Env. Before Run, its methods may be called by the goroutine that will call Run.
// Now, Post, Stop and Done are safe from any goroutine.
type Loop struct {
	unfinished frame.Budget

	end      handshake.End
	log      *slog.Logger
	start    time.Time
	rand     *rand.Rand
	timers   alarm.Queue
	hooks    node.Hooks
	conns    []*conn
	stopping bool

	ctx     context.Context // ends when the loop does
	cancel  context.CancelFunc
	helpers sync.WaitGroup
	wake    chan struct{}

	mu     sync.Mutex
	posted []func()
}

var _ node.Env = (*Loop)(nil)

// New returns a loop that does nothing until Run. The end must have no certificate of its own, as a client has none.
func New(end handshake.End, log *slog.Logger) *Loop {
	l := &Loop{
		end: end, log: log, wake: make(chan struct{}, 1),
		start: time.Now().Add(-time.Hour), // so that a zero time in a role's state lies long in the past
		rand:  rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
	}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	return l
}

// Self implements node.Env.
func (l *Loop) Self() node.Peer { return l.end.Self }

// Now implements node.Env.
func (l *Loop) Now() time.Duration { return time.Since(l.start) }

// WallClock implements node.Env.
func (*Loop) WallClock() time.Duration { return time.Duration(time.Now().UnixNano()) }

// Rand implements node.Env.
func (l *Loop) Rand() *rand.Rand { return l.rand }

// Log implements node.Env.
func (l *Loop) Log() *slog.Logger { return l.log }

// EachTurn implements node.Env.
func (l *Loop) EachTurn(hook func()) (remove func()) { return l.hooks.Add(hook) }

// NewTimer implements node.Env.
func (l *Loop) NewTimer(fire func()) node.Timer { return l.timers.NewTimer(fire) }

// Listen implements node.Env. It always fails.
func (l *Loop) Listen(string, func(node.Conn) node.Handler) (string, error) {
	return "", errors.ErrUnsupported
}

// Go implements node.Env. Run waits for the work before it returns.
func (l *Loop) Go(work, done func()) {
	l.helpers.Go(func() {
		work()
		if done != nil {
			l.Post(done)
		}
	})
}

// Post implements node.Env. Once the loop has ended, fn never runs.
func (l *Loop) Post(fn func()) {
	l.mu.Lock()
	l.posted = append(l.posted, fn)
	l.mu.Unlock()
	signal(l.wake)
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Stop makes Run return, after a last turn that runs what was posted before.
func (l *Loop) Stop() { l.Post(func() { l.stopping = true }) }

// Done is closed when the loop has ended.
func (l *Loop) Done() <-chan struct{} { return l.ctx.Done() }

// Run takes turns until ctx ends or Stop is called, and then closes every connection.
func (l *Loop) Run(ctx context.Context) error {
	defer context.AfterFunc(ctx, l.Stop)()
	sleep := time.NewTimer(0)
	defer sleep.Stop()
	for !l.stopping {
		next := l.timers.Next()
		next = max(next, l.Now())
		sleep.Reset(next - l.Now())
		select {
		case <-l.wake:
		case <-sleep.C:
		}
		if l.Now()-next > stall {
			time.Sleep(catchUp)
		}
		l.turn()
	}
	for _, c := range l.conns {
		c.Close()
	}
	l.cancel()
	l.helpers.Wait()
	return nil
}

func (l *Loop) turn() {
	// Timers fire only if they were due before the frames were taken, so a freeze within the turn misleads none.
	began := l.Now()
	for _, c := range l.conns {
		if end := c.deliver(); end != nil {
			c.fail(end)
		}
	}
	l.mu.Lock()
	posted := l.posted
	l.posted = nil
	l.mu.Unlock()
	for _, fn := range posted {
		fn()
	}
	l.timers.FireDue(began)
	for hook := range l.hooks.All {
		hook()
	}
	l.conns = slices.DeleteFunc(l.conns, func(c *conn) bool { return c.closed })
	for _, c := range l.conns {
		if c.dirty {
			c.flush()
		}
	}
}
