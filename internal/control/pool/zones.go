package pool

import (
	"cmp"
	"maps"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/plan"
)

// inFewestZones returns a request and its plan with a machine in each of Settings.MinZones, unless that would cost the demand.
func (s *Situation) inFewestZones(r plan.Request, p plan.Plan) (plan.Request, plan.Plan) {
	if s.Settings.MinZones <= 1 {
		return r, p
	}
	spread, zones, adds := r, map[string]bool{}, false
	spread.AtLeast = plan.Pool{}
	maps.Copy(spread.AtLeast, r.AtLeast)
	for _, t := range slices.SortedStableFunc(slices.Values(r.Catalog.Types), func(a, b catalog.Type) int {
		return cmp.Or(p.Pool[b.Name]-p.Pool[a.Name], r.Supply[b.Name].Held-r.Supply[a.Name].Held, cmp.Compare(a.Price, b.Price))
	}) {
		supply := r.Supply[t.Name]
		available := supply.Held > 0 || !supply.SoldOut
		if isNew := t.Zone != "" && !zones[t.Zone]; isNew && available && len(zones) < s.Settings.MinZones {
			zones[t.Zone], spread.AtLeast[t.Name] = true, max(1, spread.AtLeast[t.Name])
			adds = adds || p.Pool[t.Name] == 0
		}
	}
	if !adds {
		return r, p
	}
	if wider, err := plan.Solve(spread); err == nil && wider.RatedQPS >= min(p.RatedQPS, r.DemandQPS) {
		return spread, wider
	}
	return r, p
}
