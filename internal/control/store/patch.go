package store

import (
	"cmp"
	"reflect"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/delta"
	"larkspur/internal/control/pool"
)

// patch has the parts of a change that grow with the models, as their difference from the change's base. A snapshot has
// them as their difference from nothing. So the log grows only with what each version changes.
type patch struct {
	// HasSettings says that the change has Settings, though the rest of them is left out if it is the base's.
	HasSettings bool                          `json:"has_settings,omitempty"`
	Types       catalog.Changes               `json:"types,omitzero"`
	Models      delta.List[Model]             `json:"models,omitzero"` // without their workloads
	Pipelines   delta.List[Pipeline]          `json:"pipelines,omitzero"`
	Workloads   delta.Map[workloads]          `json:"workloads,omitzero"`
	Speeds      delta.Map[float64]            `json:"speeds,omitzero"`
	Corrections delta.Map[catalog.Correction] `json:"corrections,omitzero"`
	Unlisted    delta.List[unlistedConfigs]   `json:"unlisted_configs,omitzero"`
	Ratings     delta.Map[pool.Rating]        `json:"ratings,omitzero"`
	Parts       delta.Map[pool.Rating]        `json:"parts,omitzero"`
	Layouts     delta.Map[config.Layout]      `json:"layouts,omitzero"`
}

// workloads are the largest part of a model. Many models have the same, and they stay while its demand and weights move.
type workloads struct {
	Rated    catalog.Workload  `json:"rated"`
	Declared *catalog.Workload `json:"declared,omitempty"`
	Planned  *catalog.Workload `json:"planned,omitempty"`
	Direct   *catalog.Workload `json:"direct,omitempty"`
}

// packed returns the change as it is saved, with those parts in its Patch.
func (ch *Change) packed(base *Config) *Change {
	out, p := *ch, new(patch)
	if was, is := &base.Settings, ch.Settings; is != nil {
		p.Types, p.Speeds = catalog.Compare(was.Catalog.Types, is.Catalog.Types), delta.OfMaps(was.Speeds, is.Speeds)
		p.Corrections = delta.OfMaps(was.Corrections, is.Corrections)
		if !delta.Same(was.UnlistedConfigs, is.UnlistedConfigs) {
			p.Unlisted = delta.OfLists(was.UnlistedConfigs, is.UnlistedConfigs, (*unlistedConfigs).name)
		}
		if !delta.Same(was.Models, is.Models) {
			wasModels, wasWorkloads := withoutWorkloads(was.Models)
			isModels, isWorkloads := withoutWorkloads(is.Models)
			p.Models, p.Workloads = delta.OfLists(wasModels, isModels, modelName), delta.OfMaps(wasWorkloads, isWorkloads)
		}
		p.Pipelines = delta.OfLists(was.Pipelines, is.Pipelines, pipelineName)
		out.Settings, p.HasSettings = is.bare(), true
		if reflect.DeepEqual(out.Settings, was.bare()) {
			out.Settings = nil
		}
	}
	if ch.Rating != nil {
		p.Ratings = delta.OfMaps(base.Rating.Pools, ch.Rating.Pools)
		p.Parts = delta.OfMaps(base.Rating.Versions, ch.Rating.Versions)
		out.Rating = &Rating{Rating: ch.Rating.Rating}
		out.Rating.Healthy, out.Rating.Degraded = nil, nil // which are the pools' together
	}
	if ch.Membership != nil {
		p.Layouts, out.Membership = delta.OfMaps(base.Membership.Layouts, ch.Membership.Layouts), new(ch.Membership.Only(""))
	}
	if ch.Settings != nil || ch.Rating != nil || ch.Membership != nil {
		out.Patch = p
	}
	return &out
}

// unpack is the inverse of packed. Formats 1 to 5 have no patch, and give each part whole.
func (ch *Change) unpack(base *Config) {
	p, was := ch.Patch, &base.Settings
	if p == nil {
		return
	}
	if p.HasSettings {
		s := *cmp.Or(ch.Settings, was)
		s.Catalog.Types, s.Speeds, s.Models = p.Types.Apply(was.Catalog.Types), p.Speeds.Apply(was.Speeds), p.models(was.Models)
		s.Corrections, s.Pipelines = p.Corrections.Apply(was.Corrections), p.Pipelines.Apply(was.Pipelines, pipelineName)
		s.UnlistedConfigs = was.UnlistedConfigs
		if !p.Unlisted.IsZero() {
			s.UnlistedConfigs = p.Unlisted.Apply(was.UnlistedConfigs, (*unlistedConfigs).name)
		}
		ch.Settings = &s
	}
	if r := ch.Rating; r != nil {
		r.Pools = p.Ratings.Apply(base.Rating.Pools)
		r.Versions = p.Parts.Apply(base.Rating.Versions)
		var all pool.Rating
		for _, one := range r.Pools {
			all.Add(one)
		}
		r.Healthy, r.Degraded = all.Healthy, all.Degraded
	}
	if ch.Membership != nil {
		ch.Membership.Layouts = p.Layouts.Apply(base.Membership.Layouts)
	}
}

func (p *patch) models(was []Model) []Model {
	if p.Models.IsZero() && p.Workloads.IsZero() {
		return was
	}
	models, byName := withoutWorkloads(was)
	models, byName = p.Models.Apply(models, modelName), p.Workloads.Apply(byName)
	for i := range models {
		if t, w := models[i].Traffic, byName[models[i].Name]; t != nil {
			t.Workload, t.Declared, t.Planned, t.Direct = w.Rated, w.Declared, w.Planned, w.Direct
		}
	}
	return models
}

// bare returns the settings without what a patch has.
func (s *Settings) bare() *Settings {
	bare := *s
	bare.Catalog.Types, bare.Models, bare.Speeds, bare.Corrections = nil, nil, nil, nil
	bare.UnlistedConfigs, bare.Pipelines = nil, nil
	return &bare
}

func modelName(m *Model) string { return m.Name }

// withoutWorkloads returns a copy of some models, whose Traffic is a copy too, and their workloads by name.
func withoutWorkloads(models []Model) ([]Model, map[string]workloads) {
	models, byName := slices.Clone(models), make(map[string]workloads, len(models))
	for i := range models {
		if m := &models[i]; m.Traffic != nil {
			t := *m.Traffic
			byName[m.Name] = workloads{t.Workload, t.Declared, t.Planned, t.Direct}
			t.Workload, t.Declared, t.Planned, t.Direct = catalog.Workload{}, nil, nil, nil
			m.Traffic = &t
		}
	}
	return models, byName
}
