package store

import (
	"cmp"
	"math"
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

// SumDemands gives a shared pool the fixed demand of all its models.
func (s *Settings) SumDemands() { s.DemandQPS = s.SumOfDemands() }

// SumOfDemands returns the demand that SumDemands would set. It is in queries of the pool's own size, and enough for the models'
// declared workloads as well as their planned ones.
func (s *Settings) SumOfDemands() float64 {
	if !s.SharesMachines || s.Auto {
		return s.DemandQPS
	}
	var parts, products float64
	for i := range s.Models {
		if m := &s.Models[i]; m.Share > 0 {
			parts, products = parts+m.Traffic.DemandQPS, products+m.Traffic.DemandQPS*m.Traffic.PlannedWorkload().MeanSize()
		}
	}
	common := s.SharedQPS * (s.DirectWorkload().MeanSize() / s.DeclaredWorkload().MeanSize())
	declared, planned := common+s.ownQPS((*Traffic).DeclaredWorkload), s.OwnQPS()
	if parts > 0 {
		planned += s.SharedQPS * products / parts / s.PlannedWorkload().MeanSize()
	}
	// The rest comes in steps, so that the pool isn't planned again whenever a share moves, nor for two measurements of one mix.
	const step, alike = 1.05, 1.02
	if planned <= alike*declared {
		return declared
	}
	return declared * math.Pow(step, math.Ceil(math.Log(planned/declared)/math.Log(step)))
}

// OwnQPS returns the demands that a shared pool's models and versions have to themselves, in queries of the pool's planned size.
// Those are fixed, even where the rest of the pool's demand follows the load.
func (s *Settings) OwnQPS() float64 { return s.ownQPS((*Traffic).PlannedWorkload) }

func (s *Settings) ownQPS(workload func(*Traffic) *catalog.Workload) (qps float64) {
	for i := range s.Models {
		if m := &s.Models[i]; s.SharesMachines && OwnDemand(m) > 0 {
			qps += OwnDemand(m) * workload(m.Traffic).MeanSize() / workload(&s.Traffic).MeanSize()
		}
	}
	return qps
}

// OwnDemand returns the queries a second that a model on shared machines is owed, beyond any part of the common demand.
func OwnDemand(m *Model) (qps float64) {
	if m.Share == 0 && !m.Heaviest().Retired {
		qps = m.Traffic.DemandQPS
	}
	for i := range m.Versions {
		qps += m.Versions[i].DemandQPS
	}
	return qps
}

// KeepOwnDemands adds any change of OwnQPS in a draft to the demand of a shared pool that follows its load.
func (d *Draft) KeepOwnDemands() {
	if s, was := d.Settings(), &d.Base.Settings; was.SharesMachines && s.Auto && s.OwnQPS() != was.OwnQPS() {
		ownBefore := was.OwnQPS() * was.PlannedWorkload().MeanSize() / s.PlannedWorkload().MeanSize()
		d.EditSettings().DemandQPS = max(1, s.DemandQPS-ownBefore) + s.OwnQPS()
	}
}

// WholeDemand returns the queries a second that all the models together are rented for. A pipeline's count once.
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
	return qps - s.laterCalls()
}

// Sharing sums up the models that share the pool, if they do.
func (s *Settings) Sharing() plan.Sharing {
	if !s.SharesMachines {
		return plan.Sharing{}
	}
	models := make([]plan.SharedModel, 0, len(s.Models))
	for i := range s.Models {
		if m := &s.Models[i]; !m.Heaviest().Retired {
			models = appendKept(models, m)
		}
	}
	return plan.SharingOf(models)
}

// briefBake is the longest canary that the other models' rollouts can be left to wait for.
const briefBake = 2 * rollout.DefaultBake

// appendKept adds the versions of a model that the pool needs lasting room for. Rollouts take turns in the room that it has for one
// more, so a version that is on its way out is left out, and only lends its size to those that stay.
func appendKept(kept []plan.SharedModel, m *Model) []plan.SharedModel {
	aims, first, leavingGB := m.Aims(), len(kept), 0.0
	bakesLong := m.Rollout.Phase == rollout.Canary && m.Rollout.Bake > briefBake
	for i := range m.Versions {
		switch v := &m.Versions[i]; {
		case !m.WantsMachines(v):
		case aims[v.Version] > 0 || v.DemandQPS > 0 || bakesLong:
			qps := cmp.Or(m.Traffic.DemandQPS, 1)*(float64(aims[v.Version])/config.WholeWeight) + v.DemandQPS
			kept = append(kept, plan.SharedModel{Load: qps * WorkOf(m, m.Heaviest()), MemoryGB: v.MemoryGB, MinZones: m.MinZones})
		default:
			leavingGB = max(leavingGB, v.MemoryGB)
		}
	}
	for i := first; i < len(kept); i++ {
		kept[i].MemoryGB = max(kept[i].MemoryGB, leavingGB)
	}
	return kept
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
