package bubble

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/overlay"
	"larkspur/lab/loopback"
	"larkspur/lab/virtual/kernel"
)

// Like Dial, these work inside the test's world, or on real sockets if it has none.

// Listen binds an address for a model server. An empty one stands for any port of a host that no other test has.
func Listen(t testing.TB, addr string) (net.Listener, error) {
	w := Of(t)
	switch {
	case addr == "":
		return Listen(t, loopback.AnyPort())
	case w == nil:
		return net.Listen("tcp", addr)
	}
	at, err := netip.ParseAddrPort(addr)
	if err != nil {
		return nil, err
	}
	if known, found := w.servers.Load(at.Addr()); found {
		return known.(*Host).listen(addr)
	}
	lift := overlay.Lay(at.Addr().String(), func(ctx context.Context, addr string) (overlay.Conn, error) { return w.callers.dial(ctx, addr, 0) })
	if lift == nil { // another test has drawn that host
		return Listen(t, "")
	}
	h := w.NewHost(at.Addr())
	w.servers.Store(at.Addr(), h)
	w.Do(func() { w.lifts = append(w.lifts, lift) })
	return h.listen(addr)
}

// HTTP returns a client that reaches the test's servers.
func HTTP(t testing.TB) *http.Client {
	if w := Of(t); w != nil {
		return w.http
	}
	return http.DefaultClient
}

// ForClient returns the context for client.Dial.
func ForClient(t testing.TB) context.Context {
	w := Of(t)
	if w == nil {
		return t.Context()
	}
	return overlay.WithLoops(t.Context(), func(self node.Peer) overlay.Loop {
		giveBack := w.Borrow()
		return &clientLoop{Threaded: Threaded{w.Start(self)}, giveBack: sync.OnceFunc(giveBack)}
	})
}

// clientLoop has the world borrowed until it runs.
type clientLoop struct {
	Threaded
	giveBack func()
}

func (l *clientLoop) Run(context.Context) error {
	l.giveBack()
	<-l.Done()
	return nil
}

// Threaded is a Node for a role that has goroutines, as a worker does for its calls to a model.
type Threaded struct{ *Node }

// Go implements node.Env. The work may wait, and takes as long as it does so.
func (n Threaded) Go(work, done func()) {
	go func() {
		work()
		if done != nil {
			n.Post(done)
		}
	}()
}

// Now implements node.Env, on any goroutine.
func (n Threaded) Now() time.Duration { return n.Origin() + time.Since(kernel.Epoch) }
