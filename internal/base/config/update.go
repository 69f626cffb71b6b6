package config

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/delta"
)

// Update is a Snapshot as it is sent. The parts that grow with the models are left out of it, and given as their difference from
// an earlier snapshot, or from none.
type Update struct {
	Snapshot
	// Base is that snapshot's version, or 0.
	Base      uint64                       `json:"base,omitempty"`
	Types     catalog.Changes              `json:"type_changes,omitzero"`
	Listed    delta.List[Model]            `json:"model_changes,omitzero"` // without their workloads
	Piped     delta.List[Pipeline]         `json:"pipeline_changes,omitzero"`
	Workloads delta.Map[*catalog.Workload] `json:"workload_changes,omitzero"`
	Layouts   delta.Map[Layout]            `json:"layout_changes,omitzero"`
}

// Since returns the update that leads to the snapshot from an earlier one, which may be nil.
func (s *Snapshot) Since(base *Snapshot) *Update {
	base = cmp.Or(base, new(Snapshot))
	was, wasWorkloads := withoutWorkloads(base.Models)
	is, isWorkloads := withoutWorkloads(s.Models)
	u := &Update{
		Snapshot: *s, Base: base.Version, Types: catalog.Compare(base.Catalog.Types, s.Catalog.Types),
		Listed: delta.OfLists(was, is, modelName), Workloads: delta.OfMaps(wasWorkloads, isWorkloads),
		Layouts: delta.OfMaps(base.Membership.Layouts, s.Membership.Layouts), Piped: delta.OfLists(base.Pipelines, s.Pipelines, pipelineName),
	}
	u.Catalog.Types, u.Models, u.Pipelines, u.Membership.Layouts = nil, nil, nil, nil
	return u
}

// Apply returns the snapshot that the update leads to, given the previous one from the same sender, which may be nil.
func (u *Update) Apply(base *Snapshot) (*Snapshot, error) {
	if u.Base == 0 {
		base = new(Snapshot)
	}
	if base == nil || base.Version != u.Base {
		return nil, fmt.Errorf("it holds the changes since version %d, which isn't the last that was sent", u.Base)
	}
	s := u.Snapshot
	s.Catalog.Types, s.Membership.Layouts = u.Types.Apply(base.Catalog.Types), u.Layouts.Apply(base.Membership.Layouts)
	s.Pipelines = u.Piped.Apply(base.Pipelines, pipelineName)
	models, workloads := withoutWorkloads(base.Models)
	s.Models, workloads = u.Listed.Apply(models, modelName), u.Workloads.Apply(workloads)
	for i := range s.Models {
		s.Models[i].Workload = workloads[s.Models[i].Name]
	}
	return &s, nil
}

func modelName(m *Model) string { return m.Name }

func pipelineName(p *Pipeline) string { return p.Name }

// withoutWorkloads takes out the largest part of each model, which many have in common, and which stays while its weights move.
func withoutWorkloads(models []Model) ([]Model, map[string]*catalog.Workload) {
	models, workloads := slices.Clone(models), make(map[string]*catalog.Workload, len(models))
	for i := range models {
		workloads[models[i].Name], models[i].Workload = models[i].Workload, nil
	}
	return models, workloads
}

// Only returns the membership without any layout but that of one model version, which is all that its workers need.
func (r *Membership) Only(id string) Membership {
	only := *r
	only.Layouts = nil
	if layout, ok := r.Layouts[id]; ok {
		only.Layouts = map[string]Layout{id: layout}
	}
	return only
}

// SaysTheSame reports whether two memberships differ in nothing but their numbers.
func (r *Membership) SaysTheSame(other *Membership) bool {
	renumbered := *r
	renumbered.Version = other.Version
	return reflect.DeepEqual(&renumbered, other)
}
