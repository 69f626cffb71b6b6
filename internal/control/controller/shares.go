package controller

import (
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/observe"
	"larkspur/internal/control/rollout"
	"larkspur/internal/control/watch"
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
	common.Floors = nil // which stay the default model's
	for _, first := range models {
		total += first.Share
	}
	s.SharesMachines = CanShare(&s.Catalog, models)
	var tags []string
	for _, first := range models {
		t := common
		m := rollout.New(first.ModelID, &s.Catalog, &t)
		m.Share = first.Share / total
		t.DemandQPS *= m.Share
		if s.SharesMachines {
			t.Auto, m.MinZones, m.Versions[0].MemoryGB = false, first.MinZones, first.MemoryGB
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

// editSharedDemand writes an edit's demand into a draft, for all the models that have one in common.
func (d *draft) editSharedDemand(e *Edit) {
	s, had := d.editSettings(), 0.0
	for i := range s.Models {
		if m := &s.Models[i]; m.Share > 0 {
			had += s.TrafficOf(m).DemandQPS
		}
	}
	if e.DemandQPS != nil {
		s.SharedQPS = *e.DemandQPS
		d.note("the models' common demand set to %.0f queries a second", s.SharedQPS)
	}
	if s.SharesMachines {
		s.Auto = e.Auto
	}
	if e.Auto {
		d.note("the models' demands set to follow their loads")
	}
	for i := range s.Models {
		m := &s.Models[i]
		if m.Share == 0 {
			continue
		}
		t := d.editTraffic(m)
		t.Auto, d.editModel(m.Name).HoldQPS = e.Auto && !s.SharesMachines, 0
		if e.DemandQPS != nil && had > 0 {
			t.DemandQPS *= s.SharedQPS / had
		} else if e.DemandQPS != nil { // as only a lone model may have had none
			t.DemandQPS = s.SharedQPS
		}
	}
}

// stopSharing gives a model a demand of its own. The others' shares go on summing to 1.
func (d *draft) stopSharing(name string) {
	share := d.settings().Model(name).Share
	if share == 0 {
		return
	}
	d.editModel(name).Share = 0
	s := d.editSettings()
	s.SharedQPS *= max(0, 1-share)
	for i := range s.Models {
		if s.Models[i].Share > 0 {
			s.Models[i].Share /= max(s.Models[i].Share, 1-share)
		}
	}
}

// followShares writes into a draft each model's part of a fixed demand. The samples are in the order of the models.
func (l *leader) followShares(d *draft, samples []observe.Sample) {
	s := d.settings()
	var parts []watch.Part
	for i := range s.Models {
		if m, t := &s.Models[i], s.TrafficOf(&s.Models[i]); m.Share > 0 && !t.Auto {
			parts = append(parts, watch.Part{Model: m.Name, Declared: m.Share, LoadQPS: samples[i].Queries, DemandQPS: t.DemandQPS})
		}
	}
	demand, follow := s.SharedQPS, l.gauges.shares.Follow
	if s.SharesMachines && s.Auto { // no load is a flood, since the pool grows with it
		demand = max(s.DemandQPS, watch.Load(parts))
	} else if s.SharesMachines {
		follow = l.gauges.shares.FollowLate
	}
	wereRising := len(l.gauges.shares.Rising)
	changed := follow(demand, parts)
	if wereRising+len(l.gauges.shares.Rising) > 0 {
		l.holdings.Touch()
	}
	for _, part := range changed {
		d.editTraffic(d.settings().Model(part.Model)).DemandQPS = part.DemandQPS
		d.note("%s has %.3g%% of the demand", part.Model, 100*part.DemandQPS/demand)
	}
}
