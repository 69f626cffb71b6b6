package check

import (
	"fmt"

	"larkspur/lab/record"
)

// responses judges what promise 1 says of single rows.
func (j *judge) responses() {
	for _, c := range []struct {
		clause Clause
		what   string
	}{
		{OneResponse, "second responses"},
		{Answered, "queries had no outcome within twice their deadline"},
		{Accepted, "valid queries were called invalid, errors of a simulated model, or duplicates of an ID that nobody answered"},
		{RightScores, "predictions had a wrong score, fewer than their caller would take, or didn't name a version of the query's model that has their scores"},
		{LocalOutcome, "queries were ended by the client library with an outcome that only a dispatcher may give"},
	} {
		if o := j.tally.Offences[c.clause]; o != nil {
			j.violateOver(c.clause, o.First.Due, throughout(o.First.Due, o.LastDue), "%d %s; the first: %s", o.Count, c.what, describe(&o.First))
		}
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
