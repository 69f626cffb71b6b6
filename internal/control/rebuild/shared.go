package rebuild

import (
	"math"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/provider"
	"larkspur/internal/control/store"
)

// A backup may be from before the models began to share machines. The shared machines go on serving the versions that they hold,
// but the restored settings have no pool for them. So they are dealt out among the models' pools as strays, in proportion to the
// models' work. Each pool then pays for its part of them, is rated for it, and replaces it.

// isLeftFromSharing reports whether an instance is a shared machine, though the models don't share any.
func isLeftFromSharing(s *store.Settings, got provider.Instance) bool {
	return got.Runs == catalog.SharedModels && !s.SharesMachines
}

// deal has the price of each pool's serving machines, by its tag.
type deal map[string]catalog.Money

func newDeal(d *store.Draft) deal {
	dealt := deal{}
	d.EachGroup(func(like store.Machine, _ int, price catalog.Money) {
		if like.Stage == store.Serving {
			dealt[catalog.TagOf(like.Type)] += price
		}
	})
	return dealt
}

// typeFor returns a shared machine's type in the pool that has least for its work. It returns "" if no pool has that type.
func (dealt deal) typeFor(s *store.Settings, got provider.Instance) (machineType string) {
	least := math.Inf(1)
	for i := range s.Models {
		m := &s.Models[i]
		v, t := m.Heaviest(), s.TrafficOf(m)
		name := catalog.Tagged(got.Type, v.Tag)
		work := max(1, t.DemandQPS) * t.Workload.MeanSize()
		if has := dealt[v.Tag].USD() / work; has < least && !v.Retired && s.Catalog.Find(name) != nil {
			machineType, least = name, has
		}
	}
	return machineType
}
