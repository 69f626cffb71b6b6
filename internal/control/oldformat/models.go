package oldformat

import (
	"cmp"
	"encoding/json"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/pool"
	"larkspur/internal/control/rollout"
)

// Models returns the list of models for some settings of a change or a snapshot. Those formats listed none until the first
// rollout, and kept the name of a real model apart until then. Such a cluster has one open model.
func Models(settings []byte, listed []rollout.Model, c *catalog.Catalog) []rollout.Model {
	if len(listed) > 0 {
		return listed
	}
	var s struct {
		SoleModel string `json:"sole_model"`
	}
	_ = json.Unmarshal(settings, &s) // they have been decoded before
	return []rollout.Model{rollout.NewOpen(s.SoleModel, c)}
}

// PoolRatings returns each pool's rating, by tag, from the rating of a change or a snapshot. Those formats had them by
// NAME/VERSION, and before the first rollout had only the cluster's, which the dispatchers may have limited.
func PoolRatings(rating []byte, models []rollout.Model) map[string]pool.Rating {
	var r struct {
		pool.Rating
		Versions map[string]pool.Rating
	}
	_ = json.Unmarshal(rating, &r) // it has been decoded before
	if r.Versions == nil {
		r.QPS, r.MachinesQPS = r.OfMachines(), 0
		return map[string]pool.Rating{"": r.Rating}
	}
	pools := map[string]pool.Rating{}
	for _, m := range models {
		for _, v := range m.Versions {
			pools[v.Tag] = r.Versions[m.ID(&v)]
		}
	}
	return pools
}

// Parts returns the settings and the rating of a change or a snapshot. Either is nil if it has none.
func Parts(data []byte) (settings, rating []byte) {
	type parts struct{ Settings, Rating json.RawMessage }
	var s struct {
		parts
		Config *parts
	}
	_ = json.Unmarshal(data, &s) // it has been decoded before
	p := cmp.Or(s.Config, &s.parts)
	return p.Settings, p.Rating
}

// Types returns a saved catalog's types in the order of their tags, with one price for each offer. Those formats had a price in
// each version's copy of a type, and if two differ, the higher holds.
func Types(saved []catalog.Type) []catalog.Type { return catalog.Compare(nil, saved).Apply(nil) }

// TypesOfLoss returns the types of the lost version for which a change or a snapshot halts the controllers.
func TypesOfLoss(data []byte) catalog.Changes {
	var s struct {
		Loss struct {
			Limits struct{ Types []catalog.Type }
		}
	}
	_ = json.Unmarshal(data, &s) // it has been decoded before
	return catalog.Compare(nil, s.Loss.Limits.Types)
}
