package watch

import (
	"fmt"
	"reflect"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/observe"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/pool"
)

// overloadMemory is how long after a refusal the cluster still counts as overloaded. It outlasts the two windows in which
// a mix of queries is measured.
const overloadMemory = 5 * observe.Every

// beneathFlood is the share of the rating at which the rated mix must still arrive for lighter traffic to count as a flood
// on top of it. Otherwise the traffic has changed.
const beneathFlood = 0.1

// followDelay makes the rating assume a delay that has lasted.
func (w *Watcher) followDelay(v *View) {
	s := &v.Settings
	mix, declared := s.Workload, s.DeclaredWorkload()
	delay := w.delays.Observe(v.Sample.Delay, &mix, declared.Delay)
	if delay == mix.Delay {
		return
	}
	if reflect.DeepEqual(mix, s.Servable(*declared, mix.Delay)) {
		mix = *declared // a class that the old delay ruled out may be back
	}
	s.SetRated(s.Servable(mix, delay))
	path, jitter := delay.Milliseconds()
	v.note("the network's delay changed: %g ms a query, with %g ms of jitter", path, jitter)
}

// followMix has the measured mix vetted, if it should replace the rated one.
func (w *Watcher) followMix(v *View) {
	s, rated := &v.Settings, v.Settings.Workload
	if v.Now >= w.overloadedUntil {
		w.overloadQPS = 0
	}
	if v.Sample.Refusing {
		w.overloadedUntil, w.overloadQPS = v.Now+overloadMemory, max(w.overloadQPS, v.Sample.Queries)
	}
	declared := s.Servable(*s.DeclaredWorkload(), rated.Delay)
	feasible := func(deadline time.Duration) bool { return s.Feasible(deadline, rated.Delay) }
	mix, changed := w.mix.Observe(v.Sample.Offered, &rated, &declared, feasible)
	if !changed || w.vetting {
		return
	}
	lighterOverload := v.Now < w.overloadedUntil && !reflect.DeepEqual(mix, declared) && v.Lighter(&mix)
	if lighterOverload && w.overloadQPS*observe.Holds(&mix, &rated) >= beneathFlood*v.Rating.QPS {
		w.mix.Forget()
		return
	}
	w.vet(*v.Situation, mix)
}

// vet has a measured workload adopted, less any classes that no pool can serve.
func (w *Watcher) vet(s pool.Situation, mix catalog.Workload) {
	upTo, rated := time.Duration(0), s.Settings.Workload
	s.Settings.Declared, s.Settings.Planned = nil, nil // the question is what any pool can do for these classes alone
	w.vetting = true
	w.loop.Go(func() { upTo = s.Unservable(&mix) }, func() {
		changed := true
		if upTo > 0 {
			w.loop.Log.Warn("the rating leaves out queries whose deadlines no pool holds", "up_to", upTo)
			mix, changed = w.mix.Ignore(upTo, &rated)
		}
		w.vetting = false
		if changed {
			w.vetted = &mix
			w.loop.Wake()
		}
	})
}

// HasVetted reports whether a measured mix waits for AdoptVetted.
func (w *Watcher) HasVetted() bool { return w.vetted != nil }

// AdoptVetted makes the model's rating assume that mix, and returns a note of it.
func (w *Watcher) AdoptVetted(s *pool.Settings) string {
	mix := w.vetted
	w.vetted = nil
	s.SetRated(s.Servable(*mix, s.Workload.Delay))
	return describeMix(mix)
}

func describeMix(mix *catalog.Workload) string {
	return fmt.Sprintf("the traffic changed: %.0f products a query, with deadlines from %v", mix.MeanSize(), mix.ShortestDeadline())
}

// followPlan updates the planned workload, which follows the rated one once a change has lasted.
func (w *Watcher) followPlan(v *View) {
	was := v.Settings
	if declared := was.DeclaredWorkload(); reflect.DeepEqual(was.Workload.Classes, declared.Classes) {
		w.provision.NoteDeclared(&v.Sample, declared)
	}
	if was.Planned == nil {
		return // the three are still one
	}
	e := w.evidence(&was.Traffic, &v.Sample, v.Blind)
	if e.Demand == 0 {
		e.Demand = plan.Limit(&was.Catalog, was.Declared, v.Rating.Healthy)
	}
	if planned := w.provision.Observe(e); !reflect.DeepEqual(&planned, was.Planned) {
		v.Settings.SetPlanned(planned)
		path, jitter := planned.Delay.Milliseconds()
		v.note("the pool is planned for %.0f products a query, deadlines from %v, %g ms of delay and %g ms of jitter",
			planned.MeanSize(), planned.ShortestDeadline(), path, jitter)
	}
}

func (w *Watcher) evidence(t *pool.Traffic, sample *observe.Sample, blind bool) observe.Evidence {
	e := observe.Evidence{
		Declared: t.Declared, Rated: &t.Workload, Planned: t.Planned, Load: sample.Queries, Demand: t.DemandQPS,
		Floor: t.KeepsDeclared(), Stale: w.mix.Stale(), Partial: blind || !sample.Heard,
	}
	if sample.Queries > 0 {
		e.Size = sample.Products / sample.Queries
	}
	return e
}
