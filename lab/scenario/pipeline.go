package scenario

import (
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/input"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/manifest"
	"larkspur/internal/control/store"
)

// A scenario may have one pipeline, which then gets all of the load, floods included. Its models are listed as in a settings
// file. Any demand that they have of their own is room that nobody uses, as a fallback needs.

// Pipeline returns the pipeline that the load goes to, or nil.
func (s *Scenario) Pipeline() *manifest.Pipeline {
	if len(s.Pipelines) == 0 {
		return nil
	}
	return &s.Pipelines[0]
}

// Demand returns the one that the load is rented for.
func (s *Scenario) Demand() manifest.Demand {
	if p := s.Pipeline(); p != nil {
		return p.Demand
	}
	return manifest.Demand{QPS: s.DemandQPS, Auto: s.AutoDemand}
}

// Callee returns the name by which callers ask for the model with an index, or for the pipeline.
func (s *Scenario) Callee(index int) string {
	if p := s.Pipeline(); p != nil {
		return p.Name
	}
	return s.ModelID(index).Model
}

// canRunPipeline is for Check.
func (s *Scenario) canRunPipeline() bool {
	p := s.Pipeline()
	isListed := func(name string) bool {
		return slices.ContainsFunc(s.FirstModels, func(m store.ModelShare) bool { return m.Model == name })
	}
	return len(p.Stages) > 0 && len(p.Stages) <= config.MaxStages && p.Demand.QPS > 0 && s.Models == nil &&
		!slices.ContainsFunc(p.Stages, func(stage config.Stage) bool { return !isListed(stage.Model) }) &&
		!slices.ContainsFunc(s.OwnModels, func(m manifest.Model) bool { return !isListed(m.Name) || len(m.Weights) == 0 })
}

// readTopK reads how many of their best products the callers ask for.
func (s *Scenario) readTopK(v input.Value) {
	if v.Given() {
		s.TopK = v.Int(1, wire.MaxProducts)
	}
}

// checkPipeline fails unless the simulated cloud and the load generators can play the pipeline that the settings have.
func (s *Scenario) checkPipeline(file input.Value) {
	item := file.Get("pipelines").List(1, 1, "pipelines, since one gets all of a scenario's load,")
	if len(item) == 0 {
		return
	}
	if s.Pipeline().Classes != nil {
		item[0].Failf("is sent the scenario's classes, so it can't have its own")
	}
	if s.Pipeline().PerRow != nil {
		item[0].Failf("is sent ranking queries, so it can't have per_row")
	}
	models := file.Get("models")
	if s.DemandQPS > 0 {
		models.Failf("get none of the load but through the pipeline, so each that is no stage needs demand_qps, and not a share")
	}
	for _, m := range s.OwnModels {
		unknown := func(t catalog.Type) bool { return s.Catalog.Type(t.Name) == nil }
		switch {
		case len(m.Weights) > 1 || len(m.Versions) > 0:
			models.Failf("%s must start with one version, and the event rollout can bring another", m.Name)
		case m.Catalog == nil:
		case slices.ContainsFunc(m.Catalog.Types, unknown) || m.Catalog.Features != s.Catalog.Features:
			models.Failf("the catalog of %s must have the features of the scenario's, and no other types", m.Name)
		}
	}
}
