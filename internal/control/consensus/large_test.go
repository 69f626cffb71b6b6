package consensus

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/cut"
	"larkspur/lab/virtual"
)

// narrowEnv has each of a node's connections bring it frames at a rate, in bytes a second.
type narrowEnv struct {
	node.Env
	t    testing.TB
	rate int
}

func (e *narrowEnv) Dial(addr string, role node.Role, h node.Handler) node.Conn {
	c := &narrowConn{env: e, handler: h}
	c.Conn = e.Env.Dial(addr, role, c)
	return c
}

func (e *narrowEnv) Listen(addr string, accept func(node.Conn) node.Handler) (string, error) {
	return e.Env.Listen(addr, func(conn node.Conn) node.Handler {
		c := &narrowConn{Conn: conn, env: e}
		c.handler = accept(c)
		return c
	})
}

type narrowConn struct {
	node.Conn
	env     *narrowEnv
	handler node.Handler
	closed  bool
	freeAt  time.Duration
}

func (c *narrowConn) Close() { c.closed = true; c.Conn.Close() }

func (c *narrowConn) carry(size int, deliver func()) {
	e := c.env
	c.freeAt = max(c.freeAt, e.Now()) + time.Duration(1+size)*time.Second/time.Duration(e.rate)
	e.NewTimer(func() {
		if !c.closed {
			deliver()
		}
	}).Set(c.freeAt)
}

func (c *narrowConn) Opened(node.Conn) { c.handler.Opened(c) }

func (c *narrowConn) Closed(_ node.Conn, err error) { c.carry(0, func() { c.handler.Closed(c, err) }) }

func (c *narrowConn) Frame(_ node.Conn, kind byte, body []byte) {
	if len(body) > 1<<20 {
		c.env.t.Fatalf("a frame of kind %d has %d bytes, and so grows with the state", kind, len(body))
	}
	body = slices.Clone(body)
	c.carry(len(body), func() { c.handler.Frame(c, kind, body) })
}

// saveBytes saves a command of that size.
func (c *cluster) saveBytes(size int) {
	c.t.Helper()
	saved := false
	c.seats[c.awaitLeader()].Propose(bytes.Repeat([]byte("a"), size), func(_ any, err error) { saved = err == nil })
	c.await("saved command", func() bool { return saved })
}

func TestALargeLogCrossesASlowLink(t *testing.T) {
	for _, restarts := range []bool{true, false} { // or else it only falls behind, and Raft sends it a snapshot
		c := boot(t, 1, 3)
		i, link := (c.leader()+1)%3, &narrowEnv{t: t, rate: 1 << 20}
		c.wrap = func(env node.Env) node.Env { link.Env = env; return link }
		c.kill(i)
		if !restarts {
			c.start(i)
			c.awaitAgreement()
			c.seats[i].node.Cut(cut.Rule{})
			c.world.RunFor(time.Minute)
		}
		c.saveBytes(8 << 20)
		c.mustSave(1)
		if restarts {
			c.start(i)
		} else {
			c.seats[i].node.Heal(0)
		}
		if s := c.seats[i]; !c.world.RunUntil(time.Minute, func() bool { return s.joined() && len(s.versions.list) == len(c.history) }) {
			t.Errorf("it has %d of %d versions, and says %q", len(s.versions.list), len(c.history), s.Status().Recovering)
		}
	}
}

// bulky is a state machine that keeps its longest command, and counts its snapshots.
type bulky struct {
	longest   []byte
	snapshots int
}

func (b *bulky) Apply(command []byte) any {
	if len(command) > len(b.longest) {
		b.longest = command
	}
	return nil
}

func (b *bulky) Snapshot() []byte          { b.snapshots++; return b.longest }
func (b *bulky) Restore(data []byte) error { b.longest = data; return nil }

func TestALargeStateIsEncodedAndWrittenBesideRaftsGoroutine(t *testing.T) {
	world, live := virtual.NewWorld(1), new(bulky)
	disk, err := OpenDisk(t.TempDir())
	check(t, err, disk.Save(Found(1, 1, make([]byte, 2<<20))))
	m, err := New(world.Start(node.Peer{Role: node.Controller, Name: "a"}), Options{
		Peers: []string{"a"}, Disk: disk, Machine: live, OnFailure: func(err error) { t.Error(err) },
		Audit: func(log *State) ([]byte, error) {
			var b bulky
			err := log.Replay(&b)
			return b.longest, err
		},
	})
	check(t, err)
	world.RunFor(5 * time.Second)
	live.snapshots = 0
	m.Propose(make([]byte, maxLogBytes), func(any, error) { m.Propose([]byte("meanwhile"), func(any, error) {}) })
	world.RunFor(5 * time.Second)
	m.Propose([]byte("after"), func(any, error) {})
	world.RunFor(time.Second)
	log, err := disk.Load()
	check(t, err, disk.Close())
	if size := len(log.Snapshot.GetData()); live.snapshots > 0 || size != maxLogBytes || len(log.Entries) != 2 {
		t.Errorf("the machine in use was encoded %d times, and the disk has a snapshot of %d bytes and %d entries", live.snapshots, size, len(log.Entries))
	}
}

// busyEnv is a node that is in one long turn while busy is set, as far as its timers go.
type busyEnv struct {
	node.Env
	busy *bool
}

func (e busyEnv) NewTimer(fire func()) (t node.Timer) {
	t = e.Env.NewTimer(func() {
		if *e.busy {
			t.Set(e.Now() + time.Millisecond)
		} else {
			fire()
		}
	})
	return t
}

func TestALeaderThatShowsLifeOutlastsALongTurn(t *testing.T) {
	c, busy := newCluster(t, 1, 3), make([]bool, 3)
	for i := range busy {
		c.wrap = func(env node.Env) node.Env { return busyEnv{env, &busy[i]} }
		c.launch(i, true)
	}
	i := c.awaitLeader()
	busy[i] = true
	for range 100 {
		c.seats[i].node.Post(c.seats[i].ShowLife)
		c.world.RunFor(100 * time.Millisecond)
	}
	busy[i] = false
	if err := c.save(i); err != nil || len(c.leaders) > 1 {
		t.Errorf("its proposal gave %v, and the leaders were %v", err, c.leaders)
	}
}
