// Package scenario reads a test: a cluster's settings, plus its traffic and what goes wrong.
package scenario

import (
	"fmt"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/settings"
	"larkspur/lab/cloud"
)

// Scenario is a checked file with every default filled in and every path resolved. It survives a trip through JSON.
type Scenario struct {
	settings.Cluster
	Seed uint64 `json:"seed"`
	// Actual is how the machines really behave. It has Catalog's types in the same order, and equals it unless the file
	// has actual_catalog. Only simulated machines may be given it.
	Actual   catalog.Catalog `json:"actual"`
	Clients  Population      `json:"clients"`
	Shoppers Population      `json:"shoppers"`
	// Models is nil for one model.
	Models *Models `json:"models,omitempty"`
	// TopK is how many of their best products the callers ask for, or 0 if they don't say.
	TopK int `json:"top_k,omitempty"`
	// TimedIDs has the callers send IDs that carry their time. It is off because stock callers' IDs are plain unless they are told otherwise,
	// and those cost the registrars more. Turn it on to measure callers that use timed ones. See journal/timed-ids.md.
	TimedIDs bool `json:"timed_ids,omitempty"`
	// Cloud has the habits of a real cloud, or is nil for a cloud without any.
	Cloud *cloud.Habits `json:"cloud,omitempty"`
	// Traffic has the share of the load of each tenant that has some.
	Traffic map[string]float64 `json:"traffic,omitempty"`
	// ClientTenants names the tenant of each of AllClients, for readers of a record. It is set only with tenants.
	ClientTenants []string `json:"client_tenants,omitempty"`
	Load          Load     `json:"load"`
	Events        []Event  `json:"events,omitempty"` // in order of time
	// Tolerance, if it is set, is how far a real model's outputs may be from a direct call's. Otherwise bench measures that.
	Tolerance *float64 `json:"tolerance,omitempty"`
}

// Population is a set in which member k, counted from 1, has a share proportional to 1/k^Zipf.
type Population struct {
	Count int     `json:"count"`
	Zipf  float64 `json:"zipf"`
}

// Scale returns a copy with every budget, demand, rate, pool, quota, token bucket and number of dispatchers multiplied by f > 0.
func (s *Scenario) Scale(f float64) *Scenario {
	out := *s
	out.Cluster, out.Actual = *s.Cluster.Scale(f), settings.ScaleQuotas(s.Actual, f)
	out.Cloud = s.Cloud.Scale(f)
	out.Load = slices.Clone(s.Load)
	for i := range out.Load {
		out.Load[i].QPS *= f
	}
	out.Events = slices.Clone(s.Events)
	for i, e := range out.Events {
		if e.Flood != nil {
			out.Events[i].Flood = new(*e.Flood)
			out.Events[i].Flood.QPS *= f
		}
		if e.Budget != nil {
			out.Events[i].Budget = &Budget{settings.ScaleMoney(e.Budget.Budget, f)}
		}
	}
	return &out
}

// Check guards those who are given a scenario as JSON, such as the readers of a record, against an index or a count that
// no file could have had.
func (s *Scenario) Check() error {
	count := s.ModelCount()
	if count < 1 || count > MaxModels {
		return fmt.Errorf("a run needs 1 to %d models, and this one has %d", MaxModels, count)
	}
	if p := s.Pipeline(); p != nil && !s.canRunPipeline() {
		return fmt.Errorf("no cluster could have had the pipeline %s", p.Name)
	}
	for _, e := range s.Events {
		var named []int
		if e.Flood != nil {
			named = []int{e.Flood.Model}
		} else if e.SwapShares != nil {
			named = e.SwapShares.Models[:]
		}
		if slices.ContainsFunc(named, func(index int) bool { return index < 0 || index >= count }) {
			return fmt.Errorf("the event at %v names a model that the run lacks", e.At)
		}
		if e.ClientZones != nil && s.ClientZones == nil {
			return fmt.Errorf("the event at %v moves callers that have no zones", e.At)
		}
	}
	return nil
}
