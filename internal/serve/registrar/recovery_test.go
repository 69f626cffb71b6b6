package registrar

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/cut"
	"larkspur/lab/virtual"
)

func (c *cluster) restart(i int) *Server {
	c.registrars[i].Kill()
	return c.start(i, false)
}

// roll restarts each registrar in turn, as soon as the last says that it votes.
func (c *cluster) roll() {
	for i := range c.registrars {
		c.RunUntil(2*Recent, c.restart(i).Voting)
	}
}

// winWithout has the first reserver win key 7 while it can't reach those registrars.
func (c *cluster) winWithout(missed ...int) {
	rule := cut.Rule{ID: 1}
	for _, i := range missed {
		rule.Peers = append(rule.Peers, c.registrars[i].Self())
	}
	c.nodes[0].Cut(rule)
	c.expect(0, 7, Won, ms)
	c.nodes[0].Kill()
}

// verdictOn returns the second reserver's verdict on a key, for a query of that age.
func (c *cluster) verdictOn(key uint64, age time.Duration) Verdict {
	a := c.request(1, Request{Key: Key{Hash: key}}, age, 100*ms)
	c.RunFor(150 * ms)
	return a.verdicts[0]
}

func (c *cluster) cut(id int, a *virtual.Node, from ...*virtual.Node) {
	rule := cut.Rule{ID: id}
	for _, n := range from {
		rule.Peers = append(rule.Peers, n.Self())
	}
	a.Cut(rule)
}

func TestARollingRestartForgetsNoKeyAndRefusesNoOldQuery(t *testing.T) {
	for _, missed := range [][]int{{0}, {1}, {2}} {
		c := newCluster(t, 1, 3, 2)
		c.RunFor(time.Minute)
		c.winWithout(missed...)
		won := c.Now()
		c.roll()
		if took := c.Now() - won; took > 3*(copyAfter+time.Second) {
			t.Errorf("the restart took %v", took)
		}
		for key := uint64(8); c.Now() < won+Cover+MaxAge; key++ {
			if again, other := c.verdictOn(7, 0), c.verdictOn(key, 50*time.Second); again != Duplicate || other != Won {
				t.Fatalf("%v after its win, the key is %v, and another that is 50 s old is %v", c.Now()-won, again, other)
			}
		}
	}
}

// The first registrar has forgotten the key, and the third never had it. The second is slow to say that it has.
func TestARegistrarThatHasYetToCopyMakesNoMajority(t *testing.T) {
	for _, cutOff := range []bool{false, true} {
		c := newCluster(t, 1, 3, 2)
		c.winWithout(2)
		c.restart(0)
		if cutOff {
			c.cut(2, c.registrars[0], c.registrars[1])
		}
		for range 100 {
			c.cut(3, c.nodes[1], c.registrars[1])
			c.At(c.Now()+50*ms, func() { c.nodes[1].Heal(3) })
			if v := c.verdictOn(7, 0); v != Duplicate && v != Unknown {
				t.Fatalf("at %v the key is %v", c.Now(), v)
			}
		}
	}
}

func TestACopyFromOneOfTwoIsNotEnough(t *testing.T) {
	c := newCluster(t, 1, 3, 2)
	c.winWithout(2)
	c.registrars[1].Pause()
	s := c.restart(0)
	c.RunFor(20 * time.Second)
	if old, young := c.verdictOn(7, 19*time.Second), c.verdictOn(8, LeastCover); old != Unknown || young != Won || s.Voting() {
		t.Errorf("an old copy is %v, a new query is %v, and the restart may go on: %v", old, young, s.Voting())
	}
	c.registrars[1].Resume()
	c.RunFor(3 * time.Second)
	c.registrars[1].Kill()
	c.RunFor(time.Second)
	if again, other := c.verdictOn(7, 23*time.Second), c.verdictOn(9, 23*time.Second); again == Won || other != Won || !s.Voting() {
		t.Errorf("after both copies it is %v, another as old is %v, and the restart may go on: %v", again, other, s.Voting())
	}
}

func TestRegistrarsThatRestartTogetherDoNotVouchForEachOther(t *testing.T) {
	c := newCluster(t, 1, 3, 2)
	c.winWithout(2)
	won := c.Now()
	c.restart(0)
	c.RunUntil(Recent, c.restart(1).Voting)
	c.RunUntil(Recent, c.restart(2).Voting)
	for c.Now() < won+2*Recent {
		if c.verdictOn(7, c.Now()-won-Window) == Won {
			t.Fatalf("a copy won after %v", c.Now()-won)
		}
	}
}

func TestFiveRegistrarsRollWithOneDead(t *testing.T) {
	c := newCluster(t, 1, 5, 2)
	c.winWithout(0, 1)
	won := c.Now()
	c.registrars[4].Kill()
	for i := range 4 {
		c.RunUntil(Recent, c.restart(i).Voting)
	}
	if again, other := c.verdictOn(7, 0), c.verdictOn(8, c.Now()-won); again != Duplicate || other != Won || c.Now() > won+time.Minute/2 {
		t.Errorf("after %v the key is %v, and another as old is %v", c.Now()-won, again, other)
	}
}

// The loser's grant is copied before it is given back, and its client then asks for the key.
func TestALosersGrantIsNotCopiedAsItsOwn(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.cut(1, c.nodes[2], c.registrars[0], c.registrars[2])
	c.reserve(2, 7, Patience)
	c.RunFor(virtual.Hop)
	c.nodes[2].Pause()
	c.reserve(1, 8, 100*ms) // or the winner would be its second attempt
	c.winWithout(1)
	c.RunUntil(Recent, c.restart(0).Voting)
	got, n := Unknown, c.nodes[1]
	r := Request{Key: Key{Hash: 7}, SentAfter: n.Now() - 10*time.Second, By: n.Now() + Patience}
	n.Post(func() { c.reservers[1].ReserveForClient(r, false, func(v Verdict) { got = v }) })
	c.RunFor(time.Second)
	if got == Won {
		t.Error("the loser's client won the key")
	}
}

func TestALargeTableIsCopiedWholeInSmallPiecesWhileItGrows(t *testing.T) {
	const keys = 300_000
	c := newCluster(t, 1, 3, 2)
	sources := []*Server{nil, nil, nil}
	for i, r := range c.registrars {
		r.Kill()
		sources[i] = c.start(i, true)
	}
	for key := range uint64(keys) {
		sources[1+key%2].keys.add(key)
	}
	s, next := c.restart(0), uint64(keys)
	for !s.Voting() {
		for range 100 {
			next++
			sources[1].keys.add(next)
		}
		c.RunFor(ms)
		if size := len(sources[1].scratch); size > 2*pieceKeys*copiedBytes {
			t.Fatalf("a piece has %d bytes", size)
		}
	}
	for key := range uint64(keys) {
		if s.keys.add(key) != held {
			t.Fatalf("key %d wasn't copied", key)
		}
	}
}

func TestARegistrarWithNoRoomForItsCopyIsNotWhole(t *testing.T) {
	c := newCluster(t, 1, 3, 2)
	for key := range uint64(100) {
		c.reserve(0, key, 100*ms)
	}
	c.RunFor(time.Second)
	c.registrars[0].Kill()
	s := must(New(c.Start(c.registrars[0].Self()), Options{Listen: c.addrs[0], MaxKeys: 50}))
	c.RunFor(Recent - time.Second)
	if s.Voting() {
		t.Error("it says that it has its memory back")
	}
}

func TestARegistrarStopsOnlyOnceItsPeerHasCopiedIt(t *testing.T) {
	c := newCluster(t, 1, 3, 2)
	c.registrars[1].Kill()
	second := c.start(1, true)
	c.RunFor(time.Second)
	c.winWithout(2)
	c.restart(0)
	c.RunFor(time.Second)
	stopped := false
	c.registrars[1].Post(func() { second.Stop(func() { stopped = true }) })
	c.RunUntil(2*copyAfter, func() bool { return stopped })
	c.restart(1)
	c.RunFor(time.Second)
	if again, other := c.verdictOn(7, 0), c.verdictOn(8, 6*time.Second); !stopped || again == Won || other != Won {
		t.Errorf("stopped: %v. The key is %v, and another is %v", stopped, again, other)
	}
}

// A script that restarts each in turn signals the next before the last has been told who its peers are.
func TestARollThatDoesNotWaitForgetsNothing(t *testing.T) {
	c := newCluster(t, 1, 3, 2)
	var servers []*Server
	for i := range c.registrars {
		c.registrars[i].Kill()
		servers = append(servers, c.start(i, true))
	}
	c.RunFor(time.Second)
	c.winWithout(2)
	for i, s := range servers {
		stopped := false
		c.registrars[i].Post(func() { s.Stop(func() { stopped = true }) })
		c.RunUntil(2*copyAfter, func() bool { return stopped })
		if !stopped {
			t.Fatalf("registrar %d doesn't stop", i)
		}
		c.restart(i)
	}
	c.RunFor(2 * copyAfter)
	if v := c.verdictOn(7, 0); v != Duplicate {
		t.Errorf("the key is %v", v)
	}
}

// deaf is a peer that reads nothing.
type deaf struct{}

func (deaf) Opened(node.Conn)              {}
func (deaf) Frame(node.Conn, byte, []byte) {}
func (deaf) Closed(node.Conn, error)       {}

// replier answers every frame with one of its own.
type replier struct {
	deaf
	kind byte
	body []byte
}

func (r replier) Frame(c node.Conn, _ byte, _ []byte) {
	copy(c.Reserve(r.kind, len(r.body), 0), r.body)
}

// FuzzFrames gives one frame to each end of each kind of connection. None may panic, and a reservation still gets one verdict.
func FuzzFrames(f *testing.F) {
	for kind := range kindNewcomer + 2 {
		for _, size := range []int{0, 4, 8, presenceHeader + 8, keysHeader + copiedBytes, reservationHeader + reservationBytes, votesHeader, votesHeader + refusalBytes} {
			f.Add(kind, bytes.Repeat([]byte{0xff}, size))
			f.Add(kind, bytes.Repeat([]byte{0x7f}, size))
		}
	}
	f.Add(kindHello, []byte(`{"others":["","registrar-0","registrar-0"]}`))
	f.Fuzz(func(t *testing.T, kind byte, body []byte) {
		c := newCluster(t, 1, 5, 1)
		c.restart(0)
		c.registrars[1].Kill()
		must(c.Start(c.registrars[1].Self()).Listen(c.addrs[1], func(node.Conn) node.Handler { return replier{kind: kind, body: body} }))
		for _, role := range []node.Role{node.Dispatcher, node.Registrar} {
			conn := c.Start(node.Peer{Role: role, Name: "odd"}).Dial(c.addrs[0], node.Registrar, deaf{})
			copy(conn.Reserve(kind, len(body), 0), body)
		}
		c.RunFor(copyAfter + time.Second)
		c.reserve(0, 7, 100*ms)
		c.RunFor(time.Second)
		if got := c.reservations[0].verdicts; len(got) != 1 {
			t.Errorf("the verdicts are %v", got)
		}
	})
}

// The first registrar will soon be whole, so nothing is gained by counting it, though this reserver reaches no other majority.
func TestAReserverThatIsCutOffCountsNoRegistrarThatIsCopying(t *testing.T) {
	c := newCluster(t, 1, 3, 2)
	c.winWithout(2)
	c.restart(0)
	c.cut(2, c.nodes[1], c.registrars[1])
	c.RunFor(copyAfter - 200*ms)
	c.registrars[1].Pause() // for too short a time to count as down
	c.At(c.Now()+downAfter-10*ms, c.registrars[1].Resume)
	for range 1000 {
		c.reserve(1, 7, 100*ms)
		c.RunFor(ms)
	}
	for _, a := range c.reservations[1:] {
		if slices.Contains(a.verdicts, Won) {
			t.Fatalf("a copy won at %v", a.when)
		}
	}
}

// Each undated request may be from before the third registrar was first heard. Racers must still all get a verdict.
func TestARegistrarThatIsHeardLateCountsForOlderQueriesAtOnce(t *testing.T) {
	c := newCluster(t, 1, 3, 0)
	c.registrars[2].Pause()
	c.join(node.Peer{Role: node.Dispatcher, Name: "dispatcher"})
	c.RunFor(10 * ms)
	c.registrars[2].Resume()
	c.RunFor(10 * ms)
	c.registrars[0].Pause()
	a := c.request(0, Request{Key: Key{Hash: 7}}, LeastCover, 50*ms)
	c.RunFor(100 * ms)
	if a.verdicts[0] != Won {
		t.Errorf("got %v", a.verdicts)
	}
}
