package dispatch

import (
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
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

// deadlines returns those that a machine is judged by: its own models', so that no other model's make it look slow or strong.
func (w *worker) deadlines() deadlines {
	own := deadlines{shortest: node.Never}
	for _, h := range w.held {
		if v := h.version; v != nil {
			own = deadlines{min(own.shortest, v.deadlines.shortest), max(own.longest, v.deadlines.longest)}
		}
	}
	if own.longest == 0 {
		return deadlines{w.d.shortest, w.d.longest}
	}
	return own
}

// querySize returns the mean products of the queries that the machine serves. One that is shared is counted by the cluster's.
func (w *worker) querySize() float64 {
	switch {
	case w.machine.Type.QueryTime == 0:
		return 1 // it makes no difference, and this is asked after each batch
	case len(w.held) == 1 && w.held[0].version != nil:
		return w.held[0].version.workload.MeanSize()
	}
	return w.d.snapshot.Workload.MeanSize()
}

// share returns that share of the machine's shortest deadline.
func (w *worker) share(of float64) time.Duration { return match.Scale(w.deadlines().shortest, of) }
