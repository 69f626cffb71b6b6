package virtual_test

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/cut"
	"larkspur/lab/virtual"
)

// pair is a worker connected to a dispatcher, with a log of what happens to either.
type pair struct {
	*virtual.World
	server, client *virtual.Node
	conn           node.Conn
	log            []string
}

type logger struct {
	*pair
	who string
}

func (l logger) note(what any) { l.log = append(l.log, fmt.Sprint(l.Now(), " ", l.who, " ", what)) }

func (l logger) Opened(node.Conn)                    { l.note("opened") }
func (l logger) Frame(_ node.Conn, k byte, _ []byte) { l.note(k) }
func (l logger) Closed(_ node.Conn, err error)       { l.note(err) }

func newPair(t *testing.T) *pair {
	p := &pair{World: virtual.NewWorld(1)}
	p.server, p.client = p.Start(node.Peer{Role: node.Dispatcher, Name: "d"}), p.Start(node.Peer{Role: node.Worker, Name: "w"})
	if _, err := p.server.Listen("d:1", func(node.Conn) node.Handler { return logger{p, "server"} }); err != nil {
		t.Fatal(err)
	}
	p.conn = p.dial(node.Dispatcher)
	p.conn.Reserve(1, 0, 0)
	p.want(t, "500µs server opened", "1ms client opened", "1.5ms server 1")
	return p
}

func (p *pair) dial(role node.Role) node.Conn { return p.client.Dial("d:1", role, logger{p, "client"}) }

// want runs for a second, and checks the log.
func (p *pair) want(t *testing.T, lines ...string) {
	t.Helper()
	p.RunFor(time.Second)
	if !slices.Equal(p.log, lines) {
		t.Fatalf("got %q, want %q", p.log, lines)
	}
	p.log = nil
}

func TestHeldFramesLeaveTogetherAtTheEarliestHold(t *testing.T) {
	p := newPair(t)
	p.conn.Reserve(2, 10, 9*time.Millisecond)
	p.conn.Reserve(3, 10, 2*time.Millisecond)
	p.want(t, "1.0025s server 2", "1.0025s server 3")
}

func TestPausedNodeHearsFramesBeforeTimers(t *testing.T) {
	p := newPair(t)
	p.server.NewTimer(func() { logger{p, "server"}.note("timer") }).Set(p.server.Now() + time.Microsecond)
	p.server.EachTurn(func() { logger{p, "server"}.note("hook") })
	p.server.Pause()
	p.conn.Reserve(2, 0, 0)
	p.want(t)
	p.server.Resume()
	p.want(t, "2s server 2", "2s server timer", "2s server hook")
}

func TestKilledNodeClosesAndRefuses(t *testing.T) {
	p := newPair(t)
	p.server.NewTimer(func() { t.Error("a dead node's timer fired") }).Set(p.server.Now() + time.Millisecond)
	p.server.Kill()
	p.dial(node.Dispatcher)
	p.want(t, "1.0005s client EOF", "1.001s client connection refused")
}

func TestExitWritesFirst(t *testing.T) {
	p := newPair(t)
	p.conn.Reserve(2, 0, time.Hour)
	p.client.Exit()
	p.want(t, "1.0005s server 2", "1.0005s server EOF")
}

func TestCutsHoldEverythingUntilTheLastHeals(t *testing.T) {
	p := newPair(t)
	p.server.Cut(cut.Rule{ID: 1, Roles: []node.Role{node.Worker}})
	p.client.Cut(cut.Rule{ID: 2})
	p.conn.Reserve(2, 0, 0)
	p.want(t)
	p.server.Heal(1)
	p.want(t)
	p.conn.Reserve(3, 0, 0)
	p.conn.Close()
	p.client.Heal(2)
	p.want(t, "3.0005s server 2", "3.0005s server 3", "3.0005s server EOF")
}

func TestDialThroughACutHangs(t *testing.T) {
	p := newPair(t)
	p.server.Cut(cut.Rule{})
	p.server.Kill()
	p.dial(node.Dispatcher)
	p.RunFor(virtual.DialTimeout)
	p.want(t, "6s client i/o timeout")
}

func TestNoFrameReachesTheWrongRole(t *testing.T) {
	p := newPair(t)
	p.dial(node.Cloud).Reserve(2, 0, 0)
	p.want(t, "1.0005s server opened", "1.001s client the peer is a dispatcher, not a cloud", "1.0015s server EOF")
}

func TestPaceBatchesTurns(t *testing.T) {
	p := newPair(t)
	p.server.SetPace(10 * time.Millisecond)
	for i := range 3 {
		p.At(p.Now()+time.Duration(i)*time.Millisecond, func() { p.conn.Reserve(byte(i), 0, 0) })
	}
	p.want(t, "1.0005s server 0", "1.0105s server 1", "1.0105s server 2")
}

func TestClocksDifferAndFollowTheSeed(t *testing.T) {
	a, b := newPair(t), newPair(t)
	if a.server.Now() == a.client.Now() || a.server.Now() != b.server.Now() || a.client.Rand().Uint64() != b.client.Rand().Uint64() {
		t.Errorf("clocks read %v, %v and %v", a.server.Now(), a.client.Now(), b.server.Now())
	}
}

type echo struct{}

func (echo) Opened(node.Conn)                       {}
func (echo) Closed(node.Conn, error)                {}
func (echo) Frame(c node.Conn, kind byte, b []byte) { c.Reserve(kind, len(b), 0) }

func TestEventsAllocateNothing(t *testing.T) {
	p := newPair(t)
	addr, _ := p.server.Listen("", func(node.Conn) node.Handler { return echo{} })
	c := p.client.Dial(addr, node.Dispatcher, echo{})
	c.Reserve(1, 100, 0)
	node.Every(p.client, time.Millisecond, func() {})
	if n := testing.AllocsPerRun(5, func() { p.RunFor(time.Second) }); n > 0 {
		t.Errorf("%v allocations a second", n)
	}
}

// chatter sends numbered frames of many sizes, and logs those that it hears.
type chatter struct {
	*virtual.Node
	t     *testing.T
	heard map[node.Conn]byte
	log   []string
}

func (c *chatter) Closed(node.Conn, error) { c.t.Error("a connection closed") }

func (c *chatter) Opened(conn node.Conn) {
	var number byte
	micros := 100 + 233*int(c.Self().Name[0]-'0') + 171*int(conn.Peer().Name[0]-'0')
	node.Every(c, time.Duration(micros)*time.Microsecond, func() {
		number++
		copy(conn.Reserve(number, int(number), 0), bytes.Repeat([]byte{number}, int(number)))
	})
}

func (c *chatter) Frame(conn node.Conn, number byte, body []byte) {
	c.heard[conn]++
	if number != c.heard[conn] || !bytes.Equal(body, bytes.Repeat([]byte{number}, int(number))) {
		c.t.Errorf("frame %d came as %d, with %v", c.heard[conn], number, body)
	}
	c.log = append(c.log, fmt.Sprint(c.TrueTime(), c.Self(), conn.Peer(), number))
}

func TestLanesChangeNoFrameAndThreadsNoOrder(t *testing.T) {
	play := func(lanes bool, threads int) (log []string) {
		w, all := virtual.NewWorld(1), make([]*chatter, 6)
		w.Threads = threads
		for i := range all {
			lane := w.Main()
			if lanes && i > 0 {
				lane = w.NewLane()
			}
			c := &chatter{Node: lane.Start(node.Peer{Role: node.Worker, Name: strconv.Itoa(i)}), t: t, heard: map[node.Conn]byte{}}
			if _, err := c.Listen(c.Self().Name, func(node.Conn) node.Handler { return c }); err != nil {
				t.Fatal(err)
			}
			all[i] = c
		}
		for i, c := range all {
			c.Dial(strconv.Itoa((i+1)%len(all)), node.Worker, c)
			c.Dial(strconv.Itoa((i+2)%len(all)), node.Worker, c)
		}
		w.Run(100*time.Millisecond - 1)
		all[2].Pause() // its frames must outlast the mailboxes that brought them
		w.Run(150*time.Millisecond - 1)
		w.At(150*time.Millisecond, all[2].Resume)
		w.Run(300*time.Millisecond - 1)
		for _, c := range all {
			log = append(log, c.log...)
		}
		return log
	}
	plain, one, four := play(false, 1), play(true, 1), play(true, 4)
	if len(one) < 1000 || !slices.Equal(one, four) {
		t.Errorf("one thread heard %d frames, and four heard %d or another order", len(one), len(four))
	}
	if !slices.Equal(slices.Sorted(slices.Values(plain)), slices.Sorted(slices.Values(one))) {
		t.Errorf("one lane heard %d frames, and six heard %d or at other times", len(plain), len(one))
	}
}
