package check

import (
	"fmt"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/lab/record"
)

// Counts describe the queries that were due in some stretch of time.
type Counts struct {
	Offered        uint64
	Products       uint64
	InTime         uint64
	InTimeProducts uint64
	Answered       uint64 // in time, short answers too
	ScoredProducts uint64 // of those
	Shed           uint64 // refused at once as overloaded
	Lagged         uint64 // sent late by the generator
}

// Add adds other counts.
func (c *Counts) Add(o *Counts) {
	c.Offered += o.Offered
	c.Products += o.Products
	c.InTime += o.InTime
	c.InTimeProducts += o.InTimeProducts
	c.Answered += o.Answered
	c.ScoredProducts += o.ScoredProducts
	c.Shed += o.Shed
	c.Lagged += o.Lagged
}

func (c *Counts) remove(o *Counts) {
	c.Offered -= o.Offered
	c.Products -= o.Products
	c.InTime -= o.InTime
	c.InTimeProducts -= o.InTimeProducts
	c.Answered -= o.Answered
	c.ScoredProducts -= o.ScoredProducts
	c.Shed -= o.Shed
	c.Lagged -= o.Lagged
}

// Sum adds up some buckets.
func Sum(buckets []Counts) (all Counts) {
	for i := range buckets {
		all.Add(&buckets[i])
	}
	return all
}

// QueriesHold reports whether 99% of the queries were in time.
func (c *Counts) QueriesHold() bool { return holds(c.InTime, c.Offered) }

// holds is in integers so that exactly 99% passes.
func holds(good, all uint64) bool { return 100*good >= 99*all }

// Share returns part as a share of whole, or 1 if there is no whole.
func Share(part, whole uint64) float64 {
	if whole == 0 {
		return 1
	}
	return float64(part) / float64(whole)
}

// Totals say how a run's queries ended. Each offered query is in exactly one of the fields from InTime to Rejected.
type Totals struct {
	Offered          uint64 `json:"offered"`
	InTime           uint64 `json:"in_time"`
	Short            uint64 `json:"short"` // in time, for as much of the list as its caller would take
	Late             uint64 `json:"late"`
	Wrong            uint64 `json:"wrong"`
	Overloaded       uint64 `json:"overloaded"`
	DeadlineExceeded uint64 `json:"deadline_exceeded"`
	Unavailable      uint64 `json:"unavailable"`
	ModelError       uint64 `json:"model_error"`
	Unanswered       uint64 `json:"unanswered"` // no outcome within twice the deadline
	Rejected         uint64 `json:"rejected"`   // called invalid or a duplicate, though it was neither

	Local      uint64 `json:"ended_by_client"`
	Checked    uint64 `json:"scores_checked"` // predictions whose scores were recomputed
	Resent     uint64 `json:"resent"`
	Duplicates uint64 `json:"duplicates"` // second responses
	// LostWithZone counts the queries that were open when their client's zone was lost. They are not among those offered.
	LostWithZone uint64 `json:"lost_with_zone"`
}

func (t *Totals) add(o *Totals) {
	t.Offered += o.Offered
	t.InTime += o.InTime
	t.Short += o.Short
	t.ModelError += o.ModelError
	t.LostWithZone += o.LostWithZone
	t.Late += o.Late
	t.Wrong += o.Wrong
	t.Overloaded += o.Overloaded
	t.DeadlineExceeded += o.DeadlineExceeded
	t.Unavailable += o.Unavailable
	t.Unanswered += o.Unanswered
	t.Rejected += o.Rejected
	t.Local += o.Local
	t.Checked += o.Checked
	t.Resent += o.Resent
	t.Duplicates += o.Duplicates
}

// count adds a query by its first row.
func (t *Totals) count(q *record.Query) {
	t.Offered++
	if q.Flags&record.Checked != 0 {
		t.Checked++
	}
	if q.Flags&record.Local != 0 {
		t.Local++
	}
	switch {
	case q.InTime():
		t.InTime++
	case q.Answered():
		t.Short++
	case q.Outcome == record.Unanswered || q.Took > 2*q.Deadline:
		t.Unanswered++
	case q.Flags&record.Wrong != 0:
		t.Wrong++
	case q.Outcome == wire.Predicted:
		t.Late++
	case q.Outcome == wire.Overloaded:
		t.Overloaded++
	case q.Outcome == wire.DeadlineExceeded:
		t.DeadlineExceeded++
	case q.Outcome == wire.Unavailable:
		t.Unavailable++
	case q.Outcome == wire.ModelError:
		t.ModelError++
	default:
		t.Rejected++
	}
}

// Slot describes the queries that were due in one second, or in several if the run is long.
type Slot struct {
	Totals Totals `json:"totals"` // of first rows only
	// Latency counts predictions by microseconds, to within 1%. It is nil without any.
	Latency *Histogram `json:"latency,omitempty"`
}

func (s *Slot) latency() *Histogram {
	if s.Latency == nil {
		s.Latency = new(newHistogram(2))
	}
	return s.Latency
}

// Add takes in another slot's queries.
func (s *Slot) Add(o *Slot) {
	s.Totals.add(&o.Totals)
	if o.Latency != nil {
		s.latency().Merge(o.Latency.Histogram)
	}
}

// Offence counts the rows that broke one clause, and keeps the earliest.
type Offence struct {
	Count   uint64        `json:"count"`
	First   record.Query  `json:"first"`
	LastDue time.Duration `json:"last_due"`
}

// Add takes in more rows.
func (o *Offence) Add(more *Offence) {
	if o.Count == 0 || more.First.Due < o.First.Due {
		o.First = more.First
	}
	o.Count, o.LastDue = o.Count+more.Count, max(o.LastDue, more.LastDue)
}

// Trail is what clients saw of one dispatcher: the versions in its replies, and the queries that the library ended.
type Trail struct {
	Versions map[uint32]*Use `json:"versions"`
	// Local holds the outcomes that the library gave itself.
	Local map[Cohort]*Endings `json:"local"`

	latest        *Use // saves a look-up for nearly every row
	latestVersion uint32
}

// Use bounds when a dispatcher was using a version: it did so by FirstHeard, and still did after LastSent.
type Use struct {
	FirstHeard time.Duration `json:"first_heard"`
	LastSent   time.Duration `json:"last_sent"`
}

// Add widens the bounds to take in others.
func (u *Use) Add(o *Use) {
	u.FirstHeard, u.LastSent = min(u.FirstHeard, o.FirstHeard), max(u.LastSent, o.LastSent)
}

// Cohort is a set of queries whose outcomes from the library are judged together.
type Cohort struct {
	Bucket int // in which they were sent
	Client int // busyClients stands for all the others
	// Deadline decides how long a stall must be to excuse them, and how soon the library must notice a loss.
	Deadline time.Duration
	// Unavailable says that the library called them that, though their IDs were sent only once.
	Unavailable bool
	// JustBack says that their client's zone had been lost until a moment before, so that it may have had no connection yet.
	JustBack bool
}

const cohortFormat = "%d %d %d %t %t"

// MarshalText implements encoding.TextMarshaler.
func (c Cohort) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, cohortFormat, c.Bucket, c.Client, c.Deadline, c.Unavailable, c.JustBack), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Cohort) UnmarshalText(text []byte) error {
	_, err := fmt.Sscanf(string(text), cohortFormat, &c.Bucket, &c.Client, &c.Deadline, &c.Unavailable, &c.JustBack)
	return err
}

// Endings describe queries that the library ended. Each was open during a fault if the fault reaches both times.
type Endings struct {
	Count      uint64        `json:"count"`
	LastDue    time.Duration `json:"last_due"` // a second attempt is due when it is sent
	LastSent   time.Duration `json:"last_sent"`
	FirstEnded time.Duration `json:"first_ended"`
}

// Add takes in more queries.
func (e *Endings) Add(o *Endings) {
	*e = Endings{e.Count + o.Count, max(e.LastDue, o.LastDue), max(e.LastSent, o.LastSent), min(e.FirstEnded, o.FirstEnded)}
}

// fold adds a value to a map's entry, or stores a copy of it if there is none.
func fold[K comparable, V any, P interface {
	*V
	Add(P)
}](m map[K]P, key K, v V) P {
	if old := m[key]; old != nil {
		old.Add(&v)
		return old
	}
	m[key] = &v
	return &v
}
