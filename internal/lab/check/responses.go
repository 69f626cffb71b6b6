package check

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"larkspur/internal/lab/record"
	"larkspur/internal/node"
)

// responses judges promise 1.
func (j *judge) responses() {
	for _, c := range []struct {
		clause Clause
		what   string
	}{
		{OneResponse, "second responses"},
		{Answered, "queries had no outcome within twice their deadline"},
		{Accepted, "valid queries were called invalid, or duplicates of an ID that nobody answered"},
		{RightScores, "predictions had a wrong or missing score"},
	} {
		if o := j.tally.Offences[c.clause]; o != nil {
			j.violate(c.clause, o.First.Due, "%d %s; the first: %s", o.Count, c.what, describe(&o.First))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(j.tally.Trails)) {
		j.localOutcomes(name)
	}
}

func describe(q *record.Query) string {
	who := fmt.Sprintf("ID %016x of client %d, dispatcher %q", q.ID, q.Client, q.Dispatcher)
	switch {
	case q.Flags&record.Stray != 0:
		return fmt.Sprintf("%s, %v after the query had ended", who, q.Outcome)
	case q.Outcome == record.Unanswered:
		return fmt.Sprintf("%s, never ended", who)
	}
	by := ""
	if q.Flags&record.Local != 0 {
		by = " (by the client library)"
	}
	return fmt.Sprintf("%s, sent after %v, %v%s after %v, deadline %v", who, q.Sent, q.Outcome, by, q.Took, q.Deadline)
}

// reconnect is how long the library may take to find a dispatcher that is back, when it has no other.
const reconnect = time.Second

// localOutcomes allows the library to end a query only if its dispatcher was down or cut off while it was open.
// The dispatcher with no name stands for queries that the library had nowhere to send.
func (j *judge) localOutcomes(dispatcher string) {
	slack := j.run.ClockError
	var down []Span
	for i := range j.facts.Faults {
		switch f := &j.facts.Faults[i]; {
		case f.Role != node.Dispatcher || !f.Cuts(node.Client):
		case dispatcher == "":
			down = append(down, Span{f.At - slack, later(f.Until, slack+reconnect)})
		case slices.Contains(f.Nodes, dispatcher):
			down = append(down, Span{f.At - slack, later(f.Until, slack)})
		}
	}
	local := j.tally.Trails[dispatcher].Local
	var count uint64
	var first, last time.Duration
	for _, bucket := range slices.Sorted(maps.Keys(local)) {
		e := local[bucket]
		if slices.ContainsFunc(down, func(s Span) bool { return s.From <= e.FirstEnded && e.LastSent <= s.To }) {
			continue
		}
		if count == 0 {
			first = j.tally.start(bucket)
		}
		count, last = count+e.Count, e.LastSent
	}
	if count == 0 {
		return
	}
	cause := fmt.Sprintf("while dispatcher %q was neither dead, paused nor cut off", dispatcher)
	if dispatcher == "" {
		cause = "for want of a dispatcher, while none was dead, paused or cut off"
	}
	j.violate(LocalOutcome, first, "the client library ended %d queries itself, the last sent at %.3f s, %s", count, last.Seconds(), cause)
}
