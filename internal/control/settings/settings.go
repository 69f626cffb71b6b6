// Package settings reads what an operator says of a cluster, to found it or to apply to it: its catalog, budget, demand, classes of
// queries, models, pipelines and tenants.
package settings

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/schedule"
	"larkspur/internal/control/manifest"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/store"
)

// Cluster is a checked file with every default filled in and every path resolved. It survives a trip through JSON.
type Cluster struct {
	Name    string          `json:"name"`
	Catalog catalog.Catalog `json:"catalog"`
	Budget  catalog.Money   `json:"budget"`
	// DemandQPS is the rate to rent for, or 0 for the most that the budget buys. Under AutoDemand it is where to start.
	DemandQPS  float64         `json:"demand_qps,omitempty"`
	AutoDemand bool            `json:"auto_demand,omitempty"`
	Floors     schedule.Floors `json:"floors,omitempty"`
	// InTime is the share of queries in time to aim for, or 0 for the default.
	InTime float64 `json:"in_time_target,omitempty"`
	// Pool is a fixed mix, or nil for the planner's.
	Pool        plan.Pool        `json:"pool,omitempty"`
	Controllers int              `json:"controllers"`
	Dispatchers int              `json:"dispatchers,omitempty"` // 0 leaves it to the planner
	Workload    catalog.Workload `json:"workload"`
	// Protocol is how most queries arrive. The plan has dispatchers enough for it.
	Protocol catalog.Protocol `json:"protocol,omitempty"`
	Tenants  config.Tenants   `json:"tenants,omitempty"`
	// ClientZones has each zone's share of the load at the start, or is nil if callers have no zones.
	ClientZones catalog.ZoneShares `json:"client_zones,omitempty"`
	// InsureZone is as in plan.Request.
	InsureZone bool `json:"insure_zone,omitempty"`
	// FirstModels share the demand. Without any, the cluster serves whichever one model its machines run.
	FirstModels []store.ModelShare `json:"first_models,omitempty"`
	// OwnModels has again those of them that have more of their own than a share and a footprint.
	OwnModels []manifest.Model    `json:"own_models,omitempty"`
	Pipelines []manifest.Pipeline `json:"pipelines,omitempty"`
	Revision  uint64              `json:"revision,omitempty"`
	// BuiltInCatalogs says that every catalog of the file is a built-in one. Those describe no real model, so they ask for
	// simulated machines.
	BuiltInCatalogs bool `json:"built_in_catalogs,omitempty"`
	// running says that the file is for a running cluster. Its leader then judges the budget, since only it knows the machines.
	running bool
	// Origin is the place in the file that decides the pool, for messages.
	Origin string `json:"origin,omitempty"`
}

// Request asks the planner for the cluster's first pool.
func (s *Cluster) Request(policy string) plan.Request {
	return plan.Request{
		Reserve: plan.FirstReserve(policy),
		Catalog: &s.Catalog, Workload: &s.Workload, Policy: policy, Dispatchers: s.Dispatchers, Protocol: s.Protocol,
		Budget: s.Budget, DemandQPS: s.DemandQPS, Pool: s.Pool, Grows: s.grows(),
		ClientZones: s.ClientZones, InsureZone: s.InsureZone, Sharing: s.sharing(),
	}
}

func (s *Cluster) grows() bool {
	return s.AutoDemand || slices.ContainsFunc(s.Pipelines, func(p manifest.Pipeline) bool { return p.Demand.Auto })
}

// SetProtocol sets the protocol, and the delay that goes with it unless the file has declared another.
func (s *Cluster) SetProtocol(p catalog.Protocol) {
	if w := &s.Workload; w.Delay == plan.StockDelay(s.Protocol, w) {
		if delay := plan.StockDelay(p, w); plan.CheckDelayed(&s.Catalog, w.ShortestDeadline(), delay) == nil {
			w.Delay = delay
		}
	}
	s.Protocol = p
}

// Plan returns the cluster's first pool, or with pipelines, all of them as one. Its errors give the place in the file.
func (s *Cluster) Plan(policy string) (plan.Plan, error) {
	if len(s.Pipelines) > 0 {
		pools, err := s.PlanPools(policy)
		if err != nil {
			return plan.Plan{}, err
		}
		return pools.Whole(), nil
	}
	p, err := plan.Solve(s.Request(policy))
	if errors.Is(err, plan.ErrNoPool) {
		err = fmt.Errorf("%s: %w", s.Origin, err)
	}
	p.LimitTo(p.Relay.Rating(p.Layout, &s.Catalog, &s.Workload))
	return p, err
}

// CheckScale returns an error unless f is a value that --scale may have.
func CheckScale(f float64) error {
	const minScale, maxScale = 1e-6, 1000.0
	if !(f >= minScale && f <= maxScale) {
		return fmt.Errorf("--scale must be from %f to %.0f, and is %v", minScale, maxScale, f)
	}
	return nil
}

// Scale returns a copy with the budget, demand, floors, pool, quotas and number of dispatchers multiplied by f > 0.
func (s *Cluster) Scale(f float64) *Cluster {
	out := *s
	out.Budget, out.DemandQPS, out.Catalog = ScaleMoney(s.Budget, f), s.DemandQPS*f, ScaleQuotas(s.Catalog, f)
	out.Dispatchers = max(scaleCount(s.Dispatchers, f), min(s.Dispatchers, 2))
	out.Floors = slices.Clone(s.Floors)
	for i := range out.Floors {
		out.Floors[i].QPS *= f
	}
	out.OwnModels, out.Pipelines = scaleModels(s.OwnModels, f), scalePipelines(s.Pipelines, f)
	out.Pool = maps.Clone(s.Pool)
	for name, n := range s.Pool {
		out.Pool[name] = scaleCount(n, f)
	}
	return &out
}

// ScaleMoney multiplies an amount by f.
func ScaleMoney(m catalog.Money, f float64) catalog.Money {
	return catalog.Money(math.Round(float64(m) * f))
}

// ScaleQuotas returns a copy of a catalog with each type's quota multiplied by f.
func ScaleQuotas(c catalog.Catalog, f float64) catalog.Catalog {
	c.Types = slices.Clone(c.Types)
	for i := range c.Types {
		c.Types[i].MaxCount = scaleCount(c.Types[i].MaxCount, f)
	}
	return c
}

// scaleCount never rounds a count down to 0, which would mean that there is none, or no limit.
func scaleCount(n int, f float64) int {
	if n == 0 {
		return 0
	}
	return max(1, int(math.Round(float64(n)*f)))
}

// DispatcherCores returns the most cores that each dispatcher can use at once.
func (s *Cluster) DispatcherCores() int {
	return plan.Relay{Protocol: s.Protocol}.Threads(&s.Catalog, &s.Workload)
}

// ZoneOf returns the zone in which the plan puts the dispatcher, registrar or controller with an index.
func (s *Cluster) ZoneOf(role node.Role, index int) string {
	if role == node.Dispatcher {
		return plan.DispatcherZones(&s.Catalog, s.ClientZones, index+1)[index]
	}
	return plan.QuorumZone(&s.Catalog, index)
}
