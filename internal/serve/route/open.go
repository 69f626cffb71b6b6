package route

import (
	"slices"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/node/prefetch"
	"larkspur/internal/base/wire"
)

// pending is a query that has been sent and has not ended.
type pending struct {
	link   *link // nil in a free slot
	second *link // where another attempt is open, if one is
	// handle is the caller's, as in Query.
	handle uint64
	// slot is its place in the openSet, and the low bits of its tag.
	slot      int32
	holder    wire.Holder // of its ID
	movable   bool
	preferred bool          // its version was chosen for it
	waiting   bool          // it hasn't been written, since its side connection isn't ready
	asked     bool          // about its ID
	lost      bool          // the connection that link had has closed
	query     wire.Query    // as it was sent; its rows have bytes only while they are kept
	small     []byte        // holds small rows, and is kept for the slot's next query
	large     *wire.Kept    // owns any others
	sent      time.Duration // when Send had it
	dated     time.Duration // as Query.dated
	// heldUntil is the stamp at which a win of its ID lapses, unless the dispatcher says that it has been renewed.
	heldUntil   time.Duration
	pinnedUntil time.Duration // likewise, if the dispatcher has said that it is pinned
	hold        *Hold         // nil unless the router has won the ID itself, and so renews it
	counted     *link         // whose longBytes has its bytes, if any
	bytes       int
	narrowing   narrowing
	failure     *Result // how an attempt ended, while the other went on
}

// keepRows makes the rows that its query has been lent last until it ends.
func (p *pending) keepRows() {
	rows := &p.query.Rows
	if rows.IsSmall() {
		p.small = slices.Grow(p.small[:0], rows.PayloadBytes())[:rows.PayloadBytes()]
		rows.MoveTo(p.small)
		return
	}
	p.large = new(rows.Keep())
	*rows = p.large.Rows
}

func (p *pending) dropRows() {
	if p.large != nil {
		p.large.Release()
		p.large, p.query.Rows = nil, p.query.Rows.Outline()
	}
}

// grant is its ID, and until when a win of that stands.
func (p *pending) grant() grant {
	g := grant{p.query.Key, p.query.Digest, p.query.Attempt, p.dated, p.heldUntil}
	if p.hold != nil {
		g.until = max(g.until, p.hold.until)
	}
	return g
}

// giveUp is when the router ends the query itself.
func (p *pending) giveUp() time.Duration {
	if p.query.Reserved {
		return p.query.By(GiveUpReservedAfter(p.query.Deadline))
	}
	return p.query.By(wire.GiveUpAfter(p.query.Deadline))
}

// GiveUpReservedAfter is wire.GiveUpAfter for a sender that reserves the ID itself. That needs no hang-up, so it waits only
// until a dispatcher would have refused the query. The rest of the two deadlines is for stalls of the sender's own host:
// one before it read the request, and one before it writes the answer.
func GiveUpReservedAfter(deadline time.Duration) time.Duration { return deadline + deadline/5 }

// openSet holds the open queries by slot.
//
// Nearly all end long before the router has to look at them, so their times are kept in no order, and are scanned when
// the soonest comes. That is about twice in a deadline. A heap cost 0.6 µs a query in cache misses.
type openSet struct {
	slots  []*pending
	lookAt []time.Duration // by slot; Never in a free one
	free   []*pending
}

func (s *openSet) count() int { return len(s.slots) - len(s.free) }

func (s *openSet) at(slot int) *pending {
	if slot >= len(s.slots) {
		return nil
	}
	return s.slots[slot]
}

// add opens a query on the link. The caller fills it in, and sets when to look at it.
func (s *openSet) add(l *link) *pending {
	if len(s.free) == 0 {
		p := &pending{slot: int32(len(s.slots))}
		s.slots, s.lookAt, s.free = append(s.slots, p), append(s.lookAt, node.Never), append(s.free, p)
	}
	p := s.free[len(s.free)-1]
	s.free = s.free[:len(s.free)-1]
	if n := len(s.free); n >= 2 {
		prefetch.Value(s.free[n-2])
	}
	*p = pending{link: l, slot: p.slot, small: p.small}
	l.open++
	return p
}

func (s *openSet) remove(p *pending) {
	p.dropSecond()
	p.link.open--
	if p.counted != nil {
		p.counted.longBytes -= p.bytes
	}
	p.link, s.lookAt[p.slot] = nil, node.Never
	p.dropRows()
	s.free = append(s.free, p)
}
