package worker_test

import (
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/lab/machine"
)

// spy keeps the first connection that is dialled, and counts what is written to it.
type spy struct {
	node.Env
	conn    *countingConn
	handler node.Handler
}

type countingConn struct {
	node.Conn
	frames [256]int
}

func (c *countingConn) Reserve(kind byte, size int, hold time.Duration) []byte {
	c.frames[kind]++
	return c.Conn.Reserve(kind, size, hold)
}

func (s *spy) Dial(addr string, role node.Role, h node.Handler) node.Conn {
	c := &countingConn{Conn: s.Env.Dial(addr, role, h)}
	if s.conn == nil {
		s.conn, s.handler = c, h
	}
	return c
}

func TestABatchThatTakesSecondsToArriveIsSilenceToNeitherEnd(t *testing.T) {
	c := newCluster(t, 2)
	c.node.Kill()
	s := &spy{Env: c.Start(c.node.Self())}
	c.machine = machine.New(s, machine.Spec{Name: "m", Type: box, Membership: c.membership})
	c.RunFor(20 * ms)
	c.expectAt(t, 0)
	c.d[0].Pause() // its heartbeats are behind the batch
	node.Every(s, 10*ms, func() {
		if r, ok := s.handler.(node.Receiver); ok {
			r.Receiving(s.conn)
		}
	})
	c.RunFor(3 * time.Second)
	c.expectAt(t, 0)
	if s.conn.frames[wire.KindReceiving] < 60 || s.conn.frames[wire.KindReceiving] > 120 {
		t.Errorf("it said %d times that it was receiving", s.conn.frames[wire.KindReceiving])
	}
}

func TestAWorkerFollowsAClusterThatIsFoundedAnew(t *testing.T) {
	c := newCluster(t, 2)
	all := c.membership.Dispatchers
	c.machine.SetMembership(config.Membership{Cluster: "old", Version: 9, Dispatchers: all[:1]})
	c.machine.SetMembership(config.Membership{Cluster: "new", Version: 1, Dispatchers: all[1:]})
	c.RunFor(3 * time.Second)
	if c.machine.Dispatcher() != all[1].Name {
		t.Errorf("it serves %q", c.machine.Dispatcher())
	}
}
