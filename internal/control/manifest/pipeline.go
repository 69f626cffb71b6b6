package manifest

import (
	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
)

// Pipeline is a config.Pipeline as a file has it. Its stages have no Share, since the leader decides those.
type Pipeline struct {
	Name     string         `json:"name"`
	Stages   []config.Stage `json:"stages"`
	Fallback string         `json:"fallback,omitempty"`
	TopK     int            `json:"top_k,omitempty"`
	PerRow   []string       `json:"per_row,omitempty"`
	PerQuery []string       `json:"per_query,omitempty"`
	// Demand is never 0, which for a cluster would be the most that the budget buys.
	Demand Demand  `json:"demand_qps"`
	Floors []Floor `json:"floors"`
	// Classes is nil where its callers send the cluster's.
	Classes []catalog.Class `json:"classes,omitempty"`
}

// ClassesOf returns the queries that a pipeline's callers send.
func (c *Cluster) ClassesOf(p *Pipeline) []catalog.Class {
	if p.Classes != nil {
		return p.Classes
	}
	return c.Classes
}
