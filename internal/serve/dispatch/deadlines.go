package dispatch

import (
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/serve/match"
)

// deadlines are the shortest and the longest in a workload.
type deadlines struct{ shortest, longest time.Duration }

func deadlinesOf(w *catalog.Workload) deadlines {
	d := deadlines{shortest: w.ShortestDeadline()}
	for _, c := range w.Classes {
		d.longest = max(d.longest, c.Deadline)
	}
	return d
}

// deadlines returns those that a machine is judged by: its own model's, so that no other model's make it look slow or strong.
func (w *worker) deadlines() deadlines {
	if w.version == nil {
		return deadlines{w.d.shortest, w.d.longest}
	}
	return w.version.deadlines
}

// share returns that share of the machine's shortest deadline.
func (w *worker) share(of float64) time.Duration { return match.Scale(w.deadlines().shortest, of) }
