package ingress

import (
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/lab/virtual"
)

// asker is a client's connection, and the cell's view of it.
type asker struct {
	node.Conn
	Cell
	body     []byte
	verdicts int
}

func (*asker) Peer() node.Peer                { return node.Peer{Role: node.Client} }
func (*asker) Tenant() (*config.Tenant, bool) { return nil, false }
func (*asker) Close()                         {}

func (a *asker) Reserve(kind byte, size int, _ time.Duration) []byte {
	if kind == wire.KindVerdict {
		a.verdicts++
	}
	a.body = make([]byte, size)
	return a.body
}

func TestTheRenewalsThatWaitForVerdictsAreBoundedForEachSender(t *testing.T) {
	world := virtual.NewWorld(1)
	n := world.Start(node.Peer{Role: node.Dispatcher})
	s := New(n)
	s.Use(&config.Snapshot{Registrars: []string{"127.0.0.1:7200"}})
	var conns [2]Conn
	var askers [2]asker
	for i := range conns {
		world.RunFor(time.Millisecond)
		conns[i].Open(s, &askers[i], &askers[i])
		conns[i].Ping(n.Now(), &wire.Ping{Now: n.Now()})
	}
	(&wire.Reservation{Key: 7, Attempt: 2, By: n.Now() + time.Second, Sent: n.Now(), Renews: true}).Send(&askers[0])
	renewal := askers[0].body
	for i, times := range []int{2 * maxAsks, 100} {
		for range times {
			if err := conns[i].Frame(n.Now(), wire.KindReservation, renewal, nil); err != nil {
				t.Fatal(err)
			}
		}
	}
	if askers[0].verdicts < maxAsks || askers[1].verdicts > 0 {
		t.Errorf("%d of the flood's and %d of the other's were refused at once", askers[0].verdicts, askers[1].verdicts)
	}
	world.RunFor(2 * time.Second)
	if s.asks.all != 0 || len(s.asks.bySender) > 0 || askers[0].verdicts != 2*maxAsks {
		t.Errorf("after %d verdicts, %+v wait", askers[0].verdicts, s.asks)
	}
}
