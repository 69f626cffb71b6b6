package ingress

import (
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
)

// uptimesEvery is how often a peer is told the registrars' uptimes. It is well within the time between two restarts in a row.
const uptimesEvery = time.Second

// clock maps a peer's clock onto this one, from its pings.
type clock struct {
	skew node.Skew
	// skewHop is the network time that skew includes. Like skew, it falls at once, and rises only as fast as clocks drift.
	skewHop      node.Skew
	hop          time.Duration // one way
	echoed, read time.Duration // on the peer's clock: the latest Echo that it has been sent, and that it has read
	uptimesAt    time.Duration // when it is next told the registrars'
}

// local turns a time on the peer's clock into one on ours.
func (c *clock) local(t time.Duration) time.Duration { return c.skew.Local(t) - c.skewHop.Local(0) }

// KnowsClock reports whether the peer has pinged.
func (c *Conn) KnowsClock() bool { return c.clock.skew.Known() }

// Hop is the one-way network time to the peer, when nothing delays it.
func (c *Conn) Hop() time.Duration { return c.clock.hop }

// Ping takes a ping, and writes the stage's part of the answer. It returns how much later than the quickest the ping came.
func (c *Conn) Ping(now time.Duration, p *wire.Ping) (late time.Duration) {
	k := &c.clock
	k.skew.Observe(p.Now, now)
	c.noteProxyHeard(k.skew.Local(p.Now))
	k.hop, k.read = max(p.RoundTrip, 0)/2, p.Read
	if k.hop > 0 {
		k.skewHop.Observe(now-k.hop, now)
	}
	c.won.Flush(c.conn)
	c.tellTime(p.Now)
	return now - k.skew.Local(p.Now)
}

// tellTime answers a frame that the peer stamped at asked. By these uptimes, the peer finds out whether its own host has slept.
func (c *Conn) tellTime(asked time.Duration) {
	k, r := &c.clock, c.stage.reserver
	if r == nil {
		return
	}
	k.echoed = max(k.echoed, asked)
	m := wire.Clock{Echo: asked, Now: r.Uptime(), Deep: c.proxy != nil && r.Deep()}
	if c.heard >= k.uptimesAt {
		m.Registrars = r.Uptimes()
		if m.Registrars != nil {
			k.uptimesAt = c.heard + uptimesEvery
		}
	}
	m.Send(c.conn)
}
