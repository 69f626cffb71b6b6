package virtual_test

import (
	"runtime"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/cut"
	"larkspur/lab/virtual"
)

type silent struct{}

func (silent) Opened(node.Conn)              {}
func (silent) Frame(node.Conn, byte, []byte) {}
func (silent) Closed(node.Conn, error)       {}

// Buffers are reused, so a ping may be written into one that has just carried a large batch.
func TestSmallPacketsBehindACutKeepNoLargeBuffers(t *testing.T) {
	const pings, large = 500, 1 << 20
	w := virtual.NewWorld(1)
	sender := w.Start(node.Peer{Role: node.Dispatcher, Name: "d"})
	dial := func(peer node.Peer) node.Conn {
		addr, _ := w.Start(peer).Listen("", func(node.Conn) node.Handler { return silent{} })
		return sender.Dial(addr, peer.Role, silent{})
	}
	near, far := dial(node.Peer{Role: node.Worker, Name: "w"}), dial(node.Peer{Role: node.Registrar, Name: "r"})
	w.RunFor(time.Second)
	sender.Cut(cut.Rule{Roles: []node.Role{node.Registrar}})
	live := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	before := live()
	for range pings {
		near.Reserve(1, large, 0)
		w.RunFor(time.Second)
		far.Reserve(1, 8, 0)
		w.RunFor(time.Second)
	}
	if grown := live() - before; grown > pings*large/10 {
		t.Errorf("%d held pings take %d MiB", pings, grown>>20)
	}
	runtime.KeepAlive(w)
}
