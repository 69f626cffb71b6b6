package store

import (
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/schedule"
	"larkspur/internal/control/rollout"
)

// The models that a cluster is founded with have one demand in common. Each starts from its declared share of that, and while the
// demand is fixed, each one's part follows its measured share of the load (watch.Shares). A model that an operator gives a demand
// of its own leaves the others, and takes its declared share with it.

// ModelShare is a model version that a cluster starts with, and its share of the load. Shares needn't sum to 1.
type ModelShare struct {
	catalog.ModelID
	Share float64 `json:"share"`
	Footprint
}

// ListModels gives first settings their models, of which the first is the default one. Each has the catalog's profiles and the
// settings' workload.
func (s *Settings) ListModels(models []ModelShare) {
	if len(models) == 0 {
		return
	}
	total, common := 0.0, s.Traffic
	common.Floors = nil // which are kept with the default model's
	for _, first := range models {
		total += first.Share
	}
	s.SharesMachines = CanShare(&s.Catalog, models)
	var tags []string
	for _, first := range models {
		t := common
		m := rollout.New(first.ModelID, &s.Catalog, &t)
		if first.Share > 0 { // or else Refine gives it a demand of its own
			m.Share, m.GivenShare = first.Share/total, first.Share
		}
		t.DemandQPS *= m.Share
		if s.SharesMachines {
			t.Auto, m.MinZones, m.Versions[0].MemoryGB = false, first.MinZones, first.MemoryGB
		} else if first.MinZones > 1 {
			m.MinZones = first.MinZones
		}
		s.Models, tags = append(s.Models, m), append(tags, m.Versions[0].Tag)
	}
	first := &s.Models[0]
	s.SharedQPS = common.DemandQPS
	if s.Model(catalog.FirstModel.Model) == nil {
		first.Aliases = []string{catalog.FirstModel.Model}
	}
	if s.SharesMachines {
		return
	}
	s.DemandQPS, first.Traffic = first.Traffic.DemandQPS, nil
	s.Floors = slices.Clone(s.Floors)
	for i := range s.Floors {
		s.Floors[i].Common = true
	}
	types := s.Catalog.Types
	s.Catalog.Types = nil
	for _, tag := range slices.Sorted(slices.Values(tags)) {
		s.Catalog.Types = append(s.Catalog.Types, catalog.Retagged(types, tag)...)
	}
}

// Demand returns the rate that an edit which names no model has set, or that has followed the load since.
func (s *Settings) Demand() (qps float64) {
	switch {
	case len(s.Models) == 0 || s.Models[0].Share == 0 || s.SharesMachines:
		return s.DemandQPS
	case !s.Auto:
		return s.SharedQPS
	}
	for i := range s.Models {
		if m := &s.Models[i]; m.Share > 0 {
			qps += s.TrafficOf(m).DemandQPS
		}
	}
	return qps
}

// FloorsOf returns the floors of a pool's model: its own, and its declared share of the common ones.
func (s *Settings) FloorsOf(m *Model) (floors schedule.Floors) {
	if m.Traffic != nil {
		floors = slices.Clone(m.Traffic.Floors)
	}
	for _, f := range s.Floors {
		if f.Common && s.FirstSharer() != nil && !s.SharesMachines {
			f.QPS *= m.Share
		} else if m.Traffic != nil {
			continue
		}
		floors = append(floors, f)
	}
	return floors
}
