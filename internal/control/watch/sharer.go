package watch

import (
	"cmp"
	"fmt"
	"reflect"
	"time"

	"larkspur/internal/control/observe"
	"larkspur/internal/control/pool"
)

// Sharer is a model on shared machines, as one round sees it. Its delay, its reserve and any forecast are its pool's. Its mix is its own.
type Sharer struct {
	Traffic pool.Traffic // which the watcher changes
	Pool    *pool.Traffic
	Sample  *observe.Sample
	// Blind is as in a View. Flooded says that nothing should be rented for what it is sent, and Auto that its demand follows the load.
	Blind, Flooded, Auto bool
}

// FollowSharer keeps a sharer's rated and planned mixes true to its sample. It returns a note of each change.
func (w *Watcher) FollowSharer(l *Sharer) (notes []string) {
	// The pool's watcher has vetted the deadlines. One of its classes holds those within about a fifth of each other.
	t, shortest := &l.Traffic, l.Pool.Workload.ShortestDeadline()
	shortest = min(shortest-shortest/5, t.DeclaredWorkload().ShortestDeadline())
	if mix, changed := w.mix.Observe(l.Sample.Offered, &t.Workload, t.DeclaredWorkload(), func(d time.Duration) bool { return d >= shortest }); changed {
		t.SetRated(mix)
		notes = append(notes, describeMix(&mix))
	}
	if t.Planned == nil || l.Flooded {
		return notes
	}
	e := w.evidence(t, l.Sample, l.Blind)
	e.Floor, e.Demand = e.Floor && !l.Auto, cmp.Or(e.Demand, e.Load, 1)
	if planned := w.provision.Observe(e); !reflect.DeepEqual(planned.Classes, t.Planned.Classes) {
		t.SetPlanned(planned)
		notes = append(notes, fmt.Sprintf("its part of the pool is planned for %.0f products a query", planned.MeanSize()))
	}
	return notes
}
