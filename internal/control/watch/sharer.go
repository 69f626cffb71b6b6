package watch

import (
	"cmp"
	"fmt"
	"reflect"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/observe"
	"larkspur/internal/control/pool"
)

// Sharer is a model on shared machines, as one round sees it. Its delay, its reserve and any forecast are its pool's. Its mix is its own.
type Sharer struct {
	Traffic pool.Traffic // which the watcher changes
	Pool    *pool.Traffic
	Sample  *observe.Sample
	// RatedQPS is its saved rating.
	RatedQPS float64
	Now      time.Duration
	// Blind is as in a View. Flooded says that nothing should be rented for what it is sent, and Auto that its demand follows the load.
	Blind, Flooded, Auto bool
}

// FollowSharer keeps a sharer's rated and planned mixes true to its sample. It returns a note of each change.
func (w *Watcher) FollowSharer(l *Sharer) (notes []string) {
	// The pool's watcher has vetted the deadlines. One of its classes holds those within about a fifth of each other.
	t, shortest := &l.Traffic, l.Pool.Workload.ShortestDeadline()
	shortest = min(shortest-shortest/5, t.DeclaredWorkload().ShortestDeadline())
	if l.Sample.Refusing || l.Sample.Products > l.RatedQPS*t.Workload.MeanSize() {
		w.overloadedUntil = l.Now + overloadMemory
	}
	mix, changed := w.mix.Observe(l.Sample.Offered, &t.Workload, t.DeclaredWorkload(), func(d time.Duration) bool { return d >= shortest })
	switch {
	case !changed:
	case l.Now < w.overloadedUntil && l.isDiluted(&mix):
		w.mix.Forget()
	default:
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

// isDiluted reports whether a mix is the rated one beneath a flood of smaller queries. It would raise the rating in an overload.
func (l *Sharer) isDiluted(mix *catalog.Workload) bool {
	t := &l.Traffic
	smaller := mix.MeanSize() < min(t.Workload.MeanSize(), t.DeclaredWorkload().MeanSize())
	return smaller && l.Sample.Queries*observe.Holds(mix, &t.Workload) >= beneathFlood*l.RatedQPS
}
