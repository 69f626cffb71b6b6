package catalog

import (
	"maps"
	"slices"

	"larkspur/internal/base/input"
)

// ZoneShares gives each zone's share of a load. A zone that is left out has none.
type ZoneShares map[string]float64

// Sum adds up the shares of some zones.
func (z ZoneShares) Sum(zones []string) (total float64) {
	for _, zone := range zones {
		total += z[zone]
	}
	return total
}

// Zones lists the zones that have an entry, in alphabetical order.
func (z ZoneShares) Zones() []string { return slices.Sorted(maps.Keys(z)) }

// Total adds up all the shares.
func (z ZoneShares) Total() float64 { return z.Sum(z.Zones()) }

// ScaleTo makes the shares of some zones add up to a total, in proportion. If they have none, each gets the same.
func (z ZoneShares) ScaleTo(total float64, zones []string) {
	sum := z.Sum(zones)
	for _, zone := range zones {
		if sum == 0 {
			z[zone] = total / float64(len(zones))
		} else {
			z[zone] *= total / sum
		}
	}
}

// ReadZoneShares reads a share for each of the catalog's zones, and makes them add up to 1. The mapping may also hold other keys.
func (c *Catalog) ReadZoneShares(v input.Value, otherKeys ...string) ZoneShares {
	const maxShare = 1e15 // so that their sum stays finite
	zones := c.ZonesFor(v)
	v.Keys(slices.Concat(zones, otherKeys)...)
	shares := ZoneShares{}
	for _, zone := range zones {
		if share := v.Get(zone).Or("0").Float(0, maxShare); share > 0 {
			shares[zone] = share
		}
	}
	if len(shares) == 0 {
		v.Failf("needs a share above 0 for at least one zone")
	}
	shares.ScaleTo(1, shares.Zones())
	return shares
}

// ZonesFor returns the zones that a file's key may name, and fails the key if there are none.
func (c *Catalog) ZonesFor(v input.Value) []string {
	zones := c.Zones()
	if len(zones) == 0 {
		v.Failf("needs a catalog whose types have zones, and %s has none", c.Name)
	}
	return zones
}
