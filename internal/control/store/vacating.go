package store

import "slices"

// StartVacating writes into a draft that an operator has drained a machine, which serves until others have taken its place. It reports
// false if the machine need not wait, or has been drained once already.
func (d *Draft) StartVacating(m Machine) bool {
	waits := m.Stage == Serving || (m.Own && d.Settings().SharesMachines)
	if !waits || slices.Contains(d.Settings().Vacating, m.Name) {
		return false
	}
	s := d.EditSettings()
	s.Vacating = append(slices.Clip(s.Vacating), m.Name)
	d.Note("%s to be drained once others have taken its place, or at once if this is repeated", m.Name)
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
