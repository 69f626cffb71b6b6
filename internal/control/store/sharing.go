package store

import (
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/pool"
	"larkspur/internal/control/rollout"
)

// Where the models share machines, the cluster has one pool, and the catalog has its types once, with no tag. The pool is rented,
// watched and rated as if it ran one model, catalog.SharedModels, whose traffic is the settings' own. Every listed model then has
// a Traffic of its own, the default one too, which says what part of the pool it needs. The leader puts the versions on the machines.

// Footprint is what a model takes of a shared pool.
type Footprint = rollout.Footprint

// Pooled returns the models that machines are rented for. Each of their versions has a pool.
func (s *Settings) Pooled() []Model {
	if !s.SharesMachines {
		return s.Models
	}
	all := ModelVersion{Version: catalog.SharedModels.Version, Weight: config.WholeWeight, Goal: config.WholeWeight}
	return []Model{{Name: catalog.SharedModels.Model, Features: s.Catalog.Features, Bytes: s.Catalog.Bytes, Versions: []ModelVersion{all}}}
}

// EachPool visits the version that each pool is rented for.
func (s *Settings) EachPool(visit func(*Model, *ModelVersion)) { eachVersionOf(s.Pooled(), visit) }

// PoolTag returns the tag of the types that the version with some tag runs on.
func (s *Settings) PoolTag(tag string) string {
	if s.SharesMachines {
		return ""
	}
	return tag
}

// CanShare reports whether first models would share machines: each has a size, and each type has room for models.
func CanShare(c *catalog.Catalog, models []ModelShare) bool {
	return len(models) > 0 && !slices.ContainsFunc(models, func(m ModelShare) bool { return m.MemoryGB == 0 }) &&
		!slices.ContainsFunc(c.Types, func(t catalog.Type) bool { return t.MemoryGB == 0 })
}

// SumDemands gives a shared pool the fixed demand of all its models, in queries of its own declared size.
func (s *Settings) SumDemands() {
	if !s.SharesMachines || s.Auto {
		return
	}
	s.DemandQPS = s.SharedQPS
	size := s.DeclaredWorkload().MeanSize()
	for i := range s.Models {
		m, qps := &s.Models[i], 0.0
		if m.Share == 0 && !m.Heaviest().Retired {
			qps = m.Traffic.DemandQPS
		}
		for _, v := range m.Versions {
			qps += v.DemandQPS
		}
		if qps > 0 {
			s.DemandQPS += qps * m.Traffic.Workload.MeanSize() / size
		}
	}
}

// WholeDemand returns the queries a second that all the models together are rented for.
func (s *Settings) WholeDemand() (qps float64) {
	for i := range s.Models {
		m := &s.Models[i]
		if m.Share == 0 && !m.Heaviest().Retired {
			qps += s.TrafficOf(m).DemandQPS
		}
		for _, v := range m.Versions {
			qps += v.DemandQPS
		}
	}
	if s.FirstSharer() != nil {
		qps += s.SharedQPS
	}
	return qps
}

// sharing sums up the models that share the pool, if they do.
func (s *Settings) sharing() plan.Sharing {
	if !s.SharesMachines {
		return plan.Sharing{}
	}
	models := make([]plan.SharedModel, 0, len(s.Models))
	for i := range s.Models {
		if m := &s.Models[i]; !m.Heaviest().Retired {
			load := m.Traffic.DemandQPS * WorkOf(m, m.Heaviest())
			models = append(models, plan.SharedModel{Load: load, MemoryGB: m.Heaviest().MemoryGB, MinZones: m.MinZones})
		}
	}
	return plan.SharingOf(models)
}

// SavedVersionRatings returns each version's saved rating, under its tag in a shared pool.
func (d *Draft) SavedVersionRatings() map[string]pool.Rating {
	c := d.Base
	if c.Settings.SharesMachines {
		return c.Rating.Versions
	}
	ratings := map[string]pool.Rating{}
	c.Settings.EachVersion(func(m *Model, v *ModelVersion) {
		r := pool.Rating{QPS: c.VersionRating(v).QPS, Healthy: plan.Pool{}}
		for name, n := range c.VersionRating(v).Healthy {
			r.Healthy[PlainType(name)] = n
		}
		if m.Open() { // which the draft has named
			m = &d.Settings().Models[0]
			v = &m.Versions[0]
		}
		ratings[m.ID(v)] = r
	})
	return ratings
}

// TagOfDeclared returns the tag in a shared pool of the version that a worker has declared.
func (s *Settings) TagOfDeclared(id catalog.ModelID) string {
	if m := s.Model(id.Model); m != nil {
		id.Model = m.Name
	}
	return id.String()
}
