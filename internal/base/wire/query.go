package wire

import (
	"fmt"
	"math"
	"time"

	"larkspur/internal/base/node"
)

// Query asks for the score of each row.
type Query struct {
	Tag     uint64        // the client's handle, echoed in the reply
	Key     uint64        // of the query's ID
	Digest  Digest        // likewise
	Attempt uint32        // tells it from other queries with that ID. It is even, unless SecondAttempt is added
	Due     time.Duration // when its deadline started to run, on the client's clock
	// Sent is the earliest that its caller may have sent it, on the same clock. Its ID is judged by this, so no hop moves it
	// as it may move Due. 0 stands for Due.
	Sent time.Duration
	// Deadline is a length of time, which runs from Due.
	Deadline time.Duration
	Back     WayBack
	Reserved bool   // the sender, which must be a dispatcher, reserves the ID itself
	Strike   Strike // only a Reserved query has one
	// Generated says that the sender made the ID up. No other attempt can exist, so the ID needs no reservation.
	Generated bool
	// Unpacked says that it has no rows, since no machine has told its sender what the model takes. It is only to be refused, by a
	// dispatcher.
	Unpacked bool
	// KeptBack, if set, says that it has no rows because it is beyond a Ration of that. It too is only to be refused.
	KeptBack     Shortage
	ModelVersion uint64 // the Target of the model and the version that it names
	// Sender says whose query it is, if it is Reserved: a tenant's, or where there are none, a stock client's.
	// It has 31 bits, and is 0 for the default tenant. It travels in place of Attempt, which such a query doesn't need.
	Sender uint32
	Spill  Spill
	Rows   Rows
	// Least is the fewest rows, from the first on, whose scores the caller takes in place of a refusal. 0 stands for all.
	Least int
	// Top asks for only that many of the best rows, and their positions. 0 stands for all rows, or for what a pipeline defines.
	Top int
	// IsStage says that it is a pipeline's first call, whose ModelVersion its client has never named. Futile says that a later
	// stage has no room for it, so that it is only to be refused. Neither is sent.
	IsStage, Futile bool
	// Grace is for how long after its deadline a stage's scores are still of use, if that is longer than usual. It isn't sent either.
	Grace time.Duration
	// Trace may be set only for a dispatcher that has sent KindTrace.
	Trace Trace
}

// SecondAttempt is added to Attempt when a client sends the query to a second dispatcher, because the first has stalled.
// The registrars grant the ID to one attempt at most, so only one dispatcher responds.
const SecondAttempt = 1

const queryHeader = 49 + len(Digest{})

// The flags in a query's header.
const (
	queryGenerated = 1 << iota
	queryHasSent   // Sent follows the header
	queryUnpacked
	queryHasBack // Back follows that
	queryHasTop  // Top comes between those two
	queryKeptForCPU
	queryKeptForMachines
	queryFlags = 1<<iota - 1
)

// Send writes the query, which may wait up to hold to share a write.
func (q *Query) Send(c node.Conn, hold time.Duration) {
	header, hasSent := queryHeader, q.Sent != 0 && q.Sent != q.Due
	if hasSent {
		header += 8
	}
	topAt := header
	if q.Top != 0 {
		header += 2
	}
	hasBack := q.Back != WayBack{}
	if hasBack {
		header += wayBackBytes
	}
	d := node.Begin(c, KindQuery, header+q.Rows.size()+q.Trace.size(), hold)
	b := d.Append(header)
	le.PutUint64(b, q.Tag)
	le.PutUint64(b[8:], q.Key)
	putTime(b[16:], q.Due)
	putTime(b[24:], q.Deadline)
	b[32] = flag(q.Reserved) * (1 + byte(q.Strike))
	le.PutUint32(b[33:], q.Attempt)
	if q.Reserved && q.Sender != 0 {
		le.PutUint32(b[33:], q.Sender<<1|SecondAttempt) // a Reserved query has no second attempt, so the bit is free
	}
	b[37] = flag(q.Generated) | flag(q.Unpacked)*queryUnpacked | byte(q.KeptBack)*queryKeptForCPU
	le.PutUint64(b[38:], q.ModelVersion)
	le.PutUint16(b[46:], uint16(q.Least))
	b[48] = byte(q.Spill)
	copy(b[49:], q.Digest[:])
	if hasSent {
		b[37] |= queryHasSent
		putTime(b[queryHeader:], q.Sent)
	}
	if q.Top != 0 {
		b[37] |= queryHasTop
		le.PutUint16(b[topAt:], uint16(q.Top))
	}
	if hasBack {
		b[37] |= queryHasBack
		putTime(b[header-wayBackBytes:], q.Back.Usual)
		putTime(b[header-wayBackBytes/2:], q.Back.Margin)
	}
	appendParts(&d, []Rows{q.Rows})
	if size := q.Trace.size(); size > 0 {
		q.Trace.put(d.Append(size))
	}
}

// Parse reads a query in place. It sets Tag whenever the frame is long enough to hold one.
// If the frame has come in pieces, b is the first.
func (q *Query) Parse(b []byte, later ...[]byte) error {
	if len(b) >= 8 {
		q.Tag = le.Uint64(b)
	}
	if len(b) < queryHeader || b[32] > 1+byte(StrikeRejectedBySome) || b[37] > queryFlags {
		return ErrMalformed
	}
	q.Key, q.Due, q.Deadline, q.Reserved = le.Uint64(b[8:]), getTime(b[16:]), getTime(b[24:]), b[32] != 0
	q.Strike, q.Unpacked = Strike(max(b[32], 1)-1), b[37]&queryUnpacked != 0
	q.Attempt, q.Generated, q.ModelVersion = le.Uint32(b[33:]), b[37]&queryGenerated != 0, le.Uint64(b[38:])
	q.Sender, q.Least = 0, int(le.Uint16(b[46:]))
	if q.Reserved && q.Attempt&SecondAttempt != 0 && q.Attempt != SecondAttempt {
		q.Sender, q.Attempt = q.Attempt>>1, 0
	}
	q.Spill, q.Digest = Spill(b[48]), Digest(b[49:])
	q.KeptBack = Shortage(b[37] & (queryKeptForCPU | queryKeptForMachines) / queryKeptForCPU)
	if (q.Spill > MaxSpill && q.Spill != Guest) || q.KeptBack > ShortOfMachines {
		return ErrMalformed
	}
	rest := b[queryHeader:]
	q.Sent = q.Due
	if b[37]&queryHasSent != 0 {
		if len(rest) < 8 || getTime(rest) == 0 || getTime(rest) == q.Due {
			return ErrMalformed
		}
		q.Sent, rest = getTime(rest), rest[8:]
	}
	q.Top = 0
	if b[37]&queryHasTop != 0 {
		if len(rest) < 2 || le.Uint16(rest) == 0 {
			return ErrMalformed
		}
		q.Top, rest = int(le.Uint16(rest)), rest[2:]
	}
	q.Back = WayBack{}
	if b[37]&queryHasBack != 0 {
		if len(rest) >= wayBackBytes {
			q.Back, rest = WayBack{getTime(rest), getTime(rest[wayBackBytes/2:])}, rest[wayBackBytes:]
		}
		if q.Back == (WayBack{}) {
			return ErrMalformed
		}
	}
	from := reader{piece: rest, later: later}
	q.Trace = Trace{}
	if err := q.Rows.parse(&from); err != nil || from.left() == 0 {
		return err
	}
	return q.Trace.Parse(from.take(from.left()))
}

// NeedsID reports whether the dispatcher that gets the query must win its ID.
func (q *Query) NeedsID() bool { return !q.Reserved && !q.Generated }

// Check names the limit that the query breaks, if any.
func (q *Query) Check() error {
	switch r := &q.Rows; {
	case (r.Count < 1 && !q.Unpacked) || r.Count > MaxProducts:
		return fmt.Errorf("a query needs 1 to %d products, and this one has %d", MaxProducts, r.Count)
	case q.Least > r.Count:
		return fmt.Errorf("a query of %d products can't ask for the scores of at least %d", r.Count, q.Least)
	case r.Format.Features > MaxFeatures:
		return fmt.Errorf("a product may have %d features, and these have %d", MaxFeatures, r.Format.Features)
	case r.isTooLarge():
		return fmt.Errorf("a query's inputs may take %d bytes, and these take %d", MaxRowBytes, r.PayloadBytes())
	case q.Deadline < MinDeadline || q.Deadline > MaxDeadline:
		return fmt.Errorf("the deadline must be from %v to %v, and this one is %v", MinDeadline, MaxDeadline, q.Deadline)
	}
	return CheckTop(q.Top)
}

// isTooLarge reports whether the rows' values are over MaxRowBytes, or their framing is over its allowance too.
func (r *Rows) isTooLarge() bool {
	all := r.PayloadBytes()
	if all <= MaxRowBytes {
		return false
	}
	values := len(r.IDs) + len(r.Features)
	for i := range r.Columns {
		values += len(r.Columns[i].Data)
	}
	return values > MaxRowBytes || all > MaxRowBytes+MaxFramingBytes
}

// GiveUpAfter is how long after Due a client ends a query itself: 1.8 deadlines, which leaves room for a late timer within
// the promised two. The client then closes the connection, so that no reply arrives later.
func GiveUpAfter(deadline time.Duration) time.Duration { return deadline + deadline*4/5 }

// RespondWithin is how long after Due a dispatcher's response may reach the client: 1.7 deadlines. The tenth of a deadline
// up to GiveUpAfter covers a response that is held up after it is written. It is no larger because a dispatcher may refuse
// a query as late as 1.125 deadlines, and that refusal should survive a stall of half a deadline.
func RespondWithin(deadline time.Duration) time.Duration { return GiveUpAfter(deadline) - deadline/10 }

// Ping shows that a client is alive, and lets the dispatcher read its clock.
type Ping struct {
	// Now is the client's clock. The Status that answers has it as its Echo.
	Now       time.Duration
	RoundTrip time.Duration // the quickest that the client has seen lately; 0 at first
	// Registrars says that some dispatcher which the client hears from reaches a majority of the registrars.
	Registrars bool
	// Read is the latest Echo of a Clock that the client has read on this connection, or 0. It has read all that came before.
	Read time.Duration
}

const shortPing = 17

// Send writes the ping.
func (p *Ping) Send(c node.Conn) {
	size := shortPing
	if p.Read != 0 {
		size += 8
	}
	b := c.Reserve(KindPing, size, 0)
	if p.Read != 0 {
		putTime(b[shortPing:], p.Read)
	}
	putTime(b, p.Now)
	putTime(b[8:], p.RoundTrip)
	b[16] = flag(p.Registrars)
}

// Parse reads a ping.
func (p *Ping) Parse(b []byte) error {
	long := len(b) == shortPing+8 && getTime(b[shortPing:]) != 0
	if len(b) != shortPing && !long {
		return ErrMalformed
	}
	*p = (Ping{Now: getTime(b), RoundTrip: getTime(b[8:]), Registrars: b[16] != 0})
	if long {
		p.Read = getTime(b[shortPing:])
	}
	return nil
}

// Status tells a client how much of the load this dispatcher should get.
type Status struct {
	Echo    time.Duration // Now of the ping that this answers, or -1
	Weight  float64       // its cell's capacity in products a second; 0 if it has none
	Leaving bool          // it is stopping: send nothing more, even if no other dispatcher has a weight
	// NoRegistrars says that it reaches no majority of the registrars, and so can answer only IDs that need no reservation.
	NoRegistrars bool
	Gateway      GatewayState
}

// GatewayState is what other dispatchers steer stock clients by.
type GatewayState struct {
	Ready bool // stock clients should be sent to it
	// Erring says that it has lately ended several calls in a row of one gRPC caller with refusals or errors.
	Erring bool
	// Cancelling has a bit for each group of hosts whose quiet gRPC callers have lately cancelled calls. It is sent only if it has any.
	Cancelling uint64
}

// Send writes the status.
func (s *Status) Send(c node.Conn) {
	b := c.Reserve(KindStatus, 20+8*int(flag(s.Gateway.Cancelling != 0)), 0)
	if s.Gateway.Cancelling != 0 {
		le.PutUint64(b[20:], s.Gateway.Cancelling)
	}
	putTime(b, s.Echo)
	le.PutUint64(b[8:], math.Float64bits(s.Weight))
	b[16], b[17] = flag(s.Leaving), flag(s.NoRegistrars)
	b[18], b[19] = flag(s.Gateway.Ready), flag(s.Gateway.Erring)
}

// Parse reads a status.
func (s *Status) Parse(b []byte) error {
	var cancelling uint64
	if len(b) == 28 {
		cancelling = le.Uint64(b[20:])
	}
	if (len(b) != 20 && cancelling == 0) || max(b[17], b[18], b[19]) > 1 {
		return ErrMalformed
	}
	*s = Status{getTime(b), math.Float64frombits(le.Uint64(b[8:])), b[16] != 0, b[17] != 0, GatewayState{b[18] != 0, b[19] != 0, cancelling}}
	if !(s.Weight >= 0) || math.IsInf(s.Weight, 0) {
		return ErrMalformed
	}
	return nil
}

func flag(on bool) byte {
	if on {
		return 1
	}
	return 0
}
