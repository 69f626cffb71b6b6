package netloop

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/memory"
	"larkspur/internal/base/node"
	"larkspur/internal/base/node/alarm"
	"larkspur/internal/base/node/frame"
	"larkspur/internal/base/node/handshake"
	"larkspur/internal/base/node/turns"
	"larkspur/internal/base/payload"
	"larkspur/internal/base/reach"
)

// Defaults of Options.
const (
	DefaultMaxPending       = 64 << 20
	DefaultMaxConns         = 16384
	DefaultHandshakeTimeout = handshake.Timeout
)

// Version is that of the handshake and of every frame.
const Version = handshake.Version

// BusyPace is the Pace of the roles that handle every query: dispatchers and load generators. A longer one saves CPU, but
// the margins of the policy and of replies assume this one (journal/event-loop.md).
const BusyPace = 500 * time.Microsecond

// stall is a turn so long that the process was probably frozen in the middle of it.
const stall = 25 * time.Millisecond

// Options configures a Loop. Only Self is required.
type Options struct {
	Self node.Peer
	// Credentials prove Self's role and check the peers'. Without any, the loop works on loopback alone, and takes
	// its peers' word for their roles.
	Credentials *auth.Credentials
	// AlwaysTLS encrypts on loopback too, and there too asks clients for their token.
	AlwaysTLS bool
	Log       *slog.Logger
	// Pace is the least time from the start of one turn to the next, while the loop is busy. It then handles many frames for
	// each wake-up and system call. A quiet loop doesn't wait. See turns.Load.
	Pace time.Duration
	// Doze, if set, takes the place of Pace, for a loop of many lodgers that each could doze. It holds at any load, and every
	// connection says how long its frames have waited. See node.Dozer.
	Doze time.Duration
	// MaxPending is how many unwritten bytes a connection may hold. Past it, one whose socket takes nothing for stuckAfter is
	// closed, and so is one that holds burstFactor times as many.
	MaxPending int
	// MaxConns is how many accepted connections may be open or in their handshake. More are turned away,
	// unless handshakes have many of the places. See strangers.
	MaxConns         int
	HandshakeTimeout time.Duration
	// NewMeter, if set, returns the loop's Meter.
	NewMeter func() Meter
	// Resolver looks host names up. The default is the system's.
	Resolver reach.Resolver
}

// Stats counts a loop's work since it started.
type Stats struct {
	Turns    uint64
	Sleeps   uint64 // times that the loop gave up its core, and so had to be woken
	Reads    uint64
	Writes   uint64
	Bytes    uint64 // read and written
	Syscalls uint64 // reads, writes and all others that the loop itself makes
	// FramesIn and FramesOut include the loops' own frames, of kindLink.
	FramesIn  uint64
	FramesOut uint64
	Helped    uint64 // the reads and writes of one connection in one turn that a helper did
}

// Loop implements node.Env. Before Run, its methods may be called by the goroutine that will call Run.
// Now, Post and Stop are safe from any goroutine.
type Loop struct {
	inTurns atomic.Int64 // the sum of all turns, in nanoseconds; during one, less the time at which it began
	gauge   turns.Gauge
	meter   Meter // nil in a serving process

	opts Options
	// start is the time that Now counts from.
	start  time.Time
	rand   *rand.Rand
	poller *poller
	timers alarm.Queue
	// hooks are those of EachTurn.
	hooks node.Hooks
	conns table
	// dirty lists the connections to write at the end of this turn.
	dirty  []*conn
	ready  []*conn           // those of this turn's events; kept for its capacity
	bulky  []readyConn       // those of them that bring large frames; likewise
	lent   []*conn           // those whose outflow may still be lent
	braids map[string]*braid // by their tokens, at the listener's end
	dozers []*conn           // those that have ever dozed
	// lodgers are those whose hooks are due at the end of this turn.
	lodgers []*Lodger
	stats   Stats
	space   workspace // for the reads and writes that aren't chores
	strain  turns.Strain
	crew    crew
	walker  frame.Walker
	// unfinished counts the bytes of the frames that have only begun to arrive. See partial.go.
	unfinished  frame.Budget
	host        *Loop // whose guest it is, or is about to be; see guest.go
	guests      []guest
	forGuests   time.Duration // the sum of their turns
	interceptor Interceptor   // nil in a serving process

	polled       time.Duration // before the last turn's wait: a socket that the wait didn't report had no bytes then
	pace         time.Duration // as the role has set it
	wakefulUntil time.Duration // Options.Doze doesn't apply until then
	load         turns.Load
	hurried      bool        // the next turn doesn't wait for the pace
	spare        int         // what is left of this turn's spareBytes
	delivering   payload.Ref // the buffer of the frame that a handler has, if it has one of its own
	stopping     bool
	// stalled says that the last turn was so long that it left its timers to this one.
	stalled bool
	running []func() // the posted functions of this turn; kept for its capacity

	ctx    context.Context // ends when the loop does
	cancel context.CancelFunc
	// helpers has the goroutines of Listen, Dial and Go, which Close waits for.
	helpers sync.WaitGroup
	// accepted counts the connections that Options.MaxConns bounds.
	accepted  atomic.Int64
	strangers strangers
	names     names
	outages   outages
	turnstile *turnstile

	// mu guards the rest, which other goroutines use.
	mu       sync.Mutex
	posted   []func()
	arrivals map[*link]struct{} // handshakes on their way to the loop
	awake    bool               // it is about to run what has been posted
	ended    bool
}

var _ node.Env = (*Loop)(nil)

// New returns a loop that does nothing until Run. Call Run or Close to release it.
func New(opts Options) (*Loop, error) {
	opts.MaxPending = memory.Bound(cmp.Or(opts.MaxPending, DefaultMaxPending))
	opts.MaxConns = cmp.Or(opts.MaxConns, memory.Bound(DefaultMaxConns))
	opts.HandshakeTimeout = cmp.Or(opts.HandshakeTimeout, DefaultHandshakeTimeout)
	opts.Log = cmp.Or(opts.Log, slog.New(slog.DiscardHandler))
	opts.Resolver = cmp.Or[reach.Resolver](opts.Resolver, net.DefaultResolver)
	l := &Loop{
		opts:      opts,
		start:     time.Now().Add(-time.Hour), // so that a zero time in a role's state lies long in the past
		rand:      rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		braids:    map[string]*braid{},
		arrivals:  map[*link]struct{}{},
		turnstile: newTurnstile(),
	}
	if opts.NewMeter != nil {
		l.meter = opts.NewMeter()
	}
	l.gauge.Watch(l)
	l.space.warm()
	l.names.init(&opts)
	var err error
	l.poller, err = newPoller(&l.stats)
	if err != nil {
		return nil, err
	}
	l.crew.init(l.poller.interrupt)
	l.ctx, l.cancel = context.WithCancel(context.Background())
	l.opts.Resolver = reach.NewNames(l.ctx, opts.Resolver)
	return l, nil
}

// Self implements node.Env.
func (l *Loop) Self() node.Peer { return l.opts.Self }

// Now implements node.Env.
func (l *Loop) Now() time.Duration { return time.Since(l.start) }

// WallClock implements node.Env.
func (*Loop) WallClock() time.Duration { return time.Duration(time.Now().UnixNano()) }

// Rand implements node.Env.
func (l *Loop) Rand() *rand.Rand { return l.rand }

// Log implements node.Env.
func (l *Loop) Log() *slog.Logger { return l.opts.Log }

// Credentials returns those in the loop's Options, for the HTTP and gRPC servers beside it.
func (l *Loop) Credentials() *auth.Credentials { return l.opts.Credentials }

// Stats returns the counters. Call it on the loop's goroutine, or after Run.
func (l *Loop) Stats() Stats {
	stats := l.stats
	stats.Helped = l.crew.helped.Load()
	return stats
}

// EachTurn implements node.Env.
func (l *Loop) EachTurn(hook func()) (remove func()) { return l.hooks.Add(hook) }

// NewTimer implements node.Env.
func (l *Loop) NewTimer(fire func()) node.Timer { return l.timers.NewTimer(fire) }

// Go implements node.Env. Run waits for the work before it returns.
func (l *Loop) Go(work, done func()) {
	l.helpers.Go(func() {
		work()
		if done != nil {
			l.Post(done)
		}
	})
}

// Post implements node.Env. Once the loop has ended, fn is dropped; see Done.
func (l *Loop) Post(fn func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ended {
		return
	}
	l.posted = append(l.posted, fn)
	if len(l.posted) == 1 && !l.awake {
		l.poller.interrupt()
	}
}

// Stop makes Run return, after a last turn that runs what was posted before and writes what it can.
func (l *Loop) Stop() { l.Post(func() { l.stopping = true }) }

// Done is closed when the loop has ended.
func (l *Loop) Done() <-chan struct{} { return l.ctx.Done() }

// Run takes turns until ctx ends or Stop is called, and then calls Close.
func (l *Loop) Run(ctx context.Context) error {
	defer l.Close()
	defer context.AfterFunc(ctx, l.Stop)()
	for began, next := time.Duration(0), time.Duration(0); !l.stopping; next = l.nextTurn() {
		l.rest(began)
		polled := l.Now()
		if l.choresWait() {
			next = polled
		}
		events, err := l.poller.wait(polled, next)
		if err == nil && l.interceptor != nil && l.interceptor.BeforeReads() {
			events, err = l.poller.add(events)
		}
		if err != nil {
			return err
		}
		began = l.turn(polled, events)
		l.visitHosts()
	}
	return nil
}

// turn serves the events of a wait that began at polled, and returns when the turn began.
func (l *Loop) turn(polled time.Duration, events []unix.EpollEvent) (began time.Duration) {
	began = l.Now()
	l.inTurns.Add(-int64(began))
	l.stats.Turns++
	l.crew.cores = l.poller.cores
	l.readAll(events)
	l.readDozers()
	l.reclaimOutflows()
	if l.interceptor != nil {
		l.interceptor.AfterReads()
	}
	l.serveGuests(events)
	l.finishTurn(began, len(events) == 0)
	l.polled = polled
	ended := l.Now()
	inTurns := l.inTurns.Add(int64(ended - l.crew.takeSpared()))
	if l.opts.Self.Role == node.Dispatcher {
		l.strain.Review(ended, time.Duration(inTurns), l.crew.cores)
		l.crew.strained = l.strain.On()
	}
	if l.meter != nil {
		l.meter.Turn(ended, time.Duration(inTurns), &l.stats)
	}
	return began
}

// nextTurn returns when a turn is due though no socket is ready, or node.Never.
func (l *Loop) nextTurn() time.Duration {
	if l.interceptor != nil {
		return min(l.timers.Next(), l.interceptor.Next())
	}
	return l.timers.Next()
}

// finishTurn does all that follows a turn's reads. idle says that the wait reported no event.
func (l *Loop) finishTurn(began time.Duration, idle bool) {
	l.mu.Lock()
	l.running, l.posted = l.posted, l.running[:0]
	l.awake = false
	l.mu.Unlock()
	for _, fn := range l.running {
		fn()
	}
	l.load.Events += len(l.running)
	clear(l.running)
	// A node that was frozen after it polled must poll again before its timers judge the peers silent.
	// Skipping only every other turn keeps an overloaded node's timers alive.
	now := l.Now()
	l.stalled = !l.stalled && now-began > stall
	if !l.stalled {
		l.timers.FireDue(now)
	}
	for hook := range l.hooks.All {
		hook()
	}
	l.hookLodgers()
	for _, c := range l.dirty {
		c.Flush()
	}
	clear(l.dirty)
	l.dirty = l.dirty[:0]
	l.finishWrites(idle)
}

// Close closes every listener and connection, and waits for the work given to Go. No handler is called.
// It is for a loop that is not running: use Stop on one that is.
func (l *Loop) Close() {
	l.mu.Lock()
	ended := l.ended
	l.ended = true
	l.mu.Unlock()
	if ended {
		return
	}
	l.cancel()
	for c := range l.conns.all {
		c.flushNow()
		c.release()
	}
	l.helpers.Wait()
	l.crew.running.Wait()
	for k := range l.arrivals {
		k.close()
	}
	l.poller.close()
}
