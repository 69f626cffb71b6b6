package kernel

import (
	"cmp"
	"context"
	"crypto/tls"
	"iter"
	"net"
	"net/netip"
	"time"

	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/internal/base/process"
	"larkspur/internal/base/sets"
	"larkspur/lab/virtual"
)

// Process implements process.Process.
//
// Its goroutines are coroutines, which one extra loop resumes. So they run one at a time and in a repeatable order, and they stop
// while the process is paused. Their own work takes no time.
type Process struct {
	network      *Network
	main, kernel *virtual.Node
	ip           netip.Addr
	lastPort     uint16
	poller       poller // the main loop's
	listeners    []*listener
	conns        sets.Ordered[*Conn] // that the process has not closed

	scheduler *virtual.Node // nil until the first goroutine
	tasks     sets.Ordered[*task]
	running   *task
}

var _ process.Process = (*Process)(nil)

// Main returns the process's first loop.
func (p *Process) Main() *virtual.Node { return p.main }

// do runs fn on the world's goroutine.
func (p *Process) do(fn func()) {
	if outside := p.network.Outside; outside != nil {
		outside(fn)
	} else {
		fn()
	}
}

// die does what Linux does once a process has gone.
func (p *Process) die() {
	for t := range p.tasks.All {
		t.stop()
	}
	for _, l := range p.listeners {
		l.close()
	}
	for c := range p.conns.All {
		c.out.clear()
		c.Close()
	}
}

// Now implements process.Process.
func (p *Process) Now() time.Time {
	if p.network.Outside != nil {
		return time.Now() // the bubble's clock, which the world follows
	}
	return Epoch.Add(p.main.WallClock())
}

// Cores implements process.Process.
func (p *Process) Cores() int { return cmp.Or(p.network.Cores, p.main.Cores()) }

// task is a goroutine.
type task struct {
	next    func() (struct{}, bool)
	stop    func()
	yield   func(struct{}) bool
	timeout node.Timer // nil until its first wait
}

// killed unwinds the goroutine of a process that has died.
type killed struct{}

// Go implements process.Process.
func (p *Process) Go(fn func()) {
	p.do(func() {
		if p.scheduler == nil {
			p.scheduler = p.main.NewLoop()
		}
		p.scheduler.Post(func() { p.resume(p.newTask(fn)) })
	})
}

func (p *Process) newTask(fn func()) *task {
	t := new(task)
	t.next, t.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			p.tasks.Remove(t)
			if r := recover(); r != nil && r != (killed{}) {
				panic(r)
			}
		}()
		t.yield = yield
		fn()
	})
	p.tasks.Add(t)
	return t
}

// resume runs a goroutine until it waits or returns.
func (p *Process) resume(t *task) {
	p.running = t
	t.next()
	p.running = nil
}

// signal implements process.Signal.
type signal struct {
	process *Process
	raised  bool
	waiter  *task
	loop    *loop // whose end also ends a wait, if any
}

// NewSignal implements process.Process.
func (p *Process) NewSignal() process.Signal { return &signal{process: p} }

func (s *signal) Raise() {
	s.process.do(func() {
		s.raised = true
		s.wake()
	})
}

// wake has the waiter look at the signal again.
func (s *signal) wake() {
	if p, t := s.process, s.waiter; t != nil {
		p.scheduler.Post(func() {
			if s.waiter == t {
				p.resume(t)
			}
		})
	}
}

func (s *signal) Wait(until time.Time) (raised bool) {
	p, t := s.process, s.process.running
	if t == nil {
		panic("only a goroutine from Go may wait")
	}
	if t.timeout == nil {
		t.timeout = p.scheduler.NewTimer(func() { p.resume(t) })
	}
	at := node.Never
	if !until.IsZero() {
		at = p.main.Now() + until.Sub(p.Now())
	}
	if s.loop != nil {
		s.loop.waits.Add(s)
		defer s.loop.waits.Remove(s)
	}
	for s.waiter = t; !s.raised && p.main.Now() < at && (s.loop == nil || !s.loop.stopped); {
		t.timeout.Set(at)
		if !t.yield(struct{}{}) {
			panic(killed{})
		}
	}
	t.timeout.Set(node.Never)
	raised, s.raised, s.waiter = s.raised, false, nil
	return raised
}

// loop implements process.Loop.
type loop struct {
	*virtual.Node
	process *Process
	poller  poller
	waits   sets.Ordered[*signal]
	stopped bool
}

// NewLoop implements process.Process.
func (p *Process) NewLoop(pace time.Duration, _ int) (process.Loop, error) {
	l := &loop{Node: p.main.NewLoop(), process: p}
	l.poller.loop = l.Node
	l.SetPace(pace)
	return l, nil
}

func (l *loop) Post(fn func()) { l.process.do(func() { l.Node.Post(fn) }) }

func (l *loop) Go(work, done func()) {
	l.process.Go(func() {
		work()
		if done != nil {
			l.Node.Post(done)
		}
	})
}

func (l *loop) Start(node.Env) { l.process.main.ServedBy(l.Node) }

func (l *loop) RunOn(host process.Thread) {
	switch h := host.(type) {
	case nil:
		l.MoveTo(nil)
	case *loop:
		l.MoveTo(h.Node)
	default:
		l.MoveTo(l.process.main)
	}
}

func (l *loop) Close() { l.Stop() }

func (l *loop) Stop() {
	l.process.do(func() {
		l.Node.Post(func() {
			l.stopped = true
			for s := range l.waits.All {
				s.wake()
			}
		})
		l.Node.Stop()
	})
}

func (l *loop) NewSignal() process.Signal { return &signal{process: l.process, loop: l} }

func (l *loop) Adopt(_ context.Context, in process.Incoming, config *tls.Config, until time.Time, open func(process.Socket, string) netloop.RawHandler) error {
	c := in.(incoming).c
	if c.closed {
		return net.ErrClosed
	}
	if config != nil {
		secured, err := handshake(c, config, until)
		if err != nil {
			return err
		}
		open = secured.opener(open)
	}
	c.handler = unserved{}
	l.Node.Post(func() {
		c.handler, c.poller = open(c, ""), &l.poller
		c.deferrer, _ = c.handler.(netloop.Deferrer)
		c.notify()
	})
	return nil
}

// unserved stands for the handler of a connection that is on its way to its loop.
type unserved struct{ netloop.RawHandler }
