package registrar

import "time"

const (
	// A piece of a copy ends with the shard that brings it to pieceKeys, or to pieceSlots looked at. The next is asked for pieceGap
	// later. So neither end holds up a vote for more than a few milliseconds.
	pieceKeys, pieceSlots, pieceGap = 8192, 1 << 18, 2 * time.Millisecond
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
}

const keysHeader = 16

func (h pieceHeader) put(b []byte) {
	le.PutUint64(b, uint64(h.remembers))
	le.PutUint32(b[8:], h.next)
	b[12], b[13], b[14], b[15] = flag(h.pastRecent), flag(h.settled), flag(h.noRival), flag(h.short)
}

func readPieceHeader(b []byte) pieceHeader {
	return pieceHeader{readTime(b), le.Uint32(b[8:]), b[12] != 0, b[13] != 0, b[14] != 0, b[15] != 0}
}

// piece returns the source's answer to a kindCopy, in that buffer.
func (n *session) piece(b, question []byte) []byte {
	s, t := n.server, n.server.keys
	places := uint32(2 * len(t.shards))
	end := places + 1 // the trails come after the shards
	next := end
	if len(question) == numberBytes {
		next = min(le.Uint32(question), end)
	}
	if next == 0 {
		n.copyBegan = s.env.Now()
	}
	hasTrailsListed := next >= places
	b = append(b[:0], make([]byte, keysHeader)...)
	for slots := 0; next < places && len(b) < pieceKeys*copiedBytes && slots < pieceSlots; next++ {
		shard, from, to := &t.shards[next%(places/2)], 0, recentTicks
		if next >= places/2 {
			from, to = recentTicks+1, keepTicks
		}
		b, slots = t.appendKeys(b, shard, from, to), slots+len(shard.slots)
	}
	if next == places && !hasTrailsListed {
		n.trails = s.outlets.beginTrailCopy(n.copyBegan)
	}
	if next == places && n.sendTrails() {
		next = end
	}
	pieceHeader{
		remembers: s.recovery.remembers(), next: next % end, pastRecent: next >= places/2,
		settled: t.now-s.briefing.since >= settledTicks && (s.recovery.caughtUp() || s.peers.needMe()),
		noRival: s.peers.haveNoRivalOf(n.from, n.run) && !s.isLoading() && !s.disowns(n.you), short: s.quota.isShort(),
	}.put(b)
	return b
}

// appendKeys adds a shard's keys of those ages to a piece. A key that has been renewed goes whatever its age, since it may have been
// older when the recent keys went.
func (t *table) appendKeys(b []byte, s *shard, from, to int) []byte {
	entries := t.within(s, to)
	for i := range entries {
		e := &entries[i]
		age, h := t.age(e), e.holder()
		if h&renewed != 0 || (age >= from && (h&shared != 0 || age >= settledTicks)) {
			b = le.AppendUint16(append(b, e.key[:]...), uint16(max(age-1, 0))) // the other end's tick may be nearly over
		}
	}
	return b
}

// adoptAll puts a piece's keys in the table, and reports whether there was room for them all.
func (t *table) adoptAll(keys []byte) bool {
	fit := len(keys)%copiedBytes == 0
	t.each(keys, copiedBytes, func(_ int, key Key, age []byte) {
		fit = fit && t.adopt(key, min(int(le.Uint16(age)), keepTicks))
	})
	return fit
}
