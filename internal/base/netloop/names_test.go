package netloop_test

import (
	"strings"
	"testing"

	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
)

// connectedWorker returns a worker with a connection to a dispatcher, and what starts another under the same name.
func connectedWorker(t *testing.T) (first testLoop, its *probe, addr string, namesake func() testLoop) {
	creds := authority(t)
	addr = start(t, node.Dispatcher, netloop.Options{Credentials: creds(node.Dispatcher)}).listen(t, newProbe())
	namesake = func() testLoop { return start(t, node.Worker, netloop.Options{Credentials: creds(node.Worker)}) }
	first = namesake()
	_, its = first.dial(addr)
	next(t, its.opened)
	return first, its, addr, namesake
}

func TestANodeCannotTakeAnothersName(t *testing.T) {
	first, its, addr, namesake := connectedWorker(t)
	_, second := namesake().dial(addr)
	select {
	case <-second.opened:
		t.Error("another worker was let in under the name of one that is connected")
	case err := <-second.closed:
		if !strings.Contains(err.Error(), `another worker is running under the name "a-worker"`) {
			t.Error(err)
		}
	}
	_, again := first.dial(addr)
	next(t, again.opened)
	if len(its.closed)+len(its.frames) > 0 {
		t.Error("the first worker's role noticed")
	}
}

func TestANodeThatRestartsGetsItsNameBack(t *testing.T) {
	first, _, addr, namesake := connectedWorker(t)
	first.Stop()
	<-first.Done()
	_, second := namesake().dial(addr)
	next(t, second.opened)
}

func TestASilentNodeLosesItsNameAndItsConnections(t *testing.T) {
	first, its, addr, namesake := connectedWorker(t)
	frozen, thaw := make(chan struct{}), make(chan struct{})
	first.Post(func() { close(frozen); <-thaw })
	<-frozen
	_, second := namesake().dial(addr)
	func() {
		defer close(thaw)
		next(t, second.opened)
	}()
	_ = next(t, its.closed)
	_, back := first.dial(addr)
	_ = next(t, back.closed)
}
