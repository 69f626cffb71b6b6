package wire

import (
	"time"

	"larkspur/internal/base/node"
)

// KindWon goes from a dispatcher to a client: Won.
const KindWon = KindVerdict + 1

// ReserveWithin is how long after Due a dispatcher tries to win a query's ID, before it says unavailable. It is a little
// over the deadline, so that a late query can still be refused. The cap tells the caller of a patient query soon that
// the registrars are out, while it has time to retry.
func ReserveWithin(deadline time.Duration) time.Duration {
	return min(deadline+deadline/10, 400*time.Millisecond)
}

// ReserveTry is the least time for which a dispatcher tries to win the ID of a query that arrives with so much time left. One
// that comes late still gets a short try, so that it can be refused.
func ReserveTry(deadline, left time.Duration) time.Duration {
	within := ReserveWithin(deadline)
	return min(max(left, within)/4, within)
}

// MaxFirstTrip is the longest that a connection's first ping may take to be answered. The dispatcher reads the client's
// clock from pings, so until a quicker one comes, it may take a query to be that much younger than it is.
const MaxFirstTrip = 300 * time.Millisecond

// Won lists the tags of queries that have won their IDs. No other attempt with those IDs can get a response, so the client may
// end them without asking anyone, until the ID window after it sent them, or as long as Renewed says. The list waits for a write that
// happens anyway.
type Won []byte

const tagBytes = 8

// Add appends a tag.
func (w *Won) Add(tag uint64) { *w = le.AppendUint64(*w, tag) }

// Len is the number of tags.
func (w *Won) Len() int { return len(*w) / tagBytes }

// Tag returns the i-th tag.
func (w *Won) Tag(i int) uint64 { return le.Uint64((*w)[i*tagBytes:]) }

// Flush writes the list, unless it is empty, and empties it.
func (w *Won) Flush(c node.Conn) {
	if len(*w) > 0 {
		copy(c.Reserve(KindWon, len(*w), 0), *w)
		*w = (*w)[:0]
	}
}

// Renewed says that an open query's ID has been held for it all along, and until when the query may now get its response.
type Renewed struct {
	Tag   uint64
	Until time.Duration // on the client's clock
	// Pinned says that the registrars keep it that long by themselves, unless they restart and no one pins it again.
	Pinned bool
}

// Send writes the renewal.
func (m *Renewed) Send(c node.Conn) {
	b := c.Reserve(KindRenewed, 17, 0)
	le.PutUint64(b, m.Tag)
	putTime(b[8:], m.Until)
	b[16] = flag(m.Pinned)
}

// Parse reads a renewal.
func (m *Renewed) Parse(b []byte) error {
	if len(b) != 17 || b[16] > 1 {
		return ErrMalformed
	}
	*m = Renewed{le.Uint64(b), getTime(b[8:]), b[16] != 0}
	return nil
}

// Reservation is a client's request that a dispatcher reserve an ID at the registrars for it. That is for a query whose own
// dispatcher may be lost, or whose response waits for the client's own caller. Once the ID is won, the client may respond until the
// ID window after Asked, and no second response can follow. Times are on the client's clock.
type Reservation struct {
	Key     uint64
	Digest  Digest
	Attempt uint32
	Asked   time.Duration
	By      time.Duration // when the verdict is of no more use
	Sent    time.Duration // as in Query
	Renews  bool          // the client has won the ID, and holds it until By
}

const reservationBytes, verdictBytes = 37 + len(Digest{}), 13

// Send writes the reservation.
func (m *Reservation) Send(c node.Conn) {
	b := c.Reserve(KindReservation, reservationBytes, 0)
	le.PutUint64(b, m.Key)
	le.PutUint32(b[8:], m.Attempt)
	putTime(b[12:], m.Asked)
	putTime(b[20:], m.By)
	putTime(b[28:], m.Sent)
	b[36] = flag(m.Renews)
	copy(b[37:], m.Digest[:])
}

// Parse reads a reservation.
func (m *Reservation) Parse(b []byte) error {
	if len(b) != reservationBytes || b[36] > 1 {
		return ErrMalformed
	}
	*m = Reservation{le.Uint64(b), Digest(b[37:]), le.Uint32(b[8:]), getTime(b[12:]), getTime(b[20:]), getTime(b[28:]), b[36] != 0}
	return nil
}

// Verdict says who has the ID of a Reservation. Every Reservation gets one.
type Verdict struct {
	Attempt uint32
	Holder  Holder
	Asked   time.Duration // as in the Reservation
}

// Holder is who has an ID.
type Holder uint8

// The holders.
const (
	UnknownHolder Holder = iota // no majority of registrars has said
	ThisAttempt
	AnotherAttempt
)

// Send writes the verdict.
func (v *Verdict) Send(c node.Conn) {
	b := c.Reserve(KindVerdict, verdictBytes, 0)
	le.PutUint32(b, v.Attempt)
	b[4] = byte(v.Holder)
	putTime(b[5:], v.Asked)
}

// Parse reads a verdict.
func (v *Verdict) Parse(b []byte) error {
	if len(b) != verdictBytes || Holder(b[4]) > AnotherAttempt {
		return ErrMalformed
	}
	*v = Verdict{le.Uint32(b), Holder(b[4]), getTime(b[5:])}
	return nil
}
