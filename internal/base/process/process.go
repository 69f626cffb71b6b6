// Package process is what a server needs from its operating system beyond one node.Env: more event loops, goroutines, a clock that
// they all share, and TCP listeners.
//
// The gateway is written against these interfaces. OS implements them with threads and Linux's sockets, and package lab/virtual/kernel
// implements them in virtual time. For that to work, code that has a Process must start goroutines only by Process.Go or Loop.Go, and
// must block only on a Signal, on Listener.Accept, or on a mutex that nobody holds while blocked.
package process

import (
	"context"
	"crypto/tls"
	"net/netip"
	"time"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/internal/base/payload"
)

// Process is safe on any of its loops and goroutines.
type Process interface {
	Now() time.Time
	// Cores is how many threads can run at once.
	Cores() int
	// NewLoop returns a loop that isn't running yet. Pace and maxPending are as in netloop.Options.
	NewLoop(pace time.Duration, maxPending int) (Loop, error)
	// Go starts a goroutine.
	Go(fn func())
	NewSignal() Signal
	// Listen binds an address, and prepares for that many connections. The config is nil on loopback, which needs no TLS.
	Listen(creds *auth.Credentials, addr string, conns int) (Listener, *tls.Config, error)
}

// Signal wakes one goroutine. It is like a channel with room for one value.
type Signal interface {
	// Raise never blocks. Raising a signal that is raised already does nothing.
	Raise()
	// Wait blocks until the signal is raised, lowers it, and returns true. It returns false at until, unless that is Forever.
	Wait(until time.Time) bool
}

// Forever makes Signal.Wait wait without a limit.
var Forever time.Time

// Sleep blocks the calling goroutine for d.
func Sleep(p Process, d time.Duration) { p.NewSignal().Wait(p.Now().Add(d)) }

// Thread is an event loop that can take other loops' turns: a netloop.Loop, or a node in virtual time.
type Thread interface {
	node.Env
	// InTurns is the time that the loop has spent at work.
	InTurns() time.Duration
}

// Loop is an event loop that serves sockets. The work given to its Go may block, like a goroutine from Process.Go.
type Loop interface {
	Thread
	// Hurry has the next turn begin without waiting for the pace.
	Hurry()
	// Start runs the loop beside the process's main one, whose node.BusyMeter then covers it too.
	Start(main node.Env)
	// RunOn has another loop's thread take this loop's turns. With nil, it gets its own thread back.
	RunOn(host Thread)
	// Stop ends a loop that was started, once it has run what has been posted. Close releases one that wasn't.
	Stop()
	Close()
	// OnKill adds a function that frees what the garbage collector can't, such as coroutines. Only a simulation calls it, since
	// there a program outlives the processes that it kills.
	OnKill(fn func())
	// NewSignal returns a signal whose Wait also returns false once the loop has ended.
	NewSignal() Signal
	// Adopt takes over a connection, after a TLS handshake if there is a config. Call it on a goroutine, since it may block. Unless it
	// fails, open is then called on the loop, with the protocol that ALPN has chosen.
	Adopt(ctx context.Context, c Incoming, config *tls.Config, until time.Time, open func(s Socket, alpn string) netloop.RawHandler) error
}

// Listener is a bound TCP port. Only one goroutine may accept from it.
type Listener interface {
	Addr() string
	// Accept waits for a connection. Once the listener is closed, it returns net.ErrClosed.
	Accept() (Incoming, error)
	// AppendQueued adds the connections that the kernel has queued to a list, until that has most. It doesn't wait.
	AppendQueued(list []Incoming, most int) (_ []Incoming, open bool)
	Close() error
}

// Incoming is an accepted connection that no loop has adopted yet.
type Incoming interface {
	// State returns false once the connection is closed.
	State() (State, bool)
	// Remote isn't valid if the peer has reset the connection.
	Remote() netip.AddrPort
	// Keep must be called before Local, SetRetries and Loop.Adopt. If the peer has reset the connection, it closes it and returns false.
	Keep() bool
	Local() netip.AddrPort
	// SetRetries bounds the waits before a lost packet is sent again, as far as the kernel allows. A shortest of 0 keeps the default.
	// It also turns keep-alive probes off.
	SetRetries(shortest, longest time.Duration)
	// Reply drops the bytes that have come, and sends a short text without waiting. Close must follow.
	Reply(text []byte)
	// Close may be called from any goroutine. It does nothing once a loop has adopted the connection.
	Close()
}

// State is what the kernel knows of a new connection.
type State struct {
	Age         time.Duration // since the kernel completed it, which it does for a frozen process too
	Ended       bool          // the peer has closed or reset it
	Retransmits int           // of the server's half of TCP's handshake
}

// Socket is a connection that a loop has adopted. netloop.Raw describes its methods.
type Socket interface {
	Write(b []byte) (int, error)
	WriteRef(ref payload.Ref, part []byte)
	Flush() (pending int)
	Flooded() bool
	Unread() bool
	Sent() int64
	Unacknowledged() int
	QuickestTrip() (time.Duration, bool)
	StopReading()
	CloseWrite()
	ResetOnClose(on bool)
	RetryFor(longest time.Duration)
	Abort()
	Close()
	Closed() bool
}
