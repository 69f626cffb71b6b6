package plan

import (
	"testing"

	"larkspur/internal/base/catalog"
)

func TestASmallClusterGetsFractionsOfCores(t *testing.T) {
	r, pool := boxes(1000, 250, 0), Pool{"box": 1}
	for p := range catalog.ProtocolNames {
		r.Protocol = catalog.Protocol(p)
		y, layout := RelayFor(r, pool), Arrange(r, pool)
		cores := y.Cores(r.Catalog, r.Workload, layout.Dispatchers, Limit(r.Catalog, r.Workload, pool))
		if all := cores.Total(layout.Dispatchers, 6); all > 3 || cores.Dispatcher >= 1 {
			t.Errorf("by %v, one machine needs %+v, or %v in all", r.Protocol, cores, all)
		}
		full := y.Cores(r.Catalog, r.Workload, layout.Dispatchers, y.Rating(layout, r.Catalog, r.Workload))
		if full.Dispatcher < 1 || full.Dispatcher > float64(y.Threads(r.Catalog, r.Workload)) {
			t.Errorf("by %v, dispatchers at their rating need %+v", r.Protocol, full)
		}
	}
}

func TestConnectionsAndShortBatchesLowerWhatADispatcherIsRatedFor(t *testing.T) {
	rated := func(r Request, machines int) float64 {
		r.Dispatchers = 100 // so that they keep every machine busy
		return RelayFor(r, Pool{"box": machines}).Rating(Layout{Dispatchers: 1}, r.Catalog, r.Workload)
	}
	few, many, shared := boxes(4000, 250, 0), boxes(4000, 250, 0), boxes(4000, 250, 0)
	few.Catalog.Types[0].Slots, shared.Catalog.Types[0].Slots = 100, 100
	many.Catalog.Types[0].Curve[1].Time *= 4
	models := make([]SharedModel, 1000)
	for i := range models {
		models[i] = SharedModel{Load: 1, MemoryGB: 1}
	}
	shared.Sharing = SharingOf(models)
	if best, connected, short := rated(few, 1), rated(many, 400), rated(shared, 1); connected > 0.9*best || short > 0.6*best {
		t.Errorf("it is rated for %.0f with one machine, %.0f with 400, and %.0f with 1,000 models", best, connected, short)
	}
}
