package edits

import (
	"errors"
	"fmt"

	"larkspur/internal/control/manifest"
	"larkspur/internal/control/store"
)

// Only a file adds, changes or removes a pipeline. Commands set its demand and its floors, as they do a model's.

// setPipelines gives the draft the target's pipelines.
func (a *applier) setPipelines() {
	s, kept := a.d.Settings(), map[string]bool{}
	var pipelines []store.Pipeline
	for i := range a.target.Pipelines {
		want := &a.target.Pipelines[i]
		p := store.NewPipeline(want, a.target.ClassesOf(want))
		was := s.Pipeline(p.Name)
		if len(want.Floors) > 0 && !want.Demand.Auto { // a command has fixed the demand
			a.failf("%s: %w", p.Name, errFloorNeedsAuto)
		}
		if was != nil && p.Traffic.Auto { // it goes on from the present rate, as a model's does
			p.Traffic.DemandQPS = was.Traffic.DemandQPS
		}
		if was != nil && manifest.Same(was.Describe(nil), p.Describe(nil)) {
			p = *was
		} else {
			a.noteSet(store.PipelineSetting+p.Name, "pipeline %s set", p.Name)
			a.d.Change.Set = append(a.d.Change.Set, store.DemandSetting+store.ForModel+p.Name)
		}
		pipelines, kept[p.Name] = append(pipelines, p), true
	}
	for _, p := range s.Pipelines {
		if !kept[p.Name] {
			a.noteSet(store.PipelineSetting+p.Name, "pipeline %s removed", p.Name)
			a.d.Change.Set = append(a.d.Change.Set, store.DemandSetting+store.ForModel+p.Name)
		}
	}
	a.d.EditSettings().Pipelines = pipelines
	a.d.FeedModels()
}

// pipelineOf returns the pipeline whose demand or floors an edit sets, or nil. An edit that names nothing is for the pipeline that has
// taken the file's demand: the only one, beside a default model that has no demand of its own.
func (e *Edit) pipelineOf(s *store.Settings) *store.Pipeline {
	setsLoad := e.DemandQPS != nil || e.Auto || e.Floor != nil || e.RemoveFloor != ""
	switch {
	case e.Rollout != nil:
		return nil
	case e.Model == "" && setsLoad && len(s.Pipelines) == 1 && onlyPipelinesLoad(s):
		return &s.Pipelines[0]
	}
	return s.Pipeline(e.Model)
}

// onlyPipelinesLoad reports whether the cluster has neither a common demand nor one for its default model's own callers.
func onlyPipelinesLoad(s *store.Settings) bool {
	first := &s.Models[0]
	return s.FirstSharer() == nil && s.IsStage(first) && s.TrafficOf(first).DirectQPS() == 0 && !s.Auto
}

// editPipeline is editOneModel for a pipeline.
func (ed Editor) editPipeline(d *store.Draft, name string, e *Edit) error {
	switch {
	case e.Catalog != nil || e.Workload != nil:
		return fmt.Errorf("%s is a pipeline: its models have the catalogs and the delays, and a file gives its classes", name)
	case e.DemandQPS != nil && !(*e.DemandQPS > 0 && *e.DemandQPS <= maxDemand):
		return errors.New("a pipeline's demand is a rate above 0, or 'auto'")
	}
	t, noted := &d.EditPipeline(name).Traffic, len(d.Notes)
	setDemand(d, t, e)
	err := ed.editFloors(d, t, e)
	for i := noted; i < len(d.Notes); i++ {
		d.Notes[i] = name + ": " + d.Notes[i]
	}
	return err
}
