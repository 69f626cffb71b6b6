package judge

import (
	"slices"
	"time"
)

// loneStutters lists when the dispatcher of a pool's only cell kept stalling. Stopping it ends that, as the standby must take over.
// docs/promises.md admits misses of 2.queries, 2.products and 2.group in that time.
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
