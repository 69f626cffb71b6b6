package controller

import (
	"cmp"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/shoppers"
	"larkspur/internal/control/pool"
	"larkspur/internal/control/provider"
)

// A machine runs one version of one model. The settings list no models until the operator first rolls one out. From then
// on the saved catalog has a copy of each type for each model version (catalog.Tagged), and the leader keeps a pool for
// each version by the same rules as for a whole cluster. narrow.go shows those rules one version at a time, allowance.go
// divides the budget, rollout.go and weights.go move the weights, arms.go says whose shoppers move, and canary.go judges a canary.
//
// In these files a "version" is a model's, and not the configuration's.

// Limits on what the settings list. They bound the size of a config snapshot.
const maxModels, maxModelVersions = 16, 8

// Model is one model that the cluster serves. The first is the default one, for queries that name none.
type Model struct {
	Name string `json:"name"`
	// Aliases are as in config.Model.
	Aliases []string `json:"aliases,omitempty"`
	// Features and Bytes are as in a catalog.
	Features int           `json:"features,omitempty"`
	Bytes    catalog.Bytes `json:"bytes,omitzero"`
	// Traffic is nil for the first model, whose traffic is in the Settings' own fields.
	Traffic  *Traffic       `json:"traffic,omitempty"`
	Versions []ModelVersion `json:"versions"`
	Rollout  Rollout        `json:"rollout,omitzero"` // the latest
	// HoldQPS is the rating to keep while versions share the model's queries, if it has no demand or isn't rated for it.
	HoldQPS float64 `json:"hold_qps,omitempty"`
	// Spread was last measured while it had several versions.
	Spread Spread `json:"spread,omitempty"`
	// Control names the version that experiments take their shoppers from. Read it with control.
	Control string `json:"control,omitempty"`
	// Seed is as in a shoppers.Split, and Salt as in a config.Model.
	Seed uint64 `json:"seed,omitempty"`
	Salt uint64 `json:"salt,omitempty"`
}

// Traffic has the Settings that each model has for itself.
type Traffic = pool.Traffic

func (s *Settings) traffic() *Traffic     { return new(s.Traffic) }
func (s *Settings) setTraffic(t *Traffic) { s.Traffic = *t }

func (s *Settings) asPool() *pool.Settings {
	return &pool.Settings{Traffic: s.Traffic, Budget: s.Budget, Catalog: s.Catalog, Policy: s.Policy, InTime: s.InTime, Pool: s.Pool, Speeds: s.Speeds, Retiring: s.Retiring}
}

// ModelVersion is one version of a Model. Its weights are parts of config.WholeWeight.
type ModelVersion struct {
	Version string `json:"version"`
	Tag     string `json:"tag,omitempty"` // of its types
	// Weight is its part of the queries that name no version. Goal is where the leader is moving that, and Before is what
	// it was before the latest rollout.
	Weight int `json:"weight,omitempty"`
	Goal   int `json:"goal,omitempty"`
	Before int `json:"before,omitempty"`
	// Places and PlacesBefore go with Weight and Before, and PlacesSettled is as in shoppers.Split. Read them with Model.split, and move them with Model.setWeights.
	Places        shoppers.Places `json:"places,omitzero"`
	PlacesBefore  shoppers.Places `json:"places_before,omitzero"`
	PlacesSettled shoppers.Places `json:"places_settled,omitzero"`
	// Ahead is the weight that it gained, or lost if negative, only because the versions that lose were short of machines.
	// That move is undone if their machines come back.
	Ahead int `json:"ahead,omitempty"`
	// DemandQPS is the rate to rent for beyond its weight, for the queries that name it.
	DemandQPS float64 `json:"demand_qps,omitempty"`
	// Profiled says that its profiles came with a rollout, so a cloud's own catalog doesn't describe it.
	Profiled bool `json:"profiled,omitempty"`
	// Retired says that it leaves the list once its rented machines have gone.
	Retired bool `json:"retired,omitempty"`
}

// Phase is how far a rollout has come.
type Phase string

// The phases.
const (
	Canary      Phase = "canary" // the version has a small weight, and is compared with the others
	Shifting    Phase = "shifting"
	Done        Phase = "done"
	RollingBack Phase = "rolling back"
	RolledBack  Phase = "rolled back"
)

// Rollout is the move of a model's weights to one version.
type Rollout struct {
	Version string        `json:"version"`
	Weight  int           `json:"weight"` // that the version has at the end
	Bake    time.Duration `json:"bake,omitempty"`
	Phase   Phase         `json:"phase"`
	// Baked is how much of Bake the canary is known to have served well. Passed is its goal when it passed.
	Baked  time.Duration `json:"baked,omitempty"`
	Passed int           `json:"passed,omitempty"`
	// Now says that a rollback gives a version all its weight as soon as it has a machine.
	Now bool `json:"now,omitempty"`
	// Cause says why the leader rolled it back, unless an operator did.
	Cause string `json:"cause,omitempty"`
}

func (r *Rollout) active() bool {
	return r.Phase == Canary || r.Phase == Shifting || r.Phase == RollingBack
}

// ID returns the version's NAME/VERSION.
func (m *Model) ID(v *ModelVersion) string { return m.Name + "/" + v.Version }

// Version returns the version with that name, or nil.
func (m *Model) Version(name string) *ModelVersion {
	if i := slices.IndexFunc(m.Versions, func(v ModelVersion) bool { return v.Version == name }); i >= 0 {
		return &m.Versions[i]
	}
	return nil
}

func (m *Model) tags() (tags []string) {
	for _, v := range m.Versions {
		tags = append(tags, v.Tag)
	}
	return tags
}

// Model returns the listed model with that name or alias, or nil. The empty name stands for the default model.
func (s *Settings) Model(name string) *Model {
	if i := slices.IndexFunc(s.Models, func(m Model) bool { return name == "" || m.Name == name || slices.Contains(m.Aliases, name) }); i >= 0 {
		return &s.Models[i]
	}
	return nil
}

// TrafficOf returns a listed model's traffic.
func (s *Settings) TrafficOf(m *Model) *Traffic {
	if m.Traffic != nil {
		return m.Traffic
	}
	return s.traffic()
}

// Of returns the settings as one model, or one version, sees them. The name is as in Edit.Model.
func (s *Settings) Of(name string) *Settings {
	m, v, err := s.find(catalog.ParseModelID(name))
	if m == nil || err != nil {
		return s
	}
	n := s.narrowed(m, cmp.Or(v, m.heaviest()).Tag)
	n.Catalog = retagged(n.Catalog, "")
	if v != nil {
		n.DemandQPS, n.Auto = v.DemandQPS, false
	}
	return &n
}

// versionOf returns the version that a type's machines run, or nil if no models are listed.
func (s *Settings) versionOf(machineType string) (*Model, *ModelVersion) {
	for i := range s.Models {
		m := &s.Models[i]
		if j := slices.Index(m.tags(), tagOf(machineType)); j >= 0 {
			return m, &m.Versions[j]
		}
	}
	return nil, nil
}

// plainType returns the name by which the cloud knows a type.
func plainType(machineType string) string {
	plain, _ := catalog.Untagged(machineType)
	return plain
}

func tagOf(machineType string) string {
	_, tag := catalog.Untagged(machineType)
	return tag
}

// runs returns what the cloud is told of the version that a type's machines run. It is nil for the one that the cloud's own
// catalog describes.
func (s *Settings) runs(machineType string) *provider.Runs {
	m, v := s.versionOf(machineType)
	if m == nil || (v.Tag == "" && !v.Profiled) {
		return nil
	}
	r := &provider.Runs{ModelID: catalog.ModelID{Model: m.Name, Version: v.Version}, Features: m.Features}
	if t := s.Catalog.Type(machineType); v.Profiled && t != nil {
		r.Profile = &catalog.Type{Slots: t.Slots, Curve: t.Curve, NoiseCV: t.NoiseCV, Burst: t.Burst}
	}
	return r
}

// editModel returns a listed model to change in the draft.
func (d *draft) editModel(name string) *Model {
	s := d.editSettings()
	s.Models = slices.Clone(s.Models)
	m := s.Model(name)
	m.Versions = slices.Clone(m.Versions)
	return m
}

// demandOf returns the rate that a model's weights divide.
func (s *Settings) demandOf(m *Model) float64 { return cmp.Or(s.TrafficOf(m).DemandQPS, m.HoldQPS) }

// needs returns the rate that a version must be rated for at some weights. As in the Settings, 0 may stand for all that it
// can be.
func (s *Settings) needs(m *Model, v *ModelVersion, weight func(*ModelVersion) int) float64 {
	if weight(v) > 0 && s.demandOf(m) == 0 {
		return 0
	}
	const rounding = 1 + 1e-9 // so that a rating of exactly this gives the model no less than its demand
	return s.demandOf(m)*min(1, m.shares(weight)[v.Version]*rounding) + v.DemandQPS
}

// plannedFor returns the weights that machines are rented for. The old versions keep their machines while a canary is
// judged, so that a rollback then takes no time.
func (m *Model) plannedFor() []func(*ModelVersion) int {
	if m.Rollout.Phase == Canary {
		return []func(*ModelVersion) int{present, goal, before}
	}
	return []func(*ModelVersion) int{present, goal}
}

// planned returns the rate to rent a version's machines for.
func (s *Settings) planned(m *Model, v *ModelVersion) (qps float64) {
	for _, weight := range m.plannedFor() {
		qps = max(qps, s.needs(m, v, weight))
	}
	return qps
}

// weighted reports whether a version has a share of its model's queries, or is meant to get one.
func (m *Model) weighted(v *ModelVersion) bool {
	return slices.ContainsFunc(m.plannedFor(), func(weight func(*ModelVersion) int) bool { return weight(v) > 0 })
}

func (m *Model) wantsMachines(v *ModelVersion) bool { return m.weighted(v) || v.DemandQPS > 0 }

// rented counts the machines with a tag, in any stage.
func (c *Config) rented(tag string) (n int) {
	for g, t := range c.tallies {
		n += t.count * count(tagOf(g.machineType) == tag)
	}
	return n
}

// dormant reports whether a version has no machines, and wants none.
func (c *Config) dormant(m *Model, v *ModelVersion) bool {
	return !m.wantsMachines(v) && c.rented(v.Tag) == 0 && len(c.VersionRating(m, v).Healthy) == 0
}

// VersionRating returns the rating of one version's machines.
func (c *Config) VersionRating(m *Model, v *ModelVersion) Rating {
	if c.Rating.Versions == nil && v.Tag == "" { // the models are only now being listed
		r := c.Rating
		r.QPS, r.MachinesQPS = r.OfMachines(), 0
		return r
	}
	return c.Rating.Versions[m.ID(v)]
}

// ModelRating returns the load that a model's machines hold in queries that name no version.
func (c *Config) ModelRating(m *Model) float64 {
	return m.rating(func(v *ModelVersion) Rating { return c.VersionRating(m, v) }, func(r Rating) float64 { return r.QPS })
}

// rating returns the load at which the first of a model's versions reaches its own rating. A version without machines
// leaves its weight to the heaviest that has some, as clients do.
func (m *Model) rating(of func(*ModelVersion) Rating, qps func(Rating) float64) (least float64) {
	var serving []*ModelVersion
	shares, orphaned := m.shares(present), 0.0
	for i := range m.Versions {
		if v := &m.Versions[i]; len(of(v).Healthy) > 0 {
			serving = append(serving, v)
		} else {
			orphaned += shares[v.Version]
		}
	}
	slices.SortStableFunc(serving, func(a, b *ModelVersion) int { return b.Weight - a.Weight })
	for i, v := range serving {
		if share := min(1, shares[v.Version]+orphaned*float64(count(i == 0))); share > 0 {
			if holds := max(0, qps(of(v))-v.DemandQPS) / share; i == 0 || holds < least {
				least = holds
			}
		}
	}
	return least
}

// listModels returns what dispatchers get of the models.
func (c *Config) listModels() (models []config.Model) {
	s := &c.Settings
	for i := range s.Models {
		m := &s.Models[i]
		t := s.TrafficOf(m)
		listed := config.Model{Name: m.Name, Aliases: m.Aliases, Features: m.Features, Deadline: config.DefaultDeadline(cmp.Or(t.Declared, &t.Workload)), Workload: &t.Workload, Salt: m.Salt}
		for j, places := range m.places() {
			v := &m.Versions[j]
			version := config.ModelVersion{Version: v.Version, Weight: v.Weight, Tag: v.Tag, Dormant: c.dormant(m, v)}
			if v.Weight < config.WholeWeight { // so a model that has one version costs a snapshot nothing more
				version.Places = places
			}
			if len(s.Tenants) > 0 {
				version.RatedPart = (&Config{Settings: s.narrowed(m, v.Tag), Rating: c.VersionRating(m, v)}).ratedPart()
			}
			listed.Versions = append(listed.Versions, version)
		}
		models = append(models, listed)
	}
	return models
}
