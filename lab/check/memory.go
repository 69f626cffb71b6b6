package check

import (
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/record"
)

// IDMemory is how long an ID that is sent again gets no second response, unless a majority of the registrars was down, or
// without its memory, at once. Then only the IDWindow holds.
const IDMemory = 50 * time.Second

// remembers reports whether an attempt's ID should still have been known when another was sent.
func remembers(q *record.Query, sent time.Duration) bool { return sent <= max(q.Sent+IDMemory, q.Took) }

// noteForgotten keeps a second response that came after the IDWindow, since only the faults show whether it was allowed.
// Those that were first due in one bucket, and sent again in one second, are judged together.
func (t *Tally) noteForgotten(q *record.Query) {
	const gaps = int(IDMemory/time.Second) + 1
	fold(t.Forgotten, int(q.Due/t.step)*gaps+min(int(q.Sent/time.Second), gaps-1), Offence{1, *q, q.Due})
}

// forgottenIDs allows such a response only if a majority of the registrars was lost between the two attempts. A graceful
// restart never counts. Registrars that are paused or cut off forget nothing, so they count only beside one that was killed.
func (j *judge) forgottenIDs() {
	away := j.reach.noMajority(node.Registrar, func(r node.Peer) spans {
		return j.reach.during(r, func(f *record.Fault) bool { return f.Cuts(node.Dispatcher) })
	})
	killed := atLeast(1, j.reach.each(node.Registrar, func(r node.Peer) spans {
		return j.reach.during(r, func(f *record.Fault) bool { return f.Kind == record.Kill })
	}))
	lost := atLeast(2, []spans{away, killed})
	var all Offence
	for _, key := range slices.Sorted(maps.Keys(j.tally.Forgotten)) {
		o := j.tally.Forgotten[key]
		if !lost.touches(o.First.Due-j.run.ClockError, o.LastDue+o.First.Took+j.run.ClockError) {
			all.Add(o)
		}
	}
	if all.Count > 0 {
		j.violateOver(OneResponse, all.First.Due, throughout(all.First.Due, all.LastDue),
			"%d second responses to IDs that were sent again within %v, while a majority of registrars had its memory; the first: %s",
			all.Count, IDMemory, describe(&all.First))
	}
}
