package wire

import (
	"time"

	"larkspur/internal/base/node"
)

// The frames of kept-back queries that travel together.
const (
	KindBundle   byte = 118 // client: Bundle
	KindRefusals byte = 119 // dispatcher: Refusals, in answer to one
)

const (
	// MaxBundled is the most queries in a Bundle.
	MaxBundled = 64
	// The times of a bundle's queries are within 1/bundleDivisor of their deadline of the first one's.
	bundleDivisor = 64

	bundleHeader, bundledBytes = 51, 30 + len(Digest{})
)

// Bundle stands for the frames of some kept-back queries that differ only in their IDs, shoppers and sizes. They all count as
// being as old as the oldest. Its zero value is empty.
type Bundle struct {
	alike
	due, sent time.Duration // the earliest
	first     [2]time.Duration
	queries   []byte
}

// alike is the fields of Query that a bundle's share.
type alike struct {
	keptBack     Shortage
	generated    bool
	spill        Spill
	modelVersion uint64
	deadline     time.Duration
	back         WayBack
}

// MayBundle reports whether a Bundle has all that a dispatcher needs of the query.
func (q *Query) MayBundle() bool {
	plain := q.Top == 0 && q.Trace.State == Untraced && !q.Unpacked
	return q.KeptBack != NoShortage && plain && !q.Reserved && q.Attempt&SecondAttempt == 0
}

// Len counts its queries.
func (b *Bundle) Len() int { return len(b.queries) / bundledBytes }

// Add takes a query that MayBundle, with these times in place of its own. It reports false if the query needs another bundle.
func (b *Bundle) Add(q *Query, due, sent time.Duration) bool {
	own, near := alike{q.KeptBack, q.Generated, q.Spill, q.ModelVersion, q.Deadline, q.Back}, q.Deadline/bundleDivisor
	switch {
	case len(b.queries) == 0:
		b.alike, b.due, b.sent, b.first = own, due, sent, [2]time.Duration{due, sent}
	case b.alike != own, b.Len() == MaxBundled, (due - b.first[0]).Abs() > near, (sent - b.first[1]).Abs() > near:
		return false
	}
	b.due, b.sent = min(b.due, due), min(b.sent, sent)
	b.queries = append(b.queries, make([]byte, bundledBytes)...)
	e := b.queries[len(b.queries)-bundledBytes:]
	le.PutUint64(e, q.Tag)
	le.PutUint64(e[8:], q.Key)
	le.PutUint64(e[16:], q.Rows.Shopper)
	le.PutUint32(e[24:], q.Attempt)
	le.PutUint16(e[28:], uint16(q.Rows.Count))
	copy(e[30:], q.Digest[:])
	return true
}

// Clear empties it.
func (b *Bundle) Clear() { b.queries = b.queries[:0] }

// Send writes the bundle, unless it is empty, and empties it. It may wait up to hold to share a write.
func (b *Bundle) Send(c node.Conn, hold time.Duration) {
	if len(b.queries) == 0 {
		return
	}
	f := c.Reserve(KindBundle, bundleHeader+len(b.queries), hold)
	f[0], f[1], f[2] = byte(b.keptBack), flag(b.generated), byte(b.spill)
	le.PutUint64(f[3:], b.modelVersion)
	for i, t := range [...]time.Duration{b.due, b.sent, b.deadline, b.back.Usual, b.back.Margin} {
		putTime(f[11+8*i:], t)
	}
	copy(f[bundleHeader:], b.queries)
	b.Clear()
}

// Parse reads a bundle in place.
func (b *Bundle) Parse(f []byte) error {
	size := len(f) - bundleHeader
	if size <= 0 || size%bundledBytes != 0 || size > MaxBundled*bundledBytes {
		return ErrMalformed
	}
	*b = Bundle{
		alike: alike{Shortage(f[0]), f[1] != 0, Spill(f[2]), le.Uint64(f[3:]), getTime(f[27:]), WayBack{getTime(f[35:]), getTime(f[43:])}},
		due:   getTime(f[11:]), sent: getTime(f[19:]), queries: f[bundleHeader:],
	}
	if b.keptBack == NoShortage || b.keptBack > ShortOfMachines || f[1] > 1 || (b.spill > MaxSpill && b.spill != Guest) {
		return ErrMalformed
	}
	return nil
}

// Common returns what all of its queries have in common.
func (b *Bundle) Common() Query {
	return Query{
		KeptBack: b.keptBack, Generated: b.generated, Spill: b.spill, ModelVersion: b.modelVersion,
		Deadline: b.deadline, Back: b.back, Due: b.due, Sent: b.sent,
	}
}

// Read turns Common, or another of its queries, into the i-th.
func (b *Bundle) Read(i int, q *Query) {
	e := b.queries[i*bundledBytes:][:bundledBytes]
	q.Tag, q.Key, q.Rows.Shopper, q.Attempt = le.Uint64(e), le.Uint64(e[8:]), le.Uint64(e[16:]), le.Uint32(e[24:])
	q.Rows.Count, q.Digest = int(le.Uint16(e[28:])), Digest(e[30:])
}

// Refusals stands for a Reply that is Overloaded, to each of some queries.
type Refusals struct {
	Version uint64 // as in Reply
	Cause   []byte
	Tags    Won
}

const refusalsHeader = 10

// Send writes the refusals, unless there are none, and empties Tags.
func (r *Refusals) Send(c node.Conn) {
	if len(r.Tags) == 0 {
		return
	}
	f := c.Reserve(KindRefusals, refusalsHeader+len(r.Cause)+len(r.Tags), 0)
	le.PutUint64(f, r.Version)
	le.PutUint16(f[8:], uint16(len(r.Cause)))
	copy(f[refusalsHeader+copy(f[refusalsHeader:], r.Cause):], r.Tags)
	r.Tags = r.Tags[:0]
}

// Parse reads them in place.
func (r *Refusals) Parse(f []byte) error {
	if len(f) < refusalsHeader {
		return ErrMalformed
	}
	cause, rest := int(le.Uint16(f[8:])), f[refusalsHeader:]
	if cause > MaxErrorBytes || cause >= len(rest) || (len(rest)-cause)%tagBytes != 0 {
		return ErrMalformed
	}
	*r = Refusals{le.Uint64(f), rest[:cause], Won(rest[cause:])}
	return nil
}
