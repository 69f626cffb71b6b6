package controller

import (
	"cmp"
	"errors"
	"reflect"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/observe"
	"larkspur/internal/control/plan"
)

// A cluster has three workloads, each a mix of queries with a delay. They are the same until the traffic or the network
// turns out to differ from what the operator said.
//
//   - The declared one is the operator's. With a fixed demand, the pool always holds it.
//   - The rated one, Settings.Workload, is what the dispatchers have seen in the last seconds. The rating is for it.
//   - The planned one is what has lasted. Machines are rented and released for it.

// DeclaredWorkload returns the workload that the operator stated.
func (s *Settings) DeclaredWorkload() *catalog.Workload { return cmp.Or(s.Declared, &s.Workload) }

// PlannedWorkload returns the workload that machines are rented for.
func (s *Settings) PlannedWorkload() *catalog.Workload { return cmp.Or(s.Planned, &s.Workload) }

// separate gives the declared and planned workloads copies of their own, so that each of the three can change alone.
func (s *Settings) separate() {
	s.Declared, s.Planned = new(*s.DeclaredWorkload()), new(*s.PlannedWorkload())
}

// setRated replaces the rated workload.
func (s *Settings) setRated(w catalog.Workload) {
	s.separate()
	s.Workload = w
}

// setPlanned replaces the planned workload. An automatic demand keeps its products a second.
func (s *Settings) setPlanned(w catalog.Workload) {
	s.separate()
	if s.Auto {
		s.DemandQPS *= s.Planned.MeanSize() / w.MeanSize()
	}
	s.Planned = &w
}

// keepsDeclared reports whether the pool must hold the declared workload at the demand, whatever arrives.
func (s *Settings) keepsDeclared() bool { return s.DemandQPS > 0 && !s.Auto }

// feasible reports whether any type has a batch that is short enough for a deadline, given a delay.
func (s *Settings) feasible(deadline time.Duration, delay catalog.Delay) bool {
	return plan.CheckDelayed(&s.Catalog, deadline, delay) == nil
}

// servable returns a mix under a delay, without the classes for which the delay leaves no time. No pool would help those,
// and they would take the rating of the others to 0. If no class is left, it keeps them all.
func (s *Settings) servable(w catalog.Workload, delay catalog.Delay) catalog.Workload {
	w.Delay = delay
	kept := slices.DeleteFunc(slices.Clone(w.Classes), func(c catalog.Class) bool { return !s.feasible(c.Deadline, delay) })
	if len(kept) == 0 || len(kept) == len(w.Classes) {
		return w
	}
	total := 0.0
	for _, c := range kept {
		total += c.Share
	}
	for i := range kept {
		kept[i].Share /= total
	}
	w.Classes = kept
	return w
}

// forPlanning returns the situation with the planned workload in place of the rated one, so that nothing which chooses
// machines sees a change of traffic that hasn't lasted. Its declared workload is set only if there is a demand and
// the mix is another, and its planned one only if the mix or the delay is.
func (s *situation) forPlanning() *situation {
	p, planned, declared := *s, s.Settings.PlannedWorkload(), s.Settings.DeclaredWorkload()
	delay := planned.Delay
	if s.Shifting { // a weight leaves its version nothing to spare, so no machine may go that the rated delay needs
		delay = delay.AtLeast(s.Settings.Workload.Delay)
	}
	p.Settings.Workload, p.Settings.Planned, p.Settings.Declared = s.Settings.servable(*planned, delay), nil, nil
	if w := &p.Settings.Workload; !s.Settings.feasible(w.ShortestDeadline(), w.Delay) {
		w.Delay = declared.Delay // no pool helps while this lasts, so keep the one that will serve when it ends
	}
	if s.Settings.DemandQPS > 0 && !reflect.DeepEqual(p.Settings.Workload.Classes, declared.Classes) {
		p.Settings.Declared = declared
	}
	if w := p.Settings.Workload; w.Delay != declared.Delay || !reflect.DeepEqual(w.Classes, declared.Classes) {
		p.Settings.Planned = &w
	}
	return &p
}

// mayPass reports whether a situation for planning is based on a measured mix or delay, which may go as it came.
func (s *situation) mayPass() bool { return s.Settings.Planned != nil }

// followDelay makes the rating assume a delay that has lasted.
func (l *watcher) followDelay(d *draft, sample observe.Sample) {
	was := d.settings()
	mix, declared := was.Workload, was.DeclaredWorkload()
	delay := l.gauges.delays.Observe(sample.Delay, &mix, declared.Delay)
	if delay == mix.Delay {
		return
	}
	if reflect.DeepEqual(mix, was.servable(*declared, mix.Delay)) {
		mix = *declared // a class that the old delay ruled out may be back
	}
	d.editSettings().setRated(was.servable(mix, delay))
	path, jitter := delay.Milliseconds()
	d.note("the network's delay changed: %g ms a query, with %g ms of jitter", path, jitter)
}

// followMix has the measured mix vetted, if it should replace the rated one.
func (l *watcher) followMix(d *draft, sample observe.Sample, now time.Duration) {
	g, was := l.gauges, d.settings()
	if now >= g.overloadedUntil {
		g.overloadQPS = 0
	}
	if sample.Refusing {
		g.overloadedUntil, g.overloadQPS = now+overloadMemory, max(g.overloadQPS, sample.Queries)
	}
	declared := was.servable(*was.DeclaredWorkload(), was.Workload.Delay)
	feasible := func(deadline time.Duration) bool { return was.feasible(deadline, was.Workload.Delay) }
	switch w, changed := g.mix.Observe(sample.Offered, &was.Workload, &declared, feasible); {
	case !changed || g.vetting:
	case now < g.overloadedUntil && !reflect.DeepEqual(w, declared) && l.survey(d).lighter(&w) &&
		g.overloadQPS*observe.Holds(&w, &was.Workload) >= beneathFlood*d.base.Rating.QPS:
		g.mix.Forget()
	default:
		l.vet(d, w)
	}
}

// vet has a measured workload adopted, less any classes that no pool can serve.
func (l *watcher) vet(d *draft, w catalog.Workload) {
	g, s, upTo, rated := l.gauges, l.survey(d), time.Duration(0), d.settings().Workload
	s.Settings.Declared, s.Settings.Planned = nil, nil // the question is what any pool can do for these classes alone
	g.vetting = true
	l.offLoop(func() { upTo = s.unservable(&w) }, func() {
		changed := true
		if upTo > 0 {
			l.env.Log().Warn("the rating leaves out queries whose deadlines no pool holds", "up_to", upTo)
			w, changed = g.mix.Ignore(upTo, &rated)
		}
		g.vetting = false
		if changed {
			g.vetted = &w
			l.wake()
		}
	})
}

// adoptVetted makes the rating assume the mix that was vetted, if one is waiting.
func (l *watcher) adoptVetted(d *draft) {
	if w := l.gauges.vetted; w != nil {
		l.gauges.vetted = nil
		s := d.editSettings()
		s.setRated(s.servable(*w, s.Workload.Delay))
		d.note("the traffic changed: %.0f products a query, with deadlines from %v", w.MeanSize(), w.ShortestDeadline())
	}
}

// provision updates the planned workload, which follows the rated one once a change has lasted.
func (l *watcher) provision(d *draft, sample observe.Sample) {
	was := d.settings()
	if was.Planned == nil {
		return // the three are still one
	}
	e := observe.Evidence{
		Declared: was.Declared, Rated: &was.Workload, Planned: was.Planned, Load: sample.Queries, Demand: was.DemandQPS,
		Floor: was.keepsDeclared(), Stale: l.gauges.mix.Stale(), Partial: l.health.blind || !sample.Heard,
	}
	if e.Demand == 0 {
		e.Demand = plan.Limit(&was.Catalog, was.Declared, d.base.Rating.Healthy)
	}
	if w := l.gauges.provision.Observe(e); !reflect.DeepEqual(&w, was.Planned) {
		d.editSettings().setPlanned(w)
		path, jitter := w.Delay.Milliseconds()
		d.note("the pool is planned for %.0f products a query, deadlines from %v, %g ms of delay and %g ms of jitter",
			w.MeanSize(), w.ShortestDeadline(), path, jitter)
	}
}

// workloadSetting names the declared workload among the settings that an edit can set.
const workloadSetting = "declared workload"

// Declaration is an operator's change to the declared workload. Fields that are unset leave things as they are.
type Declaration struct {
	// Path and Jitter set the expected delay, which the pool is planned for even while less is measured.
	Path   *time.Duration `json:"path,omitempty"`
	Jitter *time.Duration `json:"jitter,omitempty"`
	// AcceptMix declares the mix that the rating now assumes. Machines that only the old one needed are released.
	AcceptMix bool `json:"accept_mix,omitempty"`
}

// declare writes a declaration, which may be nil, into a draft. The plan follows it at once.
func declare(d *draft, s *Settings, e *Declaration) error {
	if e == nil {
		return nil
	}
	if *e == (Declaration{}) {
		return errors.New("it declares neither a delay nor a mix")
	}
	s.separate()
	declared, planned := s.Declared, *s.Planned
	if e.AcceptMix {
		declared.Classes, planned.Classes = s.Workload.Classes, s.Workload.Classes
		d.note("declared mix set to %.0f products a query, with deadlines from %v", declared.MeanSize(), declared.ShortestDeadline())
	}
	if e.Path != nil || e.Jitter != nil {
		delay := &declared.Delay
		delay.Path, delay.Jitter = *cmp.Or(e.Path, &delay.Path), *cmp.Or(e.Jitter, &delay.Jitter)
		planned.Delay = delay.AtLeast(s.Workload.Delay)
		path, jitter := delay.Milliseconds()
		d.note("expected delay set to %g ms a query, with %g ms of jitter", path, jitter)
	}
	s.setPlanned(planned)
	return plan.CheckDelay(s.lasting(), declared)
}

// Any client can send any deadline. A few queries that no pool answers in time would form a class of their own in the
// measured workload, and take the rating to 0, and so the promise away from everyone else. So a measured workload is
// vetted before the rating assumes it, and such classes are left out (journal/rating.md).
const (
	// Classes with under minorShare of the products together may not take the rating below plan.MinShare of the limit.
	minorShare = 0.05
	// minorCost is the share of the rating that they may still take from a pool which is near or below that without them.
	minorCost = 0.1
)

// unservable returns the deadline up to which a measured workload's classes should be left out of it, or 0.
// Only deadlines shorter than those of the saved workload are in question. It may take seconds, because it plans.
func (s *situation) unservable(w *catalog.Workload) (upTo time.Duration) {
	settled := slices.IndexFunc(w.Classes, s.assumes)
	if settled < 0 {
		settled = len(w.Classes)
	}
	products := 0.0
	for i, c := range w.Classes[:settled] {
		with, least := s.supposing(w, i), 0.0
		products += c.Share * c.MeanSize()
		if products < minorShare*w.MeanSize() {
			without := s.supposing(w, min(settled, len(w.Classes)-1))
			least = min(plan.MinShare, (1-minorCost)*without.efficiency())
		}
		if with.efficiency() > least {
			break
		}
		if p := with.target(); p.RatedQPS > least*p.LimitQPS {
			break // other machines can serve it
		}
		upTo = c.Deadline
	}
	return upTo
}

// lighter reports whether the same machines could serve more queries of a workload than of the saved one. A shorter
// deadline costs the rating more than it costs the limit, so it is taken to cost all that it may.
func (s *situation) lighter(w *catalog.Workload) bool {
	limit := s.supposing(w, 0).limit(s.healthy())
	if w.ShortestDeadline() < s.Settings.Workload.ShortestDeadline() {
		limit *= plan.MinShare
	}
	return limit > s.limit(s.healthy())
}

// assumes reports whether the saved workload has a deadline as short as the class's.
func (s *situation) assumes(c catalog.Class) bool {
	return slices.ContainsFunc(s.Settings.Workload.Classes, func(old catalog.Class) bool { return old.Deadline <= c.Deadline })
}

// supposing returns the situation with a workload's classes from one on, and machines that match their profiles.
func (s *situation) supposing(w *catalog.Workload, first int) *situation {
	classes, total := slices.Clone(w.Classes[first:]), 1.0
	for _, c := range w.Classes[:first] {
		total -= c.Share
	}
	for i := range classes {
		classes[i].Share /= total
	}
	supposed := *s
	supposed.Settings.Workload.Classes, supposed.Settings.Speeds = classes, nil
	return &supposed
}

// efficiency is the share of their limit at which the healthy machines are rated.
func (s *situation) efficiency() float64 {
	if limit := s.limit(s.healthy()); limit > 0 {
		return s.rating(s.healthy()) / limit
	}
	return 0
}
