package config

import (
	"fmt"
	"math"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
)

// MaxStages bounds the stages of a pipeline.
const MaxStages = 4

// Pipeline is a name that callers use like a model's. Its stages score a query one after another, under one deadline and one ID.
// No model has its name, and its stages and its fallback name models, never pipelines.
type Pipeline struct {
	Name     string        `json:"name"`
	Deadline time.Duration `json:"deadline"` // of a stock request that names none
	Stages   []Stage       `json:"stages"`   // 1 to MaxStages
	// Fallback names the model that answers in place of a stage that is refused, is late or fails, or is empty. If that model has
	// scored an earlier stage, those scores answer, and nothing more is called. Otherwise it gets the rows of the stage.
	Fallback string `json:"fallback,omitempty"`
	// TopK is how many of the best products an answer has, unless the caller asks for a number. 0 stands for all that are scored last.
	TopK int `json:"top_k,omitempty"`
	// PerRow names its tensors that have a row for each product, and PerQuery all the others. With no PerRow, it takes only ranking queries.
	PerRow   []string `json:"per_row,omitempty"`
	PerQuery []string `json:"per_query,omitempty"`
}

// TakesTensors reports whether callers send it the tensors that it lists, and no ranking query.
func (p *Pipeline) TakesTensors() bool { return len(p.PerRow) > 0 }

// Products returns the length of the list in a query with those inputs, or why they are no query for the pipeline.
func (p *Pipeline) Products(inputs []tensor.Tensor) (int, error) {
	var first *tensor.Tensor
	for i := range inputs {
		switch t := &inputs[i]; {
		case slices.Contains(p.PerQuery, t.Name):
		case !slices.Contains(p.PerRow, t.Name):
			return 0, fmt.Errorf("there is no input %.64q; the pipeline's per_row has %q, and its per_query %q", t.Name, p.PerRow, p.PerQuery)
		case t.Rows() < 1 || t.Rows() > wire.MaxProducts:
			return 0, fmt.Errorf("input %q is in the pipeline's per_row, so it needs 1 to %d rows, and has shape %v", t.Name, wire.MaxProducts, t.Shape)
		case first == nil:
			first = t
		case t.Rows() != first.Rows():
			return 0, fmt.Errorf("inputs %q and %q are in the pipeline's per_row, and have %d and %d rows", first.Name, t.Name, first.Rows(), t.Rows())
		}
	}
	if first == nil {
		return 0, fmt.Errorf("the query has none of the inputs in the pipeline's per_row, %q", p.PerRow)
	}
	return first.Rows(), nil
}

// Read is Products for a whole query, whose outputs must be listed too.
func (p *Pipeline) Read(inputs []tensor.Tensor, outputs []string) (products int, err error) {
	for _, name := range outputs {
		if !IsAlwaysGiven(name) && !slices.Contains(p.PerRow, name) && !slices.Contains(p.PerQuery, name) {
			return 0, fmt.Errorf("the pipeline gives no output %.64q, since its per_row and per_query don't list it", name)
		}
	}
	return p.Products(inputs)
}

// IsAlwaysGiven reports whether an output is one that a pipeline makes itself.
func IsAlwaysGiven(output string) bool { return output == tensor.Scores || output == tensor.Positions }

// Stage is one step of a Pipeline. The version that scores it is the shopper's, as for a query that names the model.
type Stage struct {
	Model string `json:"model"`
	// Best is how many of the previous stage's best products it scores. It is 0 in the first stage, which scores the whole list.
	Best int `json:"best,omitempty"`
	// Least is how far Best may shrink in an overload. 0 stands for Best.
	Least int `json:"least,omitempty"`
	// Score names the output that ranks the products. Like ScoreInput, it needs the pipeline's PerRow. It may be empty if the model has only one, or one named "scores".
	Score string `json:"score,omitempty"`
	// ScoreInput, if it is set, names an input that gets the previous stage's scores, and that callers don't send.
	ScoreInput string `json:"score_input,omitempty"`
	// Share is its part of a query's deadline. The shares sum to 1. No file gives them: see Divide.
	Share float64 `json:"share"`
}

// Target is the wire.Query.ModelVersion of its queries.
func (p *Pipeline) Target() uint64 { return wire.Target(p.Name, "") }

// Rows returns how many products a stage scores, of a list with that many.
func (p *Pipeline) Rows(stage, listed int) int {
	for _, s := range p.Stages[1 : stage+1] {
		listed = min(listed, s.Best)
	}
	return listed
}

// Time returns a stage's part of a deadline.
func (p *Pipeline) Time(stage int, deadline time.Duration) time.Duration {
	return time.Duration(math.Round(p.Stages[stage].Share * float64(deadline)))
}

// Uses reports whether a stage or the fallback names the model.
func (p *Pipeline) Uses(model string) bool {
	return p.Fallback == model || slices.ContainsFunc(p.Stages, func(s Stage) bool { return s.Model == model })
}

// timeSteps is the grain of the shares: each is a whole number of twentieths.
const timeSteps = 20

// Divide sets the stages' shares, in a new slice. typesOf gives the profiles of a model, and the workload is what callers send.
//
// More time lets a stage run longer batches, and on cheaper types. So Divide takes the shares with the least sum of
//
//	cost = rows × price ÷ products a second, on the stage's cheapest type, in batches of (time − path) ÷ 2
//
// A batch gets half, since a query waits for one batch and runs in the next. Each stage's cost is raised by path ÷ time of what
// all stages cost together. That is about the share of queries which delays make late, and a late one wastes every stage.
func (p *Pipeline) Divide(w *catalog.Workload, typesOf func(model string) []catalog.Type) {
	p.Stages = slices.Clone(p.Stages)
	deadline, path := w.ShortestDeadline(), 4*w.Delay.Hop()+w.Delay.Jitter
	costs, all := make([][timeSteps + 1]float64, len(p.Stages)), 0.0
	for i, s := range p.Stages {
		types, rows := typesOf(s.Model), float64(p.Rows(i, int(math.Ceil(w.MeanSize()))))
		for steps := range costs[i] {
			costs[i][steps] = leastCost(types, rows, (deadline*time.Duration(steps)/timeSteps-path)/2)
		}
		all += costs[i][timeSteps]
	}
	for i := range costs {
		for steps := 1; steps <= timeSteps; steps++ {
			costs[i][steps] += all * float64(path) * timeSteps / float64(deadline) / float64(steps)
		}
	}
	best, _ := cheapest(costs, timeSteps)
	for i := range p.Stages {
		p.Stages[i].Share = 1 / float64(len(p.Stages)) // if no shares let every stage finish
		if best != nil {
			p.Stages[i].Share = float64(best[i]) / timeSteps
		}
	}
}

// leastCost returns what a query of that many rows costs on the cheapest type, or infinity if none has a batch that is short enough.
func leastCost(types []catalog.Type, rows float64, batch time.Duration) float64 {
	least := math.Inf(1)
	for i := range types {
		t := &types[i]
		rate := t.Limit(batch, rows)
		if t.Whole { // a batch is one query
			took := t.Time(int(rows), 1)
			rate = float64(t.Slots) * t.SustainedShare() * rows / took.Seconds()
			if took > batch {
				continue
			}
		}
		if rate > 0 {
			least = min(least, rows*float64(max(t.Price, 1))/rate)
		}
	}
	return least
}

// cheapest deals out the steps, at least one to each stage. It returns nil if every way costs infinity.
func cheapest(costs [][timeSteps + 1]float64, steps int) (best []int, least float64) {
	least = math.Inf(1)
	if len(costs) == 1 {
		if costs[0][steps] < least {
			return []int{steps}, costs[0][steps]
		}
		return nil, least
	}
	for own := 1; own < steps; own++ {
		if rest, cost := cheapest(costs[1:], steps-own); cost+costs[0][own] < least {
			best, least = append([]int{own}, rest...), cost+costs[0][own]
		}
	}
	return best, least
}

// Pipeline returns the pipeline with that name, or nil.
func (r *Routes) Pipeline(name string) *Pipeline {
	if i := slices.IndexFunc(r.Pipelines, func(p Pipeline) bool { return p.Name == name }); i >= 0 {
		return &r.Pipelines[i]
	}
	return nil
}

// PipelineUsage counts the queries that named one pipeline, as they end. Duplicates and invalid ones are left out.
// Each call that a stage makes is also counted as a query of its model, by the cell that gets it, with the stage's part of the deadline.
type PipelineUsage struct {
	Name string `json:"name"`
	// Offered has the queries as callers sent them. Its Model is empty, and Missed counts all that aren't InTime.
	Offered  []Offered `json:"offered,omitempty"`
	Queries  uint64    `json:"queries"`
	Products uint64    `json:"products"`
	// InTime counts the answers in time that are what the stages define. Shrunk counts those in time for which a stage scored
	// fewer products, and FellBack those in time that the fallback gave. No query counts in two of them.
	InTime   uint64    `json:"in_time"`
	Shrunk   uint64    `json:"shrunk,omitempty"`
	FellBack uint64    `json:"fell_back,omitempty"`
	Refused  uint64    `json:"refused,omitempty"` // as overloaded
	Latency  Latencies `json:"latency,omitzero"`
}

// Add adds the counts of another, but for Offered.
func (u *PipelineUsage) Add(other *PipelineUsage) {
	u.Queries, u.Products, u.InTime = u.Queries+other.Queries, u.Products+other.Products, u.InTime+other.InTime
	u.Shrunk, u.FellBack, u.Refused = u.Shrunk+other.Shrunk, u.FellBack+other.FellBack, u.Refused+other.Refused
	u.Latency.Add(other.Latency)
}
