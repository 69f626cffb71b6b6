package store

import (
	"cmp"
	"fmt"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
)

// maxRetired bounds Config.Retired, since pods bring new names without end.
const maxRetired = 64

// RemoveDispatcher takes a dispatcher out of a draft's membership. An empty name changes nothing.
func RemoveDispatcher(d *Draft, name string) error {
	if name == "" {
		return nil
	}
	r := d.EditMembership()
	i := slices.IndexFunc(r.Dispatchers, func(x config.Dispatcher) bool { return x.Name == name })
	switch {
	case i < 0:
		return fmt.Errorf("there is no dispatcher %q", name)
	case len(r.Dispatchers) == 1:
		return fmt.Errorf("%q is the only dispatcher", name)
	}
	// The last takes its place, so that the other cells keep their positions.
	last := len(r.Dispatchers) - 1
	r.Dispatchers[i] = r.Dispatchers[last]
	r.Dispatchers = r.Dispatchers[:last]
	AlternateZones(r.Dispatchers)
	d.Change.Retired = append(d.Change.Retired[max(0, len(d.Change.Retired)+1-maxRetired):], name)
	d.Note("dispatcher %s removed", name)
	return nil
}

// AlternateZones puts dispatchers in the order that plans assume, in which the zones take turns.
func AlternateZones(dispatchers []config.Dispatcher) {
	slices.SortStableFunc(dispatchers, func(a, b config.Dispatcher) int { return cmp.Compare(a.Zone, b.Zone) })
	catalog.TakeTurns(dispatchers, func(d config.Dispatcher) string { return d.Zone })
}

// DispatcherZones returns each dispatcher's zone, or nil if the catalog has none.
func DispatcherZones(d *Draft) (zones []string) {
	if len(d.Settings().Catalog.Zones()) == 0 {
		return nil
	}
	for _, member := range d.Membership().Dispatchers {
		zones = append(zones, member.Zone)
	}
	return zones
}
