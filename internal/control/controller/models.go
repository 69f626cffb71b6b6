package controller

import (
	"cmp"
	"maps"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/delta"
	"larkspur/internal/control/pool"
	"larkspur/internal/control/provider"
	"larkspur/internal/control/rollout"
)

// The settings always list a model, and each version of a model has a pool of machines, which its tag names. The catalog has
// each pool's types under that tag (catalog.Tagged). pools.go has a round's work on the pools, stakes.go divides the budget among
// them, and rollout.go moves the versions' weights.
//
// In these files a "version" is a model's, and not the configuration's.

// MaxModels is how many models a cluster may have.
const MaxModels = 1000

const maxModelVersions = 8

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
	if i := slices.IndexFunc(s.Models, func(m Model) bool { return name == "" || m.Name == name || slices.Contains(m.Aliases, name) }); i >= 0 {
		return &s.Models[i]
	}
	return nil
}

// plainType returns the name by which the cloud knows a type.
func plainType(machineType string) string {
	plain, _ := catalog.Untagged(machineType)
	return plain
}

func (s *Settings) eachVersion(visit func(*Model, *ModelVersion)) { eachVersionOf(s.Models, visit) }

func eachVersionOf(models []Model, visit func(*Model, *ModelVersion)) {
	for i := range models {
		for j := range models[i].Versions {
			visit(&models[i], &models[i].Versions[j])
		}
	}
}

// runs returns what the cloud is told of the version that a type's machines run. It is nil for the one that the cloud's own
// catalog describes.
func (s *Settings) runs(machineType string) *provider.Runs {
	m, v := s.versionOf(machineType)
	if m == nil || (v.Tag == "" && !v.Profiled && !s.SharesMachines) {
		return nil
	}
	r := &provider.Runs{ModelID: catalog.ModelID{Model: m.Name, Version: v.Version}, Features: m.Features}
	if t := s.Catalog.Find(machineType); v.Profiled && t != nil {
		r.Profile = &catalog.Type{Slots: t.Slots, Curve: t.Curve, NoiseCV: t.NoiseCV, Burst: t.Burst}
	}
	return r
}

func tagOf(machineType string) string { return catalog.TagOf(machineType) }

// TrafficOf returns a model's traffic. The caller must not change it.
func (s *Settings) TrafficOf(m *Model) *Traffic { return cmp.Or(m.Traffic, &s.Traffic) }

// stream returns the key of a model's measurements: its name, or "" for the default one, which may get its name later.
func stream(m *Model) string {
	if m == nil || m.Traffic == nil {
		return ""
	}
	return m.Name
}

// withStream is the inverse of stream.
func (s *Settings) withStream(key string) *Model {
	if key == "" {
		return &s.pooled()[0]
	}
	return s.Model(key)
}

// asPool returns the settings as if every type were in one pool for the default model.
func (s *Settings) asPool() *pool.Settings {
	return &pool.Settings{
		Traffic: s.Traffic, Budget: s.Budget, Catalog: s.Catalog, Policy: s.Policy, InTime: s.InTime, Pool: s.Pool, Speeds: s.Speeds, Retiring: s.Retiring,
		ClientZones: s.ClientZones, InsureZone: s.InsureZone,
	}
}

// poolSettings returns what a model's machines with some tags are planned from. It has no budget, and the whole model's demand.
func (s *Settings) poolSettings(m *Model, tags ...string) pool.Settings {
	if s.SharesMachines {
		tags = []string{""}
	}
	p := *s.asPool()
	p.Traffic, p.Budget, p.Speeds, p.Retiring = *s.TrafficOf(m), 0, nil, nil
	p.Catalog.Features, p.Catalog.Bytes, p.Catalog.Types = m.Features, m.Bytes, s.Catalog.TypesOf(tags[0])
	for _, tag := range tags[1:] {
		p.Catalog.Types = append(p.Catalog.Types, s.Catalog.TypesOf(tag)...)
	}
	for i := range p.Catalog.Types {
		name := p.Catalog.Types[i].Name
		speed, differs := s.Speeds[name]
		if s.SharesMachines {
			speed, differs = sharedSpeed*cmp.Or(speed, 1), true
		}
		if differs {
			if p.Speeds == nil {
				p.Speeds = map[string]float64{}
			}
			p.Speeds[name] = speed
		}
		if slices.Contains(s.Retiring, name) {
			p.Retiring = append(p.Retiring, name)
		}
	}
	return p
}

// setTypes gives a tag new types, of which none is retiring or has a measured speed. Their prices become those of their offers.
func (s *Settings) setTypes(tag string, types []catalog.Type) {
	s.Catalog.SetTypes(tag, types)
	s.Catalog.SetPrices(catalog.Prices(types))
	s.Retiring = slices.DeleteFunc(slices.Clone(s.Retiring), func(name string) bool { return tagOf(name) == tag })
	s.Speeds = maps.Clone(s.Speeds)
	maps.DeleteFunc(s.Speeds, func(name string, _ float64) bool { return tagOf(name) == tag })
}

// versionOf returns the version that a type's machines run, or nil. Only the default model's first version has no tag.
func (s *Settings) versionOf(machineType string) (*Model, *ModelVersion) {
	if s.SharesMachines {
		m := &s.pooled()[0]
		return m, &m.Versions[0]
	}
	tag := tagOf(machineType)
	if m := s.Model(catalog.ParseModelID(tag).Model); m != nil {
		if j := slices.Index(m.Tags(), tag); j >= 0 {
			return m, &m.Versions[j]
		}
	}
	return nil, nil
}

// editModel returns a listed model to change in the draft.
func (d *draft) editModel(name string) *Model {
	s := d.editSettings()
	if delta.Same(s.Models, d.base.Settings.Models) { // the draft has no list of its own yet
		s.Models = slices.Clone(s.Models)
	}
	m := s.Model(name)
	*m = *m.Clone()
	return m
}

// editTraffic returns a model's traffic to change in the draft.
func (d *draft) editTraffic(m *Model) *Traffic {
	if m.Traffic == nil {
		return &d.editSettings().Traffic
	}
	m = d.editModel(m.Name)
	m.Traffic = new(*m.Traffic)
	return m.Traffic
}

// dormant reports whether a version has no machines, and wants none.
func (c *Config) dormant(m *Model, v *ModelVersion) bool {
	return !m.WantsMachines(v) && c.rented[v.Tag] == 0 && len(c.VersionRating(v).Healthy) == 0
}

// shared reports whether more than one of a model's versions has or wants machines.
func (c *Config) shared(m *Model) bool {
	awake := 0
	for i := range m.Versions {
		awake += count(!c.dormant(m, &m.Versions[i]))
	}
	return awake > 1
}

// VersionRating returns the rating of one version's machines.
func (c *Config) VersionRating(v *ModelVersion) pool.Rating {
	if c.Settings.SharesMachines {
		return c.Rating.Versions[v.Tag]
	}
	return c.Rating.Pools[v.Tag]
}

// ModelRating returns the load that a model's machines hold in queries that name no version.
func (c *Config) ModelRating(m *Model) float64 { return m.RatedQPS(c.VersionRating) }

// SpendByTag returns the price of each pool.
func (c *Config) SpendByTag() map[string]catalog.Money {
	spent := map[string]catalog.Money{}
	for g, t := range c.tallies {
		spent[tagOf(g.machineType)] += t.price * money(count(g.stage != Evicted))
	}
	return spent
}

// listModels returns what dispatchers get of the models.
func (c *Config) listModels() (models []config.Model) {
	s := &c.Settings
	var sharedPart float64
	if s.SharesMachines {
		sharedPart = s.asPool().RatedPart(c.Rating.Rating)
	}
	for i := range s.Models {
		m := &s.Models[i]
		t := s.TrafficOf(m)
		listed := config.Model{Name: m.Name, Aliases: m.Aliases, Features: m.Features, Deadline: config.DefaultDeadline(t.DeclaredWorkload()), Workload: new(t.Workload), Salt: m.Salt}
		if m.Open() {
			open := config.OpenModel(m.Name, &s.Catalog)
			listed.Name, listed.Aliases, listed.Unnamed = open.Name, open.Aliases, open.Unnamed
		}
		for j, places := range m.Places() {
			v := &m.Versions[j]
			version := config.ModelVersion{Version: v.Version, Weight: v.Weight, Tag: s.poolTag(v.Tag), Dormant: c.dormant(m, v)}
			if v.Weight < config.WholeWeight { // so a model that has one version costs a snapshot nothing more
				version.Places = places
			}
			if s.SharesMachines {
				version.RatedPart = sharedPart
			} else if len(s.Tenants) > 0 {
				version.RatedPart = new(s.poolSettings(m, v.Tag)).RatedPart(c.VersionRating(v))
			}
			listed.Versions = append(listed.Versions, version)
		}
		models = append(models, listed)
	}
	return models
}
