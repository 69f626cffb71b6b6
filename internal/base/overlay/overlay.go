// Package overlay lets a test put a network of its own, such as one in virtual time, under the Go client and the calls to model
// servers. Those would otherwise use the host's sockets, and so its clock.
package overlay

import (
	"context"
	"net"
	"sync"

	"larkspur/internal/base/node"
)

// Conn is a TCP connection of such a network.
type Conn interface {
	net.Conn
	// Unacknowledged returns how many of the bytes that were written have yet to be acknowledged.
	Unacknowledged() int
}

// Dialer connects to a host:port.
type Dialer func(ctx context.Context, address string) (Conn, error)

// dialers has each Dialer by its host.
var dialers sync.Map

// Lay has a host reached by that dialer, until lift is called. It returns nil if the host has one already.
func Lay(host string, d Dialer) (lift func()) {
	if _, taken := dialers.LoadOrStore(host, d); taken {
		return nil
	}
	return func() { dialers.Delete(host) }
}

// To returns the dialer for a host:port, or nil if that is reached by a socket.
func To(address string) Dialer {
	host, _, _ := net.SplitHostPort(address) // a socket's path has none
	found, _ := dialers.Load(host)
	d, _ := found.(Dialer)
	return d
}

// Loop runs a node's connections and timers on one goroutine. Until Run is called, it is its maker's to use.
type Loop interface {
	node.Env
	Run(ctx context.Context) error
	Stop()
	Done() <-chan struct{}
}

type loopKey struct{}

// WithLoops returns a context under which a client that is dialled runs on a loop from start.
func WithLoops(ctx context.Context, start func(self node.Peer) Loop) context.Context {
	return context.WithValue(ctx, loopKey{}, start)
}

// Loops returns what WithLoops was given, or nil.
func Loops(ctx context.Context) func(self node.Peer) Loop {
	start, _ := ctx.Value(loopKey{}).(func(node.Peer) Loop)
	return start
}
