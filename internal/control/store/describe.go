package store

import (
	"cmp"
	"maps"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/schedule"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/manifest"
)

// A file and a running cluster are compared as manifests, and this one function makes both. It leaves out all that the leader
// decides: measured mixes and speeds, automatic demands, each model's part of a common one, and the steps of a rollout.

// Describe returns what operators have asked for in the settings. It has no token.
func (s *Settings) Describe() *manifest.Cluster { return s.DescribeWith((*Model).Aims) }

// DescribeWith is Describe with the weights that aims gives each model.
func (s *Settings) DescribeWith(aims func(*Model) map[string]int) *manifest.Cluster {
	s = new(s.Listed())
	w := PlainWorkload(&s.Traffic)
	c := &manifest.Cluster{
		Name: cmp.Or(s.Name, s.Catalog.Name), Revision: s.Revision, Budget: s.Budget, Demand: s.CommonDemand(), InTime: s.InTimeTarget(),
		Protocol: s.Protocol, InsureZone: s.InsureZone, ClientZones: s.ClientZones,
		Classes: w.Classes, GapCV: w.GapCV, Delay: w.Delay, Floors: floorsInForce(&s.Traffic), Tenants: s.DescribeTenants(),
	}
	if len(s.Pool) > 0 {
		c.Pool = s.Pool
	}
	first := &s.Models[0]
	if s.DefaultStandsAlone() {
		c.Floors = floorsInForce(&Traffic{Auto: c.Demand.Auto, Floors: s.floorsThatAre(true)})
	}
	c.Catalog = s.CatalogOf(first, first.Version(manifest.Weights(aims(first)).Heaviest()))
	for i := range s.Models {
		if m := &s.Models[i]; !m.Open() && !m.Heaviest().Retired {
			c.Models = append(c.Models, s.describeModel(c, m, aims(m)))
		}
	}
	for i := range s.Pipelines {
		c.Pipelines = append(c.Pipelines, s.Pipelines[i].Describe(c.Classes))
	}
	return c
}

func (s *Settings) describeModel(c *manifest.Cluster, m *Model, weights manifest.Weights) manifest.Model {
	heaviest, t := m.Version(weights.Heaviest()), s.TrafficOf(m)
	out := manifest.Model{Name: m.Name, Weights: weights, Share: s.ShareOf(m), MemoryGB: heaviest.MemoryGB, Canary: m.Canary, Bake: m.Bake}
	out.LeastAgreement = m.LeastAgreement
	if m.MinZones > 1 && s.SharesMachines {
		out.MinZones = m.MinZones
	}
	if out.Share == 0 {
		out.Demand = new(DirectDemand(t))
	}
	if m.Traffic != nil {
		w := PlainWorkload(t)
		out.GapCV, out.Delay, out.Floors = Unless(w.GapCV, c.GapCV), Unless(w.Delay, c.Delay), floorsInForce(t)
		if !manifest.Same(w.Classes, c.Classes) {
			out.Classes = w.Classes
		}
	} else if s.DefaultStandsAlone() {
		out.Floors = floorsInForce(&Traffic{Auto: t.Auto, Floors: s.floorsThatAre(false)})
	}
	if !s.SharesMachines {
		out.Catalog = Unless(s.CatalogOf(m, heaviest), c.Catalog)
	}
	isNamed := func(v *ModelVersion) bool { return weights[v.Version] > 0 || v.DemandQPS > 0 || v.Shadow > 0 }
	// A version without settings would inherit its model's, so beside one, each of the others lists its own.
	if !slices.ContainsFunc(m.Versions, func(v ModelVersion) bool { return isNamed(&v) && v.Settings == wire.ModelSettings{} }) {
		out.ModelSettings = heaviest.Settings
	}
	for i := range m.Versions {
		v := &m.Versions[i]
		own := manifest.Version{DemandQPS: v.DemandQPS, Shadow: v.Shadow}
		if isNamed(v) && v.Settings != out.ModelSettings {
			own.ModelSettings = v.Settings
		}
		if v != heaviest && isNamed(v) {
			own.Catalog = Unless(s.CatalogOf(m, v), *cmp.Or(out.Catalog, &c.Catalog))
			if v.MemoryGB != out.MemoryGB {
				own.MemoryGB = v.MemoryGB
			}
		}
		if own != (manifest.Version{}) {
			own.Name = v.Version
			out.Versions = append(out.Versions, own)
		}
	}
	return out
}

// DirectDemand returns a model's own demand as a file has it.
func DirectDemand(t *Traffic) manifest.Demand {
	return manifest.Demand{QPS: t.DirectQPS(), Auto: t.Auto, None: t.DirectQPS() == 0 && t.Piped.QPS > 0}
}

// Unless returns a value, or nil if it is the one that would be inherited.
func Unless[T any](own, inherited T) *T {
	if manifest.Same(own, inherited) {
		return nil
	}
	return &own
}

// CatalogOf returns a version's catalog as a file has it: with plain names, and no type that is retiring.
func (s *Settings) CatalogOf(m *Model, v *ModelVersion) catalog.Catalog {
	if s.SharesMachines {
		m = &s.Pooled()[0]
	}
	p := s.PoolSettings(m, v.Tag)
	p.Catalog.Types = catalog.Retagged(p.Lasting().Types, "")
	return p.Catalog
}

// PlainWorkload returns the declared workload, with the path that plans assume. A file that gave none would get its protocol's.
func PlainWorkload(t *Traffic) catalog.Workload {
	w := *t.DirectWorkload()
	w.Delay.Path = max(w.Delay.Path, catalog.QuietPath)
	return w
}

// floorsInForce returns none under a fixed demand, where they have no effect.
func floorsInForce(t *Traffic) []manifest.Floor {
	if !t.Auto {
		return nil
	}
	return manifest.FloorsOf(t.Floors)
}

// DefaultStandsAlone reports whether a file's own demand isn't the default model's. That model's traffic still keeps the floors of both.
func (s *Settings) DefaultStandsAlone() bool {
	return !s.SharesMachines && s.ShareOf(&s.Models[0]) == 0
}

func (s *Settings) floorsThatAre(common bool) schedule.Floors {
	return slices.DeleteFunc(slices.Clone(s.Floors), func(f schedule.Floor) bool { return f.Common != common })
}

// FirstSharer returns the first model that has a share of the common demand, or nil.
func (s *Settings) FirstSharer() *Model {
	if i := slices.IndexFunc(s.Models, func(m Model) bool { return m.Share > 0 }); i >= 0 {
		return &s.Models[i]
	}
	return nil
}

// ShareOf returns a model's share as a file has it. Where no model shares a demand, the file's own demand is the default model's,
// unless that is a stage.
func (s *Settings) ShareOf(m *Model) float64 {
	if m.Share > 0 || (m.Traffic == nil && s.FirstSharer() == nil && !s.IsStage(m)) {
		return cmp.Or(m.GivenShare, m.Share, 1)
	}
	return 0
}

// CommonDemand returns the demand of the models that ShareOf gives a share.
func (s *Settings) CommonDemand() manifest.Demand {
	sharer := s.FirstSharer()
	switch {
	case s.SharesMachines && s.Auto, !s.SharesMachines && sharer == nil && s.Piped.QPS == 0:
		return manifest.Demand{QPS: max(min(1, s.DemandQPS), s.DemandQPS-s.OwnQPS()), Auto: s.Auto}
	case sharer == nil:
		return manifest.Demand{}
	case !s.TrafficOf(sharer).Auto:
		return manifest.Demand{QPS: s.SharedQPS}
	}
	demand := manifest.Demand{Auto: true}
	for i := range s.Models {
		if m := &s.Models[i]; m.Share > 0 {
			demand.QPS += s.TrafficOf(m).DemandQPS
		}
	}
	return demand
}

func (s *Settings) DescribeTenants() (tenants []manifest.Tenant) {
	for _, t := range s.Tenants {
		if !t.Revoked {
			tenants = append(tenants, manifest.Tenant{Name: t.Name, Weight: t.Weight})
		}
	}
	if onlyDefault := len(s.Tenants) <= 1 && len(tenants) == len(s.Tenants); onlyDefault { // whose weight then means nothing
		return []manifest.Tenant{{Name: config.DefaultTenant, Weight: 1}}
	}
	return tenants
}

// Refine gives first settings, after ListModels, what a file says of single models beyond their shares and sizes.
// The cluster has the catalog and the workload that they inherit, and its prices hold for all of them.
func (s *Settings) Refine(c *manifest.Cluster) {
	if len(c.Models) == 0 {
		return
	}
	byTag := map[string][]catalog.Type{}
	for _, t := range s.Catalog.Types {
		byTag[catalog.TagOf(t.Name)] = append(byTag[catalog.TagOf(t.Name)], t)
	}
	for i := range c.Models {
		given := &c.Models[i]
		m := s.Model(given.Name)
		m.Canary, m.Bake, m.LeastAgreement = given.Canary, given.Bake, given.LeastAgreement
		t := s.TrafficOf(m)
		t.Workload, t.Floors = c.Workload(given), slices.Concat(t.Floors, manifest.Scheduled(given.Floors))
		if given.Demand != nil {
			t.DemandQPS, t.Auto = given.Demand.QPS, given.Demand.Auto
		}
		versions := c.VersionsOf(given)
		m.Features, m.Bytes, m.Versions = versions[0].Catalog.Features, versions[0].Catalog.Bytes, nil
		for _, v := range versions {
			tag, weight := m.Name+"/"+v.Name, given.Weights[v.Name]
			m.Versions = append(m.Versions, ModelVersion{
				Version: v.Name, Tag: tag, Weight: weight, Goal: weight, Before: weight, DemandQPS: v.DemandQPS, MemoryGB: v.MemoryGB, Profiled: v.Catalog != &c.Catalog,
				Dark: weight == 0, Settings: v.ModelSettings, Shadow: v.Shadow, Features: Unless(v.Catalog.Features, m.Features),
			})
			if !s.SharesMachines {
				byTag[tag] = catalog.Retagged(v.Catalog.Types, tag)
			}
		}
		m.Rollout.Weight = m.Versions[0].Weight
	}
	s.Catalog.Features, s.Catalog.Bytes, s.Catalog.Types = s.Models[0].Features, s.Models[0].Bytes, nil
	for _, tag := range slices.Sorted(maps.Keys(byTag)) {
		s.Catalog.Types = append(s.Catalog.Types, byTag[tag]...)
	}
	s.Catalog.SetPrices(catalog.Prices(s.Catalog.Types))
	s.Catalog.SetPrices(catalog.Prices(c.Catalog.Types))
	s.SumDemands()
	if s.Auto {
		s.DemandQPS += s.OwnQPS()
	}
}
