package metrics

import (
	"larkspur/internal/base/config"
	"larkspur/internal/base/telemetry"
)

func (out sink) pipelineTotals(totals map[string]config.PipelineUsage) {
	const outcomes = "A pipeline's queries: answered in time in full, by a shrunk stage or by the fallback, refused, or missed in any other way."
	for name, u := range totals {
		for outcome, n := range map[string]uint64{
			"in_time": u.InTime, "shrunk": u.Shrunk, "fell_back": u.FellBack, "refused": u.Refused,
			"missed": u.Queries - u.InTime - u.Shrunk - u.FellBack - u.Refused,
		} {
			out.counter("pipeline_queries_total", outcomes, n, "pipeline", name, "outcome", outcome)
		}
	}
}

func (out sink) pipelines(pipelines []telemetry.Pipeline) {
	for _, p := range pipelines {
		out.gauge("pipeline_demand_qps", "The rate of a pipeline's queries that its models are rented for.", p.DemandQPS, "pipeline", p.Name)
		out.gauge("pipeline_rated_qps", "A pipeline's rating.", p.RatedQPS, "pipeline", p.Name)
		if r := p.Recent; r.P99 > 0 {
			out.gauge("pipeline_median_latency_seconds", "Over a pipeline's answers in the last 30 s.", r.P50/1000, "pipeline", p.Name)
			out.gauge("pipeline_p99_latency_seconds", "Over a pipeline's answers in the last 30 s.", r.P99/1000, "pipeline", p.Name)
		}
	}
}
