package registrar

import (
	"cmp"
	"encoding/json"
	"slices"
	"time"

	"larkspur/internal/base/config"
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
	reserver *Reserver
	addr     string
	// index numbers the link among the reserver's, and bit is 1<<index, which stands for it in a set of voters.
	index int
	bit   voters
	conn  node.Conn // nil between attempts
	// opened says that conn has been established.
	opened bool
	owed   []*batch // sent and not answered, oldest first
	// lastSent is when its latest batch or heartbeat went.
	lastSent     time.Duration
	standing     standing // as of its last votes
	latest       lastVotes
	earlier      lastVotes // that, as this connection was dialled
	announcement uint64    // the first on this connection, or 0
	high         highs
	answers      answers
	givenBack    []byte // of one batch, as in kindGiveBack, not yet sent
	// clock follows the registrar's uptime against this host's clock.
	clock *node.PeerClock
}

func (l *link) dial() {
	l.earlier = l.latest
	l.conn = l.reserver.env.Dial(l.addr, node.Registrar, l)
	l.heartbeat()
}

// heartbeat also renews the keys of the answers that should have been dropped, and have not been yet. A gateway that is paused
// again and again may wake for long enough to be heard, and not for long enough to drop them.
func (l *link) heartbeat() {
	c := l.reserver
	b := c.newBatch()
	c.stamp(b)
	for _, h := range cmp.Or(c.direct, c).holds {
		if len(b.reservations) == maxBatch {
			l.send(b)
			b = c.newBatch()
			c.stamp(b)
		}
		if h.answered && b.sent > h.Until() {
			b.reservations = append(b.reservations, reservation{key: h.key, holder: h.holder | shared | renewed, outlet: h.outlet, tally: tally{ended: true}})
		}
	}
	l.send(b)
}

// send writes a batch, whose votes the registrar then owes.
func (l *link) send(b *batch) {
	b.awaited |= l.bit
	l.owed, l.lastSent = append(l.owed, b), b.sent
	if len(b.spans) == 0 {
		b.spans = appendSpans(b.spans, b.reservations)
	}
	keysAt := reservationHeader + len(b.spans)
	f := l.conn.Reserve(kindReservation, keysAt+reservationBytes*len(b.reservations), 0)
	le.PutUint32(f[reservationHeader-numberBytes:], uint32(len(b.spans)))
	copy(f[reservationHeader:], b.spans)
	le.PutUint64(f, uint64(b.stamp))
	l.reserver.ownReport().put(f[8:])
	for i := range b.reservations {
		at := f[keysAt+reservationBytes*i:]
		cl := &b.reservations[i]
		cl.key.put(at)
		le.PutUint32(at[keyBytes:], cl.sender)
		le.PutUint32(at[keyBytes+numberBytes:], uint32(cl.holder))
		le.PutUint32(at[keyBytes+2*numberBytes:], uint32(cl.born))
	}
}

// giveBack returns a lost reservation's grant, if this registrar made one, so that the client's retry can win.
func (l *link) giveBack(b *batch, cl *reservation) {
	if b.answered&^cl.refused&l.bit != 0 {
		l.givenBack = le.AppendUint32(le.AppendUint32(le.AppendUint64(l.givenBack, cl.key.Hash), cl.key.Rest), cl.sender)
	}
}

// sendGivenBack sends the batch's keys that giveBack has gathered. A registrar that has fallen behind gets every key back,
// and could never catch up if each came in a frame of its own.
func (l *link) sendGivenBack(b *batch) {
	if len(l.givenBack) > 0 && l.conn != nil {
		f := l.conn.Reserve(kindGiveBack, giveBackHeader+len(l.givenBack), 0)
		le.PutUint32(f, b.ticks[l.index])
		copy(f[giveBackHeader:], l.givenBack)
	}
	l.givenBack = l.givenBack[:0]
}

// checkLinks renews grants, redials, notices silence and sends heartbeats.
func (c *Reserver) checkLinks() {
	now := c.env.Now()
	c.followConfig()
	c.reviewTunnels(now)
	c.renew(now)
	c.announce()
	c.retellEnds()
	c.sendOutletNews()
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

// revive counts on the registrar again. Its clock may be new, and can then inherit the others' past once they have answered.
func (l *link) revive() {
	for _, other := range l.reserver.links {
		if l.reserver.live&other.bit != 0 {
			other.heartbeat()
		}
	}
	l.reserver.live |= l.bit
}

// lose stops counting on the registrar.
func (l *link) lose() {
	if c := l.reserver; c.live&l.bit != 0 {
		c.env.Log().Warn("lost a registrar", "addr", l.addr)
		c.live &^= l.bit
		c.settleAt(c.env.Now())
	}
}

// drop closes the connection, and stops waiting for the votes that were owed on it. checkLinks dials again.
func (l *link) drop() {
	if l.conn == nil {
		return
	}
	c := l.reserver
	l.conn.Close()
	l.conn, l.opened, l.announcement = nil, false, 0
	c.introduced &^= l.bit
	c.cards.set(l.index, nil)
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

func (l *link) Opened(conn node.Conn) {
	c := l.reserver
	l.answers.name, l.clock = conn.Peer().Name, c.sleep.Connected(l.addr, c.env.Now())
	c.followConfig()
	if l.conn != nil { // or else the registrar has just been dismissed
		l.opened, cmp.Or(c.direct, c).lastReached = true, c.env.Now()
		l.greet()
	}
}

func (l *link) Closed(node.Conn, error) { l.drop() }

// Frame takes a frame from the registrar. Votes carry no batch's number, since they come in the order that the batches
// went.
func (l *link) Frame(_ node.Conn, kind byte, f []byte) {
	c := l.reserver
	if kind == kindReminder && len(f) == 8 {
		cmp.Or(c.direct, c).suspect(c.sleep.AtLeast(l.clock, readTime(f), c.env.Now()))
		return
	}
	if kind == kindCard && l.hearCard(f) {
		c.noteReached()
		return
	}
	if kind == kindLineup && l.hearLineup(f) {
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
	if len(l.owed) == 0 && c.live&l.bit == 0 {
		l.revive()
	}
	if l.standing.excess > 0 || c.excess > 0 {
		c.reviewExcess()
	}
	c.noteReached()
	for i := 0; b.lost > 0 && i < len(b.reservations); i++ {
		if cl := &b.reservations[i]; cl.lost {
			l.giveBack(b, cl)
		}
	}
	l.sendGivenBack(b)
	// A first answer that refuses nothing decides nothing, and needs no pass over the reservations.
	firstAssent := len(f) == votesHeader && b.answered == l.bit
	undecided := firstAssent && c.voters.majority > 1 && c.voters.metBy(b.awaited&c.live|l.bit)
	if b.open > 0 && !undecided {
		const memory = 16 // batches
		c.trip += (c.env.Now() - b.sent - c.trip) / memory
		c.settle(b)
	}
	c.recycle(b)
}

func (c *Reserver) noteReached() {
	if first := cmp.Or(c.direct, c); first.firstReached == node.Never && c.Reached() {
		first.firstReached = c.env.Now()
	}
}

// hearLineup reports whether the frame was well formed.
func (l *link) hearLineup(f []byte) bool {
	var lineup config.Lineup
	if json.Unmarshal(f, &lineup) != nil {
		return false
	}
	if c := l.reserver; lineup.Founded == c.lineup.Founded {
		c.use(lineup)
	}
	return true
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
	clocks := make([]*node.PeerClock, 0, MaxRegistrars)
	for _, other := range c.links {
		clocks = append(clocks, other.clock)
	}
	node.Inherit(clocks, c.voters.majority)
	if l.standing.remembers < Keep && now-uptime+uptime>>10 <= c.sleep.Earliest(c.unusedAt) {
		l.conn.Reserve(kindUnused, 0, 0)
	}
}

// record notes the votes in a frame, and reports whether it was well formed.
func (l *link) record(b *batch, f []byte) bool {
	c, shown := l.reserver, l.reserver.cards.of[l.index]
	if shown == nil || len(f) < votesHeader || (len(f)-votesHeader)%refusalBytes != 0 {
		return false
	}
	l.standing = readStanding(f)
	l.high.hear(l.standing.high, shown.Run)
	l.hearUptime(l.standing.uptime)
	for r := f[votesHeader:]; len(r) > 0; r = r[refusalBytes:] {
		i := int(le.Uint32(r))
		if i >= len(b.reservations) {
			return false
		}
		cl := &b.reservations[i]
		switch v := vote(r[4]); v {
		case unvouched:
			cl.forgetful, cl.cause = cl.forgetful|l.bit, max(cl.cause, Untimely)
			continue
		case beingListed, unlisted:
			cl.forgetful, cl.listing = cl.forgetful|l.bit, cl.listing.with(l.bit, v == beingListed)
			continue
		}
		cl.refused |= l.bit
		switch vote(r[4]) {
		case held:
			cl.heldAt(l.bit, holder(le.Uint32(r[5:])))
		case full:
			cl.cause = max(cl.cause, NoRoom)
		case used:
			cl.cause = max(cl.cause, Used)
		case untimely:
			cl.cause = max(cl.cause, Untimely)
		}
	}
	b.ticks[l.index] = l.standing.tick
	l.hearSeat(b)
	b.awaited &^= l.bit
	b.answered |= l.bit
	c.briefed = c.briefed.with(l.bit, l.standing.briefed && shown.Cluster == c.lineup.Founded)
	b.briefed |= c.briefed & l.bit
	b.cards.set(l.index, shown)
	c.depths.note(l.bit, &l.standing)
	b.depths.note(l.bit, &l.standing)
	if b.renews { // its memory doesn't matter. If its clock shows that the ID is still held, no other attempt can have won it
		b.depths.note(l.bit, &standing{remembers: Keep, caughtUp: true})
	}
	l.weighBirths(b)
	if !l.vouches(b, b.sentAfter, false) {
		for i := range b.reservations {
			l.weigh(b, &b.reservations[i])
		}
	}
	return true
}

// oldestFor returns the age of the oldest query that a memory of that length speaks for, up to MaxAge.
func oldestFor(memory time.Duration) time.Duration {
	return min(memory-memory/driftDivisor-Window, MaxAge)
}

// weigh notes on what ground the registrar's vote speaks for a reservation, if on any.
func (l *link) weigh(b *batch, cl *reservation) {
	switch {
	case l.vouches(b, cl.sentAfter, cl.stock):
	case l.vouchesByRoster(b, cl):
		cl.byRoster |= l.bit
	default:
		cl.forgetful |= l.bit
	}
}

// vouches reports whether the registrar's vote speaks for a query that was sent, or whose hold was last renewed, at that time.
func (l *link) vouches(b *batch, sentAfter time.Duration, stock bool) bool {
	c, oldest := l.reserver, l.standing.oldest
	if !stock {
		oldest = min(oldest, MaxAge)
	}
	// It voted before now, so it remembers from earlier than this supposes.
	return l.watchedSince(sentAfter) && (b.renews || c.sleep.Earliest(sentAfter) >= c.env.Now()-oldest)
}

// watchedSince reports whether the registrar's clock would have shown a sleep since that time. No query with an ID was taken before
// a majority was first reached.
func (l *link) watchedSince(t time.Duration) bool {
	return l.clock.Vouches(max(t, cmp.Or(l.reserver.direct, l.reserver).firstReached))
}
