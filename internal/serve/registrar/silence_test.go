package registrar

import (
	"fmt"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/cut"
)

// newGuarded returns a cluster whose first reserver is a gateway's.
func newGuarded(t *testing.T, reservers int) *cluster {
	c := newCluster(t, 1, 3, 0)
	for i := range reservers {
		c.join(node.Peer{Role: node.Dispatcher, Name: fmt.Sprint("dispatcher-", i)})
	}
	c.reservers[0].Guard()
	c.RunFor(10 * ms)
	return c
}

// expectKeptFor checks that no one else wins key 7 for that long.
func (c *cluster) expectKeptFor(length time.Duration) {
	c.t.Helper()
	for end := c.Now() + length; c.Now() < end; c.RunFor(100 * ms) {
		c.expect(1, 7, Duplicate, ms)
	}
}

func TestASilentServersKeysAreKeptUntilItIsHeardAgain(t *testing.T) {
	for _, stopsAfter := range []time.Duration{0, Window} {
		for _, silence := range []time.Duration{Keep - Window - 200*ms, Keep, 100 * time.Second} {
			c := newGuarded(t, 2)
			c.expect(0, 7, Won, ms)
			c.RunFor(stopsAfter)
			c.nodes[0].Pause()
			c.expectKeptFor(silence)
			c.nodes[0].Resume()
			c.expectKeptFor(dropWithin)
			c.RunFor(Keep + stoppedAfter)
			c.expect(1, 7, Won, ms)
		}
	}
}

func TestASilentServersKeysAreNotKeptForGood(t *testing.T) {
	c := newGuarded(t, 2)
	c.expect(0, 7, Won, ms)
	c.nodes[0].Pause()
	c.expectKeptFor(LongestSilence)
	c.RunFor(Keep + time.Second)
	c.expect(1, 7, Won, ms)
}

func TestADeadServersKeysExpireAsUsual(t *testing.T) {
	c := newGuarded(t, 2)
	c.expect(0, 7, Won, ms)
	c.nodes[0].Kill()
	c.RunFor(Keep + tickLength)
	c.expect(1, 7, Won, ms)
}

func TestASilentServerKeepsNoKeyOfAnothers(t *testing.T) {
	c := newGuarded(t, 3)
	c.expect(0, 6, Won, ms)
	c.expect(2, 7, Won, ms)
	c.expect(0, 8, Won, ms)
	c.nodes[0].Pause()
	c.RunFor(Keep + tickLength)
	c.expect(1, 7, Won, ms)
	c.expect(1, 8, Duplicate, ms)
}

const aProxy = 9

// lent wins key 7 for a proxy, through the first reserver.
func (c *cluster) lent() {
	a := new(asked)
	c.reservations = append(c.reservations, a)
	handle, now := len(c.reservations)-1, c.nodes[0].Now()
	c.reservers[0].ReserveSentAfter(Key{Hash: 7, Proxy: aProxy}, uint32(handle), uint64(handle), now+100*ms, now)
	c.RunFor(150 * ms)
	if len(a.verdicts) != 1 || a.verdicts[0] != Won {
		c.t.Fatalf("got %v", a.verdicts)
	}
}

// hearFor has the third reserver hear the proxy for that long.
func (c *cluster) hearFor(length time.Duration) {
	for end := c.Now() + length; c.Now() < end; c.RunFor(100 * ms) {
		c.reservers[2].HearProxy(aProxy, c.nodes[2].Now())
	}
}

func TestASilentProxysKeysAreKeptUntilAnyDispatcherHearsIt(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.lent()
	c.hearFor(Window)
	c.expectKeptFor(time.Minute)
	c.hearFor(Keep + stoppedAfter + time.Second)
	c.expect(1, 7, Won, ms)
}

func TestASilentProxysKeysOutlastTheirDispatcherButAreNotKeptForGood(t *testing.T) {
	c := newCluster(t, 1, 3, 2)
	c.lent()
	c.nodes[0].Kill()
	c.expectKeptFor(LongestSilence)
	c.RunFor(Keep + time.Second)
	c.expect(1, 7, Won, ms)
}

func TestOldNewsOfAProxyFreesNoKey(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.lent()
	ran := c.nodes[2].Now() + time.Second
	c.RunFor(Keep - time.Second)
	c.reservers[2].HearProxy(aProxy, ran)
	c.expectKeptFor(3 * Keep)
}

func TestTheKeysOfAProxyThatRunsOrHasLeftExpireAsUsual(t *testing.T) {
	for _, leaves := range []bool{false, true} {
		c := newCluster(t, 1, 3, 3)
		c.lent()
		if leaves {
			c.reservers[2].ProxyLeft(aProxy)
			c.RunFor(Keep + tickLength)
		} else {
			c.hearFor(Keep + tickLength)
		}
		c.expect(1, 7, Won, ms)
	}
}

// carrier is a peer's end of a tunnel.
type carrier struct {
	reserver *Reserver
	tunnel   *Tunnel
}

func (*carrier) Opened(node.Conn)        {}
func (*carrier) Closed(node.Conn, error) {}
func (p *carrier) Frame(c node.Conn, _ byte, body []byte) {
	if p.tunnel == nil {
		p.tunnel, _ = p.reserver.Tunnel(c, body, c.Close)
	} else {
		_ = p.tunnel.Pass(body)
	}
}

func TestASilentServersKeysAreKeptThoughItsTunnelCloses(t *testing.T) {
	c := newGuarded(t, 3)
	addr, err := c.nodes[2].Listen("peer", func(node.Conn) node.Handler { return &carrier{reserver: c.reservers[2]} })
	if err != nil {
		t.Fatal(err)
	}
	c.reservers[0].Peers = func() []string { return []string{addr} }
	c.nodes[0].Cut(cut.Rule{ID: 1, Roles: []node.Role{node.Registrar}})
	c.RunFor(3 * time.Second)
	c.expect(0, 7, Won, 10*ms)
	c.nodes[0].Pause()
	c.nodes[2].Kill()
	c.expectKeptFor(3 * Keep)
	c.nodes[0].Heal(1)
	c.expectKeptFor(3 * Keep)
}
