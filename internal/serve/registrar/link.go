package registrar

import (
	"cmp"
	"slices"
	"time"

	"larkspur/internal/base/node"
)

const (
	// silentAfter is how long a registrar may owe an answer. It then gets no more reservations until it has caught up, which
	// bounds the memory that a frozen one costs.
	silentAfter = 300 * time.Millisecond
	// redialAfter is when a silent connection is replaced. It exceeds silentAfter + Patience, so that a registrar which
	// wakes later than this passes over whatever it was sent, and there is nothing to give back.
	redialAfter = 1500 * time.Millisecond
)

// link is a reserver's connection to one registrar.
type link struct {
	reserver           *Reserver
	addr               string
	index              int
	bit                voters
	conn               node.Conn // nil between attempts
	owed               []*batch  // sent and not answered, oldest first
	lastSent           time.Duration
	survey             report
	excess, nextExcess uint16 // as of its last votes, and of those that are about to come
	answers            answers
	givenBack          []Key // of one batch, not yet sent
	clock              *node.PeerClock
}

func (l *link) dial() {
	l.conn = l.reserver.env.Dial(l.addr, node.Registrar, l)
	l.heartbeat()
}

func (l *link) heartbeat() {
	b := l.reserver.newBatch()
	l.reserver.stamp(b)
	l.send(b)
}

func (l *link) send(b *batch) {
	b.awaited |= l.bit
	l.owed, l.lastSent = append(l.owed, b), b.sent
	kind := kindReservation
	if b.renews {
		kind = kindRenewal
		l.sendPins(b)
	}
	l.sendSpaces(len(b.reservations), func(i int) Key { return b.reservations[i].key })
	l.sendColumn(kindProxies, len(b.reservations), func(i int) uint32 { return uint32(b.reservations[i].key.Proxy) })
	f := l.conn.Reserve(kind, reservationHeader+reservationBytes*len(b.reservations), 0)
	le.PutUint64(f, uint64(b.stamp))
	l.reserver.report.put(f[8:])
	for i := range b.reservations {
		at := f[reservationHeader+reservationBytes*i:]
		le.PutUint64(at, b.reservations[i].key.Hash)
		le.PutUint32(at[keyBytes:], uint32(b.reservations[i].holder))
	}
}

func (l *link) sendPins(b *batch) {
	if slices.ContainsFunc(b.reservations, func(cl reservation) bool { return cl.pin != 0 }) {
		f := l.conn.Reserve(kindPins, pinBytes*len(b.reservations), 0)
		for i := range b.reservations {
			le.PutUint16(f[pinBytes*i:], uint16(b.reservations[i].pin))
		}
	}
}

// sendSpaces comes before a frame with that many keys.
func (l *link) sendSpaces(keys int, key func(i int) Key) {
	l.sendColumn(kindSpaces, keys, func(i int) uint32 { return uint32(key(i).Space) })
}

// sendColumn sends a number for each key of the next frame, unless all are 0.
func (l *link) sendColumn(kind byte, keys int, of func(i int) uint32) {
	first := 0
	for first < keys && of(first) == 0 {
		first++
	}
	if first == keys {
		return
	}
	f := l.conn.Reserve(kind, 4*keys, 0)
	for i := range keys {
		le.PutUint32(f[4*i:], of(i))
	}
}

// giveBack returns a lost reservation's grant, if this registrar made one, so that the client's retry can win.
func (l *link) giveBack(b *batch, cl *reservation) {
	if b.answered&^cl.refused&l.bit != 0 {
		l.givenBack = append(l.givenBack, cl.key)
	}
}

// sendGivenBack sends the batch's keys that giveBack has gathered. A registrar that has fallen behind gets every key back,
// and could never catch up if each came in a frame of its own.
func (l *link) sendGivenBack(b *batch) {
	if len(l.givenBack) > 0 && l.conn != nil {
		l.sendSpaces(len(l.givenBack), func(i int) Key { return l.givenBack[i] })
		f := l.conn.Reserve(kindGiveBack, giveBackHeader+keyBytes*len(l.givenBack), 0)
		le.PutUint32(f, b.ticks[l.index])
		for i, key := range l.givenBack {
			le.PutUint64(f[giveBackHeader+keyBytes*i:], key.Hash)
		}
	}
	l.givenBack = l.givenBack[:0]
}

// checkLinks renews grants, redials, notices silence and sends heartbeats.
func (c *Reserver) checkLinks() {
	now := c.env.Now()
	c.reviewTunnels(now)
	c.tellHearings(now)
	c.renew(now)
	for _, l := range c.links {
		switch {
		case l.conn == nil:
			l.dial()
		case len(l.owed) == 0:
			if now-l.lastSent >= heartbeatEvery/2 {
				l.heartbeat()
			}
		case now-l.owed[0].sent > redialAfter:
			l.drop()
			l.dial()
		case now-l.owed[0].sent > silentAfter:
			l.lose()
		}
	}
}

// lose stops counting on the registrar.
func (l *link) lose() {
	if c := l.reserver; c.live&l.bit != 0 {
		c.env.Log().Warn("lost a registrar", "addr", l.addr)
		c.live &^= l.bit
		c.settleAt(c.env.Now())
	}
}

func (l *link) drop() {
	if l.conn == nil {
		return
	}
	c := l.reserver
	l.conn.Close()
	l.conn = nil
	l.lose()
	// The next connection may reach a restarted registrar, whose ticks start again: nothing may be given back there.
	for _, b := range c.sent {
		b.answered &^= l.bit
	}
	for _, b := range l.owed {
		b.awaited &^= l.bit
		c.recycle(b)
	}
	l.owed = nil
}

func (l *link) Opened(c node.Conn) {
	l.answers.name = c.Peer().Name
	l.askForGuard()
	l.clock = l.reserver.sleep.Connected(l.addr, l.reserver.env.Now())
	if l.index == 0 && l.reserver.majority < len(l.reserver.links) {
		c.Reserve(kindReminder, 0, 0)
	}
}

func (l *link) Closed(node.Conn, error) { l.drop() }

func (l *link) Frame(_ node.Conn, kind byte, f []byte) {
	c := l.reserver
	if kind == kindUptime && len(f) == 8 && len(l.owed) > 0 {
		l.hearUptime(time.Duration(le.Uint64(f)))
		return
	}
	if kind == kindExcess && len(f) == 2 {
		l.nextExcess = le.Uint16(f)
		return
	}
	if kind == kindReminder && len(f) == 8 {
		cmp.Or(c.direct, c).suspect(c.sleep.AtLeast(l.clock, time.Duration(le.Uint64(f)), c.env.Now()))
		return
	}
	if kind != kindVotes || len(l.owed) == 0 || !l.record(l.owed[0], f) {
		c.env.Log().Warn("malformed frame from a registrar", "addr", l.addr, "kind", kind)
		l.drop()
		return
	}
	b := l.owed[0]
	l.answers.slowest = max(l.answers.slowest, c.env.Now()-b.sent)
	l.owed = slices.Delete(l.owed, 0, 1)
	if len(l.owed) == 0 {
		c.live |= l.bit
	}
	l.excess, l.nextExcess = l.nextExcess, 0
	if l.excess > 0 || c.excess > 0 {
		c.reviewExcess()
	}
	if first := cmp.Or(c.direct, c); first.firstReached == node.Never && c.Reached() {
		first.firstReached = c.env.Now()
	}
	for i := 0; b.lost > 0 && i < len(b.reservations); i++ {
		if cl := &b.reservations[i]; cl.lost {
			l.giveBack(b, cl)
		}
	}
	l.sendGivenBack(b)
	// A first answer that refuses nothing decides nothing, and needs no pass over the reservations.
	undecided := len(f) == votesHeader && b.counted == l.bit && c.majority > 1 && (b.awaited&c.live).count() >= c.majority-1
	if b.open > 0 && !undecided {
		const memory = 16 // batches
		c.trip += (c.env.Now() - b.sent - c.trip) / memory
		c.settle(b)
	}
	c.recycle(b)
}

// hearUptime comes before the votes that it goes with, so none is counted by a clock that has stood still.
func (l *link) hearUptime(uptime time.Duration) {
	c, now := l.reserver, l.reserver.env.Now()
	if slept := c.sleep.Observe(l.clock, l.owed[0].stamp, uptime, now); slept > 0 {
		cmp.Or(c.direct, c).age(slept)
		if slept > silentAfter {
			c.env.Log().Warn("this host's clock has stood still", "for", slept)
		}
	} else if first := cmp.Or(c.direct, c); l.owed[0].sent > first.suspectedAt {
		first.suspected = 0
	}
	if uptime < Keep && now-uptime+uptime>>10 <= c.sleep.Earliest(c.unusedAt) && c.voting&l.bit == 0 {
		l.conn.Reserve(kindUnused, 0, 0)
	}
}

// record notes the votes in a frame, and reports whether it was well formed.
func (l *link) record(b *batch, f []byte) bool {
	if len(f) < votesHeader || (len(f)-votesHeader)%refusalBytes != 0 {
		return false
	}
	for r := f[votesHeader:]; len(r) > 0; r = r[refusalBytes:] {
		i := int(le.Uint32(r))
		if i >= len(b.reservations) {
			return false
		}
		cl := &b.reservations[i]
		cl.refused |= l.bit
		if vote(r[4]) == held {
			cl.heldAt(l.bit, holder(le.Uint32(r[5:])))
		}
	}
	b.ticks[l.index], l.survey = le.Uint32(f), readReport(f[4:])
	b.awaited &^= l.bit
	b.answered |= l.bit
	l.reserver.voting &^= l.bit
	remembers := time.Duration(le.Uint16(f[votesHeader-2:])) * time.Millisecond
	if remembers >= LookBack {
		b.counted |= l.bit
		l.reserver.voting |= l.bit
	}
	if b.renews {
		// What it remembers doesn't matter. If its clock shows that the ID is still held, no other attempt can have won it.
		b.counted |= l.bit
	}
	if l.doubts(b, b.sentAfter, remembers) {
		for i := range b.reservations {
			if cl := &b.reservations[i]; l.doubts(b, cl.sentAfter, remembers) {
				cl.forgetful |= l.bit
			}
		}
	}
	return true
}

// doubts reports whether the registrar's vote says nothing of a query that was sent, or whose hold was last renewed, at that time.
func (l *link) doubts(b *batch, sentAfter, remembers time.Duration) bool {
	c := l.reserver
	// No query with an ID was taken before a majority was first reached.
	if !l.clock.Vouches(max(sentAfter, cmp.Or(c.direct, c).firstReached)) {
		return true
	}
	// It voted before now, so it remembers from earlier than this supposes.
	return !b.renews && c.sleep.Earliest(sentAfter) < c.env.Now()-remembers+Window+drift
}
