package dispatch

import (
	"cmp"

	"larkspur/internal/base/catalog"
)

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
	load := c.d.tally.Origin(c.zone)
	load.Queries++
	load.Products += uint64(products)
	if c.foreign {
		load.Crossed += uint64(products)
	}
}
