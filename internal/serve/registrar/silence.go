package registrar

import (
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
)

// A stock client takes any answer that reaches it, however late. While its gateway or proxy runs, that drops an answer whose hold
// has lapsed. But one that is paused can't, and its kernel goes on sending. So while such an owner is silent, a registrar keeps the
// keys of its last seconds, and with them all others of those seconds, which spares each key a note of whose it is.
//
// A proxy wins its IDs through dispatchers, any of which may end while it is silent. So each of its keys comes with its number, and
// every dispatcher tells the registrars when it last heard that number.

const (
	// stoppedAfter is the silence from which an owner may have stopped. One that runs for so long drops every lapsed answer.
	stoppedAfter = 2 * time.Second
	// silenceCovers the grants of so long before it. The answers of earlier ones had been dropped.
	silenceCovers = Window + time.Second + stoppedAfter
	// LongestSilence is for how long a silent owner may still be sending. No caller waits longer. A host that has lost power is
	// silent for good.
	LongestSilence = 2 * wire.MaxDeadline
	// tellEvery is how often a reserver passes on what it has heard of proxies.
	tellEvery = 250 * time.Millisecond
)

// owner is a gateway's reserver, or a proxy.
type owner struct {
	heard       time.Duration
	steady      time.Duration // when it was last heard, other than while it woke
	wakingUntil time.Duration // after a silence
	lastGrant   uint32        // a tick
	ended       bool          // its kernel has nothing more to send
	endsWith    *session      // if any
}

// owner returns the one with that number. Gateways and proxies draw theirs alike.
func (s *Server) owner(number wire.Proxy) *owner {
	if s.owners[number] == nil {
		s.owners[number] = &owner{heard: s.env.Now(), steady: s.env.Now()}
	}
	return s.owners[number]
}

// hear notes that the owner still ran at that time.
func (o *owner) hear(at, now time.Duration) {
	if at <= o.heard {
		return
	}
	if now-o.heard > stoppedAfter {
		o.wakingUntil = now + stoppedAfter
	}
	o.heard = at
	if now >= o.wakingUntil {
		o.steady = at
	}
}

// keepSilentOwnersKeys comes first in each tick, so that a registrar which has been paused lets none of them go.
func (s *Server) keepSilentOwnersKeys(now time.Duration) {
	for number, o := range s.owners {
		if !o.ended && (now < o.wakingUntil || now-o.heard > stoppedAfter) {
			s.keys.prolong(s.tickAt(o.steady-silenceCovers), o.lastGrant, s.tickAt(min(now, o.heard+LongestSilence))+keepTicks+2)
		}
		if now-o.heard > LongestSilence && o.endsWith == nil {
			delete(s.owners, number)
		}
	}
}

// hearOf takes a kindHearings. Only a proxy that has had a key is of any concern.
func (n *session) hearOf(b []byte, now time.Duration) {
	for record := range slices.Chunk(b, hearingBytes) {
		switch o, at := n.server.owners[wire.Proxy(le.Uint32(record))], readTime(record[numberBytes:]); {
		case o == nil || !n.skew.Known():
		case at == node.Never:
			o.ended = true
		default:
			o.hear(min(n.skew.Local(at), now), now)
		}
	}
}

// Guard has the registrars keep this reserver's keys while it is silent. Call it in the turn that makes the reserver.
func (c *Reserver) Guard() { c.guard = wire.Proxy(max(c.env.Rand().Uint32(), 1)) }

// HearProxy notes that a proxy still ran at that time.
func (c *Reserver) HearProxy(p wire.Proxy, at time.Duration) {
	if at != node.Never {
		at = c.sleep.Stamp(at)
	}
	if last, known := c.hearings[p]; !known || at > last {
		c.hearings[p] = at
	}
}

// ProxyLeft notes that a proxy has ended, with no answer on its way. A closed connection doesn't show that, since a proxy also
// hangs up on dispatchers.
func (c *Reserver) ProxyLeft(p wire.Proxy) { c.HearProxy(p, node.Never) }

func (c *Reserver) tellHearings(now time.Duration) {
	if len(c.hearings) == 0 || now-c.toldHearings < tellEvery {
		return
	}
	c.toldHearings = now
	var body []byte
	for _, p := range slices.Sorted(maps.Keys(c.hearings)) {
		body = le.AppendUint64(le.AppendUint32(body, uint32(p)), uint64(c.hearings[p]))
	}
	clear(c.hearings)
	for _, l := range c.way().links {
		if l.reserver.live&l.bit != 0 {
			copy(l.conn.Reserve(kindHearings, len(body), 0), body)
		}
	}
}
