// Package manifest describes a cluster as a settings file does, and works out what applying a file should change.
//
// Its invariant is that Merge changes a field only if the file gives it another value than the file that was applied last, and the
// cluster still has that last value. So a file undoes nothing that was done by other means, however often it is applied.
//
// A price is merged with its offer (offers.go, prices.go), and a size and settings with their version (versions.go).
//
// The package has no list of the other fields. It finds them in the types, by their JSON names, so a key that a catalog gains is
// compared, merged and written with no change here. It sees no saved state, and makes no edit. journal/apply.md has the design.
package manifest

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/wire"
)

// Cluster is all that operators have asked of a cluster. Its slices, maps and pointers are never changed in place.
//
// A field with the tag merge:"-" is written to a file, and never compared: it is only for founding, or puts files in order.
type Cluster struct {
	Name string `json:"name" merge:"-"`
	// Revision puts files in order, for those who number them.
	Revision    uint64             `json:"revision,omitempty" merge:"-"`
	Controllers int                `json:"controllers,omitempty" merge:"-"`
	Dispatchers int                `json:"dispatchers,omitempty" merge:"-"`
	Budget      catalog.Money      `json:"budget_usd_per_hour"`
	Demand      Demand             `json:"demand_qps"`
	Pool        map[string]int     `json:"pool,omitempty"`
	InTime      float64            `json:"in_time_target"`
	Protocol    catalog.Protocol   `json:"protocol"`
	InsureZone  bool               `json:"insure_zone"`
	ClientZones catalog.ZoneShares `json:"client_zones,omitempty" merge:"-"`
	Classes     []catalog.Class    `json:"classes"`
	GapCV       float64            `json:"gap_cv"`
	Delay       catalog.Delay      `json:"expected_delay"`
	Floors      []Floor            `json:"floors"`
	// Tenants always has the default tenant, unless that is revoked.
	Tenants []Tenant        `json:"tenants"`
	Catalog catalog.Catalog `json:"catalog"`
	// Models is empty if the cluster serves whichever model its machines run. The first is the default model.
	Models    []Model    `json:"models"`
	Pipelines []Pipeline `json:"pipelines,omitempty"`
}

// Demand is a rate to rent for, or with 0, the most that the budget buys. With Auto the rate is only where to start.
type Demand struct {
	QPS  float64 `json:"qps,omitempty"`
	Auto bool    `json:"auto,omitempty"`
	// None is the demand of a model that only pipelines call. Its QPS of 0 asks for nothing.
	None bool `json:"none,omitempty"`
}

// Tenant is a tenant without its token.
type Tenant struct {
	Name   string  `json:"name"`
	Weight float64 `json:"weight"`
	// Revoked is set only while a file is written, since a file that leaves the default tenant out keeps it.
	Revoked bool `json:"revoked,omitempty"`
}

// Model is one model. It has either a Share of the cluster's demand or a Demand of its own.
type Model struct {
	Name     string  `json:"name"`
	Weights  Weights `json:"version"`
	Share    float64 `json:"share,omitempty"`
	Demand   *Demand `json:"demand_qps,omitempty"`
	MemoryGB float64 `json:"memory_gb,omitempty"`
	MinZones int     `json:"min_zones,omitempty"`
	// Its ModelSettings are for each version that has none of its own.
	wire.ModelSettings
	// Canary, a share of the shoppers, and Bake say how a new version is rolled out. Nil stands for the default.
	Canary *float64       `json:"canary,omitempty"`
	Bake   *time.Duration `json:"bake,omitempty"`
	// LeastAgreement is what its canary is held to.
	LeastAgreement float64 `json:"least_agreement,omitempty"`
	Floors         []Floor `json:"floors"`
	// Each of these four is nil where the model has the cluster's.
	Classes []catalog.Class  `json:"classes,omitempty"`
	GapCV   *float64         `json:"gap_cv,omitempty"`
	Delay   *catalog.Delay   `json:"expected_delay,omitempty"`
	Catalog *catalog.Catalog `json:"catalog,omitempty"`
	// Versions lists only those that have something of their own.
	Versions []Version `json:"versions"`
}

// Version has what one version doesn't take from its Model.
type Version struct {
	Name string `json:"name"`
	// DemandQPS is for the queries that name the version.
	DemandQPS float64 `json:"demand_qps,omitempty"`
	// Shadow is the share of its model's queries that it gets a copy of.
	Shadow   float64          `json:"shadow,omitempty"`
	MemoryGB float64          `json:"memory_gb,omitempty"`
	Catalog  *catalog.Catalog `json:"catalog,omitempty"`
	wire.ModelSettings
}

// Weights has the part of config.WholeWeight that each version is to end with. It leaves out those with none.
type Weights map[string]int

// Heaviest names the version with most weight, and the first by name of several.
func (w Weights) Heaviest() string {
	return slices.MaxFunc(slices.Sorted(maps.Keys(w)), func(a, b string) int { return w[a] - w[b] })
}

// SumOfShares returns what the models' shares are parts of.
func (c *Cluster) SumOfShares() (sum float64) {
	for i := range c.Models {
		sum += c.Models[i].Share
	}
	return sum
}

// Workload returns a model's declared workload, or with nil, the cluster's.
func (c *Cluster) Workload(m *Model) catalog.Workload {
	m = cmp.Or(m, new(Model))
	w := catalog.Workload{Classes: c.Classes, GapCV: *cmp.Or(m.GapCV, &c.GapCV), Delay: *cmp.Or(m.Delay, &c.Delay)}
	if m.Classes != nil {
		w.Classes = m.Classes
	}
	return w
}

// VersionsOf returns each version that a model names, with all that it inherits. The heaviest comes first.
func (c *Cluster) VersionsOf(m *Model) []Version {
	versions := slices.Clone(m.Versions)
	for name := range m.Weights {
		if !slices.ContainsFunc(m.Versions, func(v Version) bool { return v.Name == name }) {
			versions = append(versions, Version{Name: name})
		}
	}
	for i := range versions {
		v := &versions[i]
		v.MemoryGB, v.Catalog = cmp.Or(v.MemoryGB, m.MemoryGB), cmp.Or(v.Catalog, m.Catalog, &c.Catalog)
		v.ModelSettings = cmp.Or(v.ModelSettings, m.ModelSettings)
	}
	slices.SortFunc(versions, func(a, b Version) int {
		return cmp.Or(m.Weights[b.Name]-m.Weights[a.Name], cmp.Compare(a.Name, b.Name))
	})
	return versions
}
