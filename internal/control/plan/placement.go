package plan

import (
	"cmp"
	"math"
	"slices"

	"larkspur/internal/base/catalog"
)

// QuorumZone returns the zone for the registrar or the controller with an index. They take the catalog's zones in turn, so
// with three zones or more, no zone has half of any three, or of five or more.
func QuorumZone(c *catalog.Catalog, index int) string {
	if zones := c.Zones(); len(zones) > 0 {
		return zones[index%len(zones)]
	}
	return ""
}

// DispatcherZones returns the zone for each of so many dispatchers. Every zone gets one, and each further one goes where the
// most load may fall on a dispatcher. So the first of them are placed alike, however many there are.
func DispatcherZones(c *catalog.Catalog, clients catalog.ZoneShares, dispatchers int) []string {
	zones, placed := c.Zones(), make([]string, dispatchers)
	if len(zones) == 0 {
		return placed
	}
	peaks, has := peakShares(zones, clients), map[string]float64{}
	for i := range placed {
		placed[i] = slices.MaxFunc(zones, func(a, b string) int {
			return cmp.Or(cmp.Compare(min(1, has[b]), min(1, has[a])), cmp.Compare(peaks[a]/max(1, has[a]), peaks[b]/max(1, has[b])))
		})
		has[placed[i]]++
	}
	return placed
}

// peakShares returns the largest share of the load that each zone has once another is lost. A lost zone's load moves to the
// others, in proportion to their own.
func peakShares(zones []string, clients catalog.ZoneShares) catalog.ZoneShares {
	peaks := sharesAmong(zones, clients)
	for lost := range zones {
		left := slices.Delete(slices.Clone(zones), lost, lost+1)
		for zone, share := range sharesAmong(left, clients) {
			peaks[zone] = max(peaks[zone], share)
		}
	}
	return peaks
}

// sharesAmong returns how the whole load falls on some zones. Callers without zones load them all alike.
func sharesAmong(zones []string, clients catalog.ZoneShares) catalog.ZoneShares {
	shares := catalog.ZoneShares{}
	for _, zone := range zones {
		shares[zone] = clients[zone]
	}
	shares.ScaleTo(1, zones)
	return shares
}

// dispatcherZones lists the zones that have a dispatcher, or will once they are placed as the plan says.
func (r *Request) dispatcherZones() []string {
	return distinct(r.cellZones(cmp.Or(len(r.Zones), r.Dispatchers, len(r.Catalog.Zones()))))
}

// cellZones returns the zones of the first dispatchers in the membership's order, which are those that hold machines.
func (r *Request) cellZones(cells int) []string {
	zones := r.Zones
	if len(zones) == 0 {
		zones = DispatcherZones(r.Catalog, r.ClientZones, max(cells, r.Dispatchers))
		slices.Sort(zones)
		catalog.TakeTurns(zones, func(zone string) string { return zone })
	}
	return zones[:min(cells, len(zones))]
}

// dispatchersToLoseAZone returns how many dispatchers it takes for each zone's to be rated for their part of a load, both once
// another zone is lost, and once one of their own is. A zone's only dispatcher leaves its load to the other zones, as a lost zone does.
func (r *Request) dispatchersToLoseAZone(y Relay, qps float64) int {
	zones := r.Catalog.Zones()
	if len(zones) < 2 {
		return 0
	}
	rated := qps / y.perDispatcher(r.Catalog, r.Workload) / dispatcherRatedShare
	usual, lacks, most := sharesAmong(zones, r.ClientZones), map[string]int{}, 0
	for zone, peak := range peakShares(zones, r.ClientZones) {
		lacks[zone] = max(1, int(math.Ceil(peak*rated)))
		if lacks[zone] > 1 {
			lacks[zone] = max(lacks[zone], 1+int(math.Ceil(usual[zone]*rated)))
		}
		most += 2 * lacks[zone]
	}
	enough := 0
	for i, zone := range DispatcherZones(r.Catalog, r.ClientZones, most) {
		if lacks[zone] > 0 {
			lacks[zone]--
			enough = i + 1
		}
	}
	return enough
}
