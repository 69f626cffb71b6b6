package controller

import (
	"cmp"
	"slices"

	"larkspur/internal/base/config"
)

// alternateZones orders dispatchers so that the zones take turns. However many of the first hold machines, they then cover
// the zones evenly. Each zone's own order stays as it is.
func alternateZones(dispatchers []config.Dispatcher) {
	turns, seen := map[string]int{}, map[string]int{}
	for _, d := range dispatchers {
		turns[d.Name] = seen[d.Zone]
		seen[d.Zone]++
	}
	slices.SortStableFunc(dispatchers, func(a, b config.Dispatcher) int {
		return cmp.Or(turns[a.Name]-turns[b.Name], cmp.Compare(a.Zone, b.Zone))
	})
}

// dispatcherZones returns each dispatcher's zone, or nil if the catalog has none.
func dispatcherZones(d *draft) (zones []string) {
	if len(d.settings().Catalog.Zones()) == 0 {
		return nil
	}
	for _, member := range d.membership().Dispatchers {
		zones = append(zones, member.Zone)
	}
	return zones
}
