package dispatch

import (
	"cmp"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
)

// maxOrigins bounds the zones in one summary, since clients name their own. Any more count as no zone.
const maxOrigins = 32

// origins counts queries by the zone in which they entered the cluster.
type origins []config.ZoneLoad

func (o *origins) of(zone string) *config.ZoneLoad {
	for i := range *o {
		if (*o)[i].Zone == zone {
			return &(*o)[i]
		}
	}
	if len(*o) >= maxOrigins && zone != "" {
		return o.of("")
	}
	*o = append(*o, config.ZoneLoad{Zone: zone})
	return &(*o)[len(*o)-1]
}

// hearZone takes the zone that the client says it is in.
func (c *client) hearZone(body []byte) error {
	zone := string(body)
	if err := catalog.CheckZone(zone); err != nil {
		return err
	}
	c.zone, c.foreign = zone, zone != cmp.Or(c.d.opts.Zone, zone)
	return nil
}

// countOrigin counts a query that has just arrived, unless the cell that passed it on has done so.
func (c *client) countOrigin(products int) {
	if c.relay {
		return
	}
	load := c.d.tally.origins.of(c.zone)
	load.Queries++
	load.Products += uint64(products)
	if c.foreign {
		load.Crossed += uint64(products)
	}
}
