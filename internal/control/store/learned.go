package store

import (
	"cmp"
	"maps"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/pool"
)

// The catalog stays as the operator wrote it, and is what exports show and new versions copy. Where a type's machines have shown that
// its profile has the wrong shape, Settings.Corrections has their real times. Those are what the planner and the dispatchers get.

// Corrected returns one of the catalog's types as its machines perform.
func (s *Settings) Corrected(t *catalog.Type) catalog.Type {
	if c, has := s.Corrections[t.Name]; has && c.Corrects(t) {
		return t.Corrected(&c)
	}
	return *t
}

// CorrectedTypes is Corrected for a list. The caller must not change the result.
func (s *Settings) CorrectedTypes(types []catalog.Type) []catalog.Type {
	if len(s.Corrections) == 0 {
		return types
	}
	corrected := slices.Clone(types)
	for i := range types {
		corrected[i] = s.Corrected(&types[i])
	}
	return corrected
}

// PlanningSettings is PoolSettings with all that has been learned of how the machines perform.
func (s *Settings) PlanningSettings(m *Model, tags ...string) pool.Settings {
	p := s.PoolSettings(m, tags...)
	p.Catalog.Types, p.Staging = s.CorrectedTypes(p.Catalog.Types), s.Staging(m)
	if m.Unshared > 0 && !s.SharesMachines {
		p.Catalog.Types = catalog.WithUnshared(p.Catalog.Types, m.Unshared, p.Workload.MeanSize())
	}
	return p
}

// Correct saves a dispatcher's correction of a type, and reports whether it has. One that was made for an earlier profile is too late.
// The new times include the machines' present speed.
func (d *Draft) Correct(machineType string, c catalog.Correction) bool {
	listed := d.Settings().Catalog.Find(machineType)
	if listed == nil {
		return false
	}
	inUse := d.Settings().Corrected(listed)
	if !c.Corrects(&inUse) {
		return false
	}
	const leastChange = 0.05
	c = c.Cautious(listed, &inUse)
	if !c.Changes(&inUse, leastChange) {
		return false
	}
	s := d.EditSettings()
	s.ForgetMeasurements(func(name string) bool { return name == machineType })
	c.Of = listed.Fingerprint()
	if s.Corrections == nil {
		s.Corrections = map[string]catalog.Correction{}
	}
	s.Corrections[machineType] = c
	return true
}

// IsMeasured reports whether a type has a speed or a correction.
func (s *Settings) IsMeasured(machineType string) bool {
	_, corrected := s.Corrections[machineType]
	return corrected || s.Speeds[machineType] != 0
}

// ForgetMeasurements drops the speeds and corrections of some types, in new maps.
func (s *Settings) ForgetMeasurements(of func(machineType string) bool) {
	s.Speeds, s.Corrections = maps.Clone(s.Speeds), maps.Clone(s.Corrections)
	maps.DeleteFunc(s.Speeds, func(name string, _ float64) bool { return of(name) })
	maps.DeleteFunc(s.Corrections, func(name string, _ catalog.Correction) bool { return of(name) })
}

// WorkloadOn returns the queries that a type's machines serve.
func (s *Settings) WorkloadOn(machineType string) *catalog.Workload {
	m, _ := s.VersionOf(machineType)
	return &s.TrafficOf(cmp.Or(m, new(Model))).Workload
}
