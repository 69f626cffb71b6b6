package registrar

import (
	"cmp"
	"slices"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/lifetime"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
)

// A proxy has no connection to the registrars. So each dispatcher says which of its reservations are a proxy's, and passes on the signs of
// life of every proxy that is connected to it. See outlets.go.

// A dispatcher reports on a proxy every reportEvery while it has lately asked for keys, and otherwise every idleReportEvery.
const reportEvery, idleReportEvery = time.Second, 15 * time.Second

// A kindOutlets has a record for each outlet: its ID (8 bytes), its slot, the stamp up to which its grants are settled (8), and whether it is
// a proxy (1) and has ended (1).
const outletBytes = 8 + lifetime.SlotBytes + 10

// Proxy is a dispatcher's record of one connection from a proxy. The zero Proxy stands for a client that is no proxy.
type Proxy struct {
	id    uint64
	slot  lifetime.Slot
	pulse pulse
	// asked is when it last asked for a key, and reported when the registrars were last told of it.
	asked, reported time.Duration
	isReported      bool
}

// Hear takes a wire.KindProxy on a connection of that tenant, which may be nil. A client can claim to be any proxy, so what it says holds
// only within its tenant. c may be nil.
func (p *Proxy) Hear(c *Reserver, said wire.Proxy, t *config.Tenant) {
	within := func(n uint64) uint64 {
		if n == 0 {
			return 0
		}
		return KeyOf(t, n, wire.Digest{}).Hash | 1
	}
	if p.id == 0 {
		p.id, p.slot, p.asked = within(said.Run|1<<63), said.Slot, longAgo
		p.slot.Lock, p.slot.Host = within(p.slot.Lock), within(p.slot.Host)
	}
	if c != nil {
		c.reportProxy(p, said.Ended)
	}
}

// HearProxy takes a time at which a proxy was running: when it sent a frame, on this node's clock.
func (c *Reserver) HearProxy(p *Proxy, sent time.Duration) {
	if p.id == 0 {
		return
	}
	now, every := c.env.Now(), idleReportEvery
	p.pulse.beat(min(sent, now))
	// A registrar that has just been reached may have lost power, and wait to hear of every proxy.
	if now-max(p.asked, c.lastReached) < idleReportEvery {
		every = reportEvery
	}
	if !p.isReported || now-p.reported >= every {
		c.reportProxy(p, false)
	}
}

// reportProxy has the registrars told of a proxy, ahead of the next batch.
func (c *Reserver) reportProxy(p *Proxy, ended bool) {
	p.reported, p.isReported = c.env.Now(), true
	settled := p.pulse.settled()
	if settled != longAgo {
		settled = c.sleep.Stamp(settled)
	}
	c.outletNews = appendOutlet(c.outletNews, p.id, p.slot, settled, true, ended)
	if ended && !c.way().isOpenToMost() && len(c.untoldEnds) < maxUntoldEnds*outletBytes {
		c.untoldEnds = appendOutlet(c.untoldEnds, p.id, p.slot, settled, true, ended)
	}
}

// maxUntoldEnds is a bound, since any client can say that it is a proxy and has ended.
const maxUntoldEnds = 1 << 14

// retellEnds repeats the ends that most registrars have missed, once it can. No later report would make up for those.
func (c *Reserver) retellEnds() {
	if len(c.untoldEnds) > 0 && c.way().isOpenToMost() {
		c.outletNews, c.untoldEnds = append(c.outletNews, c.untoldEnds...), nil
	}
}

// isOpenToMost reports whether most registrars are connected, whether or not their votes count.
func (c *Reserver) isOpenToMost() bool {
	open := 0
	for _, l := range c.links {
		open += int(flag(l.opened))
	}
	return open >= majorityOf(len(c.links))
}

func appendOutlet(b []byte, id uint64, slot lifetime.Slot, settled time.Duration, isProxy, ended bool) []byte {
	return append(le.AppendUint64(slot.Append(le.AppendUint64(b, id)), uint64(settled)), flag(isProxy), flag(ended))
}

// sendOutletNews sends what has gathered. A registrar that misses a report gets a later one.
func (c *Reserver) sendOutletNews() {
	if len(c.outletNews) == 0 {
		return
	}
	for _, l := range c.way().links {
		for news := range slices.Chunk(c.outletNews, maxBatch*outletBytes) {
			if l.opened {
				copy(l.conn.Reserve(kindOutlets, len(news), 0), news)
			}
		}
	}
	c.outletNews = c.outletNews[:0]
}

// sayEnded tells the registrars that this process's gateway has ended.
func (c *Reserver) sayEnded() {
	c.outletNews = appendOutlet(c.outletNews, c.run, c.slot, longAgo, false, true)
	c.sendOutletNews()
}

// outletOf returns the ID of the outlet that will write a request's answer, or 0 if the Go client will take it.
func (c *Reserver) outletOf(r *Request) uint64 {
	switch {
	case r.Proxy != nil && r.Proxy.id != 0:
		r.Proxy.asked = c.env.Now()
		return r.Proxy.id
	case r.Stock:
		return cmp.Or(c.direct, c).run
	}
	return 0
}

// hearOutlets takes a kindOutlets.
func (n *session) hearOutlets(records []byte, now time.Duration) {
	ol := &n.server.outlets
	for b := range slices.Chunk(records, outletBytes) {
		o, rest, settled := ol.get(le.Uint64(b)), b[8+lifetime.SlotBytes:], longAgo
		if stamp := readTime(rest); stamp != longAgo && n.skew.Known() {
			settled = min(n.skew.Local(stamp), now-settleSpan)
		}
		ol.hear(o, lifetime.ReadSlot(b[8:]), rest[8] != 0, settled, now)
		if rest[9] != 0 {
			ol.end(o)
		}
	}
}

// hearGateway takes a time at which the reserver at the other end was running.
func (n *session) hearGateway(sent, now time.Duration) {
	if n.word != nil && n.run != 0 {
		n.pulse.beat(sent)
		n.server.outlets.hear(n.server.outlets.get(n.run), n.word.Slot, false, n.pulse.settled(), now)
	}
}

// A kindReservation says whose its keys are by spans. Each has a number of keys in a row (4 bytes), and their outlet's ID or 0 (8).
const spanBytes = 12

// appendSpans encodes a batch's spans. It adds none if no reservation has an outlet.
func appendSpans(b []byte, reservations []reservation) []byte {
	for from := 0; from < len(reservations); {
		outlet, to := reservations[from].outlet, from+1
		for to < len(reservations) && reservations[to].outlet == outlet {
			to++
		}
		if outlet != 0 || to < len(reservations) {
			b = le.AppendUint64(le.AppendUint32(b, uint32(to-from)), outlet)
		}
		from = to
	}
	return b
}

// spanReader follows a batch's spans as its keys are voted on.
type spanReader struct {
	*outlets
	spans  []byte
	left   int     // keys in the present span
	outlet *outlet // whose they are, or nil
	worth  vote    // of a grant to that
	noted  int     // the length of the table's changes as the span began
}

// advance moves on to the next key.
func (r *spanReader) advance() {
	for r.left == 0 {
		r.finish()
		r.left, r.outlet = int(node.MaxFrame), nil
		if len(r.spans) >= spanBytes {
			if id := le.Uint64(r.spans[numberBytes:]); id != 0 {
				r.outlet = r.get(id)
			}
			r.left, r.spans, r.noted = int(le.Uint32(r.spans)), r.spans[spanBytes:], len(r.server.keys.changes)
		}
		r.worth = r.voteFor(r.outlet)
	}
	r.left--
}

// finish ends the present span.
func (r *spanReader) finish() {
	if r.outlet != nil {
		r.noteGrants(r.outlet, r.noted)
	}
}
