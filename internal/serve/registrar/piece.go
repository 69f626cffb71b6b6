package registrar

import (
	"time"

	"larkspur/internal/serve/registrar/oldkeys"
)

const (
	// A piece of a copy ends with the shard or part that brings it to pieceKeys, or to pieceSlots looked at. The next is asked for at least
	// pieceGap later. So neither end holds up a vote for more than a few milliseconds.
	pieceKeys, pieceSlots, pieceGap = 8192, 1 << 18, 2 * time.Millisecond
	// A place is a part of the old set, in each of two passes. A shard's exact keys go with its first part, so none can slip by as it grows old.
	parts, places = oldkeys.Parts, 2 * oldkeys.Parts
	// oldPerSlot old keys are looked at in the time of one slot.
	oldPerSlot = 4
	// settledTicks is the age from which a grant is copied in any case. A younger one may yet be given back.
	settledTicks = 8
	// The keys of the last recentKeys are copied first. They include those whose answers left a stopped gateway within Recent.
	recentKeys  = Recent + LongestSilence
	recentTicks = int(recentKeys / tickLength)
)

// pieceHeader is what a source says of itself with each piece of a copy.
type pieceHeader struct {
	remembers time.Duration
	next      uint32 // the place to ask for, or 0 after the last
	// pastRecent says that the copy has come to the end of the recent keys.
	pastRecent bool
	settled    bool // it has known its lineup for settledTicks, and expects no more keys from its own copies
	noRival    bool // as peers.haveNoRivalOf the one that copies, and it has what its address has
	short      bool // as quota.isShort
	thin       bool // as table.isThin
	run        uint64
	uptime     time.Duration
	edition    edition // of its lineup
}

// The source's births come after the header, and then its keys.
const birthsAt, keysHeader, questionBytes = 32 + editionBytes, birthsAt + birthsBytes, numberBytes + 8

func (h pieceHeader) put(b []byte) {
	b = le.AppendUint32(le.AppendUint64(b[:0], uint64(h.remembers)), h.next)
	b = append(b, flag(h.pastRecent), flag(h.settled), flag(h.noRival), flag(h.short)|flag(h.thin)<<1)
	h.edition.append(le.AppendUint64(le.AppendUint64(b, h.run), uint64(h.uptime)))
}

func readPieceHeader(b []byte) pieceHeader {
	return pieceHeader{
		remembers: readTime(b), next: le.Uint32(b[8:]), pastRecent: b[12] != 0, settled: b[13] != 0, noRival: b[14] != 0,
		short: b[15]&1 != 0, thin: b[15]&2 != 0, run: le.Uint64(b[16:]), uptime: readTime(b[24:]), edition: readEdition(b[32:]),
	}
}

// piece returns the source's answer to a kindCopy, in that buffer.
func (n *session) piece(b, question []byte) []byte {
	s, t := n.server, n.server.keys
	const end = places + 1 // the trails come last
	uptime := s.env.Now() - s.started
	next, oldest, settled := uint32(end), oldTicks, settledTicks
	if len(question) == questionBytes {
		since := min(max(readTime(question[numberBytes:]), longAgo), uptime)
		next, oldest = min(le.Uint32(question), end), int(min((uptime-since)/tickLength+1, time.Duration(oldTicks)))
	}
	if next == 0 || (next < end && !n.hasBegunCopy) { // on another connection it may have begun earlier
		n.copyUntil, n.hasBegunCopy = s.env.Now(), true
	}
	if p := s.peers.at(n.from); oldest < oldTicks && p != nil && p.accepted == n.run && p.unseated != longAgo {
		// A gap ends too. No key has been won here together with an earlier run at that address, since that stopped being accepted.
		until := p.unseated + settledTicks*tickLength
		settled, n.copyUntil = max(settled, int(min(s.env.Now()-until, Keep)/tickLength)), min(n.copyUntil, until)
	}
	hasTrailsListed := next >= places
	b = append(b[:0], make([]byte, keysHeader)...)
	for slots := 0; next < places && len(b) < keysHeader+pieceKeys*copiedBytes && slots < pieceSlots; {
		part, from, to := int(next%parts), 0, min(recentTicks, oldest)
		if next >= parts {
			from, to = recentTicks+1, oldest
		}
		shard := &t.shards[part*len(t.shards)/parts]
		first, last := t.partsOf(shard)
		if part == first {
			b, slots = t.appendKeys(b, shard, from, min(to, keepTicks), settled), slots+len(shard.slots)
		}
		if to > exactTicks && shard.old > 0 {
			last = part + 1
			b, slots = t.appendOld(b, part, to), slots+t.old.Len(part, last)/oldPerSlot
		}
		next += uint32(last - part)
		if next == parts && oldest <= recentTicks {
			next = places
		}
	}
	if next == places && !hasTrailsListed {
		n.trails = s.outlets.beginTrailCopy(n.copyUntil)
	}
	if next == places && n.sendTrails() {
		next = end
	}
	pieceHeader{
		remembers: s.recovery.remembers(), next: next % end, pastRecent: next >= parts,
		settled: t.now-s.briefing.since >= settledTicks && (s.recovery.caughtUp() || s.peers.needMe()),
		noRival: s.peers.haveNoRivalOf(n.from, n.run) && !s.isLoading() && !s.disowns(n.you), short: s.quota.isShort(),
		thin: t.isThin(), run: s.run, uptime: uptime, edition: editionOf(&s.briefing.lineup),
	}.put(b)
	t.births.put(b[birthsAt:], s.env.Now(), t.now)
	return b
}

func appendCopied(b []byte, key Key, k kind, age int) []byte {
	b = le.AppendUint32(le.AppendUint64(b, key.Hash), key.Rest)
	return le.AppendUint16(b, uint16(k.at(max(age-1, 0)))) // the other end's tick may be nearly over
}

// appendKeys adds a shard's exact keys of those ages to a piece. A key that has been renewed goes whatever its age, since it may have been
// older when the recent keys went. One that has had a single grant goes only once it is settled ticks old.
func (t *table) appendKeys(b []byte, s *shard, from, to, settled int) []byte {
	entries := t.within(s, to)
	for i := range entries {
		e := &entries[i]
		age, h := t.age(e), e.holder()
		if h&renewed != 0 || (age >= from && (h&shared != 0 || age >= settled)) {
			b = appendCopied(b, readKey(e.key[:]), e.kind(), age)
		}
	}
	return b
}

// appendOld adds a part's old keys up to an age. The recent ones go again with the rest: their ages are rounded, and they no longer show
// whether they have been renewed.
func (t *table) appendOld(b []byte, part, ticks int) []byte {
	t.old.Each(part, part+1, ticks, t.now, func(p oldkeys.Print, age int) {
		b = appendCopied(b, Key{p.Hash, uint32(p.Rest)}, oldKey, age)
	})
	return b
}

// adoptAll puts a piece's keys in the table, and reports whether there was room for them all.
func (t *table) adoptAll(keys []byte) bool {
	fit := len(keys)%copiedBytes == 0
	t.each(keys, copiedBytes, func(_ int, key Key, rest []byte) {
		switch l := label(le.Uint16(rest)); l.kind() {
		case plainKey, timedKey:
			fit = fit && t.adopt(key, l.kind(), min(l.age(), keepTicks))
		case oldKey:
			fit = fit && t.adoptOld(key, min(l.age(), oldTicks))
		default:
			fit = false
		}
	})
	return fit
}
