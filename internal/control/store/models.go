package store

import (
	"cmp"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/delta"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/pool"
	"larkspur/internal/control/provider"
	"larkspur/internal/control/rollout"
)

// The settings always list a model, and each version of a model has a pool of machines, which its tag names. The catalog has
// each pool's types under that tag (catalog.Tagged). Package controller has a round's work on the pools.
//
// In these files a "version" is a model's, and not the configuration's.

// MaxModels is how many models a cluster may have.
const MaxModels = 1000

const MaxModelVersions = rollout.MaxVersions

type (
	// Model is one model that the cluster serves.
	Model = rollout.Model
	// ModelVersion is one version of a Model.
	ModelVersion = rollout.Version
	// Traffic has the Settings that each model has for itself.
	Traffic = pool.Traffic
)

// Model returns the listed model with that name or alias, or nil. The empty name stands for the default model.
func (s *Settings) Model(name string) *Model {
	for i := range s.Models {
		if m := &s.Models[i]; name == "" || m.Name == name || slices.Contains(m.Aliases, name) {
			return m
		}
	}
	return nil
}

// PlainType returns the name by which the cloud knows a type.
func PlainType(machineType string) string {
	plain, _ := catalog.Untagged(machineType)
	return plain
}

// EachVersion visits every version of every listed model, the default model's first.
func (s *Settings) EachVersion(visit func(*Model, *ModelVersion)) { eachVersionOf(s.Models, visit) }

func eachVersionOf(models []Model, visit func(*Model, *ModelVersion)) {
	for i := range models {
		for j := range models[i].Versions {
			visit(&models[i], &models[i].Versions[j])
		}
	}
}

// Runs returns what the cloud is told of the version that a type's machines run. It is nil for the one that the cloud's own
// catalog describes.
func (s *Settings) Runs(machineType string) *provider.Runs {
	m, v := s.VersionOf(machineType)
	if m == nil {
		return nil
	}
	describedByCatalog := v.Tag == "" && !v.Profiled && !s.SharesMachines
	if describedByCatalog && (m.Open() || !s.loadsByName(m, v, s.Catalog.Find(machineType))) {
		return nil
	}
	r := &provider.Runs{ModelID: catalog.ModelID{Model: m.Name, Version: v.Version}, Features: m.FeaturesOf(v)}
	if t := s.Catalog.Find(machineType); v.Profiled && t != nil {
		r.Profile = new(catalog.Type)
		r.Profile.TakeProfile(t)
	}
	return r
}

// TrafficOf returns a model's traffic. The caller must not change it.
func (s *Settings) TrafficOf(m *Model) *Traffic { return cmp.Or(m.Traffic, &s.Traffic) }

// Stream returns the key of a model's measurements: its name, or "" for the default one, which may get its name later.
func Stream(m *Model) string {
	if m == nil || m.Traffic == nil {
		return ""
	}
	return m.Name
}

// WithStream is the inverse of stream.
func (s *Settings) WithStream(key string) *Model {
	if key == "" {
		return &s.Pooled()[0]
	}
	return s.Model(key)
}

// AsPool returns the settings as if every type were in one pool for the default model.
func (s *Settings) AsPool() *pool.Settings {
	return &pool.Settings{
		Traffic: s.Traffic, Budget: s.Budget, Catalog: s.Catalog, Policy: s.Policy, InTime: s.InTime, Pool: s.Pool, Speeds: s.Speeds, Retiring: s.Retiring,
		ClientZones: s.ClientZones, InsureZone: s.InsureZone,
	}
}

// PoolSettings returns the settings of a model's machines with some tags, with the catalog's own profiles. It has no budget, and the
// whole model's demand. To plan or rate those machines, use PlanningSettings.
func (s *Settings) PoolSettings(m *Model, tags ...string) pool.Settings {
	cost := 1.0
	if s.SharesMachines {
		tags, cost = []string{""}, s.MeanCost()
	}
	p := *s.AsPool()
	p.Minor, p.MinZones = s.isMinor(m), m.MinZones
	if m.Traffic == nil { // as the shared pool's is
		p.Sharing, p.Usual = s.Sharing(), s.usualMix()
	}
	p.Traffic, p.Budget, p.Speeds, p.Retiring = *s.TrafficOf(m), 0, nil, nil
	p.Catalog.Features, p.Catalog.Bytes, p.Catalog.Types = m.Features, m.Bytes, s.Catalog.TypesOf(tags[0])
	for i := range m.Versions {
		if v := &m.Versions[i]; v.Tag == tags[0] {
			p.Catalog.Features = m.FeaturesOf(v)
		}
	}
	for _, tag := range tags[1:] {
		p.Catalog.Types = append(p.Catalog.Types, s.Catalog.TypesOf(tag)...)
	}
	for i := range p.Catalog.Types {
		name := p.Catalog.Types[i].Name
		if speed, differs := s.speedOf(name); differs || cost != 1 {
			if p.Speeds == nil {
				p.Speeds = map[string]float64{}
			}
			p.Speeds[name] = cmp.Or(speed, 1) / cost
		}
		if slices.Contains(s.Retiring, name) {
			p.Retiring = append(p.Retiring, name)
		}
	}
	return p
}

// isMinor reports whether a model has so little of the load that its misses can't break the whole cluster's windows.
func (s *Settings) isMinor(m *Model) bool {
	const minorShare = 0.1
	return s.TrafficOf(m).DemandQPS < minorShare*max(s.DemandQPS, s.SharedQPS) && m.Traffic != nil
}

// SetTypes gives a tag new types, of which none is retiring or has been measured. Their prices become those of their offers.
func (s *Settings) SetTypes(tag string, types []catalog.Type) {
	s.Catalog.SetTypes(tag, types)
	s.Catalog.SetPrices(catalog.Prices(types))
	s.Retiring = slices.DeleteFunc(slices.Clone(s.Retiring), func(name string) bool { return catalog.TagOf(name) == tag })
	s.ForgetMeasurements(func(name string) bool { return catalog.TagOf(name) == tag })
}

// VersionOf returns the version that a type's machines run, or nil. Only the default model's first version has no tag.
func (s *Settings) VersionOf(machineType string) (*Model, *ModelVersion) {
	if s.SharesMachines {
		m := &s.Pooled()[0]
		return m, &m.Versions[0]
	}
	tag := catalog.TagOf(machineType)
	if m := s.Model(catalog.ParseModelID(tag).Model); m != nil {
		if j := slices.Index(m.Tags(), tag); j >= 0 {
			return m, &m.Versions[j]
		}
	}
	return nil, nil
}

// EditModel returns a listed model to change in the draft.
func (d *Draft) EditModel(name string) *Model {
	s := d.EditSettings()
	if delta.Same(s.Models, d.Base.Settings.Models) { // the draft has no list of its own yet
		s.Models = slices.Clone(s.Models)
	}
	m := s.Model(name)
	*m = *m.Clone()
	return m
}

// EditTraffic returns a model's traffic to change in the draft.
func (d *Draft) EditTraffic(m *Model) *Traffic {
	if m.Traffic == nil {
		return &d.EditSettings().Traffic
	}
	m = d.EditModel(m.Name)
	m.Traffic = new(*m.Traffic)
	return m.Traffic
}

// Dormant reports whether a version has no machines, and wants none.
func (c *Config) Dormant(m *Model, v *ModelVersion) bool {
	return !m.WantsMachines(v) && c.rented[v.Tag] == 0 && len(c.VersionRating(v).Healthy) == 0
}

// SeveralAwake reports whether more than one of a model's versions has or wants machines.
func (c *Config) SeveralAwake(m *Model) bool {
	awake := 0
	for i := range m.Versions {
		awake += sets.OneIf(!c.Dormant(m, &m.Versions[i]))
	}
	return awake > 1
}

// VersionRating returns the rating of one version's machines.
func (c *Config) VersionRating(v *ModelVersion) pool.Rating {
	if c.Settings.SharesMachines {
		return c.Rating.Versions[v.Tag]
	}
	return c.PoolRating(v)
}

// PoolRating returns the rating of the pool that is rented for a version.
func (c *Config) PoolRating(v *ModelVersion) pool.Rating { return c.Rating.Pools[v.Tag] }

// ModelRating returns the load that a model's machines hold in queries that name no version.
func (c *Config) ModelRating(m *Model) float64 { return m.RatedQPS(c.VersionRating) }

// SpendByTag returns the price of each pool.
func (c *Config) SpendByTag() map[string]catalog.Money {
	spent := map[string]catalog.Money{}
	for g, t := range c.tallies {
		spent[catalog.TagOf(g.MachineType)] += t.Price * catalog.Money(sets.OneIf(g.Stage != Evicted))
	}
	return spent
}

// ratedPart returns a rating as a part of the machines' capacity. A shared pool's capacity depends on what its models cost.
func (c *Config) ratedPart(r pool.Rating) float64 {
	s := &c.Settings
	if s.SharesMachines {
		return new(s.PlanningSettings(&s.Pooled()[0])).RatedPart(r)
	}
	all := s.AsPool()
	all.Catalog.Types = s.CorrectedTypes(all.Catalog.Types)
	return all.RatedPart(r)
}

// listModels returns what dispatchers get of the models.
func (c *Config) listModels() (models []config.Model) {
	s := &c.Settings
	sharedPart := c.ratedPart(c.Rating.Rating)
	for i := range s.Models {
		m := &s.Models[i]
		t := s.TrafficOf(m)
		listed := config.Model{Name: m.Name, Aliases: m.Aliases, Features: FeaturesOf(m), Deadline: config.DefaultDeadline(t.DirectWorkload()), Workload: new(t.Workload), Salt: m.Salt}
		listed.HadOthers = m.HadOthers
		if m.Open() {
			open := config.OpenModel(m.Name, &s.Catalog)
			listed.Name, listed.Aliases, listed.Unnamed = open.Name, open.Aliases, open.Unnamed
		}
		unrated := c.Rating.QPS > 0 && !slices.ContainsFunc(m.Versions, func(v ModelVersion) bool { return c.VersionRating(&v).QPS > 0 && !m.IsApart(&v) })
		for j, places := range m.Places() {
			v := &m.Versions[j]
			version := config.ModelVersion{Version: v.Version, Weight: v.Weight, Tag: s.PoolTag(v.Tag), Dormant: c.Dormant(m, v), MemoryGB: v.MemoryGB, Configs: v.Configs}
			version.Settings, version.Unrated, version.Shadow, version.Apart = v.Settings, unrated, m.ShadowOf(v), m.IsApart(v)
			version.Unproven = !m.MayStandIn(v)
			if v.Weight < config.WholeWeight { // so a model that has one version costs a snapshot nothing more
				version.Places = places
			}
			if s.SharesMachines {
				version.RatedPart = sharedPart
			} else if len(s.Tenants) > 0 {
				version.RatedPart = new(s.PlanningSettings(m, v.Tag)).RatedPart(c.VersionRating(v))
			}
			listed.Versions = append(listed.Versions, version)
		}
		models = append(models, listed)
	}
	return models
}

// Unlist takes a version out of the settings, with its types, and its model too if it was the last.
func (d *Draft) Unlist(model, version string) {
	m := d.EditModel(model)
	s := d.EditSettings()
	s.SetTypes(m.Version(version).Tag, nil)
	s.RememberConfigs(m.Name, m.Version(version).Configs, nil)
	s.rememberOwn(m.Name, m.Version(version))
	for _, name := range append([]string{m.Name}, m.Aliases...) {
		delete(d.EditMembership().Layouts, name+"/"+version)
	}
	m.Versions = slices.DeleteFunc(m.Versions, func(v ModelVersion) bool { return v.Version == version })
	m.HadOthers = m.HadOthers || s.RealModel
	if len(m.Versions) == 0 {
		for _, takenBack := range m.TakenBack {
			s.rememberRollback(catalog.ModelID{Model: m.Name, Version: takenBack})
		}
	}
	s.Models = slices.DeleteFunc(slices.Clone(s.Models), func(m Model) bool { return len(m.Versions) == 0 })
}

// FeaturesOf returns how many features a model's ranking queries need for each product.
func FeaturesOf(m *Model) int { return *cmp.Or(m.HeldFeatures, new(m.FeaturesInUse())) }
