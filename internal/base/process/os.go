package process

import (
	"context"
	"crypto/tls"
	"runtime"
	"time"

	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
)

// OS is the Process that this program runs in.
type OS struct{}

// Now implements Process.
func (OS) Now() time.Time { return time.Now() }

// Cores implements Process.
func (OS) Cores() int { return runtime.GOMAXPROCS(0) }

// Go implements Process.
func (OS) Go(fn func()) { go fn() }

// NewSignal implements Process.
func (OS) NewSignal() Signal { return &signal{raised: make(chan struct{}, 1)} }

// NewLoop implements Process.
func (OS) NewLoop(pace time.Duration, maxPending int) (Loop, error) {
	l, err := netloop.New(netloop.Options{Pace: pace, MaxPending: maxPending})
	if err != nil {
		return nil, err
	}
	return osLoop{l}, nil
}

type signal struct {
	raised chan struct{}
	ended  <-chan struct{} // nil unless it is a loop's
}

func (s *signal) Raise() {
	select {
	case s.raised <- struct{}{}:
	default:
	}
}

func (s *signal) Wait(until time.Time) bool {
	var timeout <-chan time.Time
	if !until.IsZero() {
		timeout = time.After(time.Until(until))
	}
	select {
	case <-s.raised:
		return true
	case <-timeout:
	case <-s.ended:
	}
	return false
}

type osLoop struct{ *netloop.Loop }

// unwrap returns nil for nil, and for a loop that isn't a netloop.Loop.
func unwrap(env node.Env) *netloop.Loop {
	if l, ok := env.(osLoop); ok {
		return l.Loop
	}
	l, _ := env.(*netloop.Loop)
	return l
}

func (l osLoop) Start(main node.Env) {
	if served := unwrap(main); served != nil {
		served.ServedBy(l.Loop)
	}
	go func() {
		if err := l.Run(context.Background()); err != nil {
			main.Log().Error("an event loop has failed", "error", err)
		}
	}()
}

func (osLoop) OnKill(func()) {}

func (l osLoop) RunOn(host Thread) { l.MoveTo(unwrap(host)) }

func (l osLoop) NewSignal() Signal { return &signal{raised: make(chan struct{}, 1), ended: l.Done()} }

func (l osLoop) Adopt(ctx context.Context, c Incoming, config *tls.Config, until time.Time, open func(Socket, string) netloop.RawHandler) error {
	ctx, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	return l.Loop.Adopt(ctx, c.(*osIncoming).conn, config, func(raw netloop.Raw, alpn string) netloop.RawHandler { return open(raw, alpn) })
}
