package registrar

import (
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/cut"
)

// stock wins key 7 for a stock client, at the first reserver.
func (c *cluster) stock() *Hold {
	a := c.request(0, Request{Key: Key{Hash: 7}, Stock: true}, 0, 100*ms)
	a.keeps = true
	c.RunFor(150 * ms)
	if !a.hold.Stands(c.nodes[0].Now()) {
		c.t.Fatalf("got %v, and no hold", a.verdicts)
	}
	return &a.hold
}

// expectKeptFor checks that no one else wins key 7 for that long.
func (c *cluster) expectKeptFor(length time.Duration) {
	c.t.Helper()
	for end := c.Now() + length; c.Now() < end; c.RunFor(max(time.Second, (end-c.Now())/10)) {
		c.expect(1, 7, Duplicate, ms)
	}
}

// The answer may leave the stopped server's kernel at the end of the silence, and a copy that is sent then may be held up too.
func TestAStockAnswersKeyOutlastsItsServersSilenceWithoutAnAnchorTooButIsThenNotKeptForGood(t *testing.T) {
	for _, stop := range []func(c *cluster){func(c *cluster) { c.nodes[0].Pause() }, func(c *cluster) { c.nodes[0].Kill() }} {
		for _, stopsAfter := range []time.Duration{0, Window, 100 * time.Second} {
			c := newCluster(t, 1, 3, 2)
			c.stock()
			c.RunFor(stopsAfter)
			stop(c)
			c.proveEnded(0)
			c.expectKeptFor(LongestMemory - Window)
			c.RunFor(Window + time.Second)
			c.expect(1, 7, Won, ms)
		}
	}
}

func TestAStockAnswersKeyOutlastsARollingRestartInItsServersSilence(t *testing.T) {
	c := newCluster(t, 1, 3, 2)
	c.stock()
	c.nodes[0].Pause()
	end := c.Now() + LongestMemory - Window
	c.roll()
	c.expectKeptFor(end - c.Now())
}

// A proxy holds its own IDs, and any dispatcher renews them.
func TestAClientsRenewalKeepsAStockKeyAsLong(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.stock().Release()
	got, n := Unknown, c.nodes[2]
	for range 10 {
		c.RunFor(3 * time.Second)
		r := Request{Key: Key{Hash: 7}, SentAfter: n.Now() - 3*time.Second, By: n.Now() + time.Second, Stock: true}
		n.Post(func() { c.reservers[2].ReserveForClient(r, true, func(v Verdict) { got = v }) })
	}
	c.RunFor(2 * heartbeatEvery)
	if got != Won {
		t.Fatalf("the renewal ended %v", got)
	}
	c.expectKeptFor(LongestMemory - Window)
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

func TestAStockKeyThatWasWonThroughATunnelIsKeptAsLong(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	addr, err := c.nodes[2].Listen("peer", func(node.Conn) node.Handler { return &carrier{reserver: c.reservers[2]} })
	if err != nil {
		t.Fatal(err)
	}
	c.reservers[0].Peers = func() []string { return []string{addr} }
	c.nodes[0].Cut(cut.Rule{ID: 1, Roles: []node.Role{node.Registrar}})
	c.RunFor(3 * time.Second)
	c.stock()
	c.nodes[0].Pause()
	c.nodes[2].Kill()
	c.expectKeptFor(LongestMemory - Window)
}

func TestAnAnswerOnItsWayIsHeldForHoweverLongThatTakes(t *testing.T) {
	c := newCluster(t, 1, 3, 2)
	h := c.stock()
	h.Answered()
	c.RunFor(LongestMemory + time.Minute)
	c.expect(1, 7, Duplicate, ms)
	if !h.Stands(c.nodes[0].Now()) {
		t.Error("the hold has lapsed, so its caller's connection would be reset")
	}
}

// No waking gets as far as dropping the answer.
func TestAnAnswersKeyOutlastsPausesWithShortWakingsBetween(t *testing.T) {
	for pause, waking := range map[time.Duration]time.Duration{50 * time.Second: ms, 15 * time.Minute: heartbeatEvery + 5*ms} {
		c := newCluster(t, 1, 3, 2)
		c.stock().Answered()
		for range LongestMemory/pause + 2 {
			c.nodes[0].Pause()
			c.expectKeptFor(pause)
			c.nodes[0].Resume()
			c.RunFor(waking)
		}
	}
}
