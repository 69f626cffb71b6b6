package store

import (
	"errors"
	"fmt"

	"larkspur/internal/control/plan"
)

// A fault is a part of the settings that nothing can be planned from. Saved settings may have some, from an earlier release or a
// restore. So a change is refused only for the faults that it adds, and a budget cut can be saved from any state.
// Retiring types are about to go, so they excuse no fault.

// Check returns the first fault of some settings, or nil.
func (s *Settings) Check() error {
	if faults := s.faults(); len(faults) > 0 {
		return faults[0]
	}
	return nil
}

// NewFault returns a fault that the draft has and the saved version lacks, or nil.
func (d *Draft) NewFault() error {
	faults := d.Settings().faults()
	if len(faults) == 0 {
		return nil
	}
	saved := map[string]bool{}
	for _, fault := range d.Base.Settings.faults() {
		saved[fault.Error()] = true
	}
	for _, fault := range faults {
		if !saved[fault.Error()] {
			return fault
		}
	}
	return nil
}

func (s *Settings) faults() (faults []error) {
	if s.Budget < 0 {
		faults = append(faults, errors.New("the budget is negative"))
	}
	if s.SharesMachines {
		faults = append(faults, s.sharingFaults()...)
	}
	for _, fault := range s.PipelineFaults() {
		faults = append(faults, fault)
	}
	for i := range s.Models {
		faults = append(faults, s.modelFaults(&s.Models[i])...)
	}
	return faults
}

func (s *Settings) modelFaults(m *Model) (faults []error) {
	if len(s.Models) > 1 && s.TrafficOf(m).DemandQPS == 0 && !m.Heaviest().Retired {
		faults = append(faults, fmt.Errorf("models share the budget by their demands, so %s needs a rate, or 'auto' with a rate to start from", m.Name))
	}
	for i := range m.Versions {
		v := &m.Versions[i]
		if !m.WantsMachines(v) {
			continue
		}
		if err := s.versionFault(m, v); err != nil && m.Open() {
			faults = append(faults, err)
		} else if err != nil {
			faults = append(faults, fmt.Errorf("%s: %w", m.ID(v), err))
		}
	}
	return faults
}

func (s *Settings) versionFault(m *Model, v *ModelVersion) error {
	p := s.PoolSettings(m, v.Tag)
	if len(p.Catalog.Types) == len(p.Retiring) && len(p.Workload.Classes) > 0 { // a controller that joins may have no first settings
		return errors.New("the catalog has no type for it")
	}
	if err := p.Check(); err != nil || len(p.Retiring) == 0 {
		return err
	}
	return plan.CheckDeadline(p.Lasting(), p.DeclaredWorkload().ShortestDeadline())
}

// sharingFaults says why a shared pool couldn't hold some versions.
func (s *Settings) sharingFaults() (faults []error) {
	add := func(format string, args ...any) { faults = append(faults, fmt.Errorf(format, args...)) }
	for _, t := range s.Catalog.Types {
		if t.MemoryGB == 0 {
			add("the models share machines, so type %s needs memory_gb", t.Name)
		}
		if err := t.CheckSharedServer(); err != nil {
			add("the models share machines of type %s: %w", t.Name, err)
		}
	}
	lasting := s.AsPool().Lasting()
	zones := max(1, len(lasting.Zones()))
	s.EachVersion(func(m *Model, v *ModelVersion) {
		switch {
		case !m.WantsMachines(v):
		case !(v.MemoryGB > 0):
			add("the models share machines, so %s needs its size in GB, which must be over 0", m.ID(v))
		case !lasting.Holds(v.MemoryGB):
			add("no type has room for the %v GB of %s", v.MemoryGB, m.ID(v))
		case m.MinZones < 0 || m.MinZones > zones:
			add("%s can't serve from %d zones: the catalog has %d", m.Name, m.MinZones, zones)
		}
	})
	return faults
}
