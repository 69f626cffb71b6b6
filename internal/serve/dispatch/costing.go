package dispatch

import (
	"cmp"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/serve/match"
)

// Real models that share a machine differ in speed. A machine's order gives each version's cost, and the version's batches are
// sized, predicted and learned from by the type's profile stretched to that.

// cost is as in wire.Wanted. The zero value leaves the profile as it is.
type cost struct{ cost, tilt float64 }

// costing is how one version's batches differ from the profile of a machine's type.
type costing struct {
	cost      cost
	stretched *catalog.Type // the profile, or nil if it is the type's
	speed     float64       // the products that the version scores, for each that the type's profile would
}

// stretchProfile works out the holding's profile as it joins its version. Like machines get one pointer.
func (h *holding) stretchProfile(t *catalog.Type) {
	h.stretched = nil
	if h.cost == (cost{}) {
		return
	}
	for _, w := range h.version.machines {
		if other := w.servingAs(h.version); w.machine.Type == t && other.cost == h.cost {
			h.stretched = other.stretched
			return
		}
	}
	h.stretched = t.Costing(h.cost.cost, h.cost.tilt)
}

func (w *worker) profileOf(h *holding) *catalog.Type { return cmp.Or(h.stretched, w.machine.Type) }

// predict returns the mean time of a batch that holds one query, for one of the machine's versions.
func (w *worker) predict(h *holding, products int) time.Duration {
	return match.Scale(w.profileOf(h).Time(products, 1), w.machine.Slowness())
}

// work returns the machine time of a query, in products of the version's mean query. The version must have a machine.
func (v *version) work(products int) float64 {
	if t := v.machines[0].machine.Type; t.QueryTime > 0 {
		return t.Work(products, v.workload.MeanSize())
	}
	return float64(products)
}
