package admin

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/telemetry"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/rollout"
	"larkspur/internal/control/store"
)

// Rollout moves a model's queries to a version. If the cluster lacks the model, the Change must give it a demand.
type Rollout struct {
	Model   string `json:"model"`
	Version string `json:"version"`
	// Catalog is the text of a catalog file with the version's profiles. Without one, it has the present version's.
	Catalog string `json:"catalog,omitempty"`
	// The version gets the share Canary of the queries for BakeSeconds, and then the share To, which is 1 by default.
	Canary      *float64 `json:"canary,omitempty"`
	BakeSeconds *float64 `json:"bake_s,omitempty"`
	To          *float64 `json:"to,omitempty"`
	// DeadlineMS and Products declare a new model's queries. Without them it has the default model's declared workload.
	DeadlineMS float64 `json:"deadline_ms,omitempty"`
	Products   int     `json:"products,omitempty"`
	// Where models share machines, MemoryGB is the version's size and MinZones the fewest zones that the model must serve from.
	// Without them, the model keeps what it has.
	MemoryGB float64 `json:"memory_gb,omitempty"`
	MinZones int     `json:"min_zones,omitempty"`
}

// Rollback returns a model's weights to what they were before its latest rollout.
type Rollback = edits.RollbackEdit

// edit puts a rollout, which may be nil, in the controller's units.
func (r *Rollout) edit(e *edits.Edit) (err error) {
	if r == nil {
		return nil
	}
	canary, to, bake := *cmp.Or(r.Canary, new(rollout.DefaultCanary)), *cmp.Or(r.To, new(1.0)), *cmp.Or(r.BakeSeconds, new(rollout.DefaultBake.Seconds()))
	outOfRange := func(share float64) bool { return share < 0 || share > 1 }
	switch {
	case outOfRange(canary) || outOfRange(to):
		return errors.New("a version's share of the queries must be from 0 to 100%")
	case bake < 0 || bake > rollout.MaxBake.Seconds():
		return fmt.Errorf("the time to bake must be from 0 to %v", rollout.MaxBake)
	case r.DeadlineMS != 0 && (r.DeadlineMS < float64(wire.MinDeadline.Milliseconds()) || r.DeadlineMS > float64(wire.MaxDeadline.Milliseconds())):
		return fmt.Errorf("the deadline must be from %v to %v", wire.MinDeadline, wire.MaxDeadline)
	case r.Products < 0 || r.Products > wire.MaxProducts:
		return fmt.Errorf("a query has 1 to %d products", wire.MaxProducts)
	}
	e.Rollout = &edits.RolloutEdit{
		ModelID: catalog.ModelID{Model: r.Model, Version: r.Version}, Canary: rollout.WeightOf(canary), Weight: rollout.WeightOf(to),
		Bake: time.Duration(bake * float64(time.Second)), Deadline: time.Duration(r.DeadlineMS * float64(time.Millisecond)), Products: r.Products,
		Footprint: store.Footprint{MemoryGB: r.MemoryGB, MinZones: r.MinZones}, EvenIfProven: r.Canary != nil,
	}
	if r.Catalog != "" {
		e.Rollout.Catalog, err = catalog.Parse("the catalog", []byte(r.Catalog))
	}
	return err
}

func (s *Service) models(types []telemetry.Type, copies map[catalog.ModelID]*telemetry.Copies) []telemetry.Model {
	c, models := s.Config(), []telemetry.Model{}
	spent, machines, serving := c.SpendByTag(), map[string]int{}, map[string]int{}
	for _, t := range types {
		machines[catalog.TagOf(t.Name)] += t.Machines
		spent[catalog.TagOf(t.Name)] += catalog.Money(math.Round(float64(t.Own) * t.PriceUSD * float64(catalog.Dollar)))
		serving[catalog.TagOf(t.Name)] += t.Serving
	}
	for i := range c.Settings.Models {
		m := &c.Settings.Models[i]
		if m.Open() {
			continue // the cluster's own figures are its
		}
		traffic := c.Settings.TrafficOf(m)
		model := telemetry.Model{
			Name: m.Name, Aliases: m.Aliases, DemandQPS: traffic.DemandQPS, AutoDemand: traffic.FollowsLoad(), RatedQPS: c.ModelRating(m),
			Workload: telemetry.SumUp(&traffic.Workload), MinZones: m.MinZones,
		}
		if r := m.Rollout; r.Phase != "" {
			model.Rollout = &telemetry.Rollout{Version: r.Version, Phase: string(r.Phase), Detail: s.RolloutDetail(m)}
		}
		for j := range m.Versions {
			v := &m.Versions[j]
			id := catalog.ModelID{Model: m.Name, Version: v.Version}
			version := telemetry.ModelVersion{
				Version: v.Version, Weight: float64(v.Weight) / config.WholeWeight, Goal: float64(v.Goal) / config.WholeWeight, Retired: v.Retired,
				DemandQPS: v.DemandQPS, RatedQPS: c.VersionRating(v).QPS, USD: spent[v.Tag].USD(),
				VersionRates: s.meter.Rates(id), Recent: s.meter.RecentTraffic(id, s.env.Now()), Shadow: s.meter.RecentShadow(id, m.ShadowOf(v)),
			}
			version.Machines, version.Serving = machines[v.Tag], serving[v.Tag]
			if c.Settings.SharesMachines {
				version.Machines = c.VersionRating(v).Healthy.Machines()
				version.Serving = version.Machines
				version.Copies = cmp.Or(copies[id], new(telemetry.Copies))
				version.Copies.MemoryGB = v.MemoryGB
			}
			model.Versions = append(model.Versions, version)
		}
		models = append(models, model)
	}
	var bill catalog.Money
	for _, price := range spent {
		bill += price
	}
	divideBill(models, bill.USD())
	telemetry.RankModels(models)
	return models
}

// divideBill gives each version its share of what all the machines cost. Versions on shared machines pay by the products a second
// that they are rated for.
func divideBill(models []telemetry.Model, usd float64) {
	products := 0.0
	for _, m := range models {
		for _, v := range m.Versions {
			products += v.RatedQPS * m.Workload.MeanSize
		}
	}
	for _, m := range models {
		for i := range m.Versions {
			v := &m.Versions[i]
			if v.Copies != nil && products > 0 {
				v.USD = usd * v.RatedQPS * m.Workload.MeanSize / products
			}
			if usd > 0 {
				v.BillShare = v.USD / usd
			}
		}
	}
}
