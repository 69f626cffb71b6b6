package registrar

import (
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
)

// A proxy wins and holds its IDs through dispatchers, any of which may stop or end while it is silent (see silence.go). So each of
// its keys comes with its number, and every dispatcher tells the registrars when it last heard that number. A closed connection
// doesn't show that a proxy has died, since it also hangs up on dispatchers.

const (
	// tellEvery is how often a reserver passes on what it has heard of proxies.
	tellEvery    = 250 * time.Millisecond
	hearingBytes = numberBytes + 8
)

// HearProxy notes that a proxy still ran at that time.
func (c *Reserver) HearProxy(p wire.Proxy, at time.Duration) {
	if c.hearings == nil {
		c.hearings = map[wire.Proxy]time.Duration{}
	}
	if at != node.Never {
		at = c.sleep.Stamp(at)
	}
	if last, known := c.hearings[p]; !known || at > last {
		c.hearings[p] = at
	}
}

// ProxyLeft notes that a proxy has ended, with no answer on its way.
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

// hearOf takes a kindHearings. Only a proxy that has had a key is of any concern.
func (n *session) hearOf(b []byte) {
	now := n.server.env.Now()
	for record := range slices.Chunk(b, hearingBytes) {
		switch o, at := n.server.owners[wire.Proxy(le.Uint32(record))], time.Duration(le.Uint64(record[numberBytes:])); {
		case o == nil || !n.skew.Known():
		case at == node.Never:
			o.ended = true
		default:
			o.hear(min(n.skew.Local(at), now), now)
		}
	}
}

// ownerOf returns whose silence keeps the frame's key with that index, or nil.
func (n *session) ownerOf(i int) *owner {
	if (i+1)*numberBytes <= len(n.proxies) {
		if p := wire.Proxy(le.Uint32(n.proxies[i*numberBytes:])); p != 0 {
			return n.server.owner(p)
		}
	}
	return n.guard
}
