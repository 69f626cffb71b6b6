package judge

import (
	"slices"
	"time"
)

// stutterClauses are those that docs/promises.md says are missed while a lone cell's host keeps stalling.
var stutterClauses = []string{"2.queries"}

// addShare notes a share that is under its goal. A known miss of a clause that the docs don't name is a violation.
func (r *Report) addShare(grade Grade, clause, text string) {
	if grade == KnownMiss && !slices.Contains(stutterClauses, clause) {
		grade, text = Violation, text+"; a lone cell's stalls explain it, but docs/promises.md doesn't name this clause"
	}
	r.Add(grade, clause, "%s", text)
}

// loneStutters lists when the dispatcher of a pool's only cell kept stalling. Stopping it ends that, as the standby must take over.
func (e *Evidence) loneStutters() (spans []Span) {
	for _, f := range e.Faults {
		if f.Kind != "slow" || f.Role != "dispatcher" || !slices.Contains(f.Nodes, e.onlyCell(f.At)) {
			continue
		}
		s := Span{f.At, f.Until}
		for _, stop := range e.Faults {
			if (stop.Kind == "kill" || stop.Kind == "restart") && stop.At >= f.At && slices.Contains(stop.Nodes, e.onlyCell(f.At)) {
				s.To = min(s.To, stop.At)
			}
		}
		spans = append(spans, s)
	}
	return spans
}

// onlyCell names the dispatcher that gave every prediction in the second before a time, if one did.
func (e *Evidence) onlyCell(at time.Duration) (name string) {
	for i := range e.Copies {
		if c := &e.Copies[i]; c.Outcome == Predicted && at-time.Second <= c.Ended && c.Ended < at {
			if name != "" && name != c.Dispatcher {
				return ""
			}
			name = c.Dispatcher
		}
	}
	return name
}
