package control

import (
	"cmp"
	"math"
	"time"

	"larkspur/internal/config"
	"larkspur/internal/control/observe"
	"larkspur/internal/plan"
)

// gauges turn the dispatchers' summaries into changes of demand, workload and speeds.
type gauges struct {
	next   time.Duration
	meter  observe.Meter
	scaler observe.Scaler
	mix    observe.Mix
	speeds observe.Speeds
}

func newGauges(now time.Duration) *gauges { return &gauges{next: now + observe.Every} }

func (g *gauges) hear(dispatcher string, s *config.Summary) { g.meter.Add(dispatcher, s) }

// read writes into a draft whatever the measurements call for.
func (g *gauges) read(d *draft, h *health, now time.Duration) {
	if now < g.next {
		return
	}
	g.next = max(g.next+observe.Every, now+observe.Every/2)
	sample, was := g.meter.Take(), *d.settings()
	feasible := func(deadline time.Duration) bool { return plan.CheckDeadline(&was.Catalog, deadline) == nil }
	if w, changed := g.mix.Observe(sample.Offered, &was.Workload, feasible); changed {
		d.editSettings().Workload = w
		d.note("the traffic changed: %.0f products a query, with deadlines from %v", w.MeanSize(), w.Classes[0].Deadline)
	}
	if speeds, changed := g.speeds.Observe(sample.Speeds, was.Speeds); changed {
		d.editSettings().Speeds = speeds
		for _, name := range sortedKeys(sample.Speeds) {
			if speeds[name] != was.Speeds[name] {
				d.note("%s runs at %.0f%% of its profile", name, 100*cmp.Or(speeds[name], 1))
			}
		}
	}
	if !was.Auto || !sample.Heard || (d.base.Rating.QPS == 0 && sample.Products == 0) {
		return
	}
	// The scaler counts products, so that a change of sizes needs no time to show in it.
	lead := time.Duration(0)
	for _, t := range was.Catalog.Types {
		lead = max(lead, t.Boot+bootMargin)
	}
	products := g.scaler.Observe(sample.Products, was.DemandQPS*was.Workload.MeanSize(), lead, h.blind)
	if products == 0 && was.DemandQPS == 0 {
		return // with no demand to start from, the pool stays at its largest until there is a load to follow
	}
	if demand := max(1, products/d.settings().Workload.MeanSize()); math.Abs(demand-was.DemandQPS) > 1e-6*demand {
		d.editSettings().DemandQPS = demand
		d.note("the load calls for %.0f queries a second", demand)
	}
}
