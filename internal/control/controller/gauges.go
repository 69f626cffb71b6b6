package controller

import (
	"cmp"
	"math"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/observe"
	"larkspur/internal/control/plan"
)

// overloadMemory is how long after a refusal the cluster still counts as overloaded. It outlasts the two windows in which
// a mix of queries is measured.
const overloadMemory = 5 * observe.Every

// beneathFlood is the share of the rating at which the rated mix must still arrive for lighter traffic to count as a flood
// on top of it. Otherwise the traffic has changed.
const beneathFlood = 0.1

// gauges turn the dispatchers' summaries into changes of demand, workloads and speeds.
type gauges struct {
	next        time.Duration
	meter       observe.Meter
	scaling     scaling
	mix         observe.Mix
	speeds      observe.Speeds
	delays      observe.Delays
	provision   observe.Provision
	reserving   reserving
	dispatchers observe.DispatcherSpeed
	origins     observe.Origins
	// inUse has the share of each type that isn't parked, if that has stayed under 1. It lowers the rating and leaves the
	// plan alone, unlike a speed: more machines would only add to those hosts' load.
	inUse   map[string]float64
	parking observe.Speeds
	// vetting is set while the planner looks at a measured workload. Rounds go on meanwhile.
	vetting bool
	vetted  *catalog.Workload // that the next draft should adopt
	// Until overloadedUntil a flood of small queries isn't adopted as the mix. It would raise the rating just when load is
	// being refused.
	overloadedUntil time.Duration
	overloadQPS     float64 // the highest load of that overload
}

func newGauges(now time.Duration) *gauges { return &gauges{next: now + observe.Every} }

// unparked takes the parked machines out of a pool.
func (g *gauges) unparked(p plan.Pool) plan.Pool {
	for name, share := range g.inUse {
		if n := p[name]; n > 0 {
			p[name] = max(1, int(math.Round(share*float64(n))))
		}
	}
	return p
}

// readGauges writes into a draft whatever the measurements call for.
func (l *leader) readGauges(d *draft, now time.Duration) {
	g := l.gauges
	l.eachModel(d, func(w *watcher) { w.adoptVetted(d) })
	if now < g.next {
		return
	}
	g.next = max(g.next+observe.Every, now+observe.Every/2)
	sample := g.meter.Take()
	l.troubles.speeds = sample.Degraded
	l.followZones(d, sample)
	samples := map[*watcher]observe.Sample{}
	l.eachModel(d, func(w *watcher) {
		samples[w] = sample
		if d.scope != nil {
			samples[w] = w.meter.Take()
		}
		w.followDelay(d, samples[w])
		w.followMix(d, samples[w], now)
		w.provision(d, samples[w])
		w.followMisses(d, samples[w])
	})
	for i := range d.settings().Models {
		m := &d.settings().Models[i]
		l.watcherOf(m).followSpread(d, m, samples[l.watcherOf(m)])
	}
	was := *d.settings()
	g.dispatchers.Observe(sample.Dispatchers, was.Protocol, was.overModels(d.relay().Capacity))
	observe.DiscountLuck(sample.Speeds, &was.Catalog, d.base.Rating.Healthy)
	if speeds, changed := g.speeds.Observe(sample.Speeds, was.Speeds); changed {
		d.editSettings().Speeds = speeds
		for _, name := range sortedKeys(sample.Speeds) {
			if speeds[name] != was.Speeds[name] {
				d.note("%s runs at %.0f%% of its profile", name, 100*cmp.Or(speeds[name], 1))
			}
		}
	}
	if inUse, changed := g.parking.Observe(sample.InUse, g.inUse); changed {
		g.inUse = inUse
	}
	l.eachModel(d, func(w *watcher) { w.followLoad(d, samples[w]) })
}
