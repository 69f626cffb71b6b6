package record

import (
	"encoding/binary"
	"math"
	"time"

	"larkspur/internal/base/wire"
)

// Unanswered is the outcome of a query that neither a dispatcher nor the client library ended.
const Unanswered = wire.Outcome(7)

// Flags qualify a row.
type Flags uint8

// The flags. The low three bits of their byte hold the outcome.
const (
	// Local marks an outcome that the client library gave itself.
	Local Flags = 8 << iota
	// Checked marks a prediction whose every score was recomputed. Only the simulator leaves some unchecked.
	Checked
	// Wrong marks a prediction with a wrong score, with too many or none, or from another model than the query's.
	Wrong
	// Again marks the other attempt of an ID that was sent twice. It comes straight after that ID's first row.
	Again
	// Stray marks a reply to a query that had already ended. Due is when it came. Sent, Took, Deadline and Size are 0.
	Stray
)

// Query is a row: how one attempt at a query ended. Every query has exactly one row with neither Again nor Stray.
// Times other than Due are kept in whole microseconds, rounded up.
type Query struct {
	ID         uint64 // the key that went on the wire
	Due        time.Duration
	Sent, Took time.Duration // how long after Due this attempt was sent, and ended
	Deadline   time.Duration
	Dispatcher string // empty if the library had none to send it to
	ScoredBy   string // the version of the model that a prediction names
	Version    uint32 // of the configuration, in the reply; 0 without one
	Client     uint16 // from 0, the busiest first
	Size       uint16
	Unscored   uint16 // the products at the end of its list that a prediction has no score for
	Model      uint16 // the index of the model that it asks for
	Class      uint8  // its place in the list of classes in force at Due
	Outcome    wire.Outcome
	Flags      Flags
}

// Responded reports whether the row holds a response, which spends its ID.
func (q *Query) Responded() bool { return q.Outcome.IsResponse() }

// InTime reports whether the row holds a right prediction for every product, which came within the deadline.
func (q *Query) InTime() bool { return q.Unscored == 0 && q.Answered() }

// Answered is InTime, but also true of a short answer, which scores only the start of the list.
func (q *Query) Answered() bool {
	return q.Outcome == wire.Predicted && q.Flags&Wrong == 0 && q.Took <= q.Deadline
}

// Sink takes rows. The row is valid only during the call.
type Sink interface {
	Add(q *Query)
}

// Tee is a Sink that feeds several.
type Tee []Sink

// Add implements Sink.
func (t Tee) Add(q *Query) {
	for _, s := range t {
		s.Add(q)
	}
}

// RoundUp returns a span as a row keeps it, so that a live check and a check of the record agree exactly.
func RoundUp(d time.Duration) time.Duration { return time.Duration(micros(d)) * time.Microsecond }

func micros(d time.Duration) uint32 {
	return uint32(min(max(d+time.Microsecond-1, 0)/time.Microsecond, math.MaxUint32))
}

const (
	rowBytes    = 40
	outcomeMask = 7
)

var le = binary.LittleEndian

func (q *Query) append(b []byte, dispatcher uint16) []byte {
	b = le.AppendUint64(b, q.ID)
	b = le.AppendUint64(b, uint64(q.Due))
	b = le.AppendUint32(b, micros(q.Sent))
	b = le.AppendUint32(b, micros(q.Took))
	b = le.AppendUint32(b, micros(q.Deadline))
	b = le.AppendUint32(b, q.Version)
	b = le.AppendUint16(b, dispatcher)
	b = le.AppendUint16(b, q.Client)
	b = le.AppendUint16(b, q.Size)
	return append(b, q.Class, byte(q.Outcome)|byte(q.Flags))
}

// parse reads a row, and reports whether it is well formed.
func (q *Query) parse(b []byte, dispatchers []string) bool {
	span := func(at int) time.Duration { return time.Duration(le.Uint32(b[at:])) * time.Microsecond }
	dispatcher, outcome := int(le.Uint16(b[32:])), wire.Outcome(b[39]&outcomeMask)
	if dispatcher >= len(dispatchers) || outcome >= wire.Outcomes && outcome != Unanswered {
		return false
	}
	*q = Query{
		ID: le.Uint64(b), Due: time.Duration(le.Uint64(b[8:])), Sent: span(16), Took: span(20), Deadline: span(24),
		Version: le.Uint32(b[28:]), Dispatcher: dispatchers[dispatcher], Client: le.Uint16(b[34:]), Size: le.Uint16(b[36:]),
		Class: b[38], Outcome: outcome, Flags: Flags(b[39] &^ outcomeMask),
	}
	return true
}
