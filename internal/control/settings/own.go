package settings

import (
	"math"
	"reflect"
	"slices"
	"strconv"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/input"
	"larkspur/internal/control/manifest"
	"larkspur/internal/control/rollout"
	"larkspur/internal/control/store"
)

// This file reads what one model has of its own, in place of the cluster's.

// readWeights reads a version, or each version's share of the shoppers. It always returns at least one.
func readWeights(v input.Value) manifest.Weights {
	if !v.IsMapping() {
		return manifest.Weights{v.Or(catalog.FirstModel.Version).Text(): config.WholeWeight}
	}
	weights, total := manifest.Weights{}, 0
	for _, version := range v.GivenKeys() {
		checkVersion(v, version)
		share := v.Get(version).Float(0, 1)
		weight := rollout.WeightOf(share)
		if math.Abs(share*config.WholeWeight-float64(weight)) > 1e-6 {
			v.Get(version).Failf("must be a multiple of %v", 1.0/config.WholeWeight)
		}
		if weight > 0 {
			weights[version] = weight
		}
		total += weight
	}
	if len(weights) > rollout.MaxVersions {
		v.Failf("a model may have %d versions", rollout.MaxVersions)
	}
	if total != config.WholeWeight {
		v.Failf("the versions' shares must sum to 1, and sum to %v", float64(total)/config.WholeWeight)
		return manifest.Weights{catalog.FirstModel.Version: config.WholeWeight}
	}
	return weights
}

func checkVersion(at input.Value, version string) {
	if err := (catalog.ModelID{Model: "NAME", Version: version}).Check(); err != nil {
		at.Failf("%w", err)
	}
}

// readOwn returns nil if the model has one version, and nothing of its own but a share and a footprint.
func (s *Cluster) readOwn(v input.Value, weights manifest.Weights) *manifest.Model {
	m := manifest.Model{Name: v.Get("name").Text(), Weights: weights}
	if size := v.Get("memory_gb"); size.Given() {
		m.MemoryGB = catalog.ReadMemory(size)
	}
	plain := m
	m.ModelSettings = readModelSettings(v, m.MemoryGB > 0)
	if canary := v.Get("canary"); canary.Given() {
		m.Canary = store.Unless(canary.Float(0, 1), rollout.DefaultCanary)
	}
	if bake := v.Get("bake"); bake.Given() {
		m.Bake = store.Unless(bake.Duration(0, rollout.MaxBake), rollout.DefaultBake)
	}
	own := Cluster{Catalog: s.Catalog, Workload: s.Workload} // so that the cluster's readers serve for the model
	if c := v.Get("catalog"); c.Given() {
		own.Catalog = s.readOwnCatalog(c)
		m.Catalog = &own.Catalog
	}
	own.readOwnWorkload(v, &m)
	own.readOwnDemand(v, &m, s.isStage(m.Name))
	m.Versions = s.readVersions(v.Get("versions"), weights, m.MemoryGB > 0)
	readAgreement(v, &m)
	if len(weights) == 1 && reflect.DeepEqual(m, plain) {
		return nil
	}
	return &m
}

func (s *Cluster) readOwnWorkload(v input.Value, m *manifest.Model) {
	if classes := v.Get("classes"); classes.Given() {
		m.Classes = s.ReadClasses(classes)
		s.Workload.Classes = m.Classes
	}
	if deadline := v.Get("deadline"); deadline.Given() {
		if m.Classes != nil {
			deadline.Failf("is for a model that has the file's classes: this one's own have their deadlines")
		}
		m.Classes = slices.Clone(s.Workload.Classes)
		for i := range m.Classes {
			m.Classes[i].Deadline = s.readDeadline(deadline)
		}
		s.Workload.Classes = m.Classes
	}
	if gaps := v.Get("gap_cv"); gaps.Given() {
		m.GapCV = new(gaps.Float(0, maxGapCV))
	}
	if delay := v.Get("expected_delay"); delay.Given() && !v.Failed() {
		s.readDelay(delay)
		m.Delay = &s.Workload.Delay
	}
}

// readOwnDemand reads a demand that takes the place of a share. A pipeline's stage has no share, and may have a demand of 0.
func (s *Cluster) readOwnDemand(v input.Value, m *manifest.Model, isStage bool) {
	demand := v.Get("demand_qps")
	if share := v.Get("share"); isStage && share.Given() {
		share.Failf("%s is a pipeline's stage, and is rented for what that sends: give it demand_qps for the queries that name it", m.Name)
	}
	if qps, err := strconv.ParseFloat(demand.Or("0").Text(), 64); isStage && err == nil && qps == 0 {
		m.Demand = &manifest.Demand{None: true}
		for _, key := range []string{"first_demand_qps", "floors"} {
			if v.Get(key).Given() {
				v.Get(key).Failf("goes only with demand_qps: auto")
			}
		}
		return
	}
	s.readDemand(demand, v.Get("first_demand_qps"), v.Get("load"))
	s.readFloors(v.Get("floors"))
	if !demand.Given() {
		return
	}
	if v.Get("share").Given() || s.DemandQPS == 0 {
		demand.Failf("must be a rate or auto, and takes the place of share")
	}
	m.Demand, m.Floors = &manifest.Demand{QPS: s.DemandQPS, Auto: s.AutoDemand}, manifest.FloorsOf(s.Floors)
}

func (s *Cluster) readVersions(v input.Value, weights manifest.Weights, shared bool) (versions []manifest.Version) {
	if !v.Given() {
		return nil
	}
	for _, item := range v.List(0, rollout.MaxVersions, "{name, demand_qps} versions") {
		item.Keys(append([]string{"name", "demand_qps", "shadow", "memory_gb", "catalog"}, modelSettingKeys...)...)
		version := manifest.Version{Name: item.Get("name").Text(), DemandQPS: item.Get("demand_qps").Or("0").Float(0, MaxQPS)}
		checkVersion(item, version.Name)
		version.ModelSettings = readModelSettings(item, shared)
		version.Shadow = readShadow(item.Get("shadow"), weights[version.Name], versions, shared)
		if size := item.Get("memory_gb"); size.Given() {
			version.MemoryGB = catalog.ReadMemory(size)
		}
		if c := item.Get("catalog"); c.Given() {
			version.Catalog = new(s.readOwnCatalog(c))
		}
		switch {
		case slices.ContainsFunc(versions, func(other manifest.Version) bool { return other.Name == version.Name }):
			item.Failf("%s is listed twice", version.Name)
		case weights[version.Name] == 0 && version.DemandQPS == 0 && version.Shadow == 0:
			item.Failf("%s has no share of the shoppers in the model's version, so it needs demand_qps or shadow", version.Name)
		}
		versions = append(versions, version)
	}
	return versions
}

// checkSharing fails if a model has something of its own that a shared pool has only once.
func (s *Cluster) checkSharing(v input.Value) {
	hasCatalog := func(v manifest.Version) bool { return v.Catalog != nil }
	for _, m := range s.OwnModels {
		switch {
		case m.Catalog != nil || slices.ContainsFunc(m.Versions, hasCatalog):
			v.Failf("share machines, and so one catalog, but %s has its own", m.Name)
		case m.Demand != nil && m.Demand.Auto:
			v.Failf("share machines, so an automatic demand is for all of them: give %s a rate or a share", m.Name)
		}
	}
}

// scaleModels is Cluster.Scale for what models have of their own.
func scaleModels(models []manifest.Model, f float64) []manifest.Model {
	scaled := func(c *catalog.Catalog) *catalog.Catalog {
		if c == nil {
			return nil
		}
		return new(ScaleQuotas(*c, f))
	}
	models = slices.Clone(models)
	for i := range models {
		m := &models[i]
		m.Catalog, m.Floors, m.Versions = scaled(m.Catalog), scaleFloors(m.Floors, f), slices.Clone(m.Versions)
		if m.Demand != nil {
			m.Demand = &manifest.Demand{QPS: m.Demand.QPS * f, Auto: m.Demand.Auto, None: m.Demand.None}
		}
		for j, v := range m.Versions {
			m.Versions[j].DemandQPS, m.Versions[j].Catalog = v.DemandQPS*f, scaled(v.Catalog)
		}
	}
	return models
}

func scaleFloors(floors []manifest.Floor, f float64) []manifest.Floor {
	floors = slices.Clone(floors)
	for i := range floors {
		floors[i].QPS *= f
	}
	return floors
}
