package settings

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/pool"
	"larkspur/internal/control/store"
)

// Pools are the first pools of a cluster with pipelines: one for each model version, or one for all.
type Pools struct {
	// First has the models' demands, and the stages' shares of the time.
	First store.Settings
	List  []PlannedPool
}

// PlannedPool is one of Pools. Its types have their plain names.
type PlannedPool struct {
	ID      catalog.ModelID
	Request plan.Request
	Plan    plan.Plan
}

// PlanPools plans each pool for its demand. A short budget is divided by their floors, with a machine for each while it lasts.
// A quota goes to the pools in their order.
func (s *Cluster) PlanPools(policy string) (*Pools, error) {
	all := &Pools{First: s.FirstVersion(policy, nil)}
	var floors []float64
	needed := 0.0
	all.First.EachPool(func(m *store.Model, v *store.ModelVersion) {
		r := (&pool.Situation{Settings: all.First.PoolSettings(m, v.Tag), Dispatchers: s.Dispatchers}).Request()
		r.Catalog.Types, r.Supply, r.Protocol = catalog.Retagged(r.Catalog.Types, ""), nil, s.Protocol
		r.DemandQPS, r.Grows, r.Staging = m.Planned(all.First.TrafficOf(m), v), s.grows(), all.First.Staging(m)
		floor := r.DemandQPS / max(1, plan.BudgetLimit(r.Catalog, r.Workload, s.Budget))
		floors, needed = append(floors, floor), needed+floor
		all.List = append(all.List, PlannedPool{ID: catalog.ModelID{Model: m.Name, Version: v.Version}, Request: r})
	})
	budget, taken := s.Budget, plan.Pool{}
	for i := range all.List {
		p := &all.List[i]
		p.Request.Catalog.Types = withQuotasLeft(p.Request.Catalog.Types, taken)
		if len(p.Request.Catalog.Types) == 0 {
			return nil, fmt.Errorf("%s: %w: the other models take every machine that the quotas allow %v", s.Origin, plan.ErrNoPool, p.ID)
		}
		cheapest := slices.MinFunc(p.Request.Catalog.Types, func(a, b catalog.Type) int { return cmp.Compare(a.Price, b.Price) })
		p.Request.Budget = max(ScaleMoney(budget, floors[i]/needed), min(budget, cheapest.Price))
		var err error
		p.Plan, err = plan.Solve(p.Request)
		if err != nil {
			return nil, fmt.Errorf("%s: for %v, %w", s.Origin, p.ID, err)
		}
		budget, needed = budget-p.Plan.Price, needed-floors[i]
		for name, n := range p.Plan.Pool {
			taken[name] += n
		}
	}
	return all, nil
}

func withQuotasLeft(types []catalog.Type, taken plan.Pool) (left []catalog.Type) {
	for _, t := range types {
		if t.MaxCount == 0 || t.MaxCount > taken[t.Name] {
			t.MaxCount = max(0, t.MaxCount-taken[t.Name])
			left = append(left, t)
		}
	}
	return left
}

// RatedQPS returns a pipeline's rating on the pools.
func (all *Pools) RatedQPS(p *store.Pipeline) float64 {
	return all.First.PipelineRating(p, func(m *store.Model) float64 {
		headroom := 0.0 // the least of its pools' ratings, as a multiple of their demands
		for _, planned := range all.List {
			if own := planned.Plan.RatedQPS / planned.Request.DemandQPS; all.First.SharesMachines || planned.ID.Model == m.Name {
				headroom = min(own, cmp.Or(headroom, own))
			}
		}
		return headroom * all.First.TrafficOf(m).DemandQPS
	})
}

// Whole returns the pools as one plan, whose rating is the sum of the pipelines'.
func (all *Pools) Whole() plan.Plan {
	whole := all.List[0].Plan
	requests, plans := []plan.Request{all.List[0].Request}, []plan.Plan{whole}
	whole.Pool, whole.RatedQPS = maps.Clone(whole.Pool), 0
	for _, p := range all.List[1:] {
		for name, n := range p.Plan.Pool {
			whole.Pool[name] += n
		}
		whole.Price, whole.Traffic, whole.Short = whole.Price+p.Plan.Price, whole.Traffic+p.Plan.Traffic, whole.Short || p.Plan.Short
		whole.Cells += p.Plan.Cells
		requests, plans = append(requests, p.Request), append(plans, p.Plan)
	}
	whole.Dispatchers = cmp.Or(requests[0].Dispatchers, plan.DispatchersFor(requests, plans))
	whole.Cells = min(whole.Cells, whole.Dispatchers)
	for i := range all.First.Pipelines {
		whole.RatedQPS += all.RatedQPS(&all.First.Pipelines[i])
	}
	whole.LimitQPS *= whole.RatedQPS / all.List[0].Plan.RatedQPS
	return whole
}
