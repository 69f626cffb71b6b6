// Package bubble runs a virtual world inside a testing/synctest bubble, on the bubble's fake clock.
//
// A test can then use real client libraries, goroutines, time.Now and time.Sleep against nodes in virtual time. A wait of minutes
// takes milliseconds, and no stall of the host can be seen. Unlike a simulation, a run is not exactly repeatable: Go's scheduler still
// orders what the test's goroutines do at one instant.
//
//	func TestIdle(t *testing.T) {
//		bubble.Test(t, func(t *testing.T) {
//			d := tiny.Start(t, tiny.Options{}).Dispatchers[0] // in the bubble's world
//			conn, err := bubble.Dial(t.Context(), t, d.HTTP)
//			time.Sleep(time.Minute)
//			...
//
// synctest's rules apply: no t.Run or t.Parallel inside, and no goroutine may wait for long on a mutex.
package bubble

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/virtual"
	"larkspur/lab/virtual/kernel"
)

// World is one bubble's nodes. Its methods are safe on any of the bubble's goroutines.
type World struct {
	world   *virtual.World
	network kernel.Network
	callers *Host
	conns   []*Conn
	http    *http.Client
	servers sync.Map // each *Host that Listen has added, by its address
	lifts   []func() // of those hosts' overlays

	mu     sync.Mutex
	queued []func()
	poked  chan struct{}
}

// worlds has each *World by its bubble's *testing.T.
var worlds sync.Map

// Of returns the world of a test that Test has started, or else nil.
func Of(t testing.TB) *World {
	found, _ := worlds.Load(t)
	w, _ := found.(*World)
	return w
}

// Test plays a test in a new bubble and world.
func Test(t *testing.T, play func(*testing.T)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		w := &World{world: virtual.NewWorld(1), poked: make(chan struct{}, 1)}
		w.network.Outside, w.network.Cores = w.post, cores
		worlds.Store(t, w)
		ended := make(chan struct{})
		go w.follow(ended)
		t.Cleanup(func() {
			w.Do(func() {
				for _, c := range w.conns {
					c.close()
				}
			})
			time.Sleep(windDown)
			w.Do(w.network.Close)
			close(ended)
			for _, lift := range w.lifts {
				lift()
			}
			worlds.Delete(t)
		})
		w.callers = w.NewHost(Loopback)
		dial := func(ctx context.Context, _, addr string) (net.Conn, error) { return w.callers.Dial(ctx, addr, 0) }
		w.http = &http.Client{Transport: &http.Transport{DialContext: dial}}
		play(t)
	})
}

// TestProcesses is Test for nodes with goroutines of their own. A real process takes those with it when it is killed, so it is no
// failure if some are left waiting.
func TestProcesses(t *testing.T, play func(*testing.T)) {
	t.Helper()
	defer func() {
		if p := recover(); p != nil && !strings.Contains(fmt.Sprint(p), "blocked goroutines remain") {
			panic(p)
		}
	}()
	Test(t, play)
}

const (
	// cores gives a gateway several fronts.
	cores = 4
	// windDown is how long the test's goroutines have to end. synctest fails a test that leaves any.
	windDown = 10 * time.Minute
)

// Loopback is the address of every node, and of the test's own connections.
var Loopback = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// follow keeps the world at the bubble's time, and runs what other goroutines post.
func (w *World) follow(ended <-chan struct{}) {
	next := time.NewTimer(0)
	for {
		w.mu.Lock()
		queued := w.queued
		w.queued = nil
		w.mu.Unlock()
		now := time.Since(kernel.Epoch)
		w.world.Run(now)
		for _, fn := range queued {
			fn()
		}
		next.Reset(min(w.world.Next()-now, time.Hour))
		select {
		case <-next.C:
		case <-w.poked:
		case <-ended:
			return
		}
	}
}

func (w *World) post(fn func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.queued = append(w.queued, fn)
	select {
	case w.poked <- struct{}{}:
	default:
	}
}

// Do runs fn between two turns of the world, and waits for it. No node's callback may call it.
func (w *World) Do(fn func()) {
	done := make(chan struct{})
	w.post(func() {
		fn()
		close(done)
	})
	<-done
}

// Borrow stops the world until giveBack is called. Meanwhile the calling goroutine may use its nodes, but no time may pass.
func (w *World) Borrow() (giveBack func()) {
	lent, returned := make(chan struct{}), make(chan struct{})
	w.post(func() {
		close(lent)
		<-returned
	})
	<-lent
	return func() { close(returned) }
}

// Node is a process in the world. Post, Stop, Done and Freeze are safe on any goroutine.
type Node struct {
	*virtual.Node
	Process *kernel.Process
	world   *World
	done    chan struct{}
}

// Start adds a node. The world must be borrowed.
func (w *World) Start(self node.Peer) *Node {
	n := &Node{Node: w.world.Start(self), world: w, done: make(chan struct{})}
	n.Process = w.network.Start(n.Node, Loopback)
	n.OnKill(func() { close(n.done) })
	return n
}

// Post implements node.Env.
func (n *Node) Post(fn func()) { n.world.post(func() { n.Node.Post(fn) }) }

// Stop ends the process.
func (n *Node) Stop() { n.world.post(n.Exit) }

// Done is closed once the process has ended.
func (n *Node) Done() <-chan struct{} { return n.done }

// Freeze pauses the process until thaw is called.
func (n *Node) Freeze() (thaw func()) {
	n.world.Do(n.Pause)
	return func() { n.world.Do(n.Resume) }
}
