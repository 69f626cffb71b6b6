package dispatch

import (
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
)

// CountUnfit adds to the next summary some queries that the gateway called invalid, because a model version doesn't take their inputs.
func (d *Dispatcher) CountUnfit(id catalog.ModelID, queries uint64) {
	list := &d.listing.unfit
	i := slices.IndexFunc(*list, func(u config.VersionUsage) bool { return u.ModelID == id })
	if i < 0 {
		i, *list = len(*list), append(*list, config.VersionUsage{ModelID: id})
	}
	(*list)[i].Add(&config.VersionUsage{Queries: queries, Rejected: queries})
}
