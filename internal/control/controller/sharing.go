package controller

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/control/place"
	"larkspur/internal/control/rollout"
)

// Where the models share machines, the cluster has one pool, and the catalog has its types once, with no tag. The pool is rented,
// watched and rated as if it ran one model, catalog.SharedModels, whose traffic is the settings' own. Every listed model then has
// a Traffic of its own, the default one too, which says what part of the pool it needs. placing.go puts the versions on the machines.

// sharedSpeed is what the planner expects of a shared machine, as a share of what it does for one model. A call holds one version, so
// small models make small calls, and loading slows the calls beside it.
const sharedSpeed = 0.93

// Footprint is what a model takes of a shared pool.
type Footprint = rollout.Footprint

// pooled returns the models that machines are rented for. Each of their versions has a pool.
func (s *Settings) pooled() []Model {
	if !s.SharesMachines {
		return s.Models
	}
	all := ModelVersion{Version: catalog.SharedModels.Version, Weight: config.WholeWeight, Goal: config.WholeWeight}
	return []Model{{Name: catalog.SharedModels.Model, Features: s.Catalog.Features, Bytes: s.Catalog.Bytes, Versions: []ModelVersion{all}}}
}

// eachPool visits the version that each pool is rented for.
func (s *Settings) eachPool(visit func(*Model, *ModelVersion)) { eachVersionOf(s.pooled(), visit) }

// poolTag returns the tag of the types that the version with some tag runs on.
func (s *Settings) poolTag(tag string) string {
	if s.SharesMachines {
		return ""
	}
	return tag
}

// CanShare reports whether first models would share machines: each has a size, and each type is simulated and has room for models.
func CanShare(c *catalog.Catalog, models []ModelShare) bool {
	return len(models) > 0 && !runsRealModels(c) && !slices.ContainsFunc(models, func(m ModelShare) bool { return m.MemoryGB == 0 }) &&
		!slices.ContainsFunc(c.Types, func(t catalog.Type) bool { return t.MemoryGB == 0 })
}

// runsRealModels reports whether a catalog's machines run a model server. A worker can't yet have one load a version.
func runsRealModels(c *catalog.Catalog) bool {
	return c.Real || slices.ContainsFunc(c.Types, func(t catalog.Type) bool { return len(t.Start) > 0 })
}

// sumDemands gives a shared pool the fixed demand of all its models, in queries of its own declared size.
func (s *Settings) sumDemands() {
	if !s.SharesMachines || s.Auto {
		return
	}
	s.DemandQPS = s.SharedQPS
	size := s.DeclaredWorkload().MeanSize()
	for i := range s.Models {
		m, qps := &s.Models[i], 0.0
		if m.Share == 0 && !m.Heaviest().Retired {
			qps = m.Traffic.DemandQPS
		}
		for _, v := range m.Versions {
			qps += v.DemandQPS
		}
		if qps > 0 {
			s.DemandQPS += qps * m.Traffic.Workload.MeanSize() / size
		}
	}
}

// memoryNeeded returns the memory and the machines that a pool needs for safe copies of every model, and for a rollout of the largest.
func (s *Settings) memoryNeeded() (gigabytes float64, machines int) {
	const packing = 0.9 // the share of memory that copies of mixed sizes can be counted on to fill
	largest := 0.0
	for i := range s.Models {
		m := &s.Models[i]
		copies := max(place.SafeCopies, m.MinZones)
		takes := float64(copies) * m.Heaviest().MemoryGB
		gigabytes, largest, machines = gigabytes+takes, max(largest, takes), max(machines, copies)
	}
	return (gigabytes + largest) / packing, machines
}

// checkSharing rejects settings in which a shared pool couldn't hold some version.
func (s *Settings) checkSharing() (err error) {
	if !s.SharesMachines {
		return nil
	}
	if runsRealModels(&s.Catalog) {
		return errors.New("the models share machines, which only simulated ones can do")
	}
	for _, t := range s.Catalog.Types {
		if t.MemoryGB == 0 {
			return fmt.Errorf("the models share machines, so type %s needs memory_gb", t.Name)
		}
	}
	lasting, zones := s.asPool().Lasting(), max(1, len(s.Catalog.Zones()))
	s.eachVersion(func(m *Model, v *ModelVersion) {
		switch {
		case !m.WantsMachines(v):
		case !(v.MemoryGB > 0):
			err = fmt.Errorf("the models share machines, so %s needs its size in GB, which must be over 0", m.ID(v))
		case !lasting.Holds(v.MemoryGB):
			err = fmt.Errorf("no type has room for the %v GB of %s", v.MemoryGB, m.ID(v))
		case m.MinZones < 0 || m.MinZones > zones:
			err = fmt.Errorf("%s can't serve from %d zones: the catalog has %d", m.Name, m.MinZones, zones)
		}
	})
	return err
}

// checkSharedEdit rejects what only one of the two kinds of cluster can do.
func (s *Settings) checkSharedEdit(e *Edit) error {
	r := cmp.Or(e.Rollout, new(RolloutEdit))
	switch {
	case !s.SharesMachines && r.Footprint != (Footprint{}):
		return errors.New("a size and a number of zones are for models that share machines, and this cluster was founded without memory_gb")
	case !s.SharesMachines:
	case r.Model == catalog.SharedModels.Model:
		return fmt.Errorf("%s is the name of the shared pool, so no model may have it", r.Model)
	case r.Catalog != nil, e.Catalog != nil && e.For() != "":
		return errors.New("the models share machines, and so one catalog: replace it without naming a model")
	case e.For() != "" && (e.Auto || e.Floor != nil || e.Workload != nil):
		return errors.New("the models share machines, so an automatic demand, a floor and a declared workload are for all of them: leave the model's name out, or give it a rate")
	}
	return nil
}
