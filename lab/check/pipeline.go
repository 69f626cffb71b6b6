package check

import (
	"cmp"
	"math"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/store"
	"larkspur/lab/record"
	"larkspur/lab/scenario"
)

// A run with a pipeline is judged as if the pipeline were one model, whose rating is the pipeline's. Only the limit of some machines
// is worked out another way: it is the load at which the first of the models' pools is full.

// modelPool is the machines of one of a pipeline's models, or of all if they share machines.
type modelPool struct {
	model  string // empty if they share
	actual *catalog.Catalog
	// stages are those that it scores.
	stages   []int
	pipeline *store.Pipeline
	// own is its models' own demands, as a multiple of the pipeline's. Nobody sends those queries, but their machines aren't the pipeline's.
	own        float64
	ownClasses []catalog.Class
}

// poolsOf returns nil for a scenario without a pipeline. The stages' shares of the time are those that the run starts with.
func poolsOf(s *scenario.Scenario) (pools []modelPool) {
	if s.Pipeline() == nil {
		return nil
	}
	first := s.FirstVersion("", nil)
	pipeline := &first.Pipelines[0]
	for i := range first.Models {
		m := &first.Models[i]
		if i == 0 || !first.SharesMachines {
			pools = append(pools, modelPool{actual: &s.Actual, pipeline: pipeline})
		}
		p, t := &pools[len(pools)-1], first.TrafficOf(m)
		if !first.SharesMachines {
			p.model = m.Name
		}
		if m.Heaviest().Profiled {
			p.actual = new(first.CatalogOf(m, m.Heaviest()))
		}
		if own := t.DirectQPS() / pipeline.Traffic.DemandQPS; own > 0 {
			p.own, p.ownClasses = p.own+own, append(p.ownClasses, scaled(t.DirectWorkload().Classes, own)...)
		}
		for stage := range pipeline.Stages {
			if pipeline.Stages[stage].Model == m.Name {
				p.stages = append(p.stages, stage)
			}
		}
	}
	return pools
}

func scaled(classes []catalog.Class, by float64) []catalog.Class {
	classes = slices.Clone(classes)
	for i := range classes {
		classes[i].Share *= by
	}
	return classes
}

// sent returns the mix of the pool's calls, and how many it gets for each of the callers' queries. With most, it leaves out all that
// could make a limit too low: the models' own demands, and the division of the time.
func (p *modelPool) sent(classes []catalog.Class, most bool) (mix []catalog.Class, calls float64) {
	calls = float64(len(p.stages))
	for _, stage := range p.stages {
		for _, c := range classes {
			sizes := slices.Clone(c.Sizes)
			for i := range sizes {
				sizes[i].Products = p.pipeline.Rows(stage, sizes[i].Products)
			}
			if !most {
				c.Deadline = p.pipeline.Time(stage, c.Deadline)
			}
			mix = append(mix, catalog.Class{Share: c.Share, Deadline: c.Deadline, Sizes: sizes})
		}
	}
	if !most {
		mix, calls = append(mix, p.ownClasses...), calls+p.own
	}
	return scaled(mix, 1/calls), calls
}

// modelsOfMachines names the model that each machine was rented for, unless it is shared.
func modelsOfMachines(versions History) map[string]string {
	models := map[string]string{}
	for i := range versions {
		for _, g := range versions[i].Pool {
			for _, name := range g.Machines {
				models[name] = catalog.ParseModelID(catalog.TagOf(g.Type)).Model
			}
		}
	}
	return models
}

// of returns the machines of one model.
func (c census) of(model string) census {
	own := census{}
	for k, count := range c {
		if k.model == model {
			own[k] = count
		}
	}
	return own
}

// least returns the least that a function gives for the pools that score some stage.
func (fl *fleet) least(of func(*modelPool) float64) float64 {
	least := math.Inf(1)
	for i := range fl.pools {
		if p := &fl.pools[i]; len(p.stages) > 0 {
			least = min(least, of(p))
		}
	}
	return least
}

// pipelineLimit is limit, or with most, highLimit.
func (fl *fleet) pipelineLimit(c census, classes []catalog.Class, most bool) float64 {
	return fl.least(func(p *modelPool) float64 {
		mix, calls := p.sent(classes, most)
		if most {
			return (&fleet{actual: p.actual}).highLimit(c.of(p.model), mix) / calls
		}
		return (&fleet{actual: p.actual}).limit(c.of(p.model), mix) / calls
	})
}

// leastRating returns minRating for some machines with a limit, or 0 if they are too few. Of a pipeline's pools, the least counts.
func (fl *fleet) leastRating(c census, limit float64, classes []catalog.Class) float64 {
	switch {
	case fl.pools != nil:
		return fl.least(func(p *modelPool) float64 {
			mix, calls := p.sent(classes, false)
			return new(fleet).leastRating(c.of(p.model), limit*calls, mix)
		})
	case c.machines() < minMachines:
		return 0
	}
	return minRating(limit, classes)
}

// eachPool returns the fleet once for each pool that scores a stage, as if the others had no limit.
func (fl *fleet) eachPool() (views []*fleet) {
	for _, p := range fl.pools {
		if len(p.stages) > 0 {
			view := *fl
			view.pools = []modelPool{p}
			views = append(views, &view)
		}
	}
	if views == nil {
		return []*fleet{fl}
	}
	return views
}

// has reports whether a machine is in one of the fleet's pools.
func (fl *fleet) has(r *record.Rental) bool {
	return fl.pools == nil || slices.ContainsFunc(fl.pools, func(p modelPool) bool { return p.model == fl.models[r.Machine] })
}

// bestForPipeline is market.best. Each pool has the part of the budget and the quotas that its work is of all the pools'.
func (m *market) bestForPipeline(unspent catalog.Money, classes []catalog.Class) float64 {
	prices, sum := map[*modelPool]float64{}, 0.0 // of a query, where no quota binds
	offered := func(p *modelPool, quotaShare float64) *catalog.Catalog {
		c := new(catalog.Catalog)
		for _, t := range m.types {
			limited := t.MaxCount > 0 && quotaShare > 0
			t.MaxCount = int(quotaShare * float64(t.MaxCount))
			if profile := p.actual.Type(t.Name); profile != nil && (t.MaxCount > 0 || !limited) {
				t.TakeProfile(profile)
				c.Types = append(c.Types, t)
			}
		}
		return c
	}
	limit := func(p *modelPool, c *catalog.Catalog, budget catalog.Money) float64 {
		mix, calls := p.sent(classes, false)
		if len(c.Types) == 0 {
			return 0
		}
		return plan.BudgetLimit(c, shortened(mix, m.delay), budget) / calls
	}
	for i := range m.fleet.pools {
		p := &m.fleet.pools[i]
		prices[p] = 1 / cmp.Or(limit(p, offered(p, 0), m.budget), 1)
		sum += prices[p]
	}
	return m.fleet.least(func(p *modelPool) float64 {
		part := prices[p] / sum
		return limit(p, offered(p, part), catalog.Money(part*float64(m.budget-unspent*catalog.Money(len(prices)))))
	})
}

// dispatcherLimit returns the queries a second that one dispatcher can carry, if each makes a call for every stage.
func (fl *fleet) dispatcherLimit(protocol catalog.Protocol, classes []catalog.Class) float64 {
	if fl.pools == nil {
		return dispatcherLimit(protocol, classes)
	}
	seconds := 0.0
	for i := range fl.pools {
		if mix, calls := fl.pools[i].sent(classes, true); calls > 0 {
			seconds += calls / dispatcherLimit(protocol, mix)
		}
	}
	return 1 / seconds
}
