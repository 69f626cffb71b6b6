// Package misses counts, at a load generator, why each missed query was missed, and times the hops of a sample.
//
// The client decides what is a miss, so the counts add up to a report's. The dispatcher's wire.Timing gives the cause.
// Stock callers get no timings, so their misses go by outcome, and a bench takes their hops from the leader: see ReadMetrics.
package misses

import (
	"maps"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/telemetry"
	"larkspur/internal/base/wire"
	"larkspur/lab/record"
)

// The causes that only a client sees. The others are the names of wire.Miss.
const (
	SentLate    = "sent_late"    // the load generator itself was behind
	ClientEnded = "client_ended" // the client library gave the outcome, because no dispatcher did
	Unanswered  = "unanswered"   // no outcome came within twice the deadline
	Wrong       = "wrong"        // a score was wrong
	Short       = "short"        // it was answered in time, for only the start of its list
	Rejected    = "rejected"     // it was called invalid or a duplicate, though it was neither
)

// Counts describe the queries that were due in some stretch of time.
type Counts struct {
	// Dispatchers has every miss, under the dispatcher that the query was sent to, or "" if there was none.
	Dispatchers telemetry.Charges `json:"dispatchers,omitempty"`
	// Machines has those that are charged to a machine.
	Machines telemetry.Charges `json:"machines,omitempty"`
	Hops     config.HopTimes   `json:"hops"`
	Profile  Profile           `json:"profile,omitempty"`
}

// Add adds other counts.
func (c *Counts) Add(o *Counts) {
	c.Dispatchers.Add(o.Dispatchers)
	c.Machines.Add(o.Machines)
	c.Hops.Add(&o.Hops)
	for bucket, band := range o.Profile {
		c.Profile.add(bucket, band)
	}
}

// Seconds holds a run's counts by the second in which the queries were due.
type Seconds []Counts

// Add adds another generator's counts of the same run.
func (s *Seconds) Add(o Seconds) {
	for i := range o {
		s.at(time.Duration(i) * time.Second).Add(&o[i])
	}
}

func (s *Seconds) at(due time.Duration) *Counts {
	i := int(due / time.Second)
	if missing := i + 1 - len(*s); missing > 0 {
		*s = append(*s, make(Seconds, missing)...)
	}
	return &(*s)[i]
}

// From sums the counts from a whole second on.
func (s Seconds) From(from time.Duration) (sum Counts) {
	for i := int(from / time.Second); i < len(s); i++ {
		sum.Add(&s[i])
	}
	return sum
}

// timingTimeout is how long after a query was due its timing may still come. A dispatcher gives a silent machine up
// after a few seconds.
const timingTimeout = 10 * time.Second

// Counter pairs one generator's rows with the dispatchers' timings.
type Counter struct {
	untimed bool // no timing will ever come
	seconds Seconds
	next    wire.Timing // the latest to come, which is usually that of the next reply
	// expired has the rows that were refused as deadline-exceeded before their timings came, by ID.
	expired map[uint64]record.Query
	swept   time.Duration
}

// NewCounter returns an empty counter. Untimed says that the queries go by stock callers, to which dispatchers send no timings.
func NewCounter(untimed bool) *Counter {
	return &Counter{untimed: untimed, expired: map[uint64]record.Query{}}
}

// Timing takes a dispatcher's account of a query.
func (c *Counter) Timing(t *wire.Timing) {
	if q, ok := c.expired[t.Key]; ok && t.Hops[wire.HopWayBack] < 0 {
		delete(c.expired, t.Key)
		c.count(&q, t)
		return
	}
	machine := append(c.next.Machine[:0], t.Machine...)
	c.next = *t
	c.next.Machine = machine
}

// Ended takes the first row of a query.
func (c *Counter) Ended(q *record.Query) {
	switch fromDispatcher := q.Flags&record.Local == 0 && q.Outcome != record.Unanswered && !c.untimed; {
	case fromDispatcher && c.next.Key == q.ID:
		c.count(q, &c.next)
	case fromDispatcher && q.Outcome == wire.DeadlineExceeded:
		c.expired[q.ID] = *q
		if q.Due > c.swept+timingTimeout {
			c.giveUp(c.swept)
			c.swept = q.Due
		}
	case !q.InTime():
		c.count(q, nil)
	}
}

// giveUp counts the expired queries that were due before some time, without their timings.
func (c *Counter) giveUp(before time.Duration) {
	maps.DeleteFunc(c.expired, func(_ uint64, q record.Query) bool {
		if q.Due < before {
			c.count(&q, nil)
		}
		return q.Due < before
	})
}

// Finish returns the counts of a run that has ended.
func (c *Counter) Finish() Seconds {
	c.giveUp(node.Never)
	return c.seconds
}

// count adds a query. Its timing may be nil.
func (c *Counter) count(q *record.Query, t *wire.Timing) {
	counts := c.seconds.at(q.Due)
	if t != nil && wire.Timed(q.ID) {
		hops := t.Hops
		if hops[wire.HopWayBack] >= 0 && q.Outcome == wire.Predicted && hops[wire.HopModel] >= 0 {
			hops[wire.HopWayBack] = wayBack(q, t)
			counts.Profile.observe(q.Took, &hops)
		} else {
			hops[wire.HopWayBack] = wire.NotTaken
		}
		counts.Hops.Observe(&hops)
	}
	if q.InTime() {
		return
	}
	cause := c.causeOf(q, t)
	counts.Dispatchers.Count(q.Dispatcher, cause, 1)
	if t != nil && len(t.Machine) > 0 && cause == t.Miss.String() {
		counts.Machines.Count(string(t.Machine), cause, 1)
	}
}

// wayBack is what the other hops leave of a prediction's latency.
func wayBack(q *record.Query, t *wire.Timing) time.Duration {
	left := q.Took
	for _, d := range t.Hops[:wire.HopWayBack] {
		left -= max(0, d)
	}
	return max(0, left)
}

func (c *Counter) causeOf(q *record.Query, t *wire.Timing) string {
	switch {
	case q.Outcome == record.Unanswered || q.Took > 2*q.Deadline:
		return Unanswered
	case q.Flags&record.Wrong != 0:
		return Wrong
	case q.Answered():
		return Short
	case q.Flags&record.Local != 0:
		return ClientEnded
	case q.Outcome == wire.Duplicate || q.Outcome == wire.Invalid:
		return Rejected
	case c.untimed:
		return byOutcome[q.Outcome]
	case t == nil || t.Miss == wire.NoMiss:
		return untold[q.Outcome].String()
	case t.Miss == wire.MissToDispatcher && 2*q.Sent > t.Hops[wire.HopToDispatcher]:
		return SentLate
	}
	return t.Miss.String()
}

// untold is the cause of a miss for which the dispatcher gave none, by outcome.
var untold = [wire.Outcomes]wire.Miss{
	wire.Predicted:        wire.MissWayBack, // it left in time
	wire.Overloaded:       wire.MissBacklog,
	wire.DeadlineExceeded: wire.MissMachineLost, // the dispatcher was still waiting for the machine
	wire.Unavailable:      wire.MissDispatcherFull,
	wire.ModelError:       wire.MissModelFailed,
}

// byOutcome names a stock caller's misses. It says how they ended, and doesn't guess why.
var byOutcome = [wire.Outcomes]string{
	wire.Predicted: "late", wire.Overloaded: "refused", wire.DeadlineExceeded: "expired", wire.Unavailable: "unavailable",
	wire.ModelError: wire.MissModelFailed.String(),
}
