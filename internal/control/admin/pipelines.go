package admin

import "larkspur/internal/base/telemetry"

func (s *Service) pipelines() (pipelines []telemetry.Pipeline) {
	c := s.Config()
	for i := range c.Settings.Pipelines {
		p := &c.Settings.Pipelines[i]
		pipelines = append(pipelines, telemetry.Pipeline{
			Name: p.Name, Stages: p.Stages, Fallback: p.Fallback, TopK: p.TopK, DemandQPS: p.Traffic.DemandQPS, AutoDemand: p.Traffic.Auto,
			RatedQPS: c.PipelineRating(p), Recent: s.meter.RecentPipeline(p.Name, s.env.Now()),
		})
	}
	return pipelines
}
