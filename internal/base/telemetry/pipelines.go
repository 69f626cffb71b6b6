package telemetry

import (
	"time"

	"larkspur/internal/base/config"
)

// Pipeline is one pipeline. Each call that it makes also counts as a query of that stage's model, and so of the cluster.
type Pipeline struct {
	Name       string         `json:"name"`
	Stages     []config.Stage `json:"stages"`
	Fallback   string         `json:"fallback,omitempty"`
	TopK       int            `json:"top_k,omitempty"`
	DemandQPS  float64        `json:"demand_qps"`
	AutoDemand bool           `json:"auto_demand"`
	RatedQPS   float64        `json:"rated_qps"`
	Recent     RecentPipeline `json:"recent"`
}

// RecentPipeline is a pipeline's last half minute.
type RecentPipeline struct {
	// Its Missed counts the queries that got no full answer in time. Those include the next three.
	RecentTraffic
	// Shrunk and FellBack count the answers in time for which a stage scored fewer products, and those that the fallback gave.
	Shrunk   uint64 `json:"shrunk"`
	FellBack uint64 `json:"fell_back"`
	Refused  uint64 `json:"refused"`
}

// pipelineCounts sums summaries by pipeline.
type pipelineCounts = map[string]config.PipelineUsage

// addPipelines returns the counts, which may have been nil.
func addPipelines(counts pipelineCounts, usage ...config.PipelineUsage) pipelineCounts {
	for i := range usage {
		if counts == nil {
			counts = pipelineCounts{}
		}
		sum := counts[usage[i].Name]
		sum.Name = usage[i].Name
		sum.Add(&usage[i])
		counts[sum.Name] = sum
	}
	return counts
}

// RecentPipeline returns a pipeline's recent traffic. Call Advance first.
func (m *Meter) RecentPipeline(name string, now time.Duration) RecentPipeline {
	var sum config.PipelineUsage
	for _, s := range m.spells {
		u := s.pipelines[name]
		sum.Add(&u)
	}
	whole := config.VersionUsage{Queries: sum.Queries, InTime: sum.InTime, Latency: sum.Latency}
	return RecentPipeline{m.recently(&whole, now), sum.Shrunk, sum.FellBack, sum.Refused}
}
