package dispatch

import (
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/virtual"
)

// readingConn has a backlog that its peer is taking.
type readingConn struct {
	unreadConn
	env node.Env
}

func (c *readingConn) Progress() (read, taken time.Duration) { return c.env.Now(), c.env.Now() }

func TestAClientThatReadsIsKeptAndItsLargeRepliesAreBounded(t *testing.T) {
	d := &Dispatcher{env: virtual.NewWorld(1).Start(node.Peer{Role: node.Dispatcher})}
	busy, idle := &readingConn{unreadConn{mib: 240}, d.env}, &readingConn{env: d.env}
	d.clients = []*client{{d: d, conn: busy}, {d: d, conn: idle}}
	d.dropStuckClients()
	if busy.closed {
		t.Fatal("it was dropped")
	}
	if c := d.clients[0]; !c.hasRoomFor(10<<20) || c.hasRoomFor(30<<20) || !d.clients[1].hasRoomFor(30<<20) {
		t.Error("only the client with the backlog should be refused, and only past the limit")
	}
	busy.mib = 380
	if d.clients[1].hasRoomFor(30<<20) || !d.clients[0].hasRoomFor(1000) {
		t.Error("far past the limit, only small replies should have room")
	}
}
