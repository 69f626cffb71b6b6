package store

import (
	"cmp"
	"fmt"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/control/manifest"
	"larkspur/internal/control/plan"
)

// A pipeline has no machines. Its demand and its workload become part of those of its stages' models (feed.go), and its rating
// follows from theirs.

// MaxPipelines is how many pipelines a cluster may have.
const MaxPipelines = 100

// PipelineSetting, with a pipeline's name, names its stages and its workload among the settings that an edit can set.
const PipelineSetting = "pipeline "

// Pipeline is one pipeline that the cluster serves.
type Pipeline struct {
	config.Pipeline
	// Traffic has its demand, its floors, and the classes that its callers are declared to send. The rest is its models'.
	Traffic Traffic `json:"traffic"`
}

func pipelineName(p *Pipeline) string { return p.Name }

// NewPipeline returns a pipeline as a file gives it. Draft.FeedModels then divides its time.
func NewPipeline(given *manifest.Pipeline, classes []catalog.Class) Pipeline {
	t := Traffic{Workload: catalog.Workload{Classes: classes}, DemandQPS: given.Demand.QPS, Auto: given.Demand.Auto, Floors: manifest.Scheduled(given.Floors)}
	return Pipeline{
		config.Pipeline{
			Name: given.Name, Deadline: config.DefaultDeadline(&t.Workload), Stages: given.Stages, Fallback: given.Fallback, TopK: given.TopK,
			PerRow: given.PerRow, PerQuery: given.PerQuery,
		}, t,
	}
}

// Describe is the inverse of NewPipeline, given the cluster's classes.
func (p *Pipeline) Describe(inherited []catalog.Class) manifest.Pipeline {
	out := manifest.Pipeline{
		Name: p.Name, Stages: slices.Clone(p.Stages), Fallback: p.Fallback, TopK: p.TopK, PerRow: p.PerRow, PerQuery: p.PerQuery,
		Demand: manifest.Demand{QPS: p.Traffic.DemandQPS, Auto: p.Traffic.Auto}, Floors: floorsInForce(&p.Traffic),
	}
	for i := range out.Stages {
		out.Stages[i].Share = 0
	}
	if !manifest.Same(p.Traffic.Workload.Classes, inherited) {
		out.Classes = p.Traffic.Workload.Classes
	}
	return out
}

// ListPipelines gives first settings, after Refine, the pipelines of a file.
func (s *Settings) ListPipelines(c *manifest.Cluster) {
	d := NewDraft(&Config{Settings: *s})
	for i := range c.Pipelines {
		d.EditSettings().Pipelines = append(d.Settings().Pipelines, NewPipeline(&c.Pipelines[i], c.ClassesOf(&c.Pipelines[i])))
	}
	d.FeedModels()
	d.KeepOwnDemands()
	*s = *d.Settings()
}

// Pipeline returns the pipeline with that name, or nil.
func (s *Settings) Pipeline(name string) *Pipeline {
	if i := slices.IndexFunc(s.Pipelines, func(p Pipeline) bool { return p.Name == name }); i >= 0 {
		return &s.Pipelines[i]
	}
	return nil
}

// EditPipeline returns a listed pipeline to change in the draft.
func (d *Draft) EditPipeline(name string) *Pipeline {
	s := d.EditSettings()
	s.Pipelines = slices.Clone(s.Pipelines)
	return s.Pipeline(name)
}

// IsStage reports whether a model scores a stage of some pipeline.
func (s *Settings) IsStage(m *Model) bool { return s.TrafficOf(m).Piped.QPS > 0 }

// PipelineRating returns the load that a pipeline's models hold for it.
func (c *Config) PipelineRating(p *Pipeline) float64 {
	return c.Settings.PipelineRating(p, c.ModelRating)
}

// PipelineRating returns a pipeline's rating, given its models'. Each model's is divided as its demand is, so it is
//
//	the pipeline's demand × the least, over its stages, of the model's rating ÷ the model's demand
func (s *Settings) PipelineRating(p *Pipeline, ratingOf func(*Model) float64) (qps float64) {
	for i, stage := range p.Stages {
		m := s.Model(stage.Model)
		if m == nil {
			return 0
		}
		if holds := ratingOf(m) * (p.Traffic.DemandQPS / s.TrafficOf(m).DemandQPS); i == 0 || holds < qps {
			qps = holds
		}
	}
	return qps
}

// laterCalls returns the calls a second that pipelines are to make after their queries' first.
func (s *Settings) laterCalls() (qps float64) {
	for i := range s.Pipelines {
		qps += s.Pipelines[i].Traffic.DemandQPS * float64(len(s.Pipelines[i].Stages)-1)
	}
	return qps
}

// CallsPerQuery returns how many queries the models are sent for each that a caller sends, at the demands. The cluster's own rating
// and traffic are sums over the models, and so count in those calls.
func (s *Settings) CallsPerQuery() float64 {
	if later := s.laterCalls(); later > 0 {
		return 1 + later/s.WholeDemand()
	}
	return 1
}

// listPipelines returns what dispatchers get of the pipelines.
func (s *Settings) listPipelines() (pipelines []config.Pipeline) {
	for i := range s.Pipelines {
		pipelines = append(pipelines, s.Pipelines[i].Pipeline)
	}
	return pipelines
}

// PipelineFault says why a pipeline can't be served, and which of its keys is to blame.
type PipelineFault struct {
	Pipeline string
	// Stage is the index of the stage that has the Key, or OfPipeline.
	Stage int
	Key   string
	Err   error
}

// OfPipeline is the Stage of a fault in one of the pipeline's own keys.
const OfPipeline = -1

func (f *PipelineFault) Error() string { return fmt.Sprintf("pipeline %s: %v", f.Pipeline, f.Err) }

// PipelineFaults returns the first fault of each pipeline that has one.
func (s *Settings) PipelineFaults() (faults []*PipelineFault) {
	for i := range s.Pipelines {
		if fault := s.pipelineFault(&s.Pipelines[i]); fault != nil {
			faults = append(faults, fault)
		}
	}
	return faults
}

func (s *Settings) pipelineFault(p *Pipeline) *PipelineFault {
	if s.Model(p.Name) != nil || (s.SharesMachines && p.Name == catalog.SharedModels.Model) {
		return &PipelineFault{p.Name, OfPipeline, "name", fmt.Errorf("%s is also a name of a model, so callers couldn't tell the two apart", p.Name)}
	}
	var widest *Model // one that takes features
	width := 0
	check := func(name string) error {
		m := s.Model(name)
		switch {
		case s.Pipeline(name) != nil:
			return fmt.Errorf("%s is a pipeline, and only a model can score: a pipeline inside a pipeline could make a loop", name)
		case m == nil:
			return fmt.Errorf("there is no model %q", name)
		case m.Name != name:
			return fmt.Errorf("%s is another name of the default model: call it %s", name, m.Name)
		case m.Heaviest().Retired:
			return fmt.Errorf("it uses %s, which can't be retired until a file has taken it out of the pipeline", name)
		}
		for i := range m.Versions {
			switch features := m.FeaturesOf(&m.Versions[i]); {
			case features == 0 || !m.Weighted(&m.Versions[i]):
			case widest != nil && features != width:
				return fmt.Errorf("nothing gives %s its %d features for each product: a query has one tensor of features, and %s takes %d",
					name, features, widest.Name, width)
			default:
				widest, width = m, features
			}
		}
		return nil
	}
	for i, stage := range p.Stages {
		if err := cmp.Or(check(stage.Model), s.stageFault(p, i)); err != nil {
			return &PipelineFault{p.Name, i, "model", err}
		}
	}
	if p.Fallback != "" {
		if err := check(p.Fallback); err != nil {
			return &PipelineFault{p.Name, OfPipeline, "fallback", err}
		}
	}
	return nil
}

// stageFault says why no machines could be rented for a stage. It passes over a pipeline that lacks a model.
func (s *Settings) stageFault(p *Pipeline, stage int) error {
	if !s.hasModelsOf(p) {
		return nil
	}
	m, deadline := s.Model(p.Stages[stage].Model), p.Traffic.Workload.ShortestDeadline()
	if m.Share > 0 {
		return fmt.Errorf("%s is rented for what the pipeline sends, so it can't have a share: give it demand_qps for the queries that name it", m.Name)
	}
	settings := s.PoolSettings(m, m.Heaviest().Tag)
	if types := settings.Lasting(); len(types.Types) > 0 {
		if err := plan.CheckDelayed(types, p.Time(stage, deadline), settings.DeclaredWorkload().Delay); err != nil {
			return fmt.Errorf("%v is too short to divide among its stages: for %s, %w", deadline, m.Name, err)
		}
	}
	return nil
}

func (s *Settings) hasModelsOf(p *Pipeline) bool {
	return !slices.ContainsFunc(p.Stages, func(stage config.Stage) bool { return s.Model(stage.Model) == nil })
}
