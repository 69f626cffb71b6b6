package controller

import (
	"cmp"
	"errors"
	"reflect"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/observe"
	"larkspur/internal/control/plan"
)

// followDelay makes the rating assume a delay that has lasted.
func (l *watcher) followDelay(d *draft, sample observe.Sample) {
	was := d.settings()
	mix, declared := was.Workload, was.DeclaredWorkload()
	delay := l.gauges.delays.Observe(sample.Delay, &mix, declared.Delay)
	if delay == mix.Delay {
		return
	}
	if reflect.DeepEqual(mix, was.asPool().Servable(*declared, mix.Delay)) {
		mix = *declared // a class that the old delay ruled out may be back
	}
	d.editSettings().SetRated(was.asPool().Servable(mix, delay))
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
	declared := was.asPool().Servable(*was.DeclaredWorkload(), was.Workload.Delay)
	feasible := func(deadline time.Duration) bool { return was.asPool().Feasible(deadline, was.Workload.Delay) }
	switch w, changed := g.mix.Observe(sample.Offered, &was.Workload, &declared, feasible); {
	case !changed || g.vetting:
	case now < g.overloadedUntil && !reflect.DeepEqual(w, declared) && l.survey(d).Lighter(&w) &&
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
	l.offLoop(func() { upTo = s.Unservable(&w) }, func() {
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
		s.SetRated(s.asPool().Servable(*w, s.Workload.Delay))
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
		Floor: was.KeepsDeclared(), Stale: l.gauges.mix.Stale(), Partial: l.health.blind || !sample.Heard,
	}
	if sample.Queries > 0 {
		e.Size = sample.Products / sample.Queries
	}
	if e.Demand == 0 {
		e.Demand = plan.Limit(&was.Catalog, was.Declared, d.base.Rating.Healthy)
	}
	if w := l.gauges.provision.Observe(e); !reflect.DeepEqual(&w, was.Planned) {
		d.editSettings().SetPlanned(w)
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
	s.Separate()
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
	s.SetPlanned(planned)
	return plan.CheckDelay(s.lasting(), declared)
}
