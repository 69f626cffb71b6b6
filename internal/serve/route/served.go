package route

import (
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
)

// Served is the model versions that the dispatchers have announced to a router. It keeps the last while there are none.
type Served struct {
	models []wire.Model
	away   []wire.Model // kept only for an open model
	until  time.Duration
	// byModel has each model's part of them under the routes, so that no query reads every model.
	byModel map[string]Choice
	routes  *config.Routes
}

// Choice returns what a query may be scored by. It looks at the router's news every wire.PingEvery.
func (s *Served) Choice(r *Router, model, version string) Choice {
	if now := r.env.Now(); now >= s.until {
		if models := slices.Concat(slices.Collect(maps.Values(r.Models()))...); len(models) > 0 {
			slices.SortStableFunc(models, compareModels)
			next := Served{models: slices.Compact(models), until: now + wire.PingEvery}
			if routes := r.Routes(); routes != nil && routes.Model("") != nil && routes.Model("").Open() {
				next.away = Away(next.models, s.models, s.away)
			}
			*s = next
		}
	}
	return s.choice(r.Routes(), model, version)
}

// choice is Choice for routes that may be nil.
func (s *Served) choice(routes *config.Routes, model, version string) Choice {
	c, known := s.byModel[model]
	if routes != s.routes {
		s.routes, s.byModel, known = routes, nil, false
	}
	if !known {
		c = Choice{Model: model, Away: s.away}
		if routes != nil {
			c.Listed, c.Pipeline = routes.Model(model), routes.Pipeline(model)
		}
	}
	if !known && (c.Listed != nil || c.Pipeline != nil) {
		if s.byModel == nil {
			s.byModel = map[string]Choice{}
		}
		if c.Listed != nil {
			c.Served = slices.Clone(Candidates(s.models, c.Listed, ""))
		}
		s.byModel[model] = c
	}
	c.Version, c.Served = version, ForCallers(c.Served, c.Listed, version)
	return c
}
