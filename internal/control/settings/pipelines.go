package settings

import (
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/input"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/manifest"
	"larkspur/internal/control/store"
)

// readPipelines reads the list of pipelines. It comes before the models, whose demands depend on whether they are stages.
func (s *Cluster) readPipelines(v, models input.Value) {
	if !v.Given() {
		return
	}
	for _, item := range v.List(0, store.MaxPipelines, "{name, stages} pipelines") {
		item.Keys("name", "stages", "fallback", "top_k", "per_row", "per_query", "demand_qps", "first_demand_qps", "floors", "classes", "deadline")
		p := manifest.Pipeline{Name: item.Get("name").Text(), Stages: readStages(item.Get("stages"))}
		switch err := (catalog.ModelID{Model: p.Name, Version: "VERSION"}).Check(); {
		case err != nil:
			item.Get("name").Failf("is used like a model's: %w", err)
		case slices.ContainsFunc(s.Pipelines, func(other manifest.Pipeline) bool { return other.Name == p.Name }):
			item.Get("name").Failf("%s is listed twice", p.Name)
		case !models.IsList():
			item.Failf("needs the file to list its models, as in models: [{name: light}, {name: heavy}]")
		}
		if fallback := item.Get("fallback"); fallback.Given() {
			p.Fallback = fallback.Text()
			if len(p.Stages) > 0 && !slices.ContainsFunc(p.Stages, func(stage config.Stage) bool { return stage.Model != p.Fallback }) {
				fallback.Failf("%s scores every stage, so it can't stand in for any", p.Fallback)
			}
		}
		if top := item.Get("top_k"); top.Given() {
			p.TopK = top.Int(1, wire.MaxProducts)
		}
		readPipelineTensors(item, &p)
		s.readPipelineTraffic(item, &p)
		s.Pipelines = append(s.Pipelines, p)
	}
}

func readStages(v input.Value) (stages []config.Stage) {
	for i, item := range v.List(1, config.MaxStages, "{model, best} stages") {
		item.Keys("model", "best", "least", "score", "score_input")
		stage := config.Stage{Model: item.Get("model").Text()}
		best, least, fed := item.Get("best"), item.Get("least"), item.Get("score_input")
		if score := item.Get("score"); score.Given() {
			stage.Score = score.Name()
		}
		switch {
		case i > 0:
			stage.Best = best.Int(1, wire.MaxProducts)
		case best.Given(), least.Given():
			item.Failf("the first stage scores the whole list, so best and least are for later ones; top_k shortens the answer")
		case fed.Given():
			fed.Failf("nothing gives that input: it gets the scores of the stage before, and this is the first")
		}
		if i > 1 && stage.Best > stages[i-1].Best {
			best.Failf("is %d, and the stage before scores only %d", stage.Best, stages[i-1].Best)
		}
		if least.Given() {
			stage.Least = least.Int(1, max(1, stage.Best))
		}
		if fed.Given() {
			stage.ScoreInput = fed.Name()
		}
		stages = append(stages, stage)
	}
	return stages
}

// readPipelineTensors reads which tensors callers send and ask for, and checks the stages' against those.
func readPipelineTensors(v input.Value, p *manifest.Pipeline) {
	p.PerRow, p.PerQuery = readTensorNames(v.Get("per_row"), 1), readTensorNames(v.Get("per_query"), 1)
	listed := slices.Concat(p.PerRow, p.PerQuery)
	for _, name := range listed {
		switch {
		case name == tensor.Every:
			v.Failf("can't have %s in per_row or per_query: name each tensor", tensor.Every)
		case len(name) > tensor.MaxNameBytes || len(listed) > 2*tensor.MaxTensors:
			v.Failf("may name %d tensors, each in %d bytes", 2*tensor.MaxTensors, tensor.MaxNameBytes)
		case len(p.PerRow) == 0:
			v.Get("per_query").Failf("needs per_row beside it, with the inputs that have a row for each product")
		case slices.Contains(p.PerRow, name) && slices.Contains(p.PerQuery, name):
			v.Failf("per_query names %q, so per_row mustn't", name)
		}
	}
	for i, item := range v.Get("stages").List(1, config.MaxStages, "{model, best} stages") {
		switch stage := p.Stages[i]; {
		case len(p.PerRow) == 0 && (stage.Score != "" || stage.ScoreInput != ""):
			item.Failf("score and score_input need the pipeline's per_row. Without that it takes ranking queries, whose workers have --scores-output")
		case slices.Contains(listed, stage.ScoreInput):
			item.Get("score_input").Failf("gets the scores of the stage before, so per_row and per_query mustn't name it")
		}
	}
}

// readPipelineTraffic reads the keys that a model has too. It leaves the demand at 0 if the file gives none.
func (s *Cluster) readPipelineTraffic(v input.Value, p *manifest.Pipeline) {
	own, m := Cluster{Catalog: s.Catalog, Workload: s.Workload}, manifest.Model{}
	own.readOwnWorkload(v, &m)
	own.readOwnDemand(v, &m, false)
	p.Classes, p.Floors = m.Classes, m.Floors
	if m.Demand != nil {
		p.Demand = *m.Demand
	}
}

// isStage reports whether a model scores a stage of some pipeline.
func (s *Cluster) isStage(model string) bool {
	return slices.ContainsFunc(s.Pipelines, func(p manifest.Pipeline) bool {
		return slices.ContainsFunc(p.Stages, func(stage config.Stage) bool { return stage.Model == model })
	})
}

// passDemandOn gives the file's demand and floors to a pipeline that has none, unless models share them.
func (s *Cluster) passDemandOn(v input.Value, modelsShare bool) {
	for i, item := range s.pipelineItems(v) {
		switch p := &s.Pipelines[i]; {
		case p.Demand.QPS > 0:
		case modelsShare || s.DemandQPS == 0:
			item.Failf("needs demand_qps, as a rate or auto. One pipeline may leave it out and take the file's, if no model shares that")
		default:
			p.Demand, p.Floors = manifest.Demand{QPS: s.DemandQPS, Auto: s.AutoDemand}, manifest.FloorsOf(s.Floors)
			s.DemandQPS, s.AutoDemand, s.Floors = 0, false, nil
		}
	}
}

// pipelineItems returns the place of each of Pipelines in the file, or none after a failure.
func (s *Cluster) pipelineItems(v input.Value) []input.Value {
	if len(s.Pipelines) == 0 {
		return nil
	}
	return v.List(0, store.MaxPipelines, "pipelines")
}

// checkPipelines reports, at its line, what a leader would refuse the pipelines for.
func (s *Cluster) checkPipelines(v input.Value) {
	items := s.pipelineItems(v)
	if len(items) == 0 {
		return
	}
	draft := *s
	draft.Pipelines = slices.Clone(s.Pipelines)
	for i := range draft.Pipelines { // one may have yet to get the file's demand
		draft.Pipelines[i].Demand.QPS = max(1, s.Pipelines[i].Demand.QPS)
	}
	if faults := new(draft.FirstVersion("", nil)).PipelineFaults(); len(faults) > 0 {
		fault := faults[0]
		at := items[slices.IndexFunc(s.Pipelines, func(p manifest.Pipeline) bool { return p.Name == fault.Pipeline })]
		if fault.Stage != store.OfPipeline {
			at = at.Get("stages").List(1, config.MaxStages, "stages")[fault.Stage]
		}
		at.Get(fault.Key).Failf("%w", fault.Err)
	}
}

// scalePipelines is Cluster.Scale for the pipelines.
func scalePipelines(pipelines []manifest.Pipeline, f float64) []manifest.Pipeline {
	pipelines = slices.Clone(pipelines)
	for i := range pipelines {
		p := &pipelines[i]
		p.Demand.QPS, p.Floors = p.Demand.QPS*f, scaleFloors(p.Floors, f)
	}
	return pipelines
}
