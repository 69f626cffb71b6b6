package store

import "slices"

// StartVacating writes an operator's drain of a shared machine into a draft. It reports false if the machine need not wait, or has
// been drained once already.
func (d *Draft) StartVacating(m Machine) bool {
	serves := m.Stage == Serving || m.Own
	if !d.Settings().SharesMachines || !serves || slices.Contains(d.Settings().Vacating, m.Name) {
		return false
	}
	s := d.EditSettings()
	s.Vacating = append(slices.Clip(s.Vacating), m.Name)
	d.Note("%s to be drained once its copies are elsewhere", m.Name)
	return true
}

// StopVacating reports whether a machine was waiting to be drained.
func (d *Draft) StopVacating(name string) bool {
	i := slices.Index(d.Settings().Vacating, name)
	if i >= 0 {
		d.EditSettings().Vacating = slices.Delete(slices.Clone(d.Settings().Vacating), i, i+1)
		d.Note("%s no longer waits to be drained", name)
	}
	return i >= 0
}
